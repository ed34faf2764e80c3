package networktime

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

var trueTime = time.Unix(1_800_000_000, 0)

func newEstimator(validatorCount, self int) *Estimator {
	set, _ := quorum.NewSetWithScheme(validatorCount, nil, nil)
	return NewEstimator(set, quorum.ValidatorIndex(self))
}

// getCorrectedOffset returns the error of the corrected clock of self. offsets has the connected validators.
func getCorrectedOffset(validatorCount int, offsets []time.Duration, self int) time.Duration {
	estimator := newEstimator(validatorCount, self)
	var peers []quorum.ValidatorIndex
	for index, offset := range offsets {
		if index != self {
			peers = append(peers, quorum.ValidatorIndex(index))
			estimator.AddSample(quorum.ValidatorIndex(index), trueTime.Add(offset), 0)
		}
	}
	return offsets[self] + estimator.GetCorrection(peers, trueTime.Add(time.Minute+offsets[self]), time.Minute)
}

func drawOffsets(t *rapid.T, count int, maxOffset time.Duration) []time.Duration {
	offset := rapid.Map(rapid.Int64Range(-int64(maxOffset), int64(maxOffset)), func(value int64) time.Duration { return time.Duration(value) })
	return rapid.SliceOfN(rapid.OneOf(offset, rapid.Just(maxOffset), rapid.Just(-maxOffset)), count, count).Draw(t, "offsets")
}

func TestByzantineClocksCannotMoveTheTimeBeyondTheHonestOnes(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		validatorCount := rapid.IntRange(1, 150).Draw(t, "validatorCount")
		faultyCount := (validatorCount - 1) / 3
		honest := drawOffsets(t, rapid.IntRange(1, validatorCount-faultyCount).Draw(t, "honestCount"), time.Minute)
		offsets := slices.Concat(honest, slices.Repeat(drawOffsets(t, 1, 24*time.Hour), faultyCount))
		corrected := getCorrectedOffset(validatorCount, offsets, 0)
		require.GreaterOrEqual(t, corrected, slices.Min(honest))
		require.LessOrEqual(t, corrected, slices.Max(honest))
	})
}

func TestAccurateMajorityCorrectsAnySkew(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		validatorCount := rapid.IntRange(3, 150).Draw(t, "validatorCount")
		connectedCount := rapid.IntRange(validatorCount-(validatorCount-1)/3, validatorCount).Draw(t, "connectedCount")
		offsets := make([]time.Duration, connectedCount)
		copy(offsets, drawOffsets(t, (connectedCount-1)/2, 365*24*time.Hour))
		for _, self := range []int{0, connectedCount - 1} {
			require.LessOrEqual(t, getCorrectedOffset(validatorCount, offsets, self).Abs(), maxUncorrectedOffset)
		}
	})
}

func TestTwoHalvesAgreeOnTheEarlierClock(t *testing.T) {
	for self := range 4 {
		require.Zero(t, getCorrectedOffset(4, []time.Duration{0, 0, time.Hour, time.Hour}, self))
	}
}

func TestDelayedSamplesAreIgnoredAndALocalStepIsCorrected(t *testing.T) {
	const pause = 25 * time.Second
	estimator, peers := newEstimator(4, 0), []quorum.ValidatorIndex{1, 2, 3}
	for _, peer := range peers {
		estimator.AddSample(peer, trueTime, 0)
		for index := range time.Duration(4) {
			estimator.AddSample(peer, trueTime.Add((index+1)*sampleInterval), pause)
		}
	}
	require.Zero(t, estimator.GetCorrection(peers, trueTime.Add(pause), pause))
	require.Equal(t, -time.Hour, estimator.GetCorrection(peers, trueTime.Add(pause+time.Hour), pause))
}

func newClock(fixture *protocoltest.Fixture, mesh *p2p.Mesh, offset time.Duration) *Clock {
	return New(Config{
		Network: fixture.Network, Mesh: mesh, Logger: slog.New(slog.DiscardHandler),
		ReadLocalClock: func() time.Time { return time.Now().Add(offset) },
	}, nil)
}

func TestClockFollowsItsPeersAcrossTheirRestarts(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 4)
	cluster := p2ptest.NewCluster(t, fixture)
	skewed := newClock(fixture, cluster.Meshes[0], 24*time.Hour)
	for _, peerOffset := range []time.Duration{0, -24 * time.Hour} {
		for _, mesh := range cluster.Meshes[1:] {
			newClock(fixture, mesh, peerOffset)
		}
		cluster.Start()
		require.Eventually(t, func() bool { return (time.Until(skewed.Now()) - peerOffset).Abs() < time.Hour }, time.Minute, time.Millisecond)
		for index := 1; index < len(cluster.Meshes); index++ {
			cluster.StopMesh(index)
		}
	}
}

func FuzzReceiveSample(f *testing.F) {
	fixture := protocoltest.NewFixture(f, 4)
	clock := newClock(fixture, p2ptest.NewCluster(f, fixture).Meshes[0], 0)
	clock.estimator.AddSample(1, trueTime, 0)
	f.Add(clock.encodeSample())
	f.Add([]byte{0x80, 0, 0, 0, 0, 0, 0, 0})
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, message []byte) {
		_ = costtest.Check(t, len(message), func() error {
			clock.receiveSample(2, message)
			return nil
		})
		require.Zero(t, clock.estimator.GetCorrection([]quorum.ValidatorIndex{1, 2}, trueTime, 0))
	})
}

