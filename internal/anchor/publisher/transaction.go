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

// An anchor transaction has one P2WPKH input, the anchor output and a P2WPKH change output.
const (
	anchorVout = 0
	changeVout = 1

	transactionVersion = 2
	// replaceableSequence signals BIP 125 replaceability.
	replaceableSequence = wire.MaxTxInSequenceNum - 2
	// overheadVirtualBytes bounds the virtual size of an anchor transaction without its script.
	overheadVirtualBytes = 119
	maxVirtualBytes      = overheadVirtualBytes + protocol.MaxAnchorScriptBytes
	// minChangeValue is above the relay dust threshold of a P2WPKH output.
	minChangeValue = 546
)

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

// signTransaction returns the anchor transaction that spends input. It is deterministic (RFC 6979).
func signTransaction(key *btcec.PrivateKey, input coin, anchorScript []byte, fee int64) *wire.MsgTx {
	walletScript, value := WalletScript(key.PubKey()), int64(input.atTip.Value)
	transaction := wire.NewMsgTx(transactionVersion)
	transaction.AddTxIn(&wire.TxIn{PreviousOutPoint: input.outpoint, Sequence: replaceableSequence})
	transaction.AddTxOut(wire.NewTxOut(0, anchorScript))
	transaction.AddTxOut(wire.NewTxOut(value-fee, walletScript))

	hashes := txscript.NewTxSigHashes(transaction, txscript.NewCannedPrevOutputFetcher(walletScript, value))
	witness, err := txscript.WitnessSignature(transaction, hashes, 0, value, walletScript, txscript.SigHashAll, key, true)
	if err != nil {
		panic(fmt.Sprintf("sign P2WPKH input %s: %v", input.outpoint, err))
	}
	transaction.TxIn[0].Witness = witness
	return transaction
}
