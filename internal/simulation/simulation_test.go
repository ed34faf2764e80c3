package simulation

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/node/consensus/simplex"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const testBlockInterval = 200 * time.Millisecond

// startUniform returns a healthy network with 20 ms links that has run for some seconds.
func startUniform(t *testing.T, seed uint64, validatorCount int) *Simulation {
	t.Helper()
	s := New(Config{
		Seed: seed, ValidatorCount: validatorCount, Settings: leadership.Settings{BlockInterval: testBlockInterval, TermDuration: time.Hour},
		GetDelay: func(_, _ quorum.ValidatorIndex) time.Duration { return 20 * time.Millisecond },
		Jitter:   5 * time.Millisecond, SyncTime: 2 * time.Millisecond, PayloadTime: 2 * time.Millisecond,
	})
	require.NoError(t, s.RunFor(3*time.Second))
	return s
}

func measureWindow(t *testing.T, s *Simulation, duration time.Duration) Measurement {
	t.Helper()
	measurement, err := s.MeasureWindow(duration)
	require.NoError(t, err)
	return measurement
}

func TestSeedDeterminesRun(t *testing.T) {
	hashTrace := func(seed uint64) []byte {
		hasher := sha256.New()
		require.NoError(t, RunSeed(seed, hasher))
		return hasher.Sum(nil)
	}
	for seed := uint64(1); seed <= 6; seed++ {
		require.Equal(t, hashTrace(seed), hashTrace(seed), "seed %d", seed)
	}
}

func TestLiarsCostNothingInSteadyState(t *testing.T) {
	for _, lie := range []Lie{NeverPropose, ProposeLate, ProposeInvalidPayload, ProposeBadShards, SkipParent, Equivocate, ForgeSignatures} {
		t.Run(fmt.Sprint(lie), func(t *testing.T) {
			s := startUniform(t, 1, 7)
			for _, index := range s.GetLeaders().Leaders[:2] {
				s.SetLie(index, lie)
			}
			require.NoError(t, s.RunFor(5*time.Second))
			require.Less(t, measureWindow(t, s, 10*time.Second).MaxBlockGap, testBlockInterval*5/4)
		})
	}
}

func TestEquivocationYieldsEvidence(t *testing.T) {
	for _, lie := range []Lie{Equivocate, RunTwin} {
		s := startUniform(t, 1, 4)
		leaders := s.GetLeaders().Leaders
		s.SetLie(leaders[1], lie)
		require.NoError(t, s.RunFor(3*time.Second))
		s.restartHost(s.hosts[leaders[0]], 0)
		require.NoError(t, s.RunFor(10*time.Second))
		require.Equal(t, map[quorum.ValidatorIndex]bool{leaders[1]: true}, s.checker.hasEvidence)
	}
}

func TestTimeoutsAdaptToTheNetwork(t *testing.T) {
	s := startUniform(t, 1, 4)
	getFastDelay := s.config.GetDelay
	s.config.GetDelay = func(_, _ quorum.ValidatorIndex) time.Duration { return time.Second }
	require.NoError(t, s.RunFor(2*time.Minute))
	require.Less(t, measureWindow(t, s, 30*time.Second).MaxBlockGap, 3500*time.Millisecond, "a view takes three delays")

	s.config.GetDelay = getFastDelay
	require.NoError(t, s.RunFor(20*time.Second))
	s.CrashValidator(s.GetLeaders().Leaders[0])
	require.Less(t, measureWindow(t, s, 5*time.Second).MaxBlockGap, time.Second)
}

func TestLostDiskCausesNoConflictingVoteWhileOthersRun(t *testing.T) {
	for seed := range uint64(20) {
		s := startUniform(t, seed, 4)
		h := s.hosts[0]
		replacement := drawElement(s.random, newDisk(), h.disk.clone())
		require.NoError(t, s.RunFor(s.drawDuration(2*time.Second)))
		s.replaceDisk(h, replacement, 0)
		require.NoError(t, s.RunFor(4*time.Second))
		require.NotNil(t, h.process.recovery)
		require.False(t, h.mayEquivocate(), "the checker must have applied to all votes")
	}
}

