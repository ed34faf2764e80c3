package node

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/pinchain/pinchain/internal/protocol"
)

// getStartMarkerName returns the name of the empty file which records that the epoch of network has a finalized block.
// A sole validator keeps it beside its key, because it has no peer from which to learn that after a loss of its data directory.
func getStartMarkerName(network *protocol.Network) string {
	return fmt.Sprintf("%x-%d.started", network.GenesisHash, network.Epoch())
}

func (c Config) hasStartMarker(network *protocol.Network) bool {
	_, err := os.Stat(filepath.Join(c.getEpochCopyDirectory(), getStartMarkerName(network)))
	return err == nil
}

// writeStartMarker waits for the first block of the epoch. It only logs a failed write, because the directory may be read-only.
func (v *validator) writeStartMarker(ctx context.Context, network *protocol.Network) error {
	_, err := v.payloads.Last().WaitUntil(ctx, func(last *protocol.SealedPayload) bool { return last.Height >= network.GetFirstHeight() })
	if err != nil || v.config.hasStartMarker(network) {
		return err
	}
	if err := v.getEpochStore().WriteMarker(getStartMarkerName(network)); err != nil {
		v.logger.Warn("cannot record beside the key file that the epoch has blocks, so a start with an empty data_directory would begin a second history", "error", err)
	}
	return nil
}
