package custodian

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

// An account's deposit addresses are valid before the custodian knows them. The nodes' index finds those earlier deposits.
// A node only names their blocks, which the custodian reads from its own peers, so it cannot invent a deposit.
// Every node is asked, so none can hide one.

const (
	// searchTimePerRound bounds the time by which many searches delay the next payments.
	searchTimePerRound = time.Second
	// The nodes' index is asked about searchBatchLength accounts between two checks of that time, with searchRequestCount concurrent requests.
	searchBatchLength  = 64
	searchRequestCount = 8
	// maxSearchBatchCount bounds the load of one round on a fast node.
	maxSearchBatchCount = 128
	// maxSearchPages bounds the outputs of one address, because anyone can pay dust to it.
	maxSearchPages = 10
)

// search is the state of the search for the earlier outputs of one account, or of the fee wallet.
type search struct {
	// Height is the last block that was scanned without the account.
	Height bitcoin.Height
	// Sequence is higher for a later search.
	Sequence uint64
	// CompletedURLs lists the nodes that have answered at a pin of at least Height.
	CompletedURLs []string

	// attemptPins holds the pin of the last attempt at each RPC URL.
	attemptPins map[string]common.Hash
}

// isDue repeats a search at every new pin of the node, until that pin has reached the search's height.
func (p *search) isDue(s session) bool {
	return !slices.Contains(p.CompletedURLs, s.url) && p.attemptPins[s.url] != s.pin.BlockHash
}

func (p *search) recordAttempt(s session) {
	if p.attemptPins == nil {
		p.attemptPins = make(map[string]common.Hash)
	}
	p.attemptPins[s.url] = s.pin.BlockHash
}

// backlogScan reads the last rescanBlocks external blocks once for all searches below endSequence. Anyone can register
// accounts faster than the nodes answer for them, but the cost of this scan does not depend on their number.
type backlogScan struct {
	endSequence uint64
	// The blocks above floor, up to nextHeight, remain.
	floor, nextHeight bitcoin.Height
}

// searchDeposits runs the due searches, newest first. It fails if some remain, so that a lasting backlog is a problem.
func (c *custodian) searchDeposits(ctx context.Context, s session) error {
	type dueSearch struct {
		account  common.Address
		sequence uint64
	}
	var due []dueSearch
	for account, pending := range c.state.Searches {
		if pending.isDue(s) {
			due = append(due, dueSearch{account, pending.Sequence})
		}
	}
	slices.SortFunc(due, func(a, b dueSearch) int { return cmp.Compare(b.sequence, a.sequence) })
	defer maps.DeleteFunc(c.state.Searches, func(_ common.Address, pending *search) bool {
		return !slices.ContainsFunc(c.RPCURLs, func(url string) bool { return !slices.Contains(pending.CompletedURLs, url) })
	})
	for startTime, batchCount := time.Now(), 0; len(due) > 0 && batchCount < c.maxSearchBatchCount && time.Since(startTime) < c.searchTime; batchCount++ {
		var accounts []common.Address
		for ; len(due) > 0 && len(accounts) < searchBatchLength; due = due[1:] {
			accounts = append(accounts, due[0].account)
		}
		if err := c.searchAccounts(ctx, s, accounts); err != nil {
			return err
		}
	}
	if len(due) == 0 {
		return nil
	}
	return errors.Join(fmt.Errorf("a backlog of %d accounts remains", len(due)), c.advanceBacklogScan(ctx, s))
}

// advanceBacklogScan reads blocks from the newest down for searchTimePerRound. After the last one it starts again if there are new searches.
func (c *custodian) advanceBacklogScan(ctx context.Context, s session) error {
	scan, tipHeight := &c.backlogScan, s.tip.Height()
	if scan.nextHeight <= scan.floor && scan.endSequence < c.state.SearchCount {
		*scan = backlogScan{c.state.SearchCount, tipHeight - min(tipHeight, rescanBlocks), tipHeight}
	}
	scan.nextHeight = min(scan.nextHeight, tipHeight)
	for startTime := time.Now(); scan.nextHeight > scan.floor && time.Since(startTime) < c.searchTime; scan.nextHeight-- {
		if err := c.searchBlock(ctx, s, scan.nextHeight, func(_ wire.OutPoint, paid owner) bool { return c.state.Searches[paid.Account] != nil }); err != nil {
			return err
		}
	}
	return nil
}

func (c *custodian) searchBlock(ctx context.Context, s session, height bitcoin.Height, isSelected func(wire.OutPoint, owner) bool) error {
	block, err := c.Chain.FetchBlock(ctx, s.tip.Ancestor(height))
	if err != nil {
		return err
	}
	for _, transaction := range block.Transactions() {
		c.recordDeposits(height, transaction, isSelected)
	}
	return nil
}

func (c *custodian) searchAccounts(ctx context.Context, s session, accounts []common.Address) error {
	heightsByAccount := make([][]bitcoin.Height, len(accounts))
	if err := concurrency.RunParallel(ctx, len(accounts), searchRequestCount, func(ctx context.Context, index int) error {
		for _, scheme := range c.schemes {
			listed, err := s.listUnknownHeights(ctx, scheme.BuildOutputScript(accounts[index]), c.wasClaimQueued)
			if err != nil {
				return fmt.Errorf("account %s: %w", accounts[index], err)
			}
			heightsByAccount[index] = append(heightsByAccount[index], listed...)
		}
		return nil
	}); err != nil {
		return err
	}
	isPinCurrent := s.isBlockPinned(ctx, bitcoin.Height(s.pin.Height))
	for index, account := range accounts {
		// A peer that withholds a block costs a timeout for each request, so that failure also waits for the next pin.
		pending := c.state.Searches[account]
		pending.recordAttempt(s)
		slices.Sort(heightsByAccount[index])
		for _, height := range slices.Backward(slices.Compact(heightsByAccount[index])) {
			if err := c.searchBlock(ctx, s, height, func(_ wire.OutPoint, paid owner) bool { return paid.Account == account }); err != nil {
				return fmt.Errorf("account %s: %w", account, err)
			}
		}
		if isPinCurrent && uint32(pending.Height) <= s.pin.Height {
			pending.CompletedURLs = append(pending.CompletedURLs, s.url)
		}
	}
	return nil
}

// listUnknownHeights returns the scanned heights at which the node reports an unspent output to script that is not known.
func (s session) listUnknownHeights(ctx context.Context, script []byte, isKnown func(wire.OutPoint) bool) (heights []bitcoin.Height, _ error) {
	var cursor *common.Hash
	for range maxSearchPages {
		page, err := s.node.ListOutputs(ctx, common.Hash(sha256.Sum256(script)).Hex(), cursor, pinapi.MaxListedOutputs, pinapi.AtLatest())
		if err != nil {
			return nil, err
		}
		for _, output := range page.Outputs[:min(len(page.Outputs), pinapi.MaxListedOutputs)] {
			if !isKnown(wire.OutPoint{Hash: bitcoin.FromDisplayOrder(output.Txid), Index: output.Vout}) && output.Height <= uint32(s.tip.Height()) {
				heights = append(heights, bitcoin.Height(output.Height))
			}
		}
		if cursor = page.NextCursor; cursor == nil {
			break
		}
	}
	return heights, nil
}
