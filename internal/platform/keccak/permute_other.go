//go:build !amd64

package keccak

// detectInstructionSet selects none of these on this architecture.

const unsupportedMessage = "keccak: vector permutations need amd64"

func permuteOneAVX512(*[wordCount]uint64) { panic(unsupportedMessage) }
func permuteEightAVX512(*laneStates)      { panic(unsupportedMessage) }
func permuteFourAVX2(*laneStates)         { panic(unsupportedMessage) }
