package multiexp

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/consensys/gnark-crypto/ecc"
	"github.com/consensys/gnark-crypto/ecc/secp256k1"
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
	for _, count := range []int{1, 2, 33, 700} {
		for _, wordCount := range []int{1, fr.Limbs} {
			points, scalars := generatePoints(count), generateScalars("scalar", count, wordCount)
			require.True(t, computeReference(t, points, scalars).Equal(new(ComputeSum(points, scalars, wordCount))), "%d points, %d words", count, wordCount)
		}
	}
}

// Equal scalars put the points in one bucket, where they double or cancel.
func TestEqualAndOppositePointsMatchGnark(t *testing.T) {
	skipUnlessSupported(t)
	point, scalar := generatePoints(1)[0], generateScalars("scalar", 1, fr.Limbs)[0]
	for _, other := range []secp256k1.G1Affine{point, *new(secp256k1.G1Affine).Neg(&point)} {
		points, scalars := []secp256k1.G1Affine{point, other}, []fr.Element{scalar, scalar}
		require.True(t, computeReference(t, points, scalars).Equal(new(ComputeSum(points, scalars, fr.Limbs))))
	}
}

// BenchmarkSums times both sums of a batch of signatures by distinct senders.
func BenchmarkSums(b *testing.B) {
	skipUnlessSupported(b)
	for _, count := range []int{32, 300, 1000, 2048} {
		points, weights, scalars := generatePoints(count), generateScalars("weight", count, 1), generateScalars("scalar", count, fr.Limbs)
		for name, computeSum := range map[string]func([]fr.Element, int){
			"gnark": func(scalars []fr.Element, _ int) { computeReference(b, points, scalars) },
			"ifma":  func(scalars []fr.Element, wordCount int) { ComputeSum(points, scalars, wordCount) },
		} {
			b.Run(fmt.Sprintf("%s/%d", name, count), func(b *testing.B) {
				for b.Loop() {
					computeSum(weights, 1)
					computeSum(scalars, fr.Limbs)
				}
				b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*count), "µs/signature")
			})
		}
	}
}
