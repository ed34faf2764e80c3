// Package abiword encodes and decodes single words of the Solidity ABI without reflection.
package abiword

import "encoding/binary"

// Size is the length of a word in bytes.
const Size = 32

// FromUint returns the encoding of value.
func FromUint[T ~uint8 | ~uint32 | ~uint64](value T) (word [Size]byte) {
	binary.BigEndian.PutUint64(word[Size-8:], uint64(value))
	return word
}

// FromBool returns the encoding of value.
func FromBool(value bool) (word [Size]byte) {
	if value {
		word[Size-1] = 1
	}
	return word
}

// ToUint64 returns the low 64 bits of word.
func ToUint64(word [Size]byte) uint64 {
	return binary.BigEndian.Uint64(word[Size-8:])
}

// Join returns the encoding of a static tuple of words.
func Join(words ...[Size]byte) []byte {
	return AppendWords(make([]byte, 0, len(words)*Size), words...)
}

// AppendWords appends words to encoding.
func AppendWords(encoding []byte, words ...[Size]byte) []byte {
	for index := range words {
		encoding = append(encoding, words[index][:]...)
	}
	return encoding
}
