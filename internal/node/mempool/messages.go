package mempool

import (
	"slices"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/senderhint"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/rlpencode"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// MessageKind is the first byte of a message.
//
//	| kind, 1 | RLP list of strings, the items | nothing, or a senderhint.Hint for each item |
type MessageKind byte

// An entry node sends KindForwarded to the leader and KindLate to witnesses. A witness sends KindRelayed to the leader.
// Their items are transactions. KindWaitReport goes to all validators. KindCreditRequest follows a batch of resent
// transactions, and the leader answers it with KindCredit.
const (
	KindForwarded MessageKind = iota + 1
	KindLate
	KindRelayed
	KindWaitReport
	KindCreditRequest
	KindCredit
)

const (
	// A message has at most maxMessageItems items, whose sizes sum to at most maxTransactionBytes.
	maxMessageItems = 256
	// MaxBatchWeight bounds the summed ComputeWeight of a message's items.
	MaxBatchWeight = maxMessageItems + maxTransactionBytes>>10
	// MaxMessageBytes allows 4 bytes for the RLP prefix of the list and of each item.
	MaxMessageBytes = 1 + 4 + maxTransactionBytes + maxMessageItems*(4+senderhint.Size)
)

// GetChannel gives separate queues, because a late transaction must not wait behind a forwarded backlog.
func (k MessageKind) GetChannel() p2p.ChannelID {
	if k == KindForwarded || k == KindCreditRequest {
		return p2p.ChannelTransactions
	}
	return p2p.ChannelLateTransactions
}

// EncodeMessages splits items, each of at most maxTransactionBytes, into messages.
func EncodeMessages(kind MessageKind, items [][]byte) (messages [][]byte) {
	for len(items) > 0 {
		message, count := encodeFirstMessage(kind, items, 0)
		messages, items = append(messages, message), items[count:]
	}
	return messages
}

// encodeFirstMessage returns the first message of EncodeMessages with its number of items. It has the capacity for spareBytes more for each.
func encodeFirstMessage(kind MessageKind, items [][]byte, spareBytes int) (message []byte, count int) {
	var contentBytes uint64
	for byteCount := 0; count < min(len(items), maxMessageItems); count++ {
		if byteCount += len(items[count]); count > 0 && byteCount > maxTransactionBytes {
			break
		}
		contentBytes += rlp.BytesSize(items[count])
	}
	message = append(make([]byte, 0, 1+int(rlp.ListSize(contentBytes))+count*spareBytes), byte(kind))
	message = rlpencode.AppendListHeader(message, int(contentBytes))
	for _, item := range items[:count] {
		message = rlpencode.AppendString(message, item)
	}
	return message, count
}

// DecodeMessage returns slices of message.
func DecodeMessage(message []byte) (kind MessageKind, items [][]byte, err error) {
	kind, items, _, err = SplitMessage(message)
	return kind, items, err
}

// SplitMessage is DecodeMessage that also returns the hints, which may be empty.
func SplitMessage(message []byte) (kind MessageKind, items [][]byte, hints []byte, err error) {
	if len(message) == 0 || MessageKind(message[0]) < KindForwarded || MessageKind(message[0]) > KindCredit {
		return 0, nil, nil, errkind.Invalidf("message does not start with a kind in %d..%d", KindForwarded, KindCredit)
	}
	kind = MessageKind(message[0])
	content, hints, err := rlp.SplitList(message[1:])
	if err != nil {
		return 0, nil, nil, errkind.Invalidf("message has no RLP list: %w", err)
	}
	for len(content) > 0 {
		var item []byte
		switch item, content, err = rlp.SplitString(content); {
		case err != nil:
			return 0, nil, nil, errkind.Invalidf("item %d of a message: %w", len(items), err)
		case len(items) == maxMessageItems:
			return 0, nil, nil, errkind.Invalidf("message has more than %d items", maxMessageItems)
		}
		items = append(items, item)
	}
	if len(hints) > 0 && (kind > KindRelayed || len(hints) != len(items)*senderhint.Size) {
		return 0, nil, nil, errkind.Invalidf("message of kind %d with %d items has %d bytes of hints", kind, len(items), len(hints))
	}
	return kind, items, hints, nil
}

// SendItems sends items to each of recipients, in as many messages as they need.
func (e *Environment) SendItems(kind MessageKind, items [][]byte, recipients ...quorum.ValidatorIndex) {
	for _, message := range EncodeMessages(kind, items) {
		e.sendMessage(message, recipients)
	}
}

// SendTransactions is SendItems that adds the sender hints to each message whose transactions all have one. It returns
// the bytes for one recipient.
func (e *Environment) SendTransactions(kind MessageKind, transactions []*execution.Transaction, recipients ...quorum.ValidatorIndex) (byteCount int) {
	items := make([][]byte, len(transactions))
	for index, transaction := range transactions {
		items[index] = transaction.Raw
	}
	for len(items) > 0 {
		message, count := encodeFirstMessage(kind, items, senderhint.Size)
		hinted := transactions[:count]
		items, transactions = items[count:], transactions[count:]
		if !slices.ContainsFunc(hinted, func(transaction *execution.Transaction) bool { return transaction.GetHint() == nil }) {
			for _, transaction := range hinted {
				message = append(message, transaction.GetHint()[:]...)
			}
		}
		byteCount += len(message)
		e.sendMessage(message, recipients)
	}
	return byteCount
}

func (e *Environment) sendMessage(message []byte, recipients []quorum.ValidatorIndex) {
	for _, to := range recipients {
		e.Send(MessageKind(message[0]).GetChannel(), to, message)
	}
}
