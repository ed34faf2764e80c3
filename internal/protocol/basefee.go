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

// ComputeNextBaseFee returns the base fee that follows a block with baseFee and report. The fee is constant while
// transactions use two thirds of the budget. It depends on work and chain time, not on their division into blocks:
//
//	next = baseFee * 2^((3 * accrual time of the paid work - 2 * elapsed time) / doubling time)
func (r *Rules) ComputeNextBaseFee(baseFee *big.Int, report WorkReport) *big.Int {
	period := 1000 * r.FeeDoublingMilliseconds
	excess := max(3*r.ComputeAccrualMicroseconds(report.Paid)-2*1000*report.ElapsedMilliseconds, -maxBaseFeeBits*period)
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
