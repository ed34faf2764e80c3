package lthash

import (
	"crypto/aes"

	"golang.org/x/sys/cpu"
)

var (
	hasAVX2   = cpu.X86.HasAVX2 && cpu.X86.HasAES
	hasAVX512 = hasAVX2 && cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VAES
)

// counterBlocks is the input of AES for a keystream: the big-endian numbers from 0.
//
//nolint:unused // The assembly reads it.
var counterBlocks = func() (blocks Sum) {
	for index := range Size / aes.BlockSize {
		blocks[(index+1)*aes.BlockSize-1] = byte(index)
	}
	return blocks
}()

// addExpansion equals addExpansionPortably.
func addExpansion(s *Sum, key *[32]byte, sign int16) {
	switch {
	case hasAVX512:
		addExpansionAVX512(s, key, sign)
	case hasAVX2:
		addExpansionAVX2(s, key, sign)
	default:
		addExpansionPortably(s, key, sign)
	}
}

//go:noescape
func addExpansionAVX512(s *Sum, key *[32]byte, sign int16)

//go:noescape
func addExpansionAVX2(s *Sum, key *[32]byte, sign int16)
