package precompile

import (
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto/kzg4844"
	"github.com/stretchr/testify/require"
)

func FuzzPointEvaluationMatchesGoEthereum(f *testing.F) {
	// The zero blob has a commitment and a proof at infinity.
	for _, blob := range []*kzg4844.Blob{{}, {31: 1, 95: 7}} {
		commitment, err := kzg4844.BlobToCommitment(blob)
		require.NoError(f, err)
		for _, point := range []kzg4844.Point{{}, {31: 1}, {1: 0x55}} {
			proof, claim, err := kzg4844.ComputeProof(blob, point)
			require.NoError(f, err)
			valid := slices.Concat(make([]byte, 32), point[:], claim[:], commitment[:], proof[:])
			f.Add(valid, true)
			f.Add(valid, false)
			f.Add(valid[1:], true)
			f.Add(slices.Concat(valid[:32], fr.Modulus().Bytes(), valid[64:]), true)
			f.Add(slices.Concat(valid[:64], fr.Modulus().Bytes(), valid[96:]), true)
			for _, index := range []int{63, 95, 96, 143, 144, 191} {
				for _, mask := range []byte{0x80, 0x40, 0x20, 1} { // The first three are the flags of a point.
					altered := slices.Clone(valid)
					altered[index] ^= mask
					f.Add(altered, true)
				}
			}
		}
	}
	f.Fuzz(func(t *testing.T, input []byte, hasMatchingHash bool) {
		if input = slices.Clone(input); hasMatchingHash && len(input) == pointEvaluationInputBytes {
			versionedHash := kzg4844.CalcBlobHashV1(sha256.New(), (*kzg4844.Commitment)(input[96:]))
			copy(input, versionedHash[:])
		}
		expected, expectedErr := vm.PrecompiledContractsOsaka[pointEvaluationAddress].Run(input)
		actual, err := pointEvaluation{}.Run(input)
		require.Equal(t, expected, actual)
		require.Equal(t, expectedErr == nil, err == nil)
	})
}
