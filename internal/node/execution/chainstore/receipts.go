package chainstore

import (
	"cmp"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
)

// maxLogTopics is that of the opcode LOG4.
const maxLogTopics = 4

// receiptScanner reads the encoding of a []*types.ReceiptForStorage in place, so that a reader decodes only
// what it returns. Decoding a receipt also hashes its topics for the Bloom filter.
//
//	record: [status, cumulative gas, [log, ...]]
//	log:    [address, [topic, ...], data]
type receiptScanner struct {
	// records and logs are the unread parts of the list, and of the current record's logs.
	records, logs []byte
	// err is the first failure, after which no scan succeeds.
	err error

	// record is the encoding of the current record, and log that of the current log.
	record, log []byte
	// recordCount and logCount include the current ones.
	recordCount, logCount uint
	// logKeys has the address and the topics of the current log. The next scan overwrites it.
	logKeys types.Log
}

func newReceiptScanner(encoding []byte) *receiptScanner {
	s := new(receiptScanner)
	_, s.records = s.takeElement(&encoding)
	return s
}

// takeElement removes the first element of list, and returns it with and without its RLP prefix.
func (s *receiptScanner) takeElement(list *[]byte) (encoding, content []byte) {
	_, content, rest, err := rlp.Split(*list)
	if err != nil {
		s.err, *list = cmp.Or(s.err, err), nil
		return nil, nil
	}
	encoding, *list = (*list)[:len(*list)-len(rest)], rest
	return encoding, content
}

func (s *receiptScanner) takeContent(list *[]byte) []byte {
	_, content := s.takeElement(list)
	return content
}

// scanRecord skips the remaining logs of the current record, and moves to the next one.
func (s *receiptScanner) scanRecord() bool {
	for ; len(s.logs) > 0; s.logCount++ {
		s.takeElement(&s.logs)
	}
	if len(s.records) == 0 {
		return false
	}
	var fields []byte
	s.record, fields = s.takeElement(&s.records)
	s.takeElement(&fields)
	s.takeElement(&fields)
	s.logs = s.takeContent(&fields)
	s.recordCount++
	return s.err == nil
}

// scanLog moves to the next log of the block.
func (s *receiptScanner) scanLog() bool {
	for len(s.logs) == 0 {
		if !s.scanRecord() {
			return false
		}
	}
	var fields []byte
	s.log, fields = s.takeElement(&s.logs)
	s.logKeys.Address.SetBytes(s.takeContent(&fields))
	s.logKeys.Topics = s.logKeys.Topics[:0]
	for topics := s.takeContent(&fields); len(topics) > 0 && len(s.logKeys.Topics) < maxLogTopics; {
		s.logKeys.Topics = append(s.logKeys.Topics, common.BytesToHash(s.takeContent(&topics)))
	}
	s.logCount++
	return s.err == nil
}

// ComputeBloom returns the Bloom filter of an untrusted RLP list of logs, in constant memory.
func (h *BloomHasher) ComputeBloom(logs []byte) (types.Bloom, error) {
	var scanner receiptScanner
	h.result = types.Bloom{}
	for scanner.logs = scanner.takeContent(&logs); scanner.scanLog(); {
		// Without this, one byte of input could cost a hash.
		if minBytes := common.AddressLength + len(scanner.logKeys.Topics)*common.HashLength; len(scanner.log) < minBytes {
			h.Flush()
			return types.Bloom{}, fmt.Errorf("log has %d bytes, expected at least %d", len(scanner.log), minBytes)
		}
		h.AddLog(&h.result, &scanner.logKeys)
	}
	h.Flush()
	return h.result, scanner.err
}
