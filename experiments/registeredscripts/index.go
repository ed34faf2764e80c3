// Package registeredscripts is a probe of an index that covers only the scripts that contracts have registered. It lost to
// the index of all scripts (see journal/decisions/script-index.md), and its benchmark measures both.
//
// It keeps one version in memory, and has no files, so its figures are a lower bound for a complete implementation.
package registeredscripts

import (
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/external/outputindex"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
)

// Index has the unspent outputs of the registered scripts at one block.
type Index struct {
	scripts map[[32]byte]*script
}

type script struct {
	balance bitcoin.Balance
	values  map[bitcoin.OutputID]uint64
}

// New returns an index without scripts.
func New() *Index { return &Index{scripts: make(map[[32]byte]*script)} }

// RegisterScripts adds scriptHashes with their outputs at the block of x, which is that of exporter. Nothing locates
// the earlier outputs of a script, so it scans all outputs.
func (x *Index) RegisterScripts(exporter *outputindex.Exporter, scriptHashes [][32]byte) error {
	added := New()
	for _, scriptHash := range scriptHashes {
		added.scripts[scriptHash] = &script{values: make(map[bitcoin.OutputID]uint64)}
		x.scripts[scriptHash] = added.scripts[scriptHash]
	}
	return exporter.ScanUnspent(func(record *recordstore.Record) error {
		added.addOutput(record)
		return nil
	})
}

// ApplyChanges takes the results of outputindex.Index.ListChanges for the next block.
func (x *Index) ApplyChanges(added, removed []*recordstore.Record) {
	for _, record := range removed {
		if owner := x.scripts[record.ScriptHash]; owner != nil {
			delete(owner.values, record.ID)
			owner.balance.Value -= record.Value
			owner.balance.OutputCount--
		}
	}
	for _, record := range added {
		x.addOutput(record)
	}
}

func (x *Index) addOutput(record *recordstore.Record) {
	if owner := x.scripts[record.ScriptHash]; owner != nil {
		owner.values[record.ID] = record.Value
		owner.balance.Value += record.Value
		owner.balance.OutputCount++
	}
}

// GetBalance returns false for a script that is not registered, about which the index knows nothing.
func (x *Index) GetBalance(scriptHash [32]byte) (bitcoin.Balance, bool) {
	if owner := x.scripts[scriptHash]; owner != nil {
		return owner.balance, true
	}
	return bitcoin.Balance{}, false
}
