package multiexp

import (
	"crypto/sha256"
	"fmt"
	"math/big"
	"slices"
	"testing"

	"github.com/consensys/gnark-crypto/ecc"
	"github.com/consensys/gnark-crypto/ecc/secp256k1"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fp"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
	"github.com/stretchr/testify/require"
)

func skipUnlessSupported(t testing.TB) {
	if !IsSupported() {
		t.Skip("the processor lacks AVX-512 IFMA")
	}
}

func generateScalars(label string, count, wordCount int) []fr.Element {
	scalars := make([]fr.Element, count)
	for index := range scalars {
		hash := sha256.Sum256(fmt.Append(nil, label, index))
		scalars[index].SetBytes(hash[:8*wordCount])
	}
	return scalars
}

func generatePoints(count int) []secp256k1.G1Affine {
	_, generator := secp256k1.Generators()
	return secp256k1.BatchScalarMultiplicationG1(&generator, generateScalars("point", count, fr.Limbs))
}

func computeReference(t testing.TB, points []secp256k1.G1Affine, scalars []fr.Element) *secp256k1.G1Jac {
	sum, err := new(secp256k1.G1Jac).MultiExp(points, scalars, ecc.MultiExpConfig{NbTasks: 1})
	require.NoError(t, err)
	return sum
}

func TestSumsMatchGnark(t *testing.T) {
	skipUnlessSupported(t)
	for _, count := range []int{1, 2, 33, minWidePointCount - 1, minWidePointCount} {
		for _, wordCount := range []int{1, fr.Limbs} {
			points, scalars := generatePoints(count), generateScalars("scalar", count, wordCount)
			require.True(t, computeReference(t, points, scalars).Equal(new(ComputeSum(points, scalars))), "%d points, %d words", count, wordCount)
		}
	}
}

// Equal scalars put the points in one bucket, where they double or cancel.
func TestEqualAndOppositePointsMatchGnark(t *testing.T) {
	skipUnlessSupported(t)
	point, scalar := generatePoints(1)[0], generateScalars("scalar", 1, fr.Limbs)[0]
	for _, other := range []secp256k1.G1Affine{point, *new(secp256k1.G1Affine).Neg(&point)} {
		points, scalars := []secp256k1.G1Affine{point, other}, []fr.Element{scalar, scalar}
		require.True(t, computeReference(t, points, scalars).Equal(new(ComputeSum(points, scalars))))
	}
}

// Coordinates near 0 and near the modulus have the limbs that are most likely to expose a missing carry.
func TestExtremeCoordinatesMatchGnark(t *testing.T) {
	skipUnlessSupported(t)
	_, constantTerm := secp256k1.CurveCoefficients()
	var points []secp256k1.G1Affine
	for shift := range uint(fp.Bits) {
		for offset := int64(-2); offset <= 2; offset++ {
			var point secp256k1.G1Affine
			point.X.SetBigInt(new(big.Int).Add(new(big.Int).Lsh(big.NewInt(1), shift), big.NewInt(offset)))
			for range 2 {
				var square fp.Element
				if point.Y.Sqrt(square.Square(&point.X).Mul(&square, &point.X).Add(&square, &constantTerm)) != nil {
					points = append(points, point)
				}
				point.X.Neg(&point.X)
			}
		}
	}
	require.Greater(t, len(points), 1000)
	for _, scalars := range [][]fr.Element{generateScalars("scalar", len(points), fr.Limbs), slices.Repeat([]fr.Element{*new(fr.Element).SetInt64(-1)}, len(points))} {
		for _, count := range []int{minWidePointCount - 1, len(points)} {
			require.True(t, computeReference(t, points[:count], scalars[:count]).Equal(new(ComputeSum(points[:count], scalars[:count]))), count)
		}
	}
}
