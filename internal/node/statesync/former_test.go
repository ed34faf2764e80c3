package statesync

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

// newSyncerWithFormerValidator returns an unpruned validator that lacks the returned blocks.
func newSyncerWithFormerValidator(t *testing.T, former FormerValidator) (*Syncer, gaps.Set) {
	h := newHarness(t, 1)
	h.extendSource(30)
	pruned := gaps.Set{{First: 1, Last: 20}}
	h.deleteSourceRanges(pruned)
	config := h.servers[0].config
	config.Mesh, config.FormerValidators = p2ptest.NewCluster(t, h.source.Fixture).Meshes[0], []FormerValidator{former}
	return New(config), pruned
}

// countMissingBlocks polls 3 validators that lack pruned. Those in ownerIndexes claim the former key, and the others know it as unpruned.
func (s *Syncer) countMissingBlocks(pruned gaps.Set, ownerIndexes ...quorum.ValidatorIndex) uint64 {
	report := gapReport{20, pruned, pruned, pruned, pruned, []retention{4: fullRetention}}
	reports := gapReports{1: report, 2: report, 3: report}
	report.Retentions = []retention{4: ownKeyRetention}
	for _, index := range ownerIndexes {
		reports[index] = report
	}
	s.lastPoll.Store(s.combineGapReports(reports))
	blockCount, _ := s.CountMissingHistory()
	return blockCount
}

func TestBlocksThatAFormerValidatorMayHoldAreNotLost(t *testing.T) {
	t.Parallel()
	s, pruned := newSyncerWithFormerValidator(t, FormerValidator{})
	for name, test := range map[string]struct {
		retention     retention
		lastHeight    protocol.Height
		reportedGaps  gaps.Set
		expectedCount uint64
	}{
		"connected, with a gap":          {fullRetention, 25, gaps.Set{{First: 8, Last: math.MaxInt64}}, 7},
		"connected, without the blocks":  {fullRetention, 25, pruned, 0},
		"offline and unpruned":           {fullRetention, 25, nil, 20},
		"offline since a missing block":  {fullRetention, 12, nil, 12},
		"offline and pruning":            {10, 25, nil, 0},
		"offline with unknown retention": {0, 25, nil, 20},
		"refused":                        {fullRetention, 0, nil, 0},
	} {
		s.config.FormerValidators[0].LastHeight = test.lastHeight
		report := gapReport{20, pruned, pruned, pruned, pruned, []retention{4: test.retention}}
		reports := gapReports{1: report, 2: report, 3: report}
		if test.reportedGaps != nil {
			reports[s.getFormerIndex(0)] = gapReport{Payloads: test.reportedGaps, Blocks: test.reportedGaps}
		}
		s.lastPoll.Store(s.combineGapReports(reports))
		blockCount, _ := s.CountMissingHistory()
		require.Equal(t, test.expectedCount, blockCount, name)
	}
}

func TestFormerKeyIsAHolderUnlessTheNodeAtItsAddressClaimsIt(t *testing.T) {
	t.Parallel()
	s, pruned := newSyncerWithFormerValidator(t, FormerValidator{IdentityKey: []byte("former"), LastHeight: 25})
	s.config.AddressesByKey = map[string][]string{"former": {"reused:1"}, string(s.getIdentityKey(1)): {"reused:1"}, string(s.getIdentityKey(2)): {"other:1"}}
	require.EqualValues(t, 20, s.countMissingBlocks(pruned), "another node has the address")
	require.EqualValues(t, 20, s.countMissingBlocks(pruned, 2), "a node at another address claims the key")
	require.Zero(t, s.countMissingBlocks(pruned, 1))

	for _, hasKeyFile := range []bool{true, false} {
		s.config.FormerValidators[0].IsOwn = hasKeyFile
		s.loadPeerRetentions()
		require.Equal(t, ownKeyRetention, s.listRetentions()[s.getFormerIndex(0)])
		require.Zero(t, s.countMissingBlocks(pruned))
	}
}

