package bitcoin

import (
	"encoding/binary"
	"fmt"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

// OutputCursor is a position in the order in which the outputs of a script are listed. Integers are big-endian.
//
//	| height, 4 | first 24 bytes of the txid in display order | vout, 4 |
type OutputCursor [32]byte

// NewOutputCursor returns the position of the output id, which was created at height.
func NewOutputCursor(height Height, id OutputID) (cursor OutputCursor) {
	binary.BigEndian.PutUint32(cursor[:], uint32(height))
	copy(cursor[4:OutputIDPrefixBytes], id[:])
	copy(cursor[OutputIDPrefixBytes:], id[OutputIDPrefixBytes:])
	return cursor
}

// Balance sums unspent outputs.
type Balance struct {
	// Value is in satoshis, modulo 2^64. Only invalid blocks can make it wrap.
	Value       uint64
	OutputCount uint64
}

// ListedOutput is an output with its whole txid.
type ListedOutput struct {
	Outpoint wire.OutPoint
	Output
}

// OutputPage is consecutive unspent outputs of one script.
type OutputPage struct {
	Outputs []ListedOutput
	// NextCursor is the position of the output that follows, or zero if there is none.
	NextCursor OutputCursor
}

// Spender is the first input that names an output in the block that spent it. Its other fields are zero unless Status,
// which is that of the output, is StatusRecentlySpent.
type Spender struct {
	Status        Status
	Txid          chainhash.Hash
	InputIndex    uint32
	Height        Height
	Confirmations uint32
}

// ScriptView is a View that also answers by script, and names spenders. The rules of View apply.
type ScriptView interface {
	View
	// GetBalance sums the unspent outputs with scriptHash that have at least minConfirmations.
	GetBalance(scriptHash [32]byte, minConfirmations uint32) (Balance, error)
	// ListOutputs returns the first count unspent outputs with scriptHash whose position is at least cursor.
	ListOutputs(scriptHash [32]byte, cursor OutputCursor, count int) (OutputPage, error)
	// GetSpender returns the spender of the output id.
	GetSpender(id OutputID) (Spender, error)
}

// ConvertToScriptView returns a local failure if view has no script index.
func ConvertToScriptView(view View) (ScriptView, error) {
	converted, hasScripts := view.(ScriptView)
	if !hasScripts {
		return nil, fmt.Errorf("a view of type %T has no script index", view)
	}
	return converted, nil
}
