package loanmodel

import "github.com/ethereum/go-ethereum/common"

// decodeItems decodes an array of static tuples with itemWordCount words each.
func decodeItems(arguments *decoder, itemWordCount uint64, decodeItem func(*decoder) *Call) *Call {
	elements := decoder{data: arguments.readArray(itemWordCount * wordBytes)}
	items, batch := make([]*Call, uint64(len(elements.data))/(itemWordCount*wordBytes)), new(Call)
	for index := range items {
		items[index] = decodeItem(&elements)
		batch.Outpoints = append(batch.Outpoints, items[index].Outpoints...)
	}
	arguments.isMalformed = arguments.isMalformed || elements.isMalformed
	batch.execute = func(m *Model, sender common.Address) error {
		for index, item := range items {
			if m.runAtomically(sender, item) != nil {
				m.emitEvent(m.book.Lend, eventBatchItemRefused, encodeUint(uint64(index)))
			}
		}
		return nil
	}
	return batch
}

func decodeClaimDeposits(arguments *decoder) *Call {
	return decodeItems(arguments, 4, decodeClaimDeposit)
}

func decodeLiquidateDeposits(arguments *decoder) *Call {
	var payeeScript []byte
	batch := decodeItems(arguments, 2, func(item *decoder) *Call {
		id, maxRepayment := item.readWord(), item.readAmount()
		return &Call{execute: func(m *Model, sender common.Address) error {
			return m.seizeDeposit(sender, id, maxRepayment, payeeScript)
		}}
	})
	payeeScript = arguments.readArray(1)
	return batch
}
