package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

// fixedCoverage replaces the unprovable blocks of a Checkpoints.
type fixedCoverage struct {
	Checkpoints
	unprovable gaps.Set
}

func (f fixedCoverage) ListUnprovableBlocks() gaps.Set { return f.unprovable }

// loseCertificates returns a server that holds 30 blocks, of which 10 are of an earlier epoch, and lacks the certificates of lost.
func (h *harness) loseCertificates(lost gaps.Range) *Syncer {
	h.extendSource(30)
	s := h.servers[0]
	s.config.Network = h.source.EndEpoch(h.t, 10, protocoltest.DeriveKeys(0, executiontest.ValidatorCount)).Network
	s.config.Checkpoints = fixedCoverage{s.config.Checkpoints, gaps.Set{lost}}
	return s
}

func TestValidatorThatLostTheLastCopyOfCertificatesBecomesCurrent(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	s := h.loseCertificates(gaps.Range{First: 1, Last: 10})
	for _, peer := range []*Syncer{h.servers[1], h.servers[2], h.joiner} {
		peer.config.Checkpoints = s.config.Checkpoints
	}
	require.Equal(t, pinapi.StageBackfilling, s.GetStatus().Stage)
	h.startSyncers(s)
	require.Eventually(t, func() bool {
		blockCount, _ := s.CountMissingHistory()
		return blockCount == 0 && s.GetStatus().Stage == pinapi.StageCurrent
	}, time.Minute, 20*time.Millisecond)
	require.EqualValues(t, 10, s.GetStatus().MissingBlockCount)
	require.Zero(t, s.GetStatus().FirstRetainedHeight)
}

func TestMissingCertificatesCountWhileANodeMayStoreOrSignThem(t *testing.T) {
	t.Parallel()
	lost := gaps.Range{First: 1, Last: 15}
	s := newHarness(t, 1).loseCertificates(lost)
	pruned, holder := gapReport{PruneLimit: 15, Certificates: gaps.Set{lost}}, gapReport{Certificates: gaps.Set{{First: 4, Last: 15}}}
	for name, test := range map[string]struct {
		reports       gapReports
		former        []FormerValidator
		expectedCount uint64
	}{
		"the peers can sign the current epoch":   {gapReports{1: pruned, 2: pruned, 3: pruned}, nil, 5},
		"a peer stores three more":               {gapReports{1: pruned, 2: pruned, 3: holder}, nil, 8},
		"a peer does not reply":                  {gapReports{1: pruned, 2: pruned, 3: {}}, nil, 15},
		"a validator is offline":                 {gapReports{1: pruned, 2: pruned}, nil, 15},
		"a former validator may store some more": {gapReports{1: pruned, 2: pruned, 3: pruned}, []FormerValidator{{LastHeight: 7}}, 12},
	} {
		s.config.FormerValidators = test.former
		s.loadPeerRetentions()
		s.certificatePoll.Store(s.combineGapReports(test.reports))
		blockCount, _ := s.CountMissingHistory()
		require.Equal(t, test.expectedCount, blockCount, name)
	}
}
