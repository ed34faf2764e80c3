package cometbft

import (
	"encoding/base64"
	"os"
	"path/filepath"
	"testing"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

func TestScheduleMatchesCometBFTProposers(t *testing.T) {
	for _, count := range []int{1, 2, 4, 7, 150} {
		network := protocoltest.NewFixture(t, count).Network
		genesis, err := newGenesisDoc(network)
		require.NoError(t, err)
		initial, err := state.MakeGenesisState(genesis)
		require.NoError(t, err)
		schedule, heightSet := newLeaderSchedule(network), initial.Validators
		for proposedHeight := range int64(2*count + 1) {
			schedule.proposedHeight.Store(proposedHeight)
			leaders, roundSet := schedule.listNextLeaders(3), heightSet
			require.Len(t, leaders, min(3, count))
			for _, leader := range leaders {
				require.Equal(t, roundSet.GetProposer().Address, genesis.Validators[leader].Address)
				roundSet = roundSet.CopyIncrementProposerPriority(1)
			}
			heightSet = heightSet.CopyIncrementProposerPriority(1)
		}
	}
}

func TestPacerCountsFromProposalToProposal(t *testing.T) {
	start := time.Now()
	pacer := pacer{interval: 200 * time.Millisecond, heightStart: start}
	for _, height := range []struct {
		name                               string
		proposalAt, commitAt, expectedWait time.Duration
	}{
		{"fast round", 10, 50, 150},
		{"propagation delay does not accumulate", 230, 280, 120},
		{"slow round", 410, 900, 0},
		{"no burst after a slow round", 905, 950, 150},
		{"early leader", 1000, 1040, 160},
	} {
		pacer.observeProposal(start.Add(height.proposalAt * time.Millisecond))
		require.Equal(t, height.expectedWait*time.Millisecond, pacer.scheduleNextHeight(start.Add(height.commitAt*time.Millisecond)), height.name)
	}
	for range 100 {
		require.LessOrEqual(t, pacer.scheduleNextHeight(start.Add(2*time.Second)), pacer.interval, "catch-up")
	}
}

func TestTopologyIsSymmetricWithLowDiameter(t *testing.T) {
	for _, count := range []int{1, 4, 11, 12, 150} {
		graph := make([][]quorum.ValidatorIndex, count)
		for _, index := range listIndexes(count) {
			graph[index] = listNeighbors(common.Hash{1}, count, index)
		}
		for _, index := range listIndexes(count) {
			require.LessOrEqual(t, len(graph[index]), 2*ringCount)
			require.NotContains(t, graph[index], index)
			for _, neighbor := range graph[index] {
				require.Contains(t, graph[neighbor], index)
			}
			require.Equal(t, count, countReachable(graph, index, 4))
		}
	}
}

func countReachable(graph [][]quorum.ValidatorIndex, start quorum.ValidatorIndex, maxHops int) int {
	hopCounts := map[quorum.ValidatorIndex]int{start: 0}
	for queue := []quorum.ValidatorIndex{start}; len(queue) > 0 && hopCounts[queue[0]] < maxHops; queue = queue[1:] {
		for _, neighbor := range graph[queue[0]] {
			if _, isReached := hopCounts[neighbor]; !isReached {
				hopCounts[neighbor], queue = hopCounts[queue[0]]+1, append(queue, neighbor)
			}
		}
	}
	return len(hopCounts)
}

func TestSignerRefusesConflictingVoteAfterRestartAndStoresNoKey(t *testing.T) {
	config := newValidators(t, 1)[0].config
	signPrevote := func(height int64, block common.Hash) error {
		signer, err := openSigner(t.Context(), config, func(err error) { t.Error(err) })
		require.NoError(t, err)
		defer signer.directory.Close()
		blockID := cmtproto.BlockID{Hash: block[:], PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: block[:]}}
		return signer.SignVote("chain", &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: height, BlockID: blockID})
	}
	require.NoError(t, signPrevote(5, common.Hash{1}))
	require.NoError(t, signPrevote(5, common.Hash{1}))
	require.ErrorContains(t, signPrevote(5, common.Hash{2}), "conflicting data")
	require.NoError(t, signPrevote(6, common.Hash{2}))

	files, err := os.ReadDir(config.Directory)
	require.NoError(t, err)
	require.Len(t, files, 1)
	content, err := os.ReadFile(filepath.Join(config.Directory, lastSignatureFileName))
	require.NoError(t, err)
	require.NotContains(t, string(content), base64.StdEncoding.EncodeToString(config.Identity))
}

func TestPrepareWALMakesTheNextHeightReplayable(t *testing.T) {
	path := newConsensusConfig(t.TempDir()).WalFile()
	require.NoError(t, prepareWAL(path, 3))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(path, int64(len(content)-2)))

	record := types.EventDataRoundState{Height: 10, Step: "propose"}
	require.NoError(t, prepareWAL(path, 9))
	require.NoError(t, accessWAL(path, func(wal cmtconsensus.WAL) error { return wal.WriteSync(record) }))
	require.NoError(t, prepareWAL(path, 9))
	require.NoError(t, accessWAL(path, func(wal cmtconsensus.WAL) error {
		reader, isFound, err := wal.SearchForEndHeight(9, &cmtconsensus.WALSearchOptions{})
		require.NoError(t, err)
		require.True(t, isFound)
		decoded, err := cmtconsensus.NewWALDecoder(reader).Decode()
		require.NoError(t, err)
		require.Equal(t, record, decoded.Msg)
		return reader.Close()
	}))
}
