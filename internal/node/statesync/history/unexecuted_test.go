package history

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/chainstore"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/peerfetch"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// fixedReplies is a peerfetch.Mesh and a peerfetch.Service with one reply for each validator. One without a reply is silent.
type fixedReplies struct {
	peerfetch.Mesh
	peers   []quorum.ValidatorIndex
	replies [][][]byte
}

func (f fixedReplies) ListConnectedPeers() []quorum.ValidatorIndex {
	return slices.Clone(f.peers)
}

func (f fixedReplies) Request(ctx context.Context, to quorum.ValidatorIndex, _ []byte) ([]byte, error) {
	if f.replies[to] == nil {
		<-ctx.Done()
		return nil, errkind.ErrUnavailable
	}
	return protocol.MustEncodeRLP(f.replies[to]), nil
}

func TestUnexecutedBlocksComeOnlyFromAPeerThatTellsTheTruth(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.ExtendSource(2)
	heights, last := gaps.Range{First: 1, Last: 2}, h.Source.Chain.Head().Load()
	for height := heights.First; height <= heights.Last; height++ {
		payload, err := h.servers[0].config.Payloads.GetPayload(height)
		require.NoError(t, err)
		require.NoError(t, h.joiner.config.Payloads.Append(payload))
	}
	honest, err := h.servers[0].server.readHistoryItems(historyRequest{kindBlock, heights})
	require.NoError(t, err)
	failed := *last.Receipts[0]
	failed.Status = types.ReceiptStatusFailed
	transactions, failedReceipts, matchingHeader := chainstore.EncodeTransactions(last.Transactions()), chainstore.EncodeReceipts(types.Receipts{&failed}), last.Header()
	matchingHeader.ReceiptHash = types.DeriveSha(types.Receipts{&failed}, trie.NewStackTrie(nil))
	replies := [][][]byte{
		{execution.EncodeBlockParts(last.Header(), transactions, failedReceipts), honest[1]},
		{execution.EncodeBlockParts(matchingHeader, transactions, failedReceipts), honest[1]},
		{execution.EncodeBlockParts(last.Header(), nil, chainstore.EncodeReceipts(nil)), honest[1]},
		{honest[1], honest[0]},
		{honest[0], honest[0]},
		{},
		nil,
		honest,
	}
	const silentIndex, honestIndex = 6, 7
	fetchFrom := func(near, far []quorum.ValidatorIndex) ([]*execution.Block, error) {
		mesh, service := h.joiner.config.Mesh, fixedReplies{replies: replies}
		h.joiner.nearFetcher = peerfetch.New(fixedReplies{Mesh: mesh, peers: near}, service)
		h.joiner.historyFetcher = peerfetch.New(fixedReplies{Mesh: mesh, peers: slices.Concat(near, far)}, service)
		return h.joiner.FetchUnexecutedBlocks(t.Context(), heights, last.Hash())
	}
	liars := []quorum.ValidatorIndex{0, 1, 2, 3, 4, 5}
	_, err = fetchFrom(liars, nil)
	require.ErrorIs(t, err, errkind.ErrUnavailable)

	for _, peers := range [][2][]quorum.ValidatorIndex{{append(liars, silentIndex, honestIndex)}, {liars, {honestIndex}}, {{silentIndex}, {honestIndex}}} {
		blocks, err := fetchFrom(peers[0], peers[1])
		require.NoError(t, err)
		require.Len(t, blocks, 2)
		require.Equal(t, []any{last.Hash(), last.ParentHash(), types.ReceiptStatusSuccessful}, []any{blocks[0].Hash(), blocks[1].Hash(), blocks[0].Receipts[0].Status})
	}
}

// earlyVoter has voted for the block after its head, and begins to store that block once a request has asked for its vote.
type earlyVoter struct {
	Checkpoints
	storeBlock func()
}

func (v earlyVoter) GetVotedHeight() protocol.Height {
	defer v.storeBlock()
	return v.Checkpoints.GetVotedHeight() + 1
}

func TestBlockIsServedOnceItsEarlyVoterHasStoredIt(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.ExtendSource(1)
	server := h.servers[0].server
	request := protocol.MustEncodeRLP(historyRequest{kindBlock, gaps.Range{First: 1, Last: 2}})
	_, err := server.serveHistory(3, request)
	require.ErrorIs(t, err, errkind.ErrUnavailable, "without a vote")

	var storing sync.WaitGroup
	server.storeWait = waitTimeout
	server.config.Checkpoints = earlyVoter{server.config.Checkpoints, func() { storing.Go(func() { h.ExtendSource(1) }) }}
	reply, err := server.serveHistory(3, request)
	storing.Wait()
	require.NoError(t, err)
	items, err := server.readHistoryItems(historyRequest{kindBlock, gaps.Range{First: 1, Last: 2}})
	require.NoError(t, err)
	require.Equal(t, protocol.MustEncodeRLP(items), reply)
}
