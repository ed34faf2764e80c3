package interpreter

import (
	"bytes"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/platform/keccak"
)

const (
	// mappingPreimageBytes is the length of | key | slot of the mapping |, whose hash is the slot of the key's value.
	mappingPreimageBytes = 2 * wordBytes
	selectorBytes        = 4
	// maxHeadWords bounds the words of the call data that may precede the first key.
	maxHeadWords = 8
	// maxLookaheadKeys cache misses take about as long as two consecutive ones.
	maxLookaheadKeys = 16
)

// keyLookahead follows a loop that uses the elements of an array in the call data as the keys of one mapping, as most batch
// functions do. It hashes the next keys together, so that their slots can be prefetched together. It affects no result.
//
// It never hashes more keys ahead than the loop has used, which bounds the waste for code that only resembles such a loop.
type keyLookahead struct {
	mappingSlot [wordBytes]byte
	// firstOffset and nextOffset are those of keys in the call data. They are zero until a key has been found there.
	firstOffset, nextOffset int
	// pendingHashes has those of the keys from nextOffset on. It aliases hashes.
	pendingHashes []common.Hash

	hashes    [maxLookaheadKeys]common.Hash
	preimages [maxLookaheadKeys][mappingPreimageBytes]byte
	inputs    [maxLookaheadKeys][]byte
}

func (l *keyLookahead) reset() { l.firstOffset, l.nextOffset = 0, 0 }

// isNextKey reports whether preimage continues the loop, in a call with input.
func (l *keyLookahead) isNextKey(input, preimage []byte) bool {
	return l.nextOffset != 0 && len(preimage) == mappingPreimageBytes &&
		[wordBytes]byte(preimage[wordBytes:]) == l.mappingSlot && bytes.HasPrefix(input[l.nextOffset:], preimage[:wordBytes])
}

// computeHash returns the hash of preimage. If it has started a batch, it also returns the hashes of that.
func (l *keyLookahead) computeHash(input, preimage []byte) (hash common.Hash, batch []common.Hash) {
	if !l.isNextKey(input, preimage) {
		l.findFirstKey(input, preimage)
		return keccak.ComputeHash(preimage), nil
	}
	if len(l.pendingHashes) == 0 {
		l.hashNextKeys(input)
		batch = l.pendingHashes
	}
	hash, l.pendingHashes, l.nextOffset = l.pendingHashes[0], l.pendingHashes[1:], l.nextOffset+wordBytes
	return hash, batch
}

// findFirstKey starts a new loop if the key of preimage is in the head of input, after the keys of the current loop.
func (l *keyLookahead) findFirstKey(input, preimage []byte) {
	if len(preimage) != mappingPreimageBytes || len(input) < maxHeadWords*wordBytes {
		return
	}
	for offset := max(selectorBytes, l.nextOffset); offset < maxHeadWords*wordBytes; offset += wordBytes {
		if bytes.HasPrefix(input[offset:], preimage[:wordBytes]) {
			l.mappingSlot, l.firstOffset, l.nextOffset, l.pendingHashes = [wordBytes]byte(preimage[wordBytes:]), offset, offset+wordBytes, nil
			return
		}
	}
}

func (l *keyLookahead) hashNextKeys(input []byte) {
	keys := input[l.nextOffset:]
	count := min(maxLookaheadKeys, len(keys)/wordBytes, (l.nextOffset-l.firstOffset)/wordBytes)
	for index := range count {
		l.inputs[index] = append(append(l.preimages[index][:0], keys[index*wordBytes:][:wordBytes]...), l.mappingSlot[:]...)
	}
	l.pendingHashes = l.hashes[:count]
	keccak.ComputeHashes(l.inputs[:count], l.pendingHashes)
}