// Peers 1 and 2 are sampled at different phases, and their clocks are ahead during consecutive periods.
func TestConsecutiveClockErrorsDoNotMoveTheTime(t *testing.T) {
	const step = 100 * time.Millisecond
	propertytest.Check(t, func(t *rapid.T) {
		drawDuration := func(name string, limit time.Duration) time.Duration {
			return step * time.Duration(rapid.IntRange(0, int(limit/step)-1).Draw(t, name))
		}
		estimator, peers := newEstimator(4, 0), []quorum.ValidatorIndex{1, 2}
		clockError := rapid.SampledFrom([]time.Duration{time.Second, 8 * time.Hour}).Draw(t, "clockError")
		phases := []time.Duration{1: drawDuration("firstPhase", sampleInterval), 2: drawDuration("secondPhase", sampleInterval)}
		errorStarts := []time.Duration{1: 2 * sampleInterval, 0, 0}
		errorStarts[2] = errorStarts[1] + drawDuration("firstErrorDuration", 30*time.Second)
		errorStarts[3] = errorStarts[2] + drawDuration("secondErrorDuration", 30*time.Second)
		for elapsed := time.Duration(0); elapsed < errorStarts[3]+time.Minute; elapsed += step {
			for _, peer := range peers {
				peerTime := trueTime.Add(elapsed)
				if elapsed >= errorStarts[peer] && elapsed < errorStarts[peer+1] {
					peerTime = peerTime.Add(clockError)
				}
				if elapsed%sampleInterval == phases[peer] {
					estimator.AddSample(peer, peerTime, elapsed)
				}
			}
			if correction := estimator.GetCorrection(peers, trueTime.Add(elapsed), elapsed); correction != 0 {
				t.Fatalf("correction of an accurate clock at %s is %s, expected 0", elapsed, correction)
			}
		}
	})
}

func TestWaitForGenesisEndsAtTheGenesisTimeOrWithTheFirstBlock(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 4)
	clock := newClock(fixture, p2ptest.NewCluster(t, fixture).Meshes[0], 0)
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		genesisTime := startTime.Add(time.Minute)
		require.NoError(t, clock.WaitForGenesis(t.Context(), genesisTime, func() bool { return time.Since(startTime) >= time.Second }))
		require.Equal(t, time.Second, time.Since(startTime))
		require.NoError(t, clock.WaitForGenesis(t.Context(), genesisTime, func() bool { return false }))
		require.Equal(t, time.Minute, time.Since(startTime))
	})
}

// Validator 0 has an accurate clock, as over half of all have. Links come up and go down in any order.
func TestFastMinorityCannotMoveTheTimeWhileValidatorsConnect(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		validatorCount := rapid.IntRange(3, 20).Draw(t, "validatorCount")
		estimator, elapsed := newEstimator(validatorCount, 0), time.Duration(0)
		var peers, connected []quorum.ValidatorIndex
		for index := 1; index < validatorCount; index++ {
			peers = append(peers, quorum.ValidatorIndex(index))
		}
		step := reconnectionTimeout / time.Duration(validatorCount)
		requireNoCorrection := func() {
			elapsed += step
			require.Zero(t, estimator.GetCorrection(connected, trueTime.Add(elapsed), elapsed))
		}
		for range 2 {
			elapsed += time.Hour
			for _, peer := range rapid.Permutation(peers).Draw(t, "connectionOrder") {
				peerTime := trueTime.Add(elapsed)
				if int(peer) <= (validatorCount-1)/2 {
					peerTime = peerTime.Add(time.Hour)
				}
				estimator.AddSample(peer, peerTime, elapsed)
				connected = append(connected, peer)
				requireNoCorrection()
			}
			elapsed += time.Hour
			for connected = rapid.Permutation(peers).Draw(t, "disconnectionOrder"); len(connected) > 0; {
				estimator.DiscardSamples(connected[0], elapsed)
				connected = connected[1:]
				requireNoCorrection()
			}
		}
	})
}

func TestSlowClockStaysCorrectedAcrossADisconnectionAndAnEpoch(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 4)
	previous, remaining := newClock(fixture, p2ptest.NewCluster(t, fixture).Meshes[0], 0), []quorum.ValidatorIndex{1, 2}
	for _, peer := range []quorum.ValidatorIndex{1, 2, 3} {
		previous.estimator.AddSample(peer, trueTime, 0)
	}
	previous.estimator.DiscardSamples(3, 0)
	require.Equal(t, time.Hour, previous.estimator.GetCorrection(remaining, trueTime.Add(-time.Hour), 0))

	config := previous.config
	config.Mesh = p2ptest.NewCluster(t, fixture).Meshes[0]
	next := New(config, previous)
	for _, peer := range remaining {
		next.estimator.AddSample(peer, trueTime, 0)
	}
	require.Equal(t, time.Hour, next.estimator.GetCorrection(remaining, trueTime.Add(-time.Hour), 0))
}
