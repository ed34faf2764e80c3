package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pinchain/pinchain/internal/node/anchor/endscan"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// checkEpoch checks payload against the stored epoch ends.
func (r *replayer) checkEpoch(payload *protocol.SealedPayload) error {
	epoch := r.source.network.Epochs.GetByHeight(payload.Height)
	if payload.Epoch != epoch.Epoch() {
		return fmt.Errorf("its epoch is %d, but the stored epoch ends give %d", payload.Epoch, epoch.Epoch())
	}
	if payload.Change == nil {
		return nil
	}
	// A node can stop between the last payload of an epoch and the proof of its end.
	if r.source.network.Epochs.GetByHeight(payload.Height+1) == epoch && payload.Height < r.source.payloads.Last().Load().Height {
		return fmt.Errorf("it has a change, but no stored proof ends epoch %d there", payload.Epoch)
	}
	return epoch.VerifyChange(payload.Change)
}

func (r *replayer) compareEpochEnd(block *execution.Block) {
	end := r.source.network.Epochs.GetByHeight(block.Height() + 1).ParentCheckpoint
	difference := Difference{"hash", block.Hash().Hex(), end.BlockHash.Hex(), SourceCertified}
	if end.Height > 0 && end.Height == block.Height() && end.BlockHash != block.Hash() && !slices.Contains(r.result.Differences, difference) {
		r.result.Differences = append(r.result.Differences, difference)
	}
}

func (r *replayer) openEndScanner() (err error) {
	r.endAnchors, err = endscan.Open(endscan.Config{
		Network: r.source.network, Observer: r.external, FS: vfs.NewMem(), Logger: r.config.Logger, Peers: r.config.Node.External.Peers,
	})
	return err
}

// checkEndAnchors refuses a history that passes or replaces an anchored change of validators.
func (r *replayer) checkEndAnchors(ctx context.Context) error {
	err := errkind.Unavailablef("that needs an external peer, and a replay up to the last payload")
	if r.external.GetStatus().PeerCount > 0 && r.config.To == r.source.payloads.Last().Load().Height {
		err = r.endAnchors.ScanPeerChain(ctx)
	}
	if errors.Is(err, errkind.ErrUnavailable) {
		r.config.Logger.Warn("not searching for changes of validators above the last pin", "error", err)
	} else if err != nil {
		return err
	}
	epoch, end, err := r.endAnchors.FindMissingEnd()
	precedesEnd := r.result.Height < end.Height || r.result.BlockHash == end.BlockHash
	if err != nil && precedesEnd && epoch == r.source.network.Epochs.Latest().Load().Epoch() {
		r.config.Logger.Warn("the replayed blocks end before a change of validators", "error", err)
		return nil
	}
	return err
}
