// Package lanes is the rejected design of the transaction path in journal/decisions/transaction-lanes.md, as a state
// machine for package simulation. Each validator signs batches of its clients' transactions into its own lane, within
// a credit. The leader must order the batches without validating them, and execution selects from a backlog in the state.
//
// It runs in one goroutine and cannot run in a node: signatures and proofs are only charged, and all validators of a
// simulation read the state of the lanes from one Design. The journal lists each simplification.
package lanes

import (
	"cmp"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/simulation"
)

// An entry's size is its bytes, at least minEntryBytes, plus entryOverheadBytes.
const minEntryBytes, entryOverheadBytes = 256, 96

// Options has the rules that differ from the journal's design.
type Options struct {
	// HasChainAge takes two rules from the node's pool: a submission ages only during cut blocks, not by the local clock,
	// and an error after its acceptance says that the outcome is unknown. That removes most refusals while blocks have
	// room. It is off to measure the design as journal/decisions/transaction-lanes.md describes it.
	HasChainAge bool
}

// Design has what the validators of one simulation share. Both maps are keyed by payload hash.
type Design struct {
	Options
	validatorCount, transactionScale int
	// intervalFactor is the block interval in multiples of the default, for which the constants of this package apply.
	intervalFactor int
	// getDelay stands for the round trips that a node measures.
	getDelay func(from, to quorum.ValidatorIndex) time.Duration
	orders   map[common.Hash]*order
	states   map[common.Hash]*state
}

// ConfigureScenario makes scenario use lanes, for one run. It needs rules version 4 and at most 256 validators.
func ConfigureScenario(scenario *simulation.Scenario, options Options) {
	d := newDesign(len(scenario.Machines), cmp.Or(scenario.TransactionScale, 1), options)
	d.intervalFactor = max(int(scenario.BlockInterval/protocol.DefaultBlockInterval), 1)
	if scenario.HasRegions {
		d.getDelay = func(from, to quorum.ValidatorIndex) time.Duration {
			return simulation.GetRegionDelay(d.validatorCount, from, to)
		}
	}
	scenario.NewPath, scenario.ExecuteEntries = d.newPath, d.executeEntries
}

func newDesign(validatorCount, transactionScale int, options Options) *Design {
	return &Design{
		Options: options, validatorCount: validatorCount, transactionScale: transactionScale, intervalFactor: 1,
		getDelay: func(_, _ quorum.ValidatorIndex) time.Duration { return 0 },
		orders:   make(map[common.Hash]*order), states: make(map[common.Hash]*state),
	}
}

// computeSize returns the credit that the real transactions use for which raw stands. Dividing it by intervalFactor
// multiplies all limits on sizes.
func (d *Design) computeSize(raw []byte) int {
	return d.transactionScale * (max(len(raw)*simulation.MissionPayloadScale, minEntryBytes) + entryOverheadBytes) / d.intervalFactor
}

// scaleDuration adapts a limit of the entry policy to the block interval.
func (d *Design) scaleDuration(limit time.Duration) time.Duration {
	return limit * time.Duration(d.intervalFactor)
}

// getRotatingLane returns the lane that goes first at height.
func (d *Design) getRotatingLane(height protocol.Height) int { return int(height) % d.validatorCount }
