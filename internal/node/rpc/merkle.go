package rpc

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"slices"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/merkle"
	"github.com/pinchain/pinchain/internal/node/rpc/fairshare"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// longBodyBytes is the size of an external block from which decoding and hashing it can take a fairshare.TimeSlice.
const longBodyBytes = 256 << 10

// GetMerkleProof implements pin_getMerkleProof.
func (api pinAPI) GetMerkleProof(ctx context.Context, txid common.Hash, height uint32, id *pinapi.BlockID) (json.RawMessage, error) {
	return api.server.serveView(ctx, getOrZero(id), func(ctx context.Context, _ protocol.PayloadHeader, view bitcoin.View) (any, error) {
		header, isPinned := view.GetHeader(bitcoin.Height(height))
		if !isPinned {
			return nil, errNullResult
		}
		body, err := api.server.config.Observer.GetRawBlock(header.BlockHash())
		if errors.Is(err, errkind.ErrUnavailable) && !api.server.config.Observer.ExpectsPinnedBody(bitcoin.Height(height)) {
			return nil, newError(codeRefused, "this node does not hold the body of external block %d", height)
		} else if err != nil {
			return nil, err
		}
		if len(body) >= longBodyBytes {
			if err := fairshare.DeclareLong(ctx); err != nil {
				return nil, err
			}
		}
		block, err := btcutil.NewBlockFromBytes(body)
		if err != nil {
			return nil, err
		}
		transactions := block.Transactions()
		index := slices.IndexFunc(transactions, func(transaction *btcutil.Tx) bool { return bitcoin.ToDisplayOrder(*transaction.Hash()) == txid })
		if index < 0 {
			return nil, errNullResult
		}
		return buildMerkleProof(transactions, height, uint32(index))
	})
}

func buildMerkleProof(transactions []*btcutil.Tx, height, index uint32) (pinapi.MerkleProof, error) {
	var transaction, coinbase bytes.Buffer
	err := errors.Join(transactions[index].MsgTx().SerializeNoWitness(&transaction), transactions[0].MsgTx().SerializeNoWitness(&coinbase))
	return pinapi.MerkleProof{
		Transaction:      transaction.Bytes(),
		Height:           height,
		TransactionIndex: index,
		Branch:           buildDisplayBranch(transactions, index),
		CoinbasePreimage: sha256.Sum256(coinbase.Bytes()),
		CoinbaseBranch:   buildDisplayBranch(transactions, 0),
	}, err
}

func buildDisplayBranch(transactions []*btcutil.Tx, index uint32) []common.Hash {
	branch := []common.Hash{}
	for _, sibling := range merkle.BuildBranch(transactions, index) {
		branch = append(branch, bitcoin.ToDisplayOrder(sibling))
	}
	return branch
}
