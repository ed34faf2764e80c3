package history

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/peerpoll"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// maxReportedGaps bounds each set of a gapReport. The omitted heights count as stored.
	maxReportedGaps = 64
	// maxGapReportBytes fits three such sets, whose ranges take at most 19 bytes each, and the other fields.
	maxGapReportBytes = 3 * 20 * maxReportedGaps
)

// gapRequest is a request on p2p.ChannelGapReport, in RLP.
type gapRequest struct {
	// The blocks above the sender's head count as a gap up to ExpectedHeight.
	ExpectedHeight protocol.Height `rlp:"optional"`
}

// gapReport is the reply to a gapRequest, in RLP. It selects routes and
// requests. No report makes a node give up history.
type gapReport struct {
	// RetainedBlocks is the sender's gaps.Retention.CountSteadyBlocks. It retains no block up to PruneLimit.
	RetainedBlocks uint64
	PruneLimit     protocol.Height
	// The heights for which the sender lacks, or does not retain, each kind of data.
	Payloads, Blocks, Headers gaps.Set
}

// DecodeRLP refuses a set that violates the invariants of gaps.Set.
func (r *gapReport) DecodeRLP(stream *rlp.Stream) error {
	type fields gapReport
	if err := stream.Decode((*fields)(r)); err != nil {
		return err
	}
	return errors.Join(checkReportedGaps(r.Payloads), checkReportedGaps(r.Blocks), checkReportedGaps(r.Headers))
}

func checkReportedGaps(set gaps.Set) error {
	minHeight := protocol.Height(1)
	for index, gap := range set {
		if index == maxReportedGaps || gap.First < minHeight || gap.IsEmpty() || gap.Last > math.MaxInt64 {
			return errkind.Invalidf("gap %d is %d..%d, expected at most %d ascending and separate ranges", index, gap.First, gap.Last, maxReportedGaps)
		}
		minHeight = gap.Last + 2
	}
	return nil
}

// serveGapReport omits the records of a cold directory that is not mounted, and of files that cannot be opened, so that peers wait for them.
func (k *Keeper) serveGapReport(_ quorum.ValidatorIndex, encoding []byte) ([]byte, error) {
	request, err := peerpoll.DecodeMessage[gapRequest](encoding)
	if err != nil {
		return nil, err
	}
	// A snapshot turns unexecuted blocks into a gap, so the head is read before the gaps.
	unexecuted := gaps.Range{First: k.getExecutedHeight() + 1, Last: min(request.ExpectedHeight, math.MaxInt64)}
	pruneLimit := k.getPruneLimit()
	unretained := gaps.Set(nil).AddRange(gaps.Range{First: 1, Last: pruneLimit})
	if k.config.Signer == nil {
		// The node of a replaced key receives no further blocks.
		unretained = unretained.AddRange(gaps.Range{First: k.getExecutedHeight() + 1, Last: math.MaxInt64})
	}
	buildSet := func(missing gaps.Set) gaps.Set {
		missing = missing.AddSet(unretained)
		return missing[:min(len(missing), maxReportedGaps)]
	}
	payloads, chain := k.config.Payloads, k.config.Chain
	return protocol.MustEncodeRLP(gapReport{
		RetainedBlocks: k.config.Retention.CountSteadyBlocks(), PruneLimit: pruneLimit, Headers: buildSet(chain.ListGaps()),
		Payloads: buildSet(addDefiniteLoss(payloads.ListGaps(), payloads.GetColdLoss())), Blocks: buildSet(addDefiniteLoss(chain.ListGaps(), chain.GetColdLoss()).AddRange(unexecuted)),
	}), nil
}

// pollGapReports returns a report for each connected validator and follower, which is empty for one that fails.
// It updates unservedHeight.
func (k *Keeper) pollGapReports(ctx context.Context) (reports []gapReport) {
	validators := k.config.Mesh.ListConnectedPeers()
	var unserved gaps.Set
	if len(validators) > 0 {
		unserved = unserved.AddRange(gaps.Range{First: 1, Last: k.config.Readiness.GetHeights().Network})
	}
	peers := slices.Concat(validators, p2p.Followers{Mesh: k.config.Mesh}.ListConnectedPeers())
	for _, report := range peerpoll.PollPeers[gapReport](ctx, k.config.Logger, k.gapReportService, peers, buildEmptyRequest) {
		reports, unserved = append(reports, report), unserved.IntersectSet(report.Payloads)
	}
	k.unservedHeight.Store(unserved.GetHighest().Last)
	return reports
}

// PollUnservedHeight asks the peers, and returns the new result of GetUnservedHeight.
func (k *Keeper) PollUnservedHeight(ctx context.Context) protocol.Height {
	k.pollGapReports(ctx)
	return k.unservedHeight.Load()
}

func buildEmptyRequest(quorum.ValidatorIndex) any { return gapRequest{} }

// findResumeHeight returns the highest height below failed.Last that precedes failed or a gap of one of reports.
// Every report counts, so a false one cannot hide the blocks of another validator.
func findResumeHeight(failed gaps.Range, reports []gapReport) protocol.Height {
	for _, report := range reports {
		for _, set := range []gaps.Set{report.Payloads, report.Blocks, report.Headers} {
			failed.First = max(failed.First, set.LimitHeights(failed.Last).GetHighest().First)
		}
	}
	return failed.First - 1
}
