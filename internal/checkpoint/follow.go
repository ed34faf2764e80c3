package checkpoint

import (
	"context"
	"math"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/peerfetch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/quorum"
)

// followCertificates is Run for a follower, which receives no votes. It polls the latest certificate,
// and compares it with its own block once that is executed.
func (t *Tracker) followCertificates(ctx context.Context) error {
	var latest protocol.CertifiedCheckpoint
	for {
		minHeight := latest.Height + 1
		verify := func(reply []byte) error { return t.decodeCertificate(reply, minHeight, math.MaxUint64, &latest) }
		if t.latestFetcher.PollReply(ctx, protocol.MustEncodeRLP(minHeight), verify) != nil {
			return nil
		}
		t.networkHeight.Store(uint64(latest.Height))
		if !t.waitForExecution(ctx, latest.Height) {
			continue
		}
		if err := checkOwnResult(latest.Checkpoint, t.getBlockHash); err != nil {
			return err
		}
		t.certifier.certified, latest = latest, protocol.CertifiedCheckpoint{Checkpoint: latest.Checkpoint}
		if err := t.publishCertificates(); err != nil {
			return err
		}
	}
}

// waitForExecution reports whether the block at height is executed while its certificate is still recent.
func (t *Tracker) waitForExecution(ctx context.Context, height protocol.Height) bool {
	ctx, cancel := context.WithTimeout(ctx, maxCertificateAge)
	defer cancel()
	for {
		executedHeight, changed := t.config.WatchExecuted()
		if executedHeight >= height {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// serveLatestCertificate waits until the latest certificate has at least the requested height.
func (t *Tracker) serveLatestCertificate(_ quorum.ValidatorIndex, request []byte) ([]byte, error) {
	var minHeight protocol.Height
	if err := rlp.DecodeBytes(request, &minHeight); err != nil {
		return nil, errkind.Invalidf("decode height: %w", err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), peerfetch.MaxPollWait)
	defer cancel()
	latest, err := t.certified.WaitUntil(ctx, func(certified protocol.CertifiedCheckpoint) bool { return certified.Height >= minHeight })
	if err != nil {
		return nil, errkind.Unavailablef("block %d is not certified", minHeight)
	}
	return protocol.MustEncodeRLP(&latest), t.CheckCurrent()
}
