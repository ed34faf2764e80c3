package ledger

import (
	"errors"
	"testing"
	"time"

	"github.com/btcsuite/btcd/address/v2"
	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/powsim/traffic"
)

const (
	walletTag   = traffic.Tag(77)
	walletValue = 100_000
	tipHeight   = 200
)

// newFundedLedger returns a ledger with an output of walletValue to script, confirmed at tipHeight.
func newFundedLedger(t *testing.T, script []byte) (*Ledger, wire.OutPoint) {
	ledger := New(&chaincfg.RegressionNetParams)
	coinbase := newSpend(wire.OutPoint{Index: wire.MaxPrevOutIndex}, 50e8)
	coinbase.MsgTx().TxOut[0].PkScript = FaucetTag.BuildOutputScript()
	require.NoError(t, ledger.ConnectBlock(1, []*btcutil.Tx{coinbase}))
	payments := []wire.TxOut{{Value: walletValue, PkScript: script}}

	ledger.SetTip(99, time.Time{}, nil)
	_, err := ledger.Pay(payments)
	require.ErrorIs(t, err, errkind.ErrInvalid)
	require.ErrorContains(t, err, "the faucet holds 0 satoshis", "the coinbase is immature")

	ledger.SetTip(tipHeight-1, time.Time{}, nil)
	outpoints, err := ledger.Pay(payments)
	require.NoError(t, err)
	require.NoError(t, ledger.ConnectBlock(tipHeight, listPending(ledger)))
	ledger.SetTip(tipHeight, time.Time{}, nil)
	return ledger, outpoints[0]
}

func newSpend(outpoint wire.OutPoint, value int64) *btcutil.Tx {
	message := wire.NewMsgTx(2)
	message.AddTxIn(wire.NewTxIn(&outpoint, nil, walletTag.BuildWitness()))
	message.AddTxOut(wire.NewTxOut(value, walletTag.BuildOutputScript()))
	return btcutil.NewTx(message)
}

func listPending(ledger *Ledger) []*btcutil.Tx {
	return ledger.SelectTransactions(blockchain.MaxBlockWeight, 0).Transactions
}

func TestSubmitRejectsInvalidTransactions(t *testing.T) {
	ledger, outpoint := newFundedLedger(t, walletTag.BuildOutputScript())
	for expectedReason, modify := range map[string]func(*wire.MsgTx){
		"script of input 0 failed": func(m *wire.MsgTx) { m.TxIn[0].Witness = FaucetTag.BuildWitness() },
		"missing or spent":         func(m *wire.MsgTx) { m.TxIn[0].PreviousOutPoint.Index = 9 },
		"duplicate inputs":         func(m *wire.MsgTx) { m.AddTxIn(m.TxIn[0]) },
		"less than the amount":     func(m *wire.MsgTx) { m.TxOut[0].Value = walletValue + 1 },
		"fee is 1 satoshis":        func(m *wire.MsgTx) { m.TxOut[0].Value = walletValue - 1 },
		"lock time":                func(m *wire.MsgTx) { m.LockTime, m.TxIn[0].Sequence = tipHeight+1, 0 },
		"locked for 2 blocks":      func(m *wire.MsgTx) { m.TxIn[0].Sequence = 2 },
		"weight is":                func(m *wire.MsgTx) { m.TxOut[0].PkScript = make([]byte, 100_000) },
	} {
		spend := newSpend(outpoint, 90_000)
		modify(spend.MsgTx())
		rejection, rejected := errors.AsType[*Rejection](ledger.Submit(spend))
		require.True(t, rejected, expectedReason)
		require.Contains(t, rejection.Reason, expectedReason)
	}
	require.Zero(t, ledger.CountPending())
}

