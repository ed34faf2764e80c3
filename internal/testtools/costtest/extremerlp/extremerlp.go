// Package extremerlp derives well-formed RLP values with one extreme field from a valid value, for cost tests and
// Byzantine test validators.
package extremerlp

import (
	"bytes"
	"iter"
	"math"

	"github.com/ethereum/go-ethereum/rlp"
)

// maxVariedItems limits the items of one list that are varied. A longer list is a sequence of like items.
const maxVariedItems = 16

// GenerateVariants yields copies of the RLP value encoded in which one item, at any depth, is replaced. A string
// becomes empty, a boundary integer, or fieldBytes long. A list becomes empty, or fieldBytes of empty strings,
// one-byte strings, empty lists or copies of its first item. It yields nothing if encoded is malformed.
func GenerateVariants(encoded []byte, fieldBytes int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) { varyItem(encoded, fieldBytes, yield) }
}

// varyItem returns false as soon as yield does.
func varyItem(item []byte, fieldBytes int, yield func([]byte) bool) bool {
	kind, content, _, err := rlp.Split(item)
	switch {
	case err != nil:
		return true
	case kind == rlp.List:
		return varyList(content, fieldBytes, yield)
	}
	for _, value := range []uint64{0, math.MaxUint16, math.MaxUint32, math.MaxInt64, math.MaxUint64} {
		if !yield(rlp.AppendUint64(nil, value)) {
			return false
		}
	}
	buffer := rlp.NewEncoderBuffer(nil)
	buffer.WriteBytes(bytes.Repeat([]byte{0xff}, fieldBytes))
	return yield(buffer.ToBytes())
}

func varyList(content []byte, fieldBytes int, yield func([]byte) bool) bool {
	repeatedItems := [][]byte{rlp.EmptyString, {1}, rlp.EmptyList}
	for index, offset := 0, 0; index < maxVariedItems; index++ {
		_, _, rest, err := rlp.Split(content[offset:])
		if err != nil {
			break
		}
		item := content[offset : len(content)-len(rest)]
		if !varyItem(item, fieldBytes, func(variant []byte) bool { return yield(encodeList(content[:offset], variant, rest)) }) {
			return false
		}
		if index == 0 {
			repeatedItems = append(repeatedItems, item)
		}
		offset += len(item)
	}
	for _, item := range repeatedItems {
		if !yield(encodeList(bytes.Repeat(item, fieldBytes/len(item)))) {
			return false
		}
	}
	return yield(encodeList())
}

// encodeList returns the list whose content is the concatenation of parts.
func encodeList(parts ...[]byte) []byte {
	buffer := rlp.NewEncoderBuffer(nil)
	list := buffer.List()
	for _, part := range parts {
		_, _ = buffer.Write(part) // A write to memory cannot fail.
	}
	buffer.ListEnd(list)
	return buffer.ToBytes()
}
