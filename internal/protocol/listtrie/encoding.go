package listtrie

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/platform/rlpencode"
)

const (
	nibbleBits  = 4
	branchWidth = 1 << nibbleBits
	// maxBranchBytes is a list header, 16 hashes and an empty value.
	maxBranchBytes = 3 + branchWidth*(1+common.HashLength) + 1
	// maxChunkBytes bounds the unused memory of an arena.
	maxChunkBytes = 64 << 10
)

// nibbles is a key or a part of one. Its first nibble is the highest of bits, and the unused bits are zero.
type nibbles struct {
	bits  uint64
	count int
}

// encodeKey returns the key of an index below 2^56.
func encodeKey(index int) nibbles {
	var buffer [8]byte
	byteCount := len(rlp.AppendUint64(buffer[:0], uint64(index)))
	return nibbles{binary.BigEndian.Uint64(buffer[:]), 2 * byteCount}
}

func (n nibbles) getNibble(index int) byte {
	return byte(n.bits << (nibbleBits * index) >> (64 - nibbleBits))
}

func (n nibbles) slice(start, end int) nibbles {
	return nibbles{n.bits &^ (^uint64(0) >> (nibbleBits * end)) << (nibbleBits * start), end - start}
}

// These flags are in the first byte of a hex-prefix encoding (Yellow Paper, appendix C).
const (
	extensionFlag = 0x00
	oddLengthFlag = 0x10
	leafFlag      = 0x20
)

func (n nibbles) appendHexPrefix(buffer []byte, flag byte) []byte {
	if n.count%2 == 1 {
		flag |= oddLengthFlag | n.getNibble(0)
	}
	buffer = append(buffer, flag)
	for index := n.count % 2; index < n.count; index += 2 {
		buffer = append(buffer, n.getNibble(index)<<nibbleBits|n.getNibble(index+1))
	}
	return buffer
}

// isEmbedded reports whether a parent holds the node with encoding itself instead of its hash.
func isEmbedded(encoding []byte) bool { return len(encoding) < common.HashLength }

func (r reference) appendEncoding(buffer []byte) []byte {
	switch {
	case r.encoding == nil:
		return append(buffer, rlp.EmptyString...)
	case isEmbedded(*r.encoding):
		return append(buffer, *r.encoding...)
	default:
		return rlpencode.AppendString(buffer, r.hash[:])
	}
}

// arena allocates the encodings of nodes from chunks that double in size.
type arena struct {
	unused     []byte
	chunkBytes int
}

// startList returns the header of a list, with exactly the capacity for its content.
func (a *arena) startList(contentBytes int) []byte {
	size := int(rlp.ListSize(uint64(contentBytes)))
	if size > maxChunkBytes/8 {
		return rlpencode.AppendListHeader(make([]byte, 0, size), contentBytes)
	}
	if size > len(a.unused) {
		a.chunkBytes = min(maxChunkBytes, 2*max(size, a.chunkBytes))
		a.unused = make([]byte, a.chunkBytes)
	}
	allocated := a.unused[:0:size]
	a.unused = a.unused[size:]
	return rlpencode.AppendListHeader(allocated, contentBytes)
}

func (a *arena) encodeLeaf(suffix nibbles, element []byte) []byte {
	key := suffix.appendHexPrefix(make([]byte, 0, 16), leafFlag)
	return rlpencode.AppendString(rlpencode.AppendString(a.startList(int(rlp.BytesSize(key)+rlp.BytesSize(element))), key), element)
}

func (a *arena) encodeInner(inner *innerNode) []byte {
	content := make([]byte, 0, maxBranchBytes)
	if inner.suffix.count > 0 {
		content = inner.children[0].appendEncoding(rlpencode.AppendString(content, inner.suffix.appendHexPrefix(make([]byte, 0, 16), extensionFlag)))
	} else {
		for _, child := range inner.children {
			content = child.appendEncoding(content)
		}
		content = append(content, rlp.EmptyString...) // No key ends at a branch.
	}
	return append(a.startList(len(content)), content...)
}
