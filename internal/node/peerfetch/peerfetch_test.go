package peerfetch

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
)

const roundTrip = 100 * time.Millisecond

// splitPeers is what the minority of a 105/45 split sees: 25 silent liars, 24 corrupting liars,
// 44 validators that lack the data, and then those that hold it.
type splitPeers struct {
	peerCount    quorum.ValidatorIndex
	requestCount atomic.Int64
}

func (p *splitPeers) ListConnectedPeers() (peers []quorum.ValidatorIndex) {
	for index := range p.peerCount {
		peers = append(peers, index)
	}
	return peers
}

func (*splitPeers) IsReceivingResponse(quorum.ValidatorIndex) bool { return false }

func (p *splitPeers) Request(ctx context.Context, to quorum.ValidatorIndex, _ []byte) ([]byte, error) {
	p.requestCount.Add(1)
	if to < 25 {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	time.Sleep(roundTrip)
	switch {
	case to < 49:
		return []byte("corrupt"), nil
	case to < 93:
		return nil, errkind.Unavailablef("not held")
	default:
		return []byte("valid"), nil
	}
}

func fetchValidReply(t *testing.T, fetcher *Fetcher) error {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	reply, err := fetcher.FetchReply(ctx, nil, func(reply []byte) error {
		if string(reply) != "valid" {
			return errkind.Invalidf("reply is %q", reply)
		}
		return nil
	})
	require.Equal(t, err == nil, string(reply) == "valid")
	return err
}

func TestFaultyPeersCostNothingInSteadyState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers := &splitPeers{peerCount: 149}
		fetcher, startTime := New(peers, peers), time.Now()
		const fetchCount, uselessPeerCount = 1000, 93
		for fetchedCount := 0; fetchedCount < fetchCount; {
			if fetchValidReply(t, fetcher) == nil {
				fetchedCount++
			}
		}
		require.LessOrEqual(t, peers.requestCount.Load(), int64(fetchCount+uselessPeerCount))
		require.Less(t, time.Since(startTime), 2*fetchCount*roundTrip)
	})
}

func TestFetchWithoutAValidReplyIsUnavailableAndBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, peerCount := range []quorum.ValidatorIndex{0, 25, 49} {
			peers := &splitPeers{peerCount: peerCount}
			err := fetchValidReply(t, New(peers, peers))
			require.ErrorIs(t, err, errkind.ErrUnavailable)
			require.NotErrorIs(t, err, errkind.ErrInvalid)
			require.EqualValues(t, min(peerCount, maxAttempts), peers.requestCount.Load())
		}
	})
}

// slowLink delays every reply by more than minHedgeDelay.
type slowLink struct{ splitPeers }

func (l *slowLink) Request(ctx context.Context, _ quorum.ValidatorIndex, _ []byte) ([]byte, error) {
	l.requestCount.Add(1)
	select {
	case <-ctx.Done():
	case <-time.After(5 * minHedgeDelay):
	}
	return []byte("valid"), ctx.Err()
}

func TestSlowLinkCausesNoDuplicateRequestsInSteadyState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &slowLink{splitPeers{peerCount: 10}}
		fetcher := New(link, link)
		for range 2 {
			link.requestCount.Store(0)
			var fetches sync.WaitGroup
			for range latencySampleCount {
				fetches.Go(func() { _ = fetchValidReply(t, fetcher) })
			}
			fetches.Wait()
			synctest.Wait()
		}
		require.EqualValues(t, latencySampleCount, link.requestCount.Load())
	})
}

// escalatingPeers has a validator 0 that sends each valid reply just before the next validator would be asked.
type escalatingPeers struct {
	splitPeers
	getDelay func() time.Duration
}

func (p *escalatingPeers) Request(_ context.Context, to quorum.ValidatorIndex, _ []byte) ([]byte, error) {
	if to != 0 {
		return nil, errkind.Unavailablef("not held")
	}
	time.Sleep(p.getDelay() - time.Millisecond)
	return []byte("valid"), nil
}

func TestOnePeerCannotRaiseTheHedgeDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers := &escalatingPeers{splitPeers: splitPeers{peerCount: 3}}
		fetcher := New(peers, peers)
		peers.getDelay = fetcher.getHedgeDelay
		for range 3 * latencySampleCount {
			require.NoError(t, fetchValidReply(t, fetcher))
		}
		require.Equal(t, minHedgeDelay, fetcher.getHedgeDelay())
	})
}

func TestErrorQuotesABoundedPartOfTheLastFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, cause := &slowLink{splitPeers{peerCount: 1}}, errkind.Invalidf("%x", make([]byte, 1<<20))
		require.ErrorIs(t, costtest.Check(t, 0, func() error {
			_, err := New(link, link).FetchReply(t.Context(), nil, func([]byte) error { return cause })
			return err
		}), errkind.ErrUnavailable)
	})
}

func TestRepeatedRequestReachesTheOnlyHolderDespiteItsEarlierFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const holder = 93
		peers := &splitPeers{peerCount: holder + 1}
		fetcher := New(peers, peers)
		fetcher.unansweredCounts[holder] = 1000
		for failureCount := 1; fetchValidReply(t, fetcher) != nil; failureCount++ {
			require.LessOrEqual(t, failureCount, holder/(maxAttempts-1))
		}
	})
}

// transferringPeers holds the duration of each validator's replies. They start at once unless isSilent is set.
type transferringPeers struct {
	splitPeers
	durations []time.Duration
	isSilent  bool
}

func (p *transferringPeers) IsReceivingResponse(quorum.ValidatorIndex) bool { return !p.isSilent }

func (p *transferringPeers) Request(ctx context.Context, to quorum.ValidatorIndex, _ []byte) ([]byte, error) {
	p.requestCount.Add(1)
	concurrency.Sleep(ctx, p.durations[to])
	return nil, ctx.Err()
}

func measureFetches(t *testing.T, fetcher *Fetcher, fetchCount int) time.Duration {
	startTime := time.Now()
	for range fetchCount {
		_, err := fetcher.FetchReply(t.Context(), nil, func([]byte) error { return nil })
		require.NoError(t, err)
		synctest.Wait()
	}
	return time.Since(startTime)
}

func TestArrivingReplyDefersTheHedgeOnlyWhileMostValidatorsAreSlow(t *testing.T) {
	const slowDuration = 20 * time.Second
	for isSilent, maxDuration := range map[bool]time.Duration{false: 3 * slowDuration, true: slowDuration} {
		synctest.Test(t, func(t *testing.T) {
			peers := &transferringPeers{splitPeers: splitPeers{peerCount: 4}, durations: []time.Duration{slowDuration, slowDuration, slowDuration, slowDuration}}
			fetcher := New(peers, peers)
			measureFetches(t, fetcher, 3)
			require.EqualValues(t, 4+1+1, peers.requestCount.Load())

			// The link recovers, and the first validator in rank stays slow.
			peers.durations, peers.isSilent = []time.Duration{slowDuration, roundTrip, roundTrip, roundTrip}, isSilent
			fetcher.unansweredCounts[0] = 0
			require.Less(t, measureFetches(t, fetcher, 20), maxDuration)
		})
	}
}