// The validators whose clocks are behind vote to nullify, and not to notarize. They lead last.
func TestNullificationsDoNotHideThatARestartedValidatorIsNeeded(t *testing.T) {
	s := startUniform(t, 1, 31)
	leaders := s.GetLeaders().Leaders
	for _, index := range leaders[s.network.ValidatorSet.Quorum():] {
		s.hosts[index].clockOffset = -time.Hour
	}
	s.restartHost(s.hosts[leaders[15]], 0)
	require.Less(t, measureWindow(t, s, 3*time.Second).MaxBlockGap, 2*time.Second)
}

func TestValidatorWithAnEmptyDiskCanLeadAfterFifteenBlocks(t *testing.T) {
	s := startUniform(t, 1, 31)
	leaders := s.GetLeaders().Leaders
	s.replaceDisk(s.hosts[leaders[1]], newDisk(), 0)
	require.NoError(t, s.RunFor(12*testBlockInterval))
	s.CrashValidator(leaders[0])
	require.NoError(t, s.RunFor(3*testBlockInterval))
	require.True(t, slices.ContainsFunc(slices.Collect(maps.Values(s.hosts[leaders[1]].disk.archive)), func(entry simplex.ArchiveEntry) bool {
		return entry.Header.Height() > 15 && entry.Header.Leader == leaders[1]
	}))
}

// Never more than f validators are faulty at a time: f send bad signatures and are repaired, and then others crash.
func TestValidatorsThatForgedVotesRejoinAfterTheirRepair(t *testing.T) {
	for _, validatorCount := range []int{4, 31} {
		s := startUniform(t, 1, validatorCount)
		faultyCount, report, forged := s.network.ValidatorSet.MaxFaulty(), s.GetLeaders(), &simplex.Update{}
		for offset := range simplex.View(15) {
			ref := simplex.BlockRef{View: simplex.GetFirstView(report.Term) + simplex.View(len(s.checker.chain)) + offset}
			for _, ballot := range []simplex.Ballot{
				{Kind: simplex.Notarize, BlockRef: ref}, simplex.NewNullifyBallot(ref.View, report.Term+1), simplex.NewComplainBallot(report.Term + 1),
			} {
				forged.Votes = append(forged.Votes, &simplex.Vote{Ballot: ballot})
			}
		}
		for _, h := range s.hosts[:faultyCount] {
			s.sendMessage(h, forged, allPeers)
			s.restartHost(h, 0)
		}
		require.NoError(t, s.RunFor(time.Second))
		for _, h := range s.hosts[faultyCount : 2*faultyCount] {
			s.crashHost(h)
		}
		require.NoError(t, s.RunFor(10*time.Second))
		require.Less(t, measureWindow(t, s, time.Second).MaxBlockGap, 2*testBlockInterval)
	}
}

func TestValidatorVotesBeforeItHasCaughtUp(t *testing.T) {
	s := startUniform(t, 1, 4)
	s.config.TransactionBytesPerSecond = 10 << 20
	returning := s.hosts[3]
	s.replaceDisk(returning, newDisk(), 3*time.Minute)
	require.NoError(t, s.RunFor(3*time.Minute+2500*time.Millisecond))

	s.CrashValidator(2)
	heightAtCrash := len(s.checker.chain)
	require.NoError(t, s.RunFor(2*time.Second))
	require.Greater(t, len(s.checker.chain), heightAtCrash+3, "the quorum needs the returning validator")
	require.Less(t, int(returning.disk.getHeight()), heightAtCrash)

	require.NoError(t, s.RunFor(15*time.Second))
	require.InDelta(t, len(s.checker.chain), int(returning.disk.getHeight()), 1)
	for _, h := range s.hosts {
		require.Less(t, len(h.disk.log), 250, "the log of validator %d is pruned", h.index)
	}
}

func TestPowerLossOnAllValidatorsKeepsDeliveredBlocks(t *testing.T) {
	for seed := range uint64(20) {
		s := startUniform(t, seed, 4)
		require.NoError(t, s.RunFor(s.drawDuration(testBlockInterval)))
		for _, h := range s.hosts {
			s.restartHost(h, s.drawDuration(time.Second))
		}
		require.NoError(t, s.RunFor(time.Second))
		require.NoError(t, s.requireProgress(s.hosts))
	}
}
