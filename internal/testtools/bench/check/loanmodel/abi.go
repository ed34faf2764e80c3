package loanmodel

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

const (
	wordBytes     = common.HashLength
	selectorBytes = 4
	outpointBytes = wordBytes + 4
)

// event is an event type. Its indexed parameters come first.
type event struct {
	topic        common.Hash
	indexedCount int
}

var (
	eventApproval           = newEvent("Approval(address,address,uint256)", 2)
	eventBadDebtDetected    = newEvent("BadDebtDetected(address,uint256)", 1)
	eventBatchItemRefused   = newEvent("BatchItemRefused(uint256,bytes)", 0)
	eventBorrowed           = newEvent("Borrowed(address,uint256,uint64,uint256)", 1)
	eventCollateralChecked  = newEvent("CollateralChecked(address,uint64,uint256)", 1)
	eventDepositCredited    = newEvent("DepositCredited(address,bytes32,bytes32,uint32,uint64)", 2)
	eventDepositEvicted     = newEvent("DepositEvicted(address,bytes32)", 2)
	eventDepositImpaired    = newEvent("DepositImpaired(address,bytes32)", 2)
	eventDepositReleased    = newEvent("DepositReleased(address,bytes32,uint64,uint256)", 2)
	eventDepositRestored    = newEvent("DepositRestored(address,bytes32)", 2)
	eventDepositSeized      = newEvent("DepositSeized(address,bytes32,address,uint256,uint64,uint256)", 3)
	eventFeeRateUpdated     = newEvent("FeeRateUpdated(uint16,uint16,uint16)", 0)
	eventPaymentAnnounced   = newEvent("PaymentAnnounced(bytes32,uint256,address,uint8,uint64,uint64,bytes32,bytes)", 1)
	eventPayoutSettled      = newEvent("PayoutSettled(bytes32,uint8,bytes32)", 1)
	eventPayoutCreated      = newEvent("PayoutCreated(bytes32,uint256,bytes,uint64,uint64)", 1)
	eventPositionsAudited   = newEvent("PositionsAudited(uint64[])", 0)
	eventPriceUpdated       = newEvent("PriceUpdated(uint256)", 0)
	eventQueriesAnswered    = newEvent("QueriesAnswered(bytes32)", 0)
	eventRepaid             = newEvent("Repaid(address,address,uint256,uint256)", 1)
	eventTransfer           = newEvent("Transfer(address,address,uint256)", 2)
	eventUnspentValueSummed = newEvent("UnspentValueSummed(address,uint256)", 1)
)

func newEvent(signature string, indexedCount int) event {
	return event{crypto.Keccak256Hash([]byte(signature)), indexedCount}
}

func (e event) buildLog(contract common.Address, words []common.Hash) record.Log {
	log := record.Log{Address: contract, Topics: append([]common.Hash{e.topic}, words[:e.indexedCount]...), Data: make([]byte, 0, len(words)*wordBytes)}
	for _, word := range words[e.indexedCount:] {
		log.Data = append(log.Data, word[:]...)
	}
	return log
}

// MatchLog reports whether actual is the predicted log expected.
func MatchLog(actual, expected record.Log) bool {
	if expected.Topics[0] == eventBatchItemRefused.topic {
		actual.Data = actual.Data[:min(len(actual.Data), len(expected.Data))]
	}
	return actual.Address == expected.Address && slices.Equal(actual.Topics, expected.Topics) && bytes.Equal(actual.Data, expected.Data)
}

// Credit is a DepositCredited event.
type Credit struct {
	Outpoint pinapi.Outpoint
	Value    uint64
}

// ParseCredit returns false if log is another event. It ignores the log's address.
func ParseCredit(log record.Log) (Credit, bool) {
	if len(log.Topics) == 0 || log.Topics[0] != eventDepositCredited.topic {
		return Credit{}, false
	}
	fields := decoder{data: log.Data}
	return Credit{fields.readOutpoint(), fields.readUint(64)}, true
}

// encodeBytes returns the tail of a value of type bytes.
func encodeBytes(content []byte) []common.Hash {
	words := []common.Hash{encodeUint(uint64(len(content)))}
	for chunk := range slices.Chunk(content, wordBytes) {
		words = append(words, common.Hash(common.RightPadBytes(chunk, wordBytes)))
	}
	return words
}

func encodeAddress(address common.Address) common.Hash { return common.BytesToHash(address[:]) }

func encodeAmount(amount uint256.Int) common.Hash { return amount.Bytes32() }

func encodeUint(value uint64) common.Hash { return uint256.NewInt(value).Bytes32() }

// decoder reads ABI-encoded values in order. After input that Solidity rejects, it sets isMalformed
// and returns zero values.
type decoder struct {
	data        []byte
	offset      uint64
	isMalformed bool
}

func (d *decoder) readBytes(length uint64) []byte {
	d.isMalformed = d.isMalformed || d.offset+length > uint64(len(d.data))
	if d.isMalformed {
		return nil
	}
	d.offset += length
	return d.data[d.offset-length : d.offset]
}

func (d *decoder) readWord() common.Hash { return common.BytesToHash(d.readBytes(wordBytes)) }

func (d *decoder) readBits(bitCount int) (value uint256.Int) {
	if value.SetBytes(d.readBytes(wordBytes)).BitLen() > bitCount {
		d.isMalformed = true
		return uint256.Int{}
	}
	return value
}

func (d *decoder) readAmount() uint256.Int { return d.readBits(256) }

func (d *decoder) readUint(bitCount int) uint64 {
	value := d.readBits(bitCount)
	return value.Uint64()
}

// readCount saturates a uint256.
func (d *decoder) readCount() uint64 {
	if value := d.readAmount(); value.IsUint64() {
		return value.Uint64()
	}
	return math.MaxUint64
}

func (d *decoder) readAddress() common.Address {
	value := d.readBits(8 * common.AddressLength)
	return value.Bytes20()
}

func (d *decoder) readOutpoint() pinapi.Outpoint {
	return pinapi.Outpoint{Txid: d.readWord(), Vout: uint32(d.readUint(32))}
}

// readArray returns the content of a dynamic array whose elements have elementBytes bytes.
func (d *decoder) readArray(elementBytes uint64) []byte {
	tailOffset := d.readUint(32)
	headOffset := d.offset
	d.offset = tailOffset
	content := d.readBytes(d.readUint(32) * elementBytes)
	d.offset = headOffset
	return content
}

func (d *decoder) readAddresses() []common.Address {
	elements := decoder{data: d.readArray(wordBytes)}
	addresses := make([]common.Address, len(elements.data)/wordBytes)
	for index := range addresses {
		addresses[index] = elements.readAddress()
	}
	d.isMalformed = d.isMalformed || elements.isMalformed
	return addresses
}

func (d *decoder) readWords() []common.Hash {
	content := d.readArray(wordBytes)
	words := make([]common.Hash, len(content)/wordBytes)
	for index := range words {
		words[index] = common.Hash(content[index*wordBytes:])
	}
	return words
}

func (d *decoder) readPackedOutpoints() []pinapi.Outpoint {
	content := d.readArray(1)
	d.isMalformed = d.isMalformed || len(content)%outpointBytes != 0
	outpoints := make([]pinapi.Outpoint, len(content)/outpointBytes)
	for index := range outpoints {
		entry := content[index*outpointBytes:]
		outpoints[index] = pinapi.Outpoint{Txid: common.Hash(entry), Vout: binary.BigEndian.Uint32(entry[wordBytes:])}
	}
	return outpoints
}