func TestNodeThatHasMovedStillClaimsItsFormerKeys(t *testing.T) {
	t.Parallel()
	s, pruned := newSyncerWithFormerValidator(t, FormerValidator{IdentityKey: []byte("first"), LastHeight: 25})
	currentKey := string(s.getIdentityKey(1))
	s.config.AddressesByKey = map[string][]string{"first": {"other:1", "a:1"}, currentKey: {"a:1", "b:1"}, string(s.getIdentityKey(2)): {"other:1"}}
	require.Zero(t, s.countMissingBlocks(pruned, 1))
	require.EqualValues(t, 20, s.countMissingBlocks(pruned, 2), "the key had left the address of the sender")

	// The node moved between two replacements of its key.
	s.config.FormerValidators = append(s.config.FormerValidators, FormerValidator{IdentityKey: []byte("second")})
	s.config.AddressesByKey["second"], s.config.AddressesByKey[currentKey] = []string{"a:1", "b:1"}, []string{"b:1"}
	require.True(t, s.isReportedByAnotherKey(4, gapReports{1: {Retentions: []retention{4: ownKeyRetention, 5: ownKeyRetention}}}))
	require.False(t, s.isReportedByAnotherKey(4, gapReports{1: {Retentions: []retention{4: ownKeyRetention, 5: fullRetention}}}))
}

func TestNewValidatorLearnsTheRetentionOfAFormerOne(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.cluster = p2ptest.NewCluster(t, h.source.Fixture)
	for index, server := range h.servers {
		server.config.Mesh, server.config.FormerValidators = h.cluster.Meshes[index], make([]FormerValidator, 1)
		h.servers[index] = New(server.config)
	}
	for _, server := range h.servers[1:] {
		server.savePeerRetentions([]retention{4: 10})
	}
	h.startSyncers(h.servers...)
	require.Eventually(t, func() bool { return h.servers[0].listRetentions()[4] == 10 }, time.Minute, 20*time.Millisecond)
}

func TestBlocksOfADestroyedFormerValidatorAreGivenUp(t *testing.T) {
	t.Parallel()
	s, pruned := newSyncerWithFormerValidator(t, FormerValidator{LastHeight: 25})
	knownbug.ExpectFailure(t, "blocks to backfill", func(t testing.TB) { require.Zero(t, s.countMissingBlocks(pruned), "blocks to backfill") })
}

func TestNodeThatChangedItsKeyAndAddressAtOnceClaimsItsFormerKey(t *testing.T) {
	t.Parallel()
	s, pruned := newSyncerWithFormerValidator(t, FormerValidator{IdentityKey: []byte("former"), LastHeight: 25})
	s.config.AddressesByKey = map[string][]string{"former": {"a:1"}, string(s.getIdentityKey(1)): {"b:1"}}
	knownbug.ExpectFailure(t, "blocks to backfill", func(t testing.TB) { require.Zero(t, s.countMissingBlocks(pruned, 1), "blocks to backfill") })
}

// pollMissingBlocks returns the number of blocks to backfill after a poll with reports.
func (s *Syncer) pollMissingBlocks(reports gapReports) uint64 {
	s.storePoll(reports, s.losses.countConnections())
	blockCount, _ := s.CountMissingHistory()
	return blockCount
}

func TestLostBlocksStayLostWhileAValidatorIsOffline(t *testing.T) {
	t.Parallel()
	s, pruned := newSyncerWithFormerValidator(t, FormerValidator{})
	s.savePeerRetentions([]retention{3: fullRetention, 4: 0})
	report := gapReport{20, pruned, pruned, pruned, pruned, []retention{3: fullRetention, 4: 0}}
	complete, partial := gapReports{1: report, 2: report, 3: report}, gapReports{1: report, 2: report}
	require.EqualValues(t, 20, s.pollMissingBlocks(partial), "the validator has never reported")
	require.Zero(t, s.pollMissingBlocks(complete))
	s.pollMissingBlocks(gapReports{1: report, 2: report, 3: {}}) // A request fails before the link does.
	require.Zero(t, s.pollMissingBlocks(partial))

	// The entry outlasts a restart, and also applies to the key as a former one.
	config := s.config
	config.FormerValidators = []FormerValidator{{IdentityKey: s.getIdentityKey(3), LastHeight: 25}}
	config.Mesh = p2ptest.NewCluster(t, protocoltest.NewFixture(t, 4)).Meshes[0]
	require.Zero(t, New(config).pollMissingBlocks(partial))

	s.deletePeerLosses(gaps.Range{First: 21, Last: 30})
	require.Zero(t, s.pollMissingBlocks(partial), "a peer has served other blocks")
	s.deletePeerLosses(gaps.Range{First: 15, Last: 20})
	require.EqualValues(t, 20, s.pollMissingBlocks(partial), "a peer has served some of the blocks")

	require.Zero(t, s.pollMissingBlocks(complete))
	s.pollMissingBlocks(gapReports{1: report, 2: report, 3: {Retentions: report.Retentions}})
	require.EqualValues(t, 20, s.pollMissingBlocks(partial), "the last report of the validator had the blocks")

	s.storePoll(complete, s.losses.countConnections()+1)
	require.EqualValues(t, 20, s.pollMissingBlocks(partial), "a validator connected during the poll")
}
