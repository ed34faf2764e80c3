package mempool

import (
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// MessageKind is the first byte of a message. An RLP list of strings, its items, follows.
type MessageKind byte

// An entry node sends KindForwarded to the leader and KindLate to witnesses. A witness sends KindRelayed to the leader.
// Their items are transactions. KindWaitReport goes to all validators.
const (
	KindForwarded MessageKind = iota + 1
	KindLate
	KindRelayed
	KindWaitReport
)

const (
	maxMessageItems = 256
	// maxBatchBytes bounds the summed sizes of a message's items.
	maxBatchBytes  = maxTransactionBytes
	maxBatchWeight = maxMessageItems + maxBatchBytes/weightUnitBytes

	maxRLPPrefixBytes    = 4
	maxFramingBytes      = 1 + (1+maxMessageItems)*maxRLPPrefixBytes
	maxBatchMessageBytes = maxFramingBytes + maxBatchBytes
)

// getChannel gives separate queues, because a late transaction must not wait behind a forwarded backlog.
func (k MessageKind) getChannel() p2p.ChannelID {
	if k == KindForwarded {
		return p2p.ChannelTransactions
	}
	return p2p.ChannelLateTransactions
}

// EncodeMessages splits items, each of at most maxBatchBytes, into messages.
func EncodeMessages(kind MessageKind, items [][]byte) (messages [][]byte) {
	for len(items) > 0 {
		count, byteCount := 1, len(items[0])
		for ; count < min(len(items), maxMessageItems) && byteCount+len(items[count]) <= maxBatchBytes; count++ {
			byteCount += len(items[count])
		}
		messages, items = append(messages, append([]byte{byte(kind)}, protocol.MustEncodeRLP(items[:count])...)), items[count:]
	}
	return messages
}

// DecodeMessage returns slices of message.
func DecodeMessage(message []byte) (kind MessageKind, items [][]byte, err error) {
	if len(message) == 0 || MessageKind(message[0]) < KindForwarded || MessageKind(message[0]) > KindWaitReport {
		return 0, nil, errkind.Invalidf("message does not start with a kind in %d..%d", KindForwarded, KindWaitReport)
	}
	kind = MessageKind(message[0])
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
		}
		items = append(items, item)
	}
	return kind, items, nil
}

func (m *Machine) sendItems(kind MessageKind, items [][]byte, recipients ...quorum.ValidatorIndex) {
	for _, message := range EncodeMessages(kind, items) {
		for _, to := range recipients {
			if to != m.config.Self {
				m.environment.Send(kind.getChannel(), to, message)
			}
		}
	}
}
