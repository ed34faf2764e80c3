package mempool

import (
	"crypto/sha256"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/p2p"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/quorum"
)

// messageKind is the first byte of a message. An RLP list of strings, its items, follows.
type messageKind byte

const (
	// The items of a batch are transactions. An entry node sends kindForwarded to the leader and kindLate to every
	// validator. A voter sends kindRelayed to a leader that lacks a late batch.
	kindForwarded messageKind = iota + 1
	kindLate
	kindRelayed
	// The other items are digests of late batches. A voter sends kindReport, and the leader answers with those that it lacks.
	kindReport
	kindRequest
)

const (
	maxMessageItems = 256
	// maxBatchBytes bounds the summed sizes of a message's items.
	maxBatchBytes  = maxTransactionBytes
	maxBatchWeight = maxMessageItems + maxBatchBytes/weightUnitBytes

	maxRLPPrefixBytes     = 4
	maxFramingBytes       = 1 + (1+maxMessageItems)*maxRLPPrefixBytes
	maxBatchMessageBytes  = maxFramingBytes + maxBatchBytes
	maxDigestMessageBytes = maxFramingBytes + maxMessageItems*sha256.Size
)

// batchDigest is the SHA-256 of a kindLate message.
type batchDigest [sha256.Size]byte

func (k messageKind) hasDigests() bool { return k >= kindReport }

// getChannel separates digests from batches, so that they do not wait for sender recovery.
func (k messageKind) getChannel() p2p.ChannelID {
	if k.hasDigests() {
		return p2p.ChannelLateDigests
	}
	return p2p.ChannelTransactions
}

// encodeMessages splits items, each of at most maxBatchBytes, into messages.
func encodeMessages(kind messageKind, items [][]byte) (messages [][]byte) {
	for len(items) > 0 {
		count, byteCount := 1, len(items[0])
		for ; count < min(len(items), maxMessageItems) && byteCount+len(items[count]) <= maxBatchBytes; count++ {
			byteCount += len(items[count])
		}
		messages, items = append(messages, append([]byte{byte(kind)}, protocol.MustEncodeRLP(items[:count])...)), items[count:]
	}
	return messages
}

// EncodeLateBatches returns the messages that declare transactions late, for tests with Byzantine entry nodes.
func EncodeLateBatches(transactions [][]byte) [][]byte { return encodeMessages(kindLate, transactions) }

// decodeMessage returns slices of message.
func decodeMessage(message []byte) (kind messageKind, items [][]byte, err error) {
	if len(message) == 0 || messageKind(message[0]) < kindForwarded || messageKind(message[0]) > kindRequest {
		return 0, nil, errkind.Invalidf("message does not start with a kind in %d..%d", kindForwarded, kindRequest)
	}
	kind = messageKind(message[0])
	content, trailing, err := rlp.SplitList(message[1:])
	if err != nil || len(trailing) > 0 {
		return 0, nil, errkind.Invalidf("message is not one RLP list")
	}
	for len(content) > 0 {
		var item []byte
		switch item, content, err = rlp.SplitString(content); {
		case err != nil:
			return 0, nil, errkind.Invalidf("item %d of a message: %w", len(items), err)
		case len(items) == maxMessageItems:
			return 0, nil, errkind.Invalidf("message has more than %d items", maxMessageItems)
		case kind.hasDigests() && len(item) != sha256.Size:
			return 0, nil, errkind.Invalidf("digest %d has %d bytes, expected %d", len(items), len(item), sha256.Size)
		}
		items = append(items, item)
	}
	return kind, items, nil
}

func (m *Machine) sendItems(to quorum.ValidatorIndex, kind messageKind, items [][]byte) {
	if to != m.config.Self {
		for _, message := range encodeMessages(kind, items) {
			m.environment.Send(kind.getChannel(), to, message)
		}
	}
}