func TestSubmitVerifiesSignatureAndAcceptsLargeDataOutput(t *testing.T) {
	key, publicKey := btcec.PrivKeyFromBytes([]byte{1})
	script := append([]byte{txscript.OP_0, txscript.OP_DATA_20}, address.Hash160(publicKey.SerializeCompressed())...)
	ledger, outpoint := newFundedLedger(t, script)
	data, err := txscript.NewScriptBuilder().AddOp(txscript.OP_RETURN).AddData(make([]byte, 225)).Script()
	require.NoError(t, err)
	message := newSpend(outpoint, 90_000).MsgTx()
	message.AddTxOut(wire.NewTxOut(0, data))
	hashes := txscript.NewTxSigHashes(message, txscript.NewCannedPrevOutputFetcher(script, walletValue))
	message.TxIn[0].Witness, err = txscript.WitnessSignature(message, hashes, 0, walletValue, script, txscript.SigHashAll, key, true)
	require.NoError(t, err)

	altered := message.Copy()
	altered.TxOut[0].Value--
	requireRejection(t, ledger.Submit(btcutil.NewTx(altered)), wire.RejectInvalid, "script of input 0 failed")
	require.NoError(t, ledger.Submit(btcutil.NewTx(message)))
	require.NoError(t, ledger.Submit(btcutil.NewTx(message)))
	require.Equal(t, 1, ledger.CountPending())
}

func TestReplacementPaysForAllThatItEvicts(t *testing.T) {
	ledger, outpoint := newFundedLedger(t, walletTag.BuildOutputScript())
	parent := newSpend(outpoint, walletValue-1000)
	child := newSpend(wire.OutPoint{Hash: *parent.Hash()}, walletValue-3000)
	require.NoError(t, ledger.Submit(parent))
	require.NoError(t, ledger.Submit(child))

	requireRejection(t, ledger.Submit(newSpend(outpoint, walletValue-999)), wire.RejectInsufficientFee, "fee rate")
	requireRejection(t, ledger.Submit(newSpend(outpoint, walletValue-3001)), wire.RejectInsufficientFee, "expected at least 3098")
	dependent := newSpend(outpoint, 1)
	dependent.MsgTx().AddTxIn(wire.NewTxIn(&wire.OutPoint{Hash: *child.Hash()}, nil, walletTag.BuildWitness()))
	requireRejection(t, ledger.Submit(dependent), wire.RejectInvalid, "that it replaces")

	replacement := newSpend(outpoint, walletValue-3098)
	require.NoError(t, ledger.Submit(replacement))
	require.Equal(t, []*btcutil.Tx{replacement}, listPending(ledger))
}

func TestMempoolFollowsReorgs(t *testing.T) {
	ledger, outpoint := newFundedLedger(t, walletTag.BuildOutputScript())
	parent := newSpend(outpoint, 90_000)
	child := newSpend(wire.OutPoint{Hash: *parent.Hash()}, 80_000)
	block := []*btcutil.Tx{parent}
	require.NoError(t, ledger.ConnectBlock(tipHeight+1, block))
	ledger.SetTip(tipHeight+1, time.Time{}, nil)
	require.NoError(t, ledger.Submit(child))
	_, sequence := ledger.ListPendingAfter(0)

	ledger.DisconnectBlock(block)
	ledger.SetTip(tipHeight, time.Time{}, block)
	relayed, _ := ledger.ListPendingAfter(sequence)
	require.Equal(t, []*wire.MsgTx{parent.MsgTx(), child.MsgTx()}, relayed)

	require.NoError(t, ledger.ConnectBlock(tipHeight+1, []*btcutil.Tx{newSpend(outpoint, 1)}))
	ledger.SetTip(tipHeight+1, time.Time{}, nil)
	require.Zero(t, ledger.CountPending(), "a confirmed conflict evicts the parent and its child")
}

func requireRejection(t *testing.T, err error, expectedCode wire.RejectCode, expectedReason string) {
	t.Helper()
	var rejection *Rejection
	require.ErrorAs(t, err, &rejection)
	require.Equal(t, expectedCode, rejection.Code)
	require.Contains(t, rejection.Reason, expectedReason)
}
