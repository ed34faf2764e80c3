package protocol

import "math/big"

const (
	// fractionBits is the precision of the fixed-point numbers below.
	fractionBits = 30
	// naturalLogOfTwo is ln 2 in fixed point.
	naturalLogOfTwo = 744_261_118
	// maxBaseFeeBits keeps the product of a base fee and a gas limit within 256 bits.
	maxBaseFeeBits = 192
)

// BlockUsage is what a block's header records about the use of its capacity.
type BlockUsage struct {
	WorkReport
	GasUsed, GasLimit uint64
}

// ComputeUsedMicroseconds returns the part of the elapsed time for which a block has used its scarcest resource.
// After an overdraft it may exceed the elapsed time.
func (r *Rules) ComputeUsedMicroseconds(usage BlockUsage) int64 {
	used := r.ComputeAccrualMicroseconds(usage.Paid)
	if r.MaxFeeRiseMilliseconds == 0 {
		return used
	}
	const one = 1_000_000 // The product of one and the highest gas limit fits in 63 bits.
	paid, limit := usage.Paid.Scale(one), r.MaxBudget
	share := max(paid.Total/limit.Total, paid.Serial/limit.Serial, paid.Bytes/limit.Bytes, int64(one*usage.GasUsed/max(usage.GasLimit, 1)))
	return max(used, min(share, one)*usage.ElapsedMilliseconds/(one/1000))
}

// ComputeNextBaseFee returns the base fee that follows a block with baseFee and usage. The fee is constant while
// transactions use two thirds of the capacity:
//
//	next = baseFee * 2^((3 * used time - 2 * elapsed time) / doubling time)
func (r *Rules) ComputeNextBaseFee(baseFee *big.Int, usage BlockUsage) *big.Int {
	period := 1000 * r.FeeDoublingMilliseconds
	excess := max(3*r.ComputeUsedMicroseconds(usage)-2*1000*usage.ElapsedMilliseconds, -maxBaseFeeBits*period)
	if r.MaxFeeRiseMilliseconds > 0 {
		excess = min(excess, 1000*r.MaxFeeRiseMilliseconds)
	}
	// The offset makes the exponent non-negative.
	exponent := excess + maxBaseFeeBits*period
	next := new(big.Int).Mul(baseFee, big.NewInt(computePowerOfTwo(exponent%period<<fractionBits/period)))
	next.Lsh(next, uint(exponent/period)).Rsh(next, maxBaseFeeBits+fractionBits)
	if floor := new(big.Int).SetUint64(r.MinBaseFee); next.Cmp(floor) < 0 {
		return floor
	}
	if next.BitLen() > maxBaseFeeBits {
		return next.Lsh(big.NewInt(1), maxBaseFeeBits)
	}
	return next
}

// computePowerOfTwo sums the Taylor series of 2^fraction, for a fixed-point fraction from 0 to 1.
func computePowerOfTwo(fraction int64) (power int64) {
	argument := fraction * naturalLogOfTwo >> fractionBits
	for term, index := int64(1)<<fractionBits, int64(1); term > 0; index++ {
		power += term
		term = term * argument >> fractionBits / index
	}
	return power
}
