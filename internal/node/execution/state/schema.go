package state

import (
	"encoding/binary"
	"hash/maphash"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node/execution/state/lthash"
	"github.com/pinchain/pinchain/internal/protocol"
)

const formatVersion = 1

// wordKind is the first byte of a key.
type wordKind byte

// The database has one Record for each non-zero word. Integers are big-endian without leading zeros.
const (
	kindBalance wordKind = 'b' // address -> balance
	kindCode    wordKind = 'c' // address -> | code hash, 32 | code |; the word is the hash
	kindNonce   wordKind = 'n' // address -> nonce
	kindStorage wordKind = 's' // | address | slot | -> value
)

// These kinds exist only in an Overlay, during one transaction.
const (
	kindTransient wordKind = iota
	kindWarmAddress
	kindCreated
	kindDestroyed
)

// All other database keys sort below the words.
const (
	prefixHead = 'H' // -> RLP of headRecord
	// These two form the history index, and must be adjacent.
	prefixChange       = 'P' // | key of a word | height of a change, 8 big-endian | -> | 0 | previous value |
	prefixChangedWords = 'Q' // height, 8 big-endian -> RLP of the keys of the words that the block changed

	prefixUndo = 'U' // height, 8 big-endian -> RLP of the []Record that restores the previous height
)

const (
	accountKeyBytes = 1 + common.AddressLength
	storageKeyBytes = accountKeyBytes + common.HashLength
)

// Record is the canonical encoding of one non-zero word. In undo data, an empty Value is a deletion.
type Record struct {
	Key, Value []byte
}

// headRecord identifies the state that the words in the database form.
type headRecord struct {
	Height protocol.Height
	Sum    lthash.Sum
}

func (h *headRecord) encodeRecord() Record {
	return Record{Key: []byte{prefixHead}, Value: protocol.MustEncodeRLP(h)}
}

func encodeUndoKey(height protocol.Height) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixUndo}, uint64(height))
}

// hashSeed is random, so that contracts cannot choose keys that collide. No result depends on it.
var hashSeed = maphash.MakeSeed()

// wordKey names one word.
type wordKey struct {
	// encoding is | kind, 1 | address, 20 | slot, 32 |. The slot of an account field is zero.
	encoding [storageKeyBytes]byte
	// hash is computed once, and indexes every table.
	hash uint32
}

func (k *wordKey) setFields(kind wordKind, address *common.Address, slot *common.Hash) {
	k.encoding[0] = byte(kind)
	*k.getAddress(), *k.getSlot() = *address, *slot
	k.updateHash()
}

// updateHash gives consecutive slots consecutive hashes, so that the elements of a Solidity array
// or struct share cache lines. The fields of one account have nearby hashes too.
func (k *wordKey) updateHash() {
	const lastIndex = storageKeyBytes - 1
	k.hash = uint32(maphash.Bytes(hashSeed, k.encoding[1:lastIndex])) + uint32(k.encoding[lastIndex]) + uint32(k.getKind())
}

func (k *wordKey) getKind() wordKind { return wordKind(k.encoding[0]) }

func (k *wordKey) getAddress() *common.Address { return (*common.Address)(k.encoding[1:]) }

func (k *wordKey) getSlot() *common.Hash { return (*common.Hash)(k.encoding[accountKeyBytes:]) }

func (k wordKind) isPersistent() bool {
	return k == kindStorage || k == kindBalance || k == kindNonce || k == kindCode
}

func (k wordKind) countKeyBytes() int {
	if k == kindStorage {
		return storageKeyBytes
	}
	return accountKeyBytes
}

// encodeRecord returns the record of a word. Its Value is empty if value is zero. code is nil
// unless value is its hash.
func encodeRecord(key *wordKey, value *common.Hash, code []byte) Record {
	keyBytes, encodedValue := key.getKind().countKeyBytes(), value[:]
	if len(code) == 0 {
		encodedValue = common.TrimLeftZeroes(encodedValue)
	}
	buffer := make([]byte, 0, keyBytes+len(encodedValue)+len(code))
	buffer = append(append(append(buffer, key.encoding[:keyBytes]...), encodedValue...), code...)
	return Record{Key: buffer[:keyBytes:keyBytes], Value: buffer[keyBytes:]}
}

// decodedRecord is the content of a Record. code aliases the record.
type decodedRecord struct {
	key   wordKey
	value common.Hash
	code  []byte
}

// decodeRecord inverts encodeRecord. It does not verify the hash of the code.
func decodeRecord(record Record) (decoded decodedRecord, isValid bool) {
	copy(decoded.key.encoding[:], record.Key)
	decoded.key.updateHash()
	kind, value := decoded.key.getKind(), record.Value
	switch {
	case !kind.isPersistent() || len(record.Key) != kind.countKeyBytes():
		return decoded, false
	case len(value) == 0:
	case kind == kindCode && len(value) > common.HashLength:
		decoded.value, decoded.code = common.Hash(value), value[common.HashLength:]
	case kind != kindCode && len(value) <= common.HashLength && value[0] != 0:
		decoded.value.SetBytes(value)
	default:
		return decoded, false
	}
	return decoded, true
}
