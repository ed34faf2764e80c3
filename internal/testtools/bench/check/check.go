// Package check judges the record of a run against the promises in docs/promises.md.
//
// It is independent of the node: it imports none of the node's logic and knows no consensus engine.
// Its references are the simulator's blocks (package chainmodel) and a model of the contracts (package
// loanmodel). It streams the transactions, first to learn which external keys they query and then to
// check them, and keeps 8 bytes of each.
package check

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/testtools/bench/check/chainmodel"
	"github.com/pinchain/pinchain/internal/testtools/bench/check/loanmodel"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

// localBlock is the part of a finalized block that stays in memory.
type localBlock struct {
	BlockMetrics
	hash        common.Hash
	timestampMs uint64
	reportedPin record.Pin
	systemEvents
	// fingerprints has the result of computeFingerprint for each transaction.
	fingerprints []uint64
	lastReceipt  *record.Receipt

	// pin is set by loadExternalChain, and the two heights by checkAnchors.
	pin                              *chainmodel.Block
	superfinalHeight, anchoredHeight uint64
}

// checker holds a record without its transactions, submissions and reads.
type checker struct {
	verdictTable
	paths  []string
	source chainmodel.Source

	network           *record.Network
	book              *record.LoanBook
	reorgList         *record.ReorgList
	faults            []*record.Fault
	replays           []*record.Replay
	simulatorStatuses []*record.SimulatorStatus
	// epochs has one report of each epoch, by number.
	epochs []*record.Epoch
	// statuses is in time order. It omits the polls of a validator while it lies.
	statuses []*record.ValidatorStatus
	// blocks is indexed by height.
	blocks          []*localBlock
	fingerprintSeed maphash.Seed

	filter   *chainmodel.Filter
	tree     *chainmodel.Tree
	external *chainmodel.Model
	// model and payouts are set by checkContracts.
	model   *loanmodel.Model
	payouts []*payout
}

// Run checks the record in the files at paths. source must serve the blocks of the run's simulator.
// An error means that the record could not be judged; a violation is not an error.
func Run(ctx context.Context, paths []string, source chainmodel.Source) (*Result, error) {
	c := &checker{
		verdictTable: newVerdictTable(), paths: paths, source: source,
		fingerprintSeed: maphash.MakeSeed(), filter: chainmodel.NewFilter(), tree: chainmodel.NewTree(source),
	}
	for _, step := range []func(context.Context) error{
		c.loadObservations, c.loadBlocks, c.loadExternalChain, c.checkAnchors, c.checkContracts,
	} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	t := c.buildTimeline()
	if err := t.checkClients(ctx); err != nil {
		return nil, err
	}
	if err := t.checkPayouts(ctx); err != nil {
		return nil, err
	}
	c.checkPins()
	c.checkStatuses()
	c.checkReplays()
	result := t.checkLiveness()
	result.Promises, result.Checks = c.selectVerdicts(promiseNames), c.selectVerdicts(checkNames)
	return result, nil
}

// loadExternalChain loads the headers of every external block that the record names, and the bodies
// under every pin.
func (c *checker) loadExternalChain(ctx context.Context) (err error) {
	pins := make([]*chainmodel.Block, len(c.blocks))
	for height, block := range c.blocks {
		if err := c.tree.LoadBranch(ctx, block.reportedPin.Hash); errors.Is(err, errkind.ErrUnavailable) && height > 0 {
			block.pin = c.blocks[height-1].pin // checkPins reports the difference from reportedPin.
		} else if err != nil {
			return err
		} else {
			block.pin = c.tree.GetBlock(block.reportedPin.Hash)
		}
		pins[height] = block.pin
	}
	for _, status := range c.simulatorStatuses {
		for _, tip := range status.Tips {
			if err := c.tree.LoadBranch(ctx, tip); err != nil {
				return err
			}
		}
	}
	c.external, err = chainmodel.Load(ctx, c.source, pins, c.filter, c.network.SpentWindow)
	return err
}

// getBlock returns nil for a height above the finalized chain.
func (c *checker) getBlock(height uint64) *localBlock {
	if height >= uint64(len(c.blocks)) {
		return nil
	}
	return c.blocks[height]
}

func formatExternalBlock(block pinapi.ExternalBlock) string {
	return fmt.Sprintf("%d:%s", block.Height, block.Hash)
}
