package protocol

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// maxTransactionCount is the highest limits.transaction_count of any genesis.
	maxTransactionCount = 1 << 20
	// maxWorkBits is the width of cumulative work in the genesis and in the EVM.
	maxWorkBits = 256
	// maxScalarBytes bounds the encoding of all hashes, integers and signatures in one field of a Payload.
	maxScalarBytes = 512
)

// payloadFieldLimits bounds the encoding of each field of a Payload that precedes the transactions.
var payloadFieldLimits = []struct {
	name     string
	maxBytes int
}{
	{"header", maxScalarBytes},
	{"pin proof", maxScalarBytes + quorum.MaxValidators/8 + MaxProofHeaders*int(rlp.BytesSize(new(RawHeader)[:]))},
	{"anchor claim", maxScalarBytes + MaxAnchorScriptBytes},
}

// DecodePayload parses encoding, which the result and its transactions alias, within the limits of any network. For the input of a peer, use
// Network.DecodePayload. Every error wraps errkind.ErrInvalid.
func DecodePayload(encoding []byte) (*SealedPayload, error) {
	return decodePayload(encoding, maxTransactionCount)
}

// DecodePayload is like the function DecodePayload, and costs no more than the largest valid payload of n does.
func (n *Network) DecodePayload(encoding []byte) (*SealedPayload, error) {
	if len(encoding) > n.MaxPayloadBytes() {
		return nil, errkind.Invalidf("payload has %d bytes, the limit is %d", len(encoding), n.MaxPayloadBytes())
	}
	return decodePayload(encoding, n.Limits.TransactionCount)
}

func decodePayload(encoding []byte, maxCount uint64) (*SealedPayload, error) {
	parts, err := splitPayload(encoding, maxCount)
	if err != nil {
		return nil, err
	}
	sealed := &SealedPayload{Encoding: encoding}
	if err := rlp.DecodeBytes(parts.encodeWithoutTransactions(), &sealed.Payload); err != nil {
		return nil, errkind.Invalidf("decode payload: %w", err)
	}
	if !parts.isCanonical(&sealed.Payload) {
		return nil, errkind.Invalidf("payload has an optional field that its canonical encoding omits")
	}
	if int(sealed.TurnCount) > len(parts.transactions) {
		return nil, errkind.Invalidf("payload has a turn list of %d entries, but %d transactions", sealed.TurnCount, len(parts.transactions))
	}
	if err := checkHintLength(&sealed.Payload, len(parts.transactions)); err != nil {
		return nil, err
	}
	if bitCount := sealed.Pin.Work.BitLen(); bitCount > maxWorkBits {
		return nil, errkind.Invalidf("pin work has %d bits, the limit is %d", bitCount, maxWorkBits)
	}
	sealed.Transactions, sealed.Hash = parts.transactions, sha256.Sum256(encoding)
	return sealed, nil
}

func checkHintLength(payload *Payload, transactionCount int) error {
	switch byteCount := len(payload.SenderHints); {
	case byteCount == 0:
		return nil
	case payload.RulesVersion < MinWindowRulesVersion:
		return errkind.Invalidf("payload has sender hints, which rules version %d lacks", payload.RulesVersion)
	case byteCount != transactionCount*SenderHintBytes:
		return errkind.Invalidf("payload has %d bytes of sender hints for %d transactions, expected 0 or %d", byteCount, transactionCount, transactionCount*SenderHintBytes)
	}
	return nil
}

// SplitTransactions returns the Transactions of an encoded payload as slices of encoding. It hashes nothing.
func SplitTransactions(encoding []byte) ([][]byte, error) {
	parts, err := splitPayload(encoding, maxTransactionCount)
	return parts.transactions, err
}

// payloadParts has slices of the encoding of a Payload.
type payloadParts struct {
	// leadingFields and trailingFields are the RLP items before and after the list of transactions.
	leadingFields, trailingFields []byte
	transactions                  [][]byte
}

// encodeWithoutTransactions returns the RLP of the Payload with an empty list of transactions.
func (p payloadParts) encodeWithoutTransactions() []byte {
	return MustEncodeRLP([]rlp.RawValue{p.leadingFields, rlp.EmptyList, p.trailingFields})
}

// isCanonical reports whether p omits the optional fields that the encoding of decoded does. The RLP decoder accepts them as zeros.
func (p payloadParts) isCanonical(decoded *Payload) bool {
	isSet := []bool{decoded.Change != nil, decoded.Acknowledgement != nil, decoded.TurnCount != 0, len(decoded.SenderHints) > 0, decoded.IsSaturated}
	count, _ := rlp.CountValues(p.trailingFields) // They have been decoded.
	return (count == 0 || isSet[count-1]) && bytes.HasPrefix(p.leadingFields, MustEncodeRLP(&decoded.PayloadHeader))
}

// splitPayload reads only the length prefixes in the encoding of a Payload, of at most maxCount transactions.
func splitPayload(encoding []byte, maxCount uint64) (payloadParts, error) {
	if len(encoding) == 0 || encoding[0] != payloadFormatVersion {
		return payloadParts{}, errkind.Invalidf("payload does not start with format version %d", payloadFormatVersion)
	}
	allFields, trailing, err := rlp.SplitList(encoding[1:])
	if err == nil && len(trailing) > 0 {
		err = rlp.ErrMoreThanOneValue
	}
	if err != nil {
		return payloadParts{}, errkind.Invalidf("decode payload: %w", err)
	}
	fields := allFields
	for _, limit := range payloadFieldLimits {
		var content []byte
		if _, content, fields, err = rlp.Split(fields); err != nil {
			return payloadParts{}, errkind.Invalidf("decode payload %s: %w", limit.name, err)
		}
		if len(content) > limit.maxBytes {
			return payloadParts{}, errkind.Invalidf("payload %s has %d bytes, the limit is %d", limit.name, len(content), limit.maxBytes)
		}
	}
	list, trailingFields, err := rlp.SplitList(fields)
	if byteCount := countBytesBeforeHints(trailingFields); byteCount > MaxChangeBytes {
		return payloadParts{}, errkind.Invalidf("payload has %d bytes after its transactions, the limit is %d", byteCount, MaxChangeBytes)
	}
	var transactions [][]byte
	if err == nil {
		transactions, err = splitStrings(list, maxCount)
	}
	if err != nil {
		return payloadParts{}, errkind.Invalidf("decode payload transactions: %w", err)
	}
	return payloadParts{leadingFields: allFields[:len(allFields)-len(fields)], trailingFields: trailingFields, transactions: transactions}, nil
}

// countBytesBeforeHints returns the length of the trailing fields that precede Payload.SenderHints, or of all if they are malformed.
func countBytesBeforeHints(trailingFields []byte) int {
	const precedingFieldCount = 3
	rest := trailingFields
	for range precedingFieldCount {
		var err error
		if _, _, rest, err = rlp.Split(rest); err != nil {
			return len(trailingFields)
		}
	}
	return len(trailingFields) - len(rest)
}

// splitStrings allocates nothing unless list has only strings, and at most maxCount.
func splitStrings(list []byte, maxCount uint64) (contents [][]byte, err error) {
	var count uint64
	for rest := list; len(rest) > 0; count++ {
		if count == maxCount {
			return nil, fmt.Errorf("more than %d transactions", maxCount)
		}
		if _, rest, err = rlp.SplitString(rest); err != nil {
			return nil, err
		}
	}
	contents = make([][]byte, count)
	for index := range contents {
		contents[index], list, _ = rlp.SplitString(list) // The first pass has checked it.
		contents[index] = slices.Clip(contents[index])
	}
	return contents, nil
}
