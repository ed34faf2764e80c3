package scriptindex

import (
	"bytes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"slices"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
)

// The offsets in a key.
const (
	heightOffset   = 12
	txidOffset     = heightOffset + 4
	voutOffset     = txidOffset + 24
	txidTailOffset = voutOffset + 4
	keyBytes       = txidTailOffset + 4
)

// key orders the entries of a table bytewise. For an output it is
//
//	| tag of the script hash, 12 | bitcoin.OutputCursor, 32 | bytes 24 to 27 of the txid |
type key [keyBytes]byte

// tag is a keyed hash. The key is a secret of the node, so nobody can compute a collision, and two given words
// collide with a probability of 2^-96.
type tag [heightOffset]byte

func newKey(prefix tag, cursor bitcoin.OutputCursor) (result key) {
	copy(result[:], prefix[:])
	copy(result[heightOffset:], cursor[:])
	return result
}

// newHeightKey returns the lowest key with prefix and height.
func newHeightKey(prefix tag, height bitcoin.Height) key {
	return newKey(prefix, bitcoin.NewOutputCursor(height, bitcoin.OutputID{}))
}

func (k *key) getTag() tag { return tag(k[:]) }

func (k *key) getCursor() bitcoin.OutputCursor { return bitcoin.OutputCursor(k[heightOffset:]) }

func (k *key) getOutputID() (id bitcoin.OutputID) {
	copy(id[:], k[txidOffset:voutOffset])
	copy(id[voutOffset-txidOffset:], k[txidTailOffset:])
	copy(id[bitcoin.OutputIDPrefixBytes:], k[voutOffset:txidTailOffset])
	return id
}

func compareKeys(a, b *key) int { return bytes.Compare(a[:], b[:]) }

// entry adds an output, or removes one that an older layer added.
type entry struct {
	key   key
	value uint64
	// sign is 1 or -1.
	sign int64
}

// totals sums entries with their signs, modulo 2^64.
type totals struct{ count, value uint64 }

func (t *totals) addEntry(added *entry) {
	t.count += uint64(added.sign)
	t.value += uint64(added.sign) * added.value
}

// tagHasher computes tags in one goroutine.
type tagHasher struct {
	secretCipher cipher.Block
	state        [16]byte
}

// computeTag is the CBC-MAC of word.
func (h *tagHasher) computeTag(word *[32]byte) tag {
	h.state = [16]byte(word[:])
	h.secretCipher.Encrypt(h.state[:], h.state[:])
	subtle.XORBytes(h.state[:], h.state[:], word[16:])
	h.secretCipher.Encrypt(h.state[:], h.state[:])
	return tag(h.state[:])
}

func (h *tagHasher) newOutputEntry(record *recordstore.Record, sign int64) entry {
	result := entry{newKey(h.computeTag(&record.ScriptHash), bitcoin.NewOutputCursor(record.Height, record.ID)), record.Value, sign}
	copy(result.key[txidTailOffset:], record.ID[voutOffset-txidOffset:])
	return result
}

// writeSorted writes entries in key order. Those with equal keys cancel.
func writeSorted(writer *tableWriter, entries []entry) error {
	// Sorting words that hold a key's leading bits above its index avoids moving and comparing whole entries.
	const indexMask = 1<<28 - 1
	order := make([]uint64, len(entries))
	for index := range entries {
		order[index] = binary.BigEndian.Uint64(entries[index].key[:])&^indexMask | uint64(index)
	}
	slices.Sort(order)
	for start, end := 0, 0; start < len(order); start = end {
		for end < len(order) && order[end]&^indexMask == order[start]&^indexMask {
			end++
		}
		if end-start > 1 {
			slices.SortFunc(order[start:end], func(a, b uint64) int { return compareKeys(&entries[a&indexMask].key, &entries[b&indexMask].key) })
		}
	}
	for _, word := range order {
		if err := writer.addEntry(&entries[word&indexMask]); err != nil {
			return err
		}
	}
	return nil
}
