// Package multiexp computes a multi-scalar multiplication on secp256k1 with AVX-512 IFMA, by the bucket method with one
// window in each lane.
//
// It does not run in constant time. This is the project's own curve arithmetic, so a caller must not trust a result that
// it has not compared with one from a library. See journal/decisions/voter-cpu.md.
package multiexp

import (
	"sync"

	"github.com/consensys/gnark-crypto/ecc/secp256k1"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fp"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
)

const (
	laneCount = 8
	limbCount = 5
	limbBits  = 52
	wordBits  = 64

	// Wide windows need half as many additions for each point, but 16 times as many buckets. They are faster from minWidePointCount on.
	narrowWindowBits, wideWindowBits = 4, 8
	minWidePointCount                = 700
)

type (
	// affineLimbs is x and y, each with its lowest limb first.
	affineLimbs [2][limbCount]uint64
	// projectiveLanes is the homogeneous x, y and z of one point in each lane.
	projectiveLanes [3][limbCount][laneCount]uint64
	// bucketTable has a point, padded to 16 limbs, for each digit and lane.
	bucketTable [1 << wideWindowBits][laneCount][16]uint64
)

// term is a point, with one digit for each lane. windows_amd64.c depends on the layout.
type term struct {
	point  affineLimbs
	digits [laneCount]uint8
}

// workspace is the scratch memory of ComputeSum.
type workspace struct {
	buckets bucketTable
	// points and scalars have the arguments without gnark-crypto's Montgomery factor.
	points  []affineLimbs
	scalars [][fr.Limbs]uint64
	terms   []term
}

var workspacePool = sync.Pool{New: func() any { return new(workspace) }}

func splitLimbs(words [fp.Limbs]uint64) [limbCount]uint64 {
	const mask = 1<<limbBits - 1
	return [...]uint64{words[0] & mask, (words[0]>>52 | words[1]<<12) & mask, (words[1]>>40 | words[2]<<24) & mask, (words[2]>>28 | words[3]<<36) & mask, words[3] >> 16}
}

// ComputeSum returns the sum of scalars[i] times points[i], all of which are finite. It requires IsSupported.
func ComputeSum(points []secp256k1.G1Affine, scalars []fr.Element) (sum secp256k1.G1Jac) {
	scratch := workspacePool.Get().(*workspace)
	defer workspacePool.Put(scratch)
	scratch.points, scratch.scalars = scratch.points[:0], scratch.scalars[:0]
	for index := range points {
		scratch.points = append(scratch.points, affineLimbs{splitLimbs(points[index].X.Bits()), splitLimbs(points[index].Y.Bits())})
		scratch.scalars = append(scratch.scalars, scalars[index].Bits())
	}
	windowBits := narrowWindowBits
	if len(points) >= minWidePointCount {
		windowBits = wideWindowBits
	}
	var sums projectiveLanes
	sums[1][0] = [laneCount]uint64{1, 1, 1, 1, 1, 1, 1, 1} // The point at infinity has y = 1.
	for offset := fr.Limbs*wordBits - laneCount*windowBits; offset >= 0; offset -= laneCount * windowBits {
		addWindows(scratch.selectTerms(offset, windowBits), windowBits, &scratch.buckets, &sums)
	}
	sum.X.SetOne()
	sum.Y.SetOne()
	for lane := laneCount - 1; lane >= 0; lane-- {
		for range windowBits {
			sum.DoubleAssign()
		}
		sum.AddAssign(sums.extractPoint(lane))
	}
	return sum
}

// selectTerms returns the points that have a non-zero digit in the laneCount windows from the bit offset of their scalar.
func (w *workspace) selectTerms(offset, windowBits int) []term {
	w.terms = w.terms[:0]
	for index := range w.scalars {
		bits := w.scalars[index][offset/wordBits] >> (offset % wordBits)
		var digits [laneCount]uint8
		for lane := range digits {
			digits[lane] = uint8(bits >> (lane * windowBits) & (1<<windowBits - 1))
		}
		if digits != [laneCount]uint8{} {
			w.terms = append(w.terms, term{w.points[index], digits})
		}
	}
	return w.terms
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
