package chainstore

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

const fingerprintBytes = 4

// fingerprintSet summarizes the addresses and topics of one block's logs, as distinct 4-byte
// big-endian checksums in ascending order. Unlike the header's 2048-bit Bloom filter, it does not
// saturate in a block with thousands of logs. A collision costs only a read of the receipts.
type fingerprintSet []byte

func fingerprintAddress(address common.Address) uint32 {
	return crc32.ChecksumIEEE(address[:])
}

func fingerprintTopic(position int, topic common.Hash) uint32 {
	return crc32.Update(uint32(position)+1, crc32.IEEETable, topic[:])
}

func newFingerprintSet(receipts types.Receipts) fingerprintSet {
	var fingerprints []uint32
	for _, receipt := range receipts {
		for _, log := range receipt.Logs {
			fingerprints = append(fingerprints, fingerprintAddress(log.Address))
			for position, topic := range log.Topics {
				fingerprints = append(fingerprints, fingerprintTopic(position, topic))
			}
		}
	}
	slices.Sort(fingerprints)
	var set fingerprintSet
	for _, fingerprint := range slices.Compact(fingerprints) {
		set = binary.BigEndian.AppendUint32(set, fingerprint)
	}
	return set
}

func (s fingerprintSet) contains(fingerprint uint32) bool {
	_, found := sort.Find(len(s)/fingerprintBytes, func(index int) int {
		return cmp.Compare(fingerprint, binary.BigEndian.Uint32(s[index*fingerprintBytes:]))
	})
	return found
}

// fingerprintQuery has one list of alternatives for each field of a LogFilter. An empty list is a wildcard.
type fingerprintQuery [][]uint32

func newFingerprintQuery(filter LogFilter) fingerprintQuery {
	query := make(fingerprintQuery, 1+len(filter.Topics))
	for _, address := range filter.Addresses {
		query[0] = append(query[0], fingerprintAddress(address))
	}
	for position, topics := range filter.Topics {
		for _, topic := range topics {
			query[1+position] = append(query[1+position], fingerprintTopic(position, topic))
		}
	}
	return query
}

// mayMatch returns false only if no log of the block with the given set matches the filter.
func (q fingerprintQuery) mayMatch(set fingerprintSet) bool {
	for _, alternatives := range q {
		if len(alternatives) > 0 && !slices.ContainsFunc(alternatives, set.contains) {
			return false
		}
	}
	return true
}
