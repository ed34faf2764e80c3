// Package ecrecover recovers the signers of eight secp256k1 signatures at once, with AVX-512 IFMA.
//
// It is only a fast path, and never rejects a signature: it returns the signer that libsecp256k1
// would, or no answer, and the caller then asks libsecp256k1. Each result is checked against the
// curve equation with independent arithmetic, so an error in the vector arithmetic yields no answer.
// It handles only public data, and does not run in constant time. See journal/decisions/execution-speed.md.
package ecrecover

import (
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"
)

const (
	// LaneCount is the number of signatures that are recovered at once.
	LaneCount = 8
	// minRequestCount is the least number of signatures for which libsecp256k1 is slower.
	minRequestCount = 2
)

// Request is one signature, and the result of its recovery.
type Request struct {
	Hash common.Hash
	R, S uint256.Int
	// IsYOdd is the recovery id.
	IsYOdd bool

	// Signer is set if IsRecovered is.
	Signer      common.Address
	IsRecovered bool
}

// CanAccelerate reports whether RecoverSigners attempts a batch of requestCount on this processor.
func CanAccelerate(requestCount int) bool { return requestCount >= minRequestCount && isSupported() }

// RecoverSigners sets the results of requests. It may leave any of them unrecovered.
func RecoverSigners(requests []Request) {
	for group := range slices.Chunk(requests, LaneCount) {
		if CanAccelerate(len(group)) {
			recoverGroup(group)
		}
	}
}

// recoverGroup computes each public key as (s*R - hash*G) / r, where R is the point whose x is r.
func recoverGroup(requests []Request) {
	var (
		terms   [2]termLanes
		keys    pointLanes
		isValid [LaneCount]bool
	)
	nonceTerm, generatorTerm := &terms[0], &terms[1]
	for lane := range requests {
		nonceTerm.point.x.setLane(lane, requests[lane].R)
		generatorTerm.point.x.setLane(lane, generator.x)
		generatorTerm.point.y.setLane(lane, generator.y)
	}
	computeY(&nonceTerm.point)
	inverses := invertRValues(requests)
	for lane := range requests {
		request, noncePoint := &requests[lane], nonceTerm.point.getLane(lane)
		isValid[lane] = isScalarValid(&request.R) && isScalarValid(&request.S) && noncePoint.isOnCurve()
		scalar := multiplyScalars(&request.S, &inverses[lane])
		if isYOdd := noncePoint.y.Uint64()%2 == 1; isYOdd != request.IsYOdd {
			scalar.Sub(order, &scalar)
		}
		nonceTerm.setScalar(lane, &scalar)
		scalar = multiplyScalars(scalar.SetBytes32(request.Hash[:]), &inverses[lane])
		generatorTerm.setScalar(lane, scalar.Sub(order, &scalar))
	}
	sumTerms(&keys, &terms)
	var encoding [64]byte
	for lane := range requests {
		if key := keys.getLane(lane); isValid[lane] && key.isOnCurve() {
			key.x.PutUint256(encoding[:32])
			key.y.PutUint256(encoding[32:])
			requests[lane].Signer, requests[lane].IsRecovered = common.BytesToAddress(crypto.Keccak256(encoding[:])), true
		}
	}
}

func isScalarValid(scalar *uint256.Int) bool { return !scalar.IsZero() && scalar.Lt(order) }

func multiplyScalars(a, b *uint256.Int) (product uint256.Int) {
	product.MulModWithReciprocal(a, b, order, &orderReciprocal)
	return product
}

// invertRValues returns the inverse of each valid R modulo order, at the cost of one inversion.
func invertRValues(requests []Request) (inverses [LaneCount]uint256.Int) {
	product := *uint256.NewInt(1)
	for lane := range requests {
		if value := &requests[lane].R; isScalarValid(value) {
			inverses[lane] = product
			product = multiplyScalars(&product, value)
		}
	}
	inverse := *uint256.MustFromBig(new(big.Int).ModInverse(product.ToBig(), order.ToBig()))
	for lane := range slices.Backward(requests) {
		if value := &requests[lane].R; isScalarValid(value) {
			inverses[lane] = multiplyScalars(&inverses[lane], &inverse)
			inverse = multiplyScalars(&inverse, value)
		}
	}
	return inverses
}
