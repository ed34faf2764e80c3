package keccak

// permuteOneAVX512 applies Keccak-f[1600] to state.
//
//go:noescape
func permuteOneAVX512(state *[wordCount]uint64)

// permuteEightAVX512 applies Keccak-f[1600] to each lane of state.
//
//go:noescape
func permuteEightAVX512(state *laneStates)

// permuteFourAVX2 applies Keccak-f[1600] to the first four lanes of state.
//
//go:noescape
func permuteFourAVX2(state *laneStates)
