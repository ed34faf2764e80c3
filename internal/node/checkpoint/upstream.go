package checkpoint

import (
	"context"
	"errors"
	"math"

	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/readiness"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// upstreamRoundsPerSecond lets 16 followers use half of the messages that a validator accepts from its followers.
const upstreamRoundsPerSecond = 32

// confirmationService requests the certificate of serveConfirmedCertificate. From a validator of a release without
// that service it requests the latest certificate, for which the validator checks only its lease.
type confirmationService struct{ confirmed, latest *p2p.Service }

func (s confirmationService) Request(ctx context.Context, to quorum.ValidatorIndex, request []byte) ([]byte, error) {
	reply, err := s.confirmed.Request(ctx, to, request)
	if errors.Is(err, p2p.ErrUnknownService) {
		return s.latest.Request(ctx, to, request)
	}
	return reply, err
}

// requestConfirmations runs a follower's rounds for readiness.Monitor.WaitForConfirmation.
func (t *Tracker) requestConfirmations(ctx context.Context) {
	t.config.Readiness.ScheduleRounds(ctx, rate.NewLimiter(upstreamRoundsPerSecond, upstreamRoundsPerSecond), func() bool {
		requestedAt := t.config.Now()
		height, err := t.fetchConfirmedHeight(ctx)
		if err != nil {
			concurrency.Sleep(ctx, followRetryDelay)
			return false
		}
		t.config.Readiness.RecordConfirmation(height, requestedAt)
		return true
	})
}

// fetchConfirmedHeight verifies only a certificate above the certified height, because only that can delay a request.
func (t *Tracker) fetchConfirmedHeight(ctx context.Context) (protocol.Height, error) {
	ctx, cancel := context.WithTimeout(ctx, readiness.MinLeaseDuration)
	defer cancel()
	var fetched protocol.CertifiedCheckpoint
	_, err := t.confirmationFetcher.FetchReply(ctx, protocol.MustEncodeRLP(protocol.Height(0)), func(reply []byte) (err error) {
		if fetched, err = decodeMessage[protocol.CertifiedCheckpoint](reply); err == nil && fetched.Height > t.certified.Load().Height {
			_, err = decodeCertificate(t.config.Network.Epochs, reply, gaps.Range{Last: math.MaxUint64})
		}
		return err
	})
	return fetched.Height, err
}

// serveConfirmedCertificate is serveLatestCertificate after a quorum has confirmed that this validator is not behind.
func (t *Tracker) serveConfirmedCertificate(from quorum.ValidatorIndex, minHeight protocol.Height) (any, error) {
	if err := errors.Join(t.checkFollower(from), t.config.Readiness.CheckCurrent()); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), readiness.MinLeaseDuration)
	defer cancel()
	go func() {
		select {
		case <-t.stopped: // The mesh waits for this call when it stops.
			cancel()
		case <-ctx.Done():
		}
	}()
	if err := t.config.Readiness.WaitForConfirmation(ctx, t.config.Now()); err != nil {
		return nil, errkind.Unavailablef("no quorum has confirmed the certified height: %w", err)
	}
	return t.serveLatestCertificate(from, minHeight)
}
