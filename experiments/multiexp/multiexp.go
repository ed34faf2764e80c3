// Package multiexp computes the two sums of senderhint.VerifyBatch with AVX-512 IFMA, by the bucket method with one
// window in each lane.
//
// The node does not use it: an error in this arithmetic would accept forged signatures, and nothing checks its result.
// It handles only public data, and does not run in constant time. See journal/decisions/vector-hashing.md.
package multiexp

import (
	"github.com/consensys/gnark-crypto/ecc/secp256k1"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fp"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
)

const (
	laneCount  = 8
	windowBits = 8
	limbCount  = 5
	limbBits   = 52
)

type (
	// affineLimbs is x and y, each with its lowest limb first.
	affineLimbs [2][limbCount]uint64
	// projectiveLanes is the homogeneous x, y and z of one point in each lane.
	projectiveLanes [3][limbCount][laneCount]uint64
	scalarWords     [fr.Limbs]uint64
)

func splitLimbs(words [fp.Limbs]uint64) [limbCount]uint64 {
	const mask = 1<<limbBits - 1
	return [...]uint64{words[0] & mask, (words[0]>>52 | words[1]<<12) & mask, (words[1]>>40 | words[2]<<24) & mask, (words[2]>>28 | words[3]<<36) & mask, words[3] >> 16}
}

// ComputeSum returns the sum of scalars[i] times points[i], for at least one point. All points are finite, and only the
// lowest wordCount words of 64 bits of a scalar count. It requires IsSupported.
func ComputeSum(points []secp256k1.G1Affine, scalars []fr.Element, wordCount int) (sum secp256k1.G1Jac) {
	limbs, words := make([]affineLimbs, len(points)), make([]scalarWords, len(points))
	for index := range points {
		limbs[index], words[index] = affineLimbs{splitLimbs(points[index].X.Bits()), splitLimbs(points[index].Y.Bits())}, scalars[index].Bits()
	}
	sum.X.SetOne()
	sum.Y.SetOne()
	for wordIndex := wordCount - 1; wordIndex >= 0; wordIndex-- {
		var windows projectiveLanes
		sumWindows(limbs, words, wordIndex, &windows)
		for lane := laneCount - 1; lane >= 0; lane-- {
			for range windowBits {
				sum.DoubleAssign()
			}
			sum.AddAssign(windows.extractPoint(lane))
		}
	}
	return sum
}

func (p *projectiveLanes) extractPoint(lane int) *secp256k1.G1Jac {
	var coordinates [3]fp.Element
	radix := fp.NewElement(1 << limbBits)
	for axis := range coordinates {
		for limb := limbCount - 1; limb >= 0; limb-- {
			coordinates[axis].Mul(&coordinates[axis], &radix).Add(&coordinates[axis], new(fp.NewElement(p[axis][limb][lane])))
		}
	}
	point := &secp256k1.G1Jac{Z: coordinates[2]}
	point.X.Mul(&coordinates[0], &point.Z)
	point.Y.Mul(&coordinates[1], &point.Z).Mul(&point.Y, &point.Z)
	return point
}
