package lendtest

import (
	"bytes"
	"slices"

	"github.com/btcsuite/btcd/txscript/v2"
)

// ListPayeeScripts returns a P2PKH, a P2SH, a P2WPKH, a P2WSH and a P2TR script.
func ListPayeeScripts() [][]byte {
	push20 := append([]byte{txscript.OP_DATA_20}, bytes.Repeat([]byte{7}, 20)...)
	push32 := append([]byte{txscript.OP_DATA_32}, bytes.Repeat([]byte{7}, 32)...)
	return [][]byte{
		slices.Concat([]byte{txscript.OP_DUP, txscript.OP_HASH160}, push20, []byte{txscript.OP_EQUALVERIFY, txscript.OP_CHECKSIG}),
		slices.Concat([]byte{txscript.OP_HASH160}, push20, []byte{txscript.OP_EQUAL}),
		slices.Concat([]byte{txscript.OP_0}, push20),
		slices.Concat([]byte{txscript.OP_0}, push32),
		slices.Concat([]byte{txscript.OP_1}, push32),
	}
}
