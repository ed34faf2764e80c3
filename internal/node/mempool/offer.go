package mempool

import (
	"encoding/binary"
	"math"
	"math/big"
	"math/bits"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/protocol"
)

// offer is what a transaction bids and asks for. It needs no sender recovery.
type offer struct {
	// feeCap and tipCap are in wei, limited to math.MaxInt64.
	feeCap, tipCap int64
	gasLimit       uint64
	byteCount      int
	class          callClass
}

func newOffer(transaction *types.Transaction) offer {
	return offer{
		feeCap: ClampFee(transaction.GasFeeCap()), tipCap: ClampFee(transaction.GasTipCap()),
		gasLimit: transaction.Gas(), byteCount: int(transaction.Size()), class: classifyCall(transaction),
	}
}

// readOffer returns that of the user's transaction at index of block. payload is that of block, or nil, which is slower.
func readOffer(block *execution.Block, payload *protocol.SealedPayload, index int) offer {
	transactions := block.Transactions()
	if payload == nil || len(block.EntryIndexes) == 0 {
		return newOffer(transactions[index])
	}
	systemCount := len(transactions) - len(block.EntryIndexes)
	peeked, _ := peekOffer(payload.Transactions[block.EntryIndexes[index-systemCount]])
	return peeked
}

// peekOffer returns the result of newOffer and the nonce for an encoded transaction, without allocating.
// It does not validate raw: for a malformed encoding the results are arbitrary.
func peekOffer(raw []byte) (peeked offer, nonce uint64) {
	peeked.byteCount = len(raw)
	isTyped := len(raw) > 0 && raw[0] < 0x80
	hasFeeCap := isTyped && raw[0] != types.AccessListTxType
	if isTyped {
		raw = raw[1:]
	}
	fields, _, _ := rlp.SplitList(raw)
	readField := func() (field []byte) {
		field, fields, _ = rlp.SplitString(fields)
		return field
	}
	readFee := func() int64 { return int64(min(clampInteger(readField()), math.MaxInt64)) }
	if isTyped {
		readField() // The chain ID
	}
	nonce = clampInteger(readField())
	peeked.tipCap = readFee()
	if peeked.feeCap = peeked.tipCap; hasFeeCap {
		peeked.feeCap = readFee()
	}
	peeked.gasLimit = clampInteger(readField())
	peeked.class.gasMagnitude = uint8(bits.Len64(peeked.gasLimit))
	copy(peeked.class.callee[:], readField())
	readField() // The value
	copy(peeked.class.selector[:], readField())
	return peeked, nonce
}

// clampInteger limits a big-endian integer without leading zeros to math.MaxUint64.
func clampInteger(encoding []byte) uint64 {
	var padded [8]byte
	if len(encoding) > len(padded) {
		return math.MaxUint64
	}
	copy(padded[len(padded)-len(encoding):], encoding)
	return binary.BigEndian.Uint64(padded[:])
}

// ClampFee limits fee to math.MaxInt64.
func ClampFee(fee *big.Int) int64 {
	if !fee.IsInt64() {
		return math.MaxInt64
	}
	return fee.Int64()
}

func (o *offer) getTip(baseFee int64) int64 { return min(o.tipCap, o.feeCap-baseFee) }
