package lendtest

import (
	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/lend"
)

// Keys is a key set of 2 of 3 signers or 3 of 4 cold keys, with its private keys.
type Keys struct {
	Set           lend.KeySet
	Signers, Cold []*btcec.PrivateKey
}

// DeriveKeys returns the same Keys for the same seed, and disjoint ones for different seeds.
func DeriveKeys(seed byte) Keys {
	keys := Keys{Set: lend.KeySet{Signers: lend.Quorum{Threshold: 2}, Cold: lend.Quorum{Threshold: 3}}}
	for index := range byte(7) {
		if key, publicKey := btcec.PrivKeyFromBytes([]byte{1, seed, index}); index < 3 {
			keys.Signers, keys.Set.Signers.Keys = append(keys.Signers, key), append(keys.Set.Signers.Keys, publicKey)
		} else {
			keys.Cold, keys.Set.Cold.Keys = append(keys.Cold, key), append(keys.Set.Cold.Keys, publicKey)
		}
	}
	return keys
}

// VerifyInput runs btcd's script engine, with the flags of its relay policy, on the input of transaction at index.
// spentOutputs has the output that each input spends.
func VerifyInput(transaction *wire.MsgTx, index int, spentOutputs ...*wire.TxOut) error {
	fetcher := txscript.NewMultiPrevOutFetcher(nil)
	for inputIndex, output := range spentOutputs {
		fetcher.AddPrevOut(transaction.TxIn[inputIndex].PreviousOutPoint, output)
	}
	spent := spentOutputs[index]
	engine, err := txscript.NewEngine(spent.PkScript, transaction, index, txscript.StandardVerifyFlags, nil, txscript.NewTxSigHashes(transaction, fetcher), spent.Value, fetcher)
	if err != nil {
		return err
	}
	return engine.Execute()
}
