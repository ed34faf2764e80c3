package precompile

import (
	"math/bits"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/execution/abiword"
)

// coinbaseMaturity is the confirmations that a coinbase output needs to be spendable, as in the Solidity library.
const coinbaseMaturity = 100

// SlotReader reads consecutive storage slots.
type SlotReader interface {
	// ReadSlots stores the current value of slot firstSlot+i, modulo 2^256, in values[i].
	ReadSlots(address common.Address, firstSlot common.Hash, values []common.Hash)
}

// The offsets of the arguments of sumStoredSpendable.
const (
	firstSlotOffset = (1 + iota) * abiword.Size
	slotCountOffset
	minConfirmationsOffset
	slotRangeBytes
)

// getSlotCount returns the low byte of the count. sumStoredSpendable refuses any other non-zero byte.
func getSlotCount(arguments []byte) int { return int(arguments[slotCountOffset+abiword.Size-1]) }

func (c *Contract) sumStoredSpendable(arguments []byte) ([]byte, error) {
	account := common.BytesToAddress(arguments[:firstSlotOffset])
	count, isCountValid := parseUint[uint8](arguments[slotCountOffset:])
	if !isCountValid || common.BytesToHash(account[:]) != common.Hash(arguments) {
		return nil, errMalformedInput
	}
	c.storedIDs = slices.Grow(c.storedIDs, int(count))[:count]
	c.slots.ReadSlots(account, common.Hash(arguments[firstSlotOffset:]), c.storedIDs)
	c.ids = c.ids[:0]
	for index := range c.storedIDs {
		c.ids = append(c.ids, bitcoin.OutputID(c.storedIDs[index]))
	}
	outputs, err := c.readOutputs()
	if err != nil {
		return nil, err
	}
	// No output has a number of confirmations that is not a uint32.
	minConfirmations, isReachable := parseUint[uint32](arguments[minConfirmationsOffset:])
	var value, excludedMask uint256.Int
	for index := range outputs {
		if output := &outputs[index]; isReachable && isSpendable(output, minConfirmations) {
			var carry uint64
			value[0], carry = bits.Add64(value[0], output.Value, 0)
			value[1] += carry
		} else {
			excludedMask[index/64] |= 1 << (index % 64)
		}
	}
	return c.encodeTuple(value.Bytes32(), excludedMask.Bytes32()), nil
}

func isSpendable(output *bitcoin.Output, minConfirmations uint32) bool {
	return output.Status == bitcoin.StatusUnspent && output.Confirmations >= minConfirmations &&
		(!output.Coinbase || output.Confirmations >= coinbaseMaturity)
}
