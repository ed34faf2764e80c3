package lend

import (
	"context"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/contracts"
)

// creditScan reads a deployment's credits from a verified block down, so that its node can omit none. Parent hashes
// authenticate each header, and the header's Bloom filter and receipt root authenticate the block's events.
type creditScan struct {
	*Reader
	// height and hash identify the next block to read.
	height uint64
	hash   common.Hash
	// accounts has the account of each credit, newest first.
	accounts           []common.Address
	hasFoundDeployment bool
}

// proveCreditedAccounts returns the account of each credit up to the block of the verified receipt. If mayBePruned is set,
// it omits the blocks that the node has pruned.
func (r *Reader) proveCreditedAccounts(ctx context.Context, receipt *types.Receipt, mayBePruned bool) ([]common.Address, error) {
	scan := creditScan{Reader: r, height: receipt.BlockNumber.Uint64(), hash: receipt.BlockHash}
	for firstHeight := uint64(1); scan.height >= firstHeight && !scan.hasFoundDeployment; {
		switch err := scan.readBlocks(ctx, min(scan.height-firstHeight+1, pinapi.MaxPageLength)); {
		case client.IsPruned(err) && !mayBePruned:
			return nil, ErrAccountsPruned
		case client.GetFirstRetainedHeight(err) > firstHeight:
			firstHeight = client.GetFirstRetainedHeight(err)
		case err != nil:
			return nil, err
		}
	}
	slices.Reverse(scan.accounts)
	return scan.accounts, nil
}

func (s *creditScan) readBlocks(ctx context.Context, count uint64) error {
	headers, err := s.node.GetHeaders(ctx, s.height-count+1, count)
	if err != nil {
		return err
	} else if uint64(len(headers)) != count {
		return fmt.Errorf("the node returned %d headers up to block %d, expected %d", len(headers), s.height, count)
	}
	events := lendBinding.GetABI().Events
	for _, header := range slices.Backward(headers) {
		if header.Hash() != s.hash {
			return fmt.Errorf("the node's header of block %d has hash %s, expected %s", s.height, header.Hash(), s.hash)
		}
		mayHaveEvent := func(name string) bool { return header.Bloom.Test(events[name].ID.Bytes()) }
		if header.Bloom.Test(s.Deployment.Lend[:]) &&
			(mayHaveEvent(contracts.DolmenLendDepositCreditedEventName) || mayHaveEvent(contracts.DolmenLendInitializedEventName)) {
			if err := s.readReceipts(ctx, header.ReceiptHash); err != nil {
				return err
			}
		}
		s.height, s.hash = s.height-1, header.ParentHash
	}
	return nil
}

func (s *creditScan) readReceipts(ctx context.Context, root common.Hash) error {
	receipts, err := s.node.BlockReceipts(ctx, rpc.BlockNumberOrHashWithNumber(rpc.BlockNumber(s.height)))
	if err != nil {
		return err
	}
	// Only the encoding of a known type covers a receipt's logs.
	isMalformed := func(receipt *types.Receipt) bool {
		return receipt == nil || receipt.Type > types.SetCodeTxType || slices.Contains(receipt.Logs, nil)
	}
	if slices.ContainsFunc(receipts, isMalformed) || types.DeriveSha(types.Receipts(receipts), trie.NewStackTrie(nil)) != root {
		return fmt.Errorf("the node's receipts of block %d do not match root %s", s.height, root)
	}
	for _, receipt := range slices.Backward(receipts) {
		for _, log := range slices.Backward(receipt.Logs) {
			if log.Address != s.Deployment.Lend {
				continue
			}
			if event, err := lendBinding.UnpackDepositCreditedEvent(log); err == nil {
				s.accounts = append(s.accounts, event.Account)
			} else if _, err := lendBinding.UnpackInitializedEvent(log); err == nil {
				s.hasFoundDeployment = true
			}
		}
	}
	return nil
}
