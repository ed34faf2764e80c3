package statesync

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/node/inventory"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/protocol"
)

// historyWarnInterval is the period of each warning about missing history.
const historyWarnInterval = 5 * time.Minute

// giveUpHint completes those warnings.
const giveUpHint = "start a node that holds it, or else run `pinchain recover give-up-history`"

// ReportHistory states what this node holds, in any stage.
func (s *Syncer) ReportHistory() inventory.Report {
	chain, payloads, branches := s.config.Chain, s.config.Payloads, s.orphans.branches.Load()
	head, pruneLimit := chain.Head().Load(), s.getPruneLimit()
	height, pin := head.Height(), head.Payload.Pin
	existing := inventory.ListUpTo([...]protocol.Height{height, height, height, protocol.Height(pin.Height), protocol.Height(pin.ReorgCount)})
	prunedBodyHeight, missingBodies := s.config.Observer.ListMissingPinnedBodies(pin.BlockRef)
	pruned := inventory.ListUpTo([...]protocol.Height{pruneLimit, pruneLimit, pruneLimit, protocol.Height(prunedBodyHeight), branches.prunedCount})
	absent := inventory.Ranges{
		inventory.Payloads:     payloads.ListGaps().AddSet(payloads.GetColdLoss().Heights),
		inventory.Receipts:     chain.ListGaps().AddSet(chain.GetColdLoss().Heights),
		inventory.Certificates: s.config.Checkpoints.ListUnprovableBlocks(),
		inventory.Bodies:       missingBodies,
		inventory.Branches:     existing[inventory.Branches].RemoveSet(branches.held),
	}
	return inventory.BuildReport(existing, absent, pruned, s.givenUp.Load())
}

// loadGivenUpRanges counts nothing as given up if the file is unreadable.
func (s *Syncer) loadGivenUpRanges() error {
	givenUp, err := s.config.GivenUpFile.ReadRanges()
	s.givenUp.Store(givenUp)
	s.config.Observer.SetGivenUpBodies(givenUp[inventory.Bodies])
	return err
}

// watchGivenUpRanges applies the operator's command without a restart.
func (s *Syncer) watchGivenUpRanges(ctx context.Context) error {
	warning := rate.Sometimes{Interval: historyWarnInterval}
	for concurrency.Sleep(ctx, pollInterval) {
		if err := s.loadGivenUpRanges(); err != nil {
			warning.Do(func() {
				s.config.Logger.Warn("cannot read the history that was given up: run `pinchain recover give-up-history` again", "error", err)
			})
		}
	}
	return nil
}
