package custodian

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
)

// An account's deposit addresses are valid before the custodian knows them. The nodes' index finds those earlier deposits.
// A node only names their blocks, which the custodian reads from its own peers, so it cannot invent a deposit.
// Every node is asked, so none can hide one.

const (
	// searchTimePerRound bounds the time by which many searches delay the next payments.
	searchTimePerRound = time.Second
	// maxSearchPages bounds the outputs of one address, because anyone can pay dust to it.
	maxSearchPages = 10
)

// search is the state of the search for one account's earlier deposits.
type search struct {
	// Height is the last block that was scanned without the account.
	Height bitcoin.Height
	// CompletedURLs lists the nodes that have answered at a pin of at least Height.
	CompletedURLs []string

	// attemptPins holds the pin of the last attempt at each RPC URL.
	attemptPins map[string]common.Hash
}

// searchDeposits repeats each search at every new pin of the node, until that pin has reached the search's height.
func (c *custodian) searchDeposits(ctx context.Context, s session) error {
	startTime := time.Now()
	for account, pending := range c.state.Searches {
		if time.Since(startTime) > searchTimePerRound {
			break
		}
		if !slices.Contains(pending.CompletedURLs, s.url) && pending.attemptPins[s.url] != s.pin.BlockHash {
			if err := c.searchAccount(ctx, s, account, pending); err != nil {
				return fmt.Errorf("account %s: %w", account, err)
			}
		}
		if !slices.ContainsFunc(c.RPCURLs, func(url string) bool { return !slices.Contains(pending.CompletedURLs, url) }) {
			delete(c.state.Searches, account)
		}
	}
	return nil
}

func (c *custodian) searchAccount(ctx context.Context, s session, account common.Address, pending *search) error {
	var heights []bitcoin.Height
	for _, scheme := range c.schemes {
		listed, err := c.listUnknownHeights(ctx, s, scheme.BuildOutputScript(account))
		if err != nil {
			return err
		}
		heights = append(heights, listed...)
	}
	// A peer that withholds a block costs a timeout for each request, so that failure also waits for the next pin.
	if pending.attemptPins == nil {
		pending.attemptPins = make(map[string]common.Hash)
	}
	pending.attemptPins[s.url] = s.pin.BlockHash
	slices.Sort(heights)
	for _, height := range slices.Backward(slices.Compact(heights)) {
		block, err := c.Chain.FetchBlock(ctx, s.tip.Ancestor(height))
		if err != nil {
			return err
		}
		for _, transaction := range block.Transactions() {
			c.recordDeposits(height, transaction, func(other common.Address) bool { return other == account })
		}
	}
	if s.isBlockPinned(ctx, pending.Height) {
		pending.CompletedURLs = append(pending.CompletedURLs, s.url)
	}
	return nil
}

// listUnknownHeights returns the scanned heights at which the node reports an unspent output to script that the state lacks.
func (c *custodian) listUnknownHeights(ctx context.Context, s session, script []byte) (heights []bitcoin.Height, _ error) {
	var cursor *common.Hash
	for range maxSearchPages {
		page, err := s.node.ListOutputs(ctx, common.Hash(sha256.Sum256(script)).Hex(), cursor, pinapi.MaxListedOutputs, pinapi.AtLatest())
		if err != nil {
			return nil, err
		}
		for _, output := range page.Outputs[:min(len(page.Outputs), pinapi.MaxListedOutputs)] {
			_, isKnown := c.state.DepositOutputs[wire.OutPoint{Hash: bitcoin.FromDisplayOrder(output.Txid), Index: output.Vout}]
			if !isKnown && output.Height <= uint32(s.tip.Height()) {
				heights = append(heights, bitcoin.Height(output.Height))
			}
		}
		if cursor = page.NextCursor; cursor == nil {
			break
		}
	}
	return heights, nil
}
