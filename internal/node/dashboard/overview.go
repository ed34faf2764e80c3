package dashboard

import (
	"context"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/metrics"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	maxListedAnchors = 96
	// maxSummarizedBlocks covers one minute at 10 blocks a second.
	maxSummarizedBlocks  = 640
	maxThroughputSeconds = 60
)

// overview is the reply of /api/overview. assets/types.js mirrors it.
type overview struct {
	Version           string            `json:"version"`
	ExternalNetwork   bitcoin.Network   `json:"externalNetwork"`
	Quorum            int               `json:"quorum"`
	PinLag            uint32            `json:"pinLag"`
	ConfirmationDepth uint32            `json:"confirmationDepth"`
	Status            pinapi.NodeStatus `json:"status"`
	// IsCertifiedKnown, IsSuperfinalKnown and IsObserverTipKnown are the results of the methods of Status.
	IsCertifiedKnown   bool              `json:"isCertifiedKnown"`
	IsSuperfinalKnown  bool              `json:"isSuperfinalKnown"`
	IsObserverTipKnown bool              `json:"isObserverTipKnown"`
	Branches           []branch          `json:"branches"`
	Validators         []validator       `json:"validators"`
	Latencies          metrics.Latencies `json:"latencies"`
	// Lending is zero while the node is syncing.
	Lending lendingStatus `json:"lending"`
	// Reorgs and Throughput are oldest first, and empty while the node is syncing.
	Reorgs     []pinapi.Reorg     `json:"reorgs"`
	Throughput []throughputSample `json:"throughput"`
	// ThroughputError is set if the recent blocks could not be read. The other fields are still valid.
	ThroughputError string `json:"throughputError"`
}

// throughputSample sums the blocks of one second of block time.
type throughputSample struct {
	BlockCount       uint64 `json:"blockCount"`
	TransactionCount uint64 `json:"transactionCount"`
	QueryCount       uint64 `json:"queryCount"`
}

func (s *server) buildOverview(ctx context.Context) (*overview, error) {
	status, err := s.Client.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	// Peers report their tips at once, but a silent one delays the result by a second. A status that was read
	// after that wait would have a newer tip and pin than the peers that replied.
	tips := s.FetchPeerTips(ctx)
	epoch, err := s.Client.GetEpoch(ctx)
	if err != nil {
		return nil, err
	}
	if epoch.Epoch != status.Epoch { // The validator indexes of status refer to the previous set.
		return s.buildOverview(ctx)
	}
	if len(tips) != len(epoch.Validators) {
		tips = make([]*headertree.Node, len(epoch.Validators))
	}
	var names []string
	for _, member := range epoch.Validators {
		names = append(names, member.Name)
	}
	rules := s.Network.External
	result := &overview{
		Version: s.Version, ExternalNetwork: rules.Network, Quorum: status.Quorum,
		PinLag: rules.PinLag, ConfirmationDepth: rules.ConfirmationDepth,
		Status: status, Latencies: s.ReadLatencies(), Reorgs: []pinapi.Reorg{},
		IsCertifiedKnown: status.IsCertifiedKnown(), IsSuperfinalKnown: status.IsSuperfinalKnown(), IsObserverTipKnown: status.IsObserverTipKnown(),
	}
	if !result.IsCertifiedKnown {
		result.Status.Pin = pinapi.Pin{} // No block has the zero hash, so none is drawn as pinned.
	}
	var anchors []pinapi.Anchor
	var blocks []pinapi.BlockSummary
	if !status.Syncing {
		if result.Reorgs, err = s.reorgs.listReorgs(ctx, s.Client.GetReorgs, status.Pin.ReorgCount); err != nil {
			return nil, err
		}
		if anchors, err = readLastPage(ctx, s.Client.GetAnchors, status.AnchorCount, maxListedAnchors); err != nil {
			return nil, err
		}
		if result.Lending, err = s.readLendingStatus(ctx); err != nil {
			result.Lending.Error = err.Error()
		}
		blockCount := status.CertifiedHeight + 1
		retainedCount := blockCount - min(status.Sync.FirstRetainedHeight, blockCount)
		if blocks, err = readLastPage(ctx, s.Client.GetBlockSummaries, blockCount, min(retainedCount, maxSummarizedBlocks)); err != nil {
			result.ThroughputError = err.Error()
		}
	}
	result.Throughput = sumThroughput(blocks)

	connected := s.ListConnectedPeers()
	if self := status.ValidatorIndex; self >= 0 {
		connected = append(connected, quorum.ValidatorIndex(self))
		tips[self] = s.Headers.Get(bitcoin.FromDisplayOrder(status.ObserverTip.Hash))
	}
	graph := newForkGraph(s.Headers, status.ObserverTip, result.Status.Pin.ExternalBlock, tips)
	graph.addAnchors(anchors, &s.reorgs)
	result.Branches = graph.listBranches()
	result.Validators = graph.classifyValidators(names, tips, connected)
	return result, nil
}

type pageReader[Record any] = func(ctx context.Context, firstIndex, count uint64) ([]Record, error)

// readLastPage returns up to limit records from the end of a list of totalCount.
func readLastPage[Record any](ctx context.Context, readPage pageReader[Record], totalCount, limit uint64) ([]Record, error) {
	count := min(totalCount, limit)
	return readPage(ctx, totalCount-count, count)
}

// sumThroughput omits the seconds of the first and the last block, which may be incomplete.
func sumThroughput(blocks []pinapi.BlockSummary) []throughputSample {
	if len(blocks) == 0 {
		return []throughputSample{}
	}
	getSecond := func(block pinapi.BlockSummary) int { return int(block.TimestampMs / 1000) }
	endSecond := getSecond(blocks[len(blocks)-1])
	firstSecond := max(getSecond(blocks[0])+1, endSecond-maxThroughputSeconds)
	samples := make([]throughputSample, max(endSecond-firstSecond, 0))
	for _, block := range blocks {
		if index := getSecond(block) - firstSecond; index >= 0 && index < len(samples) {
			samples[index].BlockCount++
			samples[index].TransactionCount += block.TransactionCount
			samples[index].QueryCount += block.QueryCount
		}
	}
	return samples
}
