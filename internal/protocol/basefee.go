package protocol

import "math/big"

const (
	// fractionBits is the precision of the fixed-point numbers below.
	fractionBits = 30
	// naturalLogOfTwo is ln 2 in fixed point.
	naturalLogOfTwo = 744_261_118
	// maxBaseFeeBits keeps the product of a base fee and a gas limit within 256 bits.
	maxBaseFeeBits = 192
	// maxPricedWindows bounds BlockUsage.UnacknowledgedCount of a block that changes the base fee by being full. Beyond it,
	// execution has stalled, for example on a missing external block, and the closed window says nothing about demand.
	maxPricedWindows = 8
)

// BlockUsage is what a block's header records about the use of its capacity.
type BlockUsage struct {
	WorkReport
	GasUsed, GasLimit uint64
	// UnacknowledgedCount is the block's height less its acknowledged height.
	UnacknowledgedCount Height
}

// ComputeUsedMicroseconds returns the part of the elapsed time for which a block has used its scarcest resource.
// A full block has used all of it. Without Rules.HasWindow, the result exceeds the elapsed time after an overdraft.
func (c *Capacity) ComputeUsedMicroseconds(usage BlockUsage) int64 {
	used, elapsed := c.ComputeCost(usage.Paid).Microseconds(), 1000*usage.ElapsedMilliseconds
	switch {
	case usage.IsFull:
		return elapsed
	case c.Rules.HasWindow:
		return min(max(used, elapsed*int64(usage.GasUsed/1000)/int64(max(usage.GasLimit/1000, 1))), elapsed)
	case c.Rules.MaxFeeRiseMilliseconds == 0:
		return used
	}
	const one = 1_000_000 // The product of one and the highest gas limit fits in 63 bits.
	paid, limit := usage.Paid.Scale(one), c.MaxBudget
	share := max(paid.Total/limit.Total, paid.Serial/limit.Serial, paid.Bytes/limit.Bytes, int64(one*usage.GasUsed/max(usage.GasLimit, 1)))
	return max(used, min(share, one)*usage.ElapsedMilliseconds/(one/1000))
}

// ComputeNextBaseFee returns the base fee that follows a block with baseFee and usage. The fee is constant while
// transactions use two thirds of the capacity:
//
//	next = baseFee * 2^((3 * used time - 2 * elapsed time) / doubling time)
func (c *Capacity) ComputeNextBaseFee(baseFee *big.Int, usage BlockUsage) *big.Int {
	if usage.IsFull && usage.UnacknowledgedCount > maxPricedWindows*c.CountWindowBlocks() {
		return new(big.Int).Set(baseFee)
	}
	r := c.Rules
	period := 1000 * r.FeeDoublingMilliseconds
	excess := max(3*c.ComputeUsedMicroseconds(usage)-2*1000*usage.ElapsedMilliseconds, -maxBaseFeeBits*period)
	if r.MaxFeeRiseMilliseconds > 0 && !r.HasWindow {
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
