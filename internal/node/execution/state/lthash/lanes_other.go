//go:build !amd64

package lthash

import "encoding/binary"

// highBits selects the top bit of each of the four lanes in a uint64.
const highBits = 0x8000_8000_8000_8000

func addLanes(s, other *Sum) {
	for offset := 0; offset <= Size-8; offset += 8 {
		left, right := binary.LittleEndian.Uint64(s[offset:offset+8]), binary.LittleEndian.Uint64(other[offset:offset+8])
		binary.LittleEndian.PutUint64(s[offset:offset+8], (left&^highBits+right&^highBits)^((left^right)&highBits))
	}
}

func subtractLanes(s, other *Sum) {
	for offset := 0; offset <= Size-8; offset += 8 {
		left, right := binary.LittleEndian.Uint64(s[offset:offset+8]), binary.LittleEndian.Uint64(other[offset:offset+8])
		binary.LittleEndian.PutUint64(s[offset:offset+8], ((left|highBits)-right&^highBits)^(^(left^right)&highBits))
	}
}

func addExpansion(s *Sum, key *[32]byte, sign int16) { addExpansionPortably(s, key, sign) }
