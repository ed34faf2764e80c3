package lend

import (
	"bytes"
	"testing"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
)

func FuzzDecodePayment(f *testing.F) {
	outpoint := wire.OutPoint{Index: 1}
	var valid bytes.Buffer
	require.NoError(f, BuildPayment(outpoint, wire.NewTxOut(1000, make([]byte, 34)), wire.NewTxOut(AnchorValue, txscript.PayToAnchorScript)).Serialize(&valid))
	_, err := decodePayment(valid.Bytes(), bitcoin.NewOutputID(outpoint))
	require.NoError(f, err)
	_, err = decodePayment(valid.Bytes(), bitcoin.OutputID{})
	require.ErrorContains(f, err, "is no payment of output ID")
	f.Add(valid.Bytes())
	f.Fuzz(func(t *testing.T, encoding []byte) {
		if payment, err := decodePayment(encoding, bitcoin.NewOutputID(outpoint)); err == nil {
			require.Len(t, payment.TxIn, 1)
			require.Equal(t, bitcoin.NewOutputID(outpoint), bitcoin.NewOutputID(payment.TxIn[0].PreviousOutPoint))
			require.Equal(t, txscript.PayToAnchorScript, payment.TxOut[len(payment.TxOut)-1].PkScript)
		}
	})
}
