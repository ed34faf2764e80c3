package system

import (
	"encoding/binary"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node/execution/abiword"
	"github.com/pinchain/pinchain/internal/protocol"
)

// LoadWindow sets the fields of balance that a header lacks: Window, TipLead and Surplus. A window entry is one word, and a zero word ends the list:
//
//	| height, 8 big-endian | paid total, 8 | paid serial, 8 | paid bytes, 8 |
func (r Records) LoadWindow(balance *protocol.Balance) {
	balance.TipLead, balance.Window = time.Duration(abiword.ToUint64(r.Load(common.Hash{keyTipLead}))), nil
	balance.Surplus = time.Duration(abiword.ToUint64(r.Load(common.Hash{keySurplus})))
	for index := range uint64(protocol.MaxWindowEntries) {
		word := r.Load(deriveRecordKey(keyWindowEntry, index, 0))
		if word == (common.Hash{}) {
			return
		}
		readField := func(position int) int64 { return int64(binary.BigEndian.Uint64(word[8*position:])) }
		balance.Window = append(balance.Window, protocol.WindowEntry{
			Height: protocol.Height(readField(0)), Paid: protocol.Work{Total: readField(1), Serial: readField(2), Bytes: readField(3)},
		})
	}
}

// StoreWindow replaces previous, the result of LoadWindow, with balance.
func (r Records) StoreWindow(previous, balance protocol.Balance) {
	if balance.TipLead != previous.TipLead {
		r.Store(common.Hash{keyTipLead}, abiword.FromUint(uint64(balance.TipLead)))
	}
	if balance.Surplus != previous.Surplus {
		r.Store(common.Hash{keySurplus}, abiword.FromUint(uint64(balance.Surplus)))
	}
	for index := range max(len(previous.Window), len(balance.Window)) {
		var word common.Hash
		if index < len(balance.Window) {
			entry := balance.Window[index]
			for position, field := range []int64{int64(entry.Height), entry.Paid.Total, entry.Paid.Serial, entry.Paid.Bytes} {
				binary.BigEndian.PutUint64(word[8*position:], uint64(field))
			}
		}
		r.Store(deriveRecordKey(keyWindowEntry, uint64(index), 0), word)
	}
}
