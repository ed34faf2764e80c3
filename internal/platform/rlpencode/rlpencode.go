// Package rlpencode appends RLP to a buffer without reflection or allocation. It completes go-ethereum's rlp.AppendUint64.
package rlpencode

import (
	"math/bits"

	"github.com/ethereum/go-ethereum/rlp"
)

const (
	stringTag = 0x80
	listTag   = 0xc0
	// maxShortBytes is the greatest length that the tag itself holds.
	maxShortBytes = 55
)

// AppendListHeader appends the header of a list whose encoded elements have contentBytes in total.
func AppendListHeader(buffer []byte, contentBytes int) []byte {
	return appendHeader(buffer, listTag, contentBytes)
}

// AppendString appends the encoding of content.
func AppendString(buffer, content []byte) []byte {
	if rlp.BytesSize(content) > uint64(len(content)) {
		buffer = appendHeader(buffer, stringTag, len(content))
	}
	return append(buffer, content...)
}

func appendHeader(buffer []byte, tag byte, contentBytes int) []byte {
	if contentBytes <= maxShortBytes {
		return append(buffer, tag+byte(contentBytes))
	}
	lengthBytes := (bits.Len(uint(contentBytes)) + 7) / 8
	buffer = append(buffer, tag+maxShortBytes+byte(lengthBytes))
	for index := lengthBytes - 1; index >= 0; index-- {
		buffer = append(buffer, byte(contentBytes>>(8*index)))
	}
	return buffer
}
