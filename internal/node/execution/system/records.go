// Package system implements the step that runs before a block's user transactions, and the
// records that it keeps in the storage of the system account.
//
// Only ApplyPayload and StoreWindow write that storage or emit logs from Address: every call to Address reaches
// the precompile, which does neither.
package system

import (
	"encoding/binary"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/anchor"
	"github.com/pinchain/pinchain/internal/node/execution/abiword"
	"github.com/pinchain/pinchain/internal/protocol"
)

// Address is the system account and the IExternalChain precompile.
var Address = common.HexToAddress("0x0B7C")

// A storage key is
//
//	| kind, 1 | zero, 22 | record index, 8 big-endian | word index, 1 |
//
// The keys of package anchor are Keccak-256 hashes, so they cannot collide with these.
const (
	keyPinMovedAt byte = iota
	keyReorgCount
	keyReorgWord
	keyStallCount
	keyStall
	keyTipLead
	keyWindowEntry
	keySurplus
)

// reorgWordCount is the length of a Reorg in the ABI, which is also its layout in storage.
const reorgWordCount = 9

// Reorg records that the pin switched to a branch that does not contain the previous pin.
type Reorg struct {
	LocalHeight  protocol.Height
	OldPinHash   chainhash.Hash
	OldPinHeight bitcoin.Height
	NewPinHash   chainhash.Hash
	NewPinHeight bitcoin.Height
	ForkHash     chainhash.Hash
	ForkHeight   bitcoin.Height
	// Depth is OldPinHeight - ForkHeight.
	Depth uint32
	// Deep reports whether Depth is at least the confirmation depth.
	Deep bool
}

// EncodeABI returns r as IExternalChain.Reorg.
func (r Reorg) EncodeABI() []byte {
	return abiword.Join(
		abiword.FromUint(r.LocalHeight),
		bitcoin.ToDisplayOrder(r.OldPinHash), abiword.FromUint(r.OldPinHeight),
		bitcoin.ToDisplayOrder(r.NewPinHash), abiword.FromUint(r.NewPinHeight),
		bitcoin.ToDisplayOrder(r.ForkHash), abiword.FromUint(r.ForkHeight),
		abiword.FromUint(r.Depth), abiword.FromBool(r.Deep),
	)
}

// Records gives typed access to the system account's storage. The readers of package anchor accept it.
type Records struct {
	anchor.Storage
}

// NewRecords returns the records in stateDB.
func NewRecords(stateDB vm.StateDB) Records {
	return Records{accountStorage{stateDB}}
}

// GetPinMovedAt returns the EVM timestamp of the last block that moved the pin, or of the genesis block.
func (r Records) GetPinMovedAt() uint64 {
	return abiword.ToUint64(r.Load(common.Hash{keyPinMovedAt}))
}

// SetPinMovedAt stores the result of GetPinMovedAt.
func (r Records) SetPinMovedAt(seconds uint64) {
	r.Store(common.Hash{keyPinMovedAt}, abiword.FromUint(seconds))
}

// CountReorgs returns the number of recorded reorgs.
func (r Records) CountReorgs() uint64 {
	return abiword.ToUint64(r.Load(common.Hash{keyReorgCount}))
}

// GetReorg returns the reorg at index, which is below CountReorgs.
func (r Records) GetReorg(index uint64) Reorg {
	loadWord := func(wordIndex byte) common.Hash { return r.Load(deriveRecordKey(keyReorgWord, index, wordIndex)) }
	return Reorg{
		LocalHeight:  protocol.Height(abiword.ToUint64(loadWord(0))),
		OldPinHash:   bitcoin.FromDisplayOrder(loadWord(1)),
		OldPinHeight: bitcoin.Height(abiword.ToUint64(loadWord(2))),
		NewPinHash:   bitcoin.FromDisplayOrder(loadWord(3)),
		NewPinHeight: bitcoin.Height(abiword.ToUint64(loadWord(4))),
		ForkHash:     bitcoin.FromDisplayOrder(loadWord(5)),
		ForkHeight:   bitcoin.Height(abiword.ToUint64(loadWord(6))),
		Depth:        uint32(abiword.ToUint64(loadWord(7))),
		Deep:         abiword.ToUint64(loadWord(8)) != 0,
	}
}

// AppendReorg records reorg and returns its index.
func (r Records) AppendReorg(reorg Reorg) uint64 {
	index, encoding := r.CountReorgs(), reorg.EncodeABI()
	for wordIndex := range reorgWordCount {
		r.Store(deriveRecordKey(keyReorgWord, index, byte(wordIndex)), common.Hash(encoding[wordIndex*abiword.Size:]))
	}
	r.Store(common.Hash{keyReorgCount}, abiword.FromUint(index+1))
	return index
}

func deriveRecordKey(kind byte, index uint64, wordIndex byte) common.Hash {
	key := common.Hash{0: kind, 31: wordIndex}
	binary.BigEndian.PutUint64(key[23:], index)
	return key
}

type accountStorage struct{ stateDB vm.StateDB }

func (s accountStorage) Load(key common.Hash) common.Hash { return s.stateDB.GetState(Address, key) }

func (s accountStorage) Store(key, value common.Hash) { s.stateDB.SetState(Address, key, value) }
