package publisher

import (
	"fmt"

	"github.com/btcsuite/btcd/address/v2"
	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/protocol"
)

// An anchor transaction has P2WPKH inputs, usually one, the anchor output and a P2WPKH change output.
const (
	anchorVout = 0
	changeVout = 1

	transactionVersion = 2
	// replaceableSequence signals BIP 125 replaceability.
	replaceableSequence = wire.MaxTxInSequenceNum - 2
	// overheadVirtualBytes bounds the virtual size of an anchor transaction with one input, without its script.
	overheadVirtualBytes = 119
	maxVirtualBytes      = overheadVirtualBytes + protocol.MaxAnchorScriptBytes
	// InputVirtualBytes bounds the virtual size of each further input.
	InputVirtualBytes = 68
	maxInputs         = 16
	// MinCoinValue is above the relay dust threshold of a P2WPKH output. Smaller outputs are ignored.
	MinCoinValue = 546
)

// countVirtualBytes bounds the virtual size of an anchor transaction whose anchor script has anchorBytes.
func countVirtualBytes(inputCount, anchorBytes int) int64 {
	return int64(overheadVirtualBytes + anchorBytes + (inputCount-1)*InputVirtualBytes)
}

func countAnchorVirtualBytes(transaction *wire.MsgTx) int64 {
	return countVirtualBytes(len(transaction.TxIn), len(transaction.TxOut[anchorVout].PkScript))
}

// WalletScript returns the P2WPKH output script that funds the anchors of publicKey.
func WalletScript(publicKey *btcec.PublicKey) []byte {
	return append([]byte{txscript.OP_0, txscript.OP_DATA_20}, hashPublicKey(publicKey)...)
}

// DeriveWalletAddress returns the address of WalletScript on the external network of params.
func DeriveWalletAddress(publicKey *btcec.PublicKey, params *chaincfg.Params) (address.Address, error) {
	return address.NewAddressWitnessPubKeyHash(hashPublicKey(publicKey), params)
}

func hashPublicKey(publicKey *btcec.PublicKey) []byte {
	return address.Hash160(publicKey.SerializeCompressed())
}

// SpentOutput is an output with WalletScript that a transaction spends.
type SpentOutput struct {
	Outpoint wire.OutPoint
	Value    int64
}

// signAnchorTransaction returns the anchor transaction that spends coins.
func signAnchorTransaction(key *btcec.PrivateKey, coins []coin, anchorScript []byte, fee int64) *wire.MsgTx {
	inputs, change := make([]SpentOutput, len(coins)), -fee
	for index, c := range coins {
		inputs[index] = SpentOutput{Outpoint: c.outpoint, Value: int64(c.atTip.Value)}
		change += inputs[index].Value
	}
	return SignTransaction(key, inputs, wire.NewTxOut(0, anchorScript), wire.NewTxOut(change, WalletScript(key.PubKey())))
}

// SignTransaction returns a replaceable transaction that spends inputs of the wallet of key. It is deterministic (RFC 6979).
func SignTransaction(key *btcec.PrivateKey, inputs []SpentOutput, outputs ...*wire.TxOut) *wire.MsgTx {
	walletScript, transaction := WalletScript(key.PubKey()), &wire.MsgTx{Version: transactionVersion, TxOut: outputs}
	for _, input := range inputs {
		transaction.AddTxIn(&wire.TxIn{PreviousOutPoint: input.Outpoint, Sequence: replaceableSequence})
	}

	// The shared hashes of BIP 143 do not cover the input values.
	hashes := txscript.NewTxSigHashes(transaction, txscript.NewCannedPrevOutputFetcher(walletScript, 0))
	for index, input := range inputs {
		witness, err := txscript.WitnessSignature(transaction, hashes, index, input.Value, walletScript, txscript.SigHashAll, key, true)
		if err != nil {
			panic(fmt.Sprintf("sign P2WPKH input %s: %v", input.Outpoint, err))
		}
		transaction.TxIn[index].Witness = witness
	}
	return transaction
}
