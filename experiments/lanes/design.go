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
	// HasChainAge makes a submission age only during cut blocks, as in the node's pool, and not by the local clock.
	// It removes the refusals during a leader failure. It is off to measure the design as the journal describes it.
	HasChainAge bool
}

// Design has what the validators of one simulation share. Both maps are keyed by payload hash.
type Design struct {
	Options
	validatorCount, transactionScale int
	// getDelay stands for the round trips that a node measures.
	getDelay func(from, to quorum.ValidatorIndex) time.Duration
	orders   map[common.Hash]*order
	states   map[common.Hash]*state
}

// ConfigureScenario makes scenario use lanes, for one run. It needs rules version 4 and at most 256 validators.
func ConfigureScenario(scenario *simulation.Scenario, options Options) {
	d := newDesign(len(scenario.Machines), cmp.Or(scenario.TransactionScale, 1), options)
	if scenario.HasRegions {
		d.getDelay = func(from, to quorum.ValidatorIndex) time.Duration {
			return simulation.GetRegionDelay(d.validatorCount, from, to)
		}
	}
	scenario.NewPath, scenario.ExecuteEntries = d.newPath, d.executeEntries
}

func newDesign(validatorCount, transactionScale int, options Options) *Design {
	return &Design{
		Options: options, validatorCount: validatorCount, transactionScale: transactionScale,
		getDelay: func(_, _ quorum.ValidatorIndex) time.Duration { return 0 },
		orders:   make(map[common.Hash]*order), states: make(map[common.Hash]*state),
	}
}

// computeSize returns the credit that the real transactions use for which raw stands.
func (d *Design) computeSize(raw []byte) int {
	return d.transactionScale * (max(len(raw)*simulation.MissionPayloadScale, minEntryBytes) + entryOverheadBytes)
}

// getRotatingLane returns the lane that goes first at height.
func (d *Design) getRotatingLane(height protocol.Height) int { return int(height) % d.validatorCount }
