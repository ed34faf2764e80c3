package ecrecover

import (
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"
)

const (
	limbBits = 52
	// The windows cover 130 bits: the magnitude and the sign of half a scalar.
	windowBits  = 5
	windowCount = 26
)

// The parameters of secp256k1. They are never mutated.
var (
	prime           = uint256.MustFromBig(crypto.S256().Params().P)
	primeReciprocal = uint256.Reciprocal(prime)
	order           = uint256.MustFromBig(crypto.S256().Params().N)
	orderReciprocal = uint256.Reciprocal(order)
	generator       = point{*uint256.MustFromBig(crypto.S256().Params().Gx), *uint256.MustFromBig(crypto.S256().Params().Gy)}

	// (basisA, -basisB) and (basisC, basisA) are short vectors (u, v) with u + v*lambda = 0 modulo order.
	basisA = uint256.MustFromHex("0x3086d221a7d46bcde86c90e49284eb15")
	basisB = uint256.MustFromHex("0xe4437ed6010e88286f547fa90abfe4c3")
	basisC = uint256.MustFromHex("0x114ca50f7a8e2f3f657c1108d9d44cfd8")
)

type point struct{ x, y uint256.Int }

func (p *point) isOnCurve() bool {
	var left, right uint256.Int
	left.MulModWithReciprocal(&p.y, &p.y, prime, &primeReciprocal)
	right.MulModWithReciprocal(&p.x, &p.x, prime, &primeReciprocal).MulModWithReciprocal(&right, &p.x, prime, &primeReciprocal)
	return left.Eq(right.AddMod(&right, uint256.NewInt(7), prime))
}

// fieldLanes has one integer in each lane, as limbs of limbBits with the least significant first.
type fieldLanes [5][LaneCount]uint64

func (f *fieldLanes) setLane(lane int, value uint256.Int) {
	for limb := range f {
		f[limb][lane] = value.Uint64() % (1 << limbBits)
		value.Rsh(&value, limbBits)
	}
}

// getLane completes the reduction of a result of the vector code, which is below 2*prime.
func (f *fieldLanes) getLane(lane int) (value uint256.Int) {
	for limb := len(f) - 1; limb >= 0; limb-- {
		value.Lsh(&value, limbBits).AddUint64(&value, f[limb][lane])
	}
	if hasOverflowed := f[4][lane]>>(256-4*limbBits) != 0; hasOverflowed || !value.Lt(prime) {
		value.Sub(&value, prime)
	}
	return value
}

type pointLanes struct{ x, y fieldLanes }

func (p *pointLanes) getLane(lane int) point { return point{p.x.getLane(lane), p.y.getLane(lane)} }

// termLanes is (k0 + k1*lambda) * point in each lane. digits[i] has the digits of ki, from -16 to 16,
// with the least significant first.
type termLanes struct {
	point  pointLanes
	digits [2][windowCount][LaneCount]int8
}

// setScalar splits scalar by the method of Gallant, Lambert and Vanstone, which halves the doublings.
// The halves are in two's complement, with magnitudes below basisA + basisC < 2^129.
func (t *termLanes) setScalar(lane int, scalar *uint256.Int) {
	var (
		first, second, product uint256.Int
		halves                 [2]uint256.Int
	)
	first.MulDivOverflow(scalar, basisA, order)
	second.MulDivOverflow(scalar, basisB, order)
	halves[0].Sub(scalar, product.Mul(&first, basisA))
	halves[0].Sub(&halves[0], product.Mul(&second, basisC))
	halves[1].Sub(halves[1].Mul(&first, basisB), product.Mul(&second, basisA))
	for index, half := range halves {
		// Booth recoding: a digit is its window as a signed number, plus the top bit of the window below.
		var carry int8
		for window := range windowCount {
			unsigned := int8(half.Uint64() % (1 << windowBits))
			topBit := unsigned >> (windowBits - 1)
			t.digits[index][window][lane], carry = unsigned-topBit<<windowBits+carry, topBit
			half.Rsh(&half, windowBits)
		}
	}
}
