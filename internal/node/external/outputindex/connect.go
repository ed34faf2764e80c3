package outputindex

import (
	"slices"

	"github.com/btcsuite/btcd/chaincfg/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
)

// completeDelta applies b to the records of its parent. Validation only inspects the effects, so
// they are the same in every mode.
func (b *PreparedBlock) completeDelta(parent *reader, mode Mode, params *chaincfg.Params) (*delta, error) {
	if err := b.fillPlaceholders(parent); err != nil {
		return nil, err
	}
	result := b.spendOlderOutputs()
	if mode == Validate {
		if err := b.validate(parent, params); err != nil {
			return nil, err
		}
	}
	result.joinGroup(parent)
	child := *parent
	child.setDeltas(append([]*delta{result}, parent.deltas...))
	summaries, err := child.listChangedSummaries()
	if err != nil || len(summaries) == 0 {
		return result, err
	}
	result = newDelta(result.node, slices.Concat(result.records, summaries))
	result.joinGroup(parent)
	return result, nil
}

// fillPlaceholders replaces each placeholder by the parent's record, which is zero if there is none.
func (b *PreparedBlock) fillPlaceholders(parent *reader) error {
	ids, placeholders := make([]bitcoin.OutputID, 0, len(b.olderInputs)), make([]*recordstore.Record, 0, len(b.olderInputs))
	for index := range b.delta.records {
		if record := &b.delta.records[index]; record.Height == 0 {
			ids, placeholders = append(ids, record.ID), append(placeholders, record)
		}
	}
	return parent.readRecordsInto(ids, func(index int) *recordstore.Record { return placeholders[index] })
}

// spendOlderOutputs returns b.delta without the older records that no input could spend.
func (b *PreparedBlock) spendOlderOutputs() *delta {
	height, areAllSpent := b.delta.node.Height(), true
	for _, input := range b.olderInputs {
		if input.record.TxidSuffix == getTxidSuffix(&b.body.Inputs[input.index].Outpoint.Hash) && !isSummary(input.record) {
			b.spendOutput(input.index, input.record, height)
		}
		areAllSpent = areAllSpent && b.spent[input.index] != nil
	}
	if areAllSpent {
		return b.delta
	}
	isUnchanged := func(record recordstore.Record) bool { return record.Height != height && record.SpentHeight != height }
	return newDelta(b.delta.node, slices.DeleteFunc(slices.Clone(b.delta.records), isUnchanged))
}
