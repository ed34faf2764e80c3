package bitcointest

import (
	"fmt"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
)

// NewOutput returns an output of value satoshis that an empty signature script spends.
func NewOutput(value int64) *wire.TxOut {
	return wire.NewTxOut(value, []byte{txscript.OP_TRUE})
}

// NewTransaction returns a transaction that spends inputs with empty signature scripts.
func NewTransaction(inputs []wire.OutPoint, outputs ...*wire.TxOut) *wire.MsgTx {
	transaction := wire.NewMsgTx(wire.TxVersion)
	for _, input := range inputs {
		transaction.AddTxIn(wire.NewTxIn(&input, nil, nil))
	}
	transaction.TxOut = append(transaction.TxOut, outputs...)
	return transaction
}

// GetOutpoint returns the outpoint of output vout of transaction.
func GetOutpoint(transaction *wire.MsgTx, vout int) wire.OutPoint {
	return wire.OutPoint{Hash: transaction.TxHash(), Index: uint32(vout)}
}

// NewPayment returns a transaction with exactly outputs that is valid in a descendant of parent.
// It spends the coinbase that matures in a child of parent and leaves the rest as the fee, so
// parent must be at height 100 or above, and two payments for parents of equal height conflict.
func (c *Chain) NewPayment(parent *Block, outputs ...*wire.TxOut) *wire.MsgTx {
	maturity := bitcoin.Height(c.Params.CoinbaseMaturity)
	if parent.Ref.Height < maturity {
		panic(fmt.Sprintf("parent height %d is below the coinbase maturity %d", parent.Ref.Height, maturity))
	}
	coinbase := parent.Ancestor(parent.Ref.Height + 1 - maturity).Transactions[0]
	return NewTransaction([]wire.OutPoint{GetOutpoint(coinbase, 0)}, outputs...)
}

// newCoinbase returns a BIP 34 coinbase. extraNonce distinguishes blocks of equal height.
func newCoinbase(params *chaincfg.Params, height bitcoin.Height, extraNonce int) *wire.MsgTx {
	script, err := txscript.NewScriptBuilder().AddInt64(int64(height)).AddInt64(int64(extraNonce)).Script()
	if err != nil {
		panic(err)
	}
	subsidy := blockchain.CalcBlockSubsidy(int32(height), params)
	coinbase := NewTransaction([]wire.OutPoint{{Index: wire.MaxPrevOutIndex}}, NewOutput(subsidy))
	coinbase.TxIn[0].SignatureScript = script
	return coinbase
}
