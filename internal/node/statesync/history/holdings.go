package history

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/inventory"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/protocol"
)

// historyWarnInterval is the period of each warning about missing history.
const historyWarnInterval = 5 * time.Minute

// giveUpHint completes those warnings.
const giveUpHint = "start a node that holds it, or else run `pinchain recover give-up-history`"

// ReportHistory states what this node holds, in any stage.
func (k *Keeper) ReportHistory() inventory.Report {
	chain, payloads, branches := k.config.Chain, k.config.Payloads, k.orphans.branches.Load()
	head, pruneLimit := chain.Head().Load(), k.getPruneLimit()
	height, pin := head.Height(), head.Payload.Pin
	existing := inventory.ListUpTo([...]protocol.Height{height, height, height, protocol.Height(pin.Height), protocol.Height(pin.ReorgCount)})
	prunedBodyHeight, missingBodies := k.config.Observer.ListMissingPinnedBodies(pin.BlockRef)
	pruned := inventory.ListUpTo([...]protocol.Height{pruneLimit, pruneLimit, pruneLimit, protocol.Height(prunedBodyHeight), branches.prunedCount})
	absent := inventory.Ranges{
		inventory.Payloads:     payloads.ListGaps().AddSet(payloads.GetColdLoss().Heights),
		inventory.Receipts:     chain.ListGaps().AddSet(chain.GetColdLoss().Heights),
		inventory.Certificates: k.config.Checkpoints.ListUnprovableBlocks(),
		inventory.Bodies:       missingBodies,
		inventory.Branches:     existing[inventory.Branches].RemoveSet(branches.held),
	}
	return inventory.BuildReport(existing, absent, pruned, k.givenUp.Load())
}

// BuildStatus returns the fields of the status that describe the history of report.
func (k *Keeper) BuildStatus(report inventory.Report) pinapi.SyncStatus {
	status := pinapi.SyncStatus{History: report.FormatRanges(), HasFewArchives: k.hasFewArchives.Load()}
	status.MissingBlockCount = report.ListAbsent().ListBlocks().CountHeights()
	// The pinned chain counts as one branch.
	status.MissingBranchCount = report.Missing[inventory.Branches].CountHeights() + min(report.Missing[inventory.Bodies].CountHeights(), 1)
	unretained := report.Pruned.AddRanges(report.GivenUp)
	if last := unretained[inventory.Payloads].AddSet(unretained[inventory.Receipts]).GetHighest().Last; last > 0 {
		status.FirstRetainedHeight = uint64(last) + 1
	}
	return status
}

// loadGivenUpRanges counts nothing as given up if the file is unreadable.
func (k *Keeper) loadGivenUpRanges() error {
	givenUp, err := k.config.GivenUpFile.ReadRanges()
	k.givenUp.Store(givenUp)
	k.config.Observer.SetGivenUpBodies(givenUp[inventory.Bodies])
	return err
}

// watchGivenUpRanges applies the operator's command without a restart.
func (k *Keeper) watchGivenUpRanges(ctx context.Context) error {
	warning := rate.Sometimes{Interval: historyWarnInterval}
	for concurrency.Sleep(ctx, pollInterval) {
		if err := k.loadGivenUpRanges(); err != nil {
			warning.Do(func() {
				k.config.Logger.Warn("cannot read the history that was given up: run `pinchain recover give-up-history` again", "error", err)
			})
		}
	}
	return nil
}
