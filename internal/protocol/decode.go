package protocol

import (
	"crypto/sha256"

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

// DecodePayload parses encoding, which it retains, within the limits of any network. For the input of a peer, use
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
	if err := checkFieldSizes(encoding, maxCount, func([]byte) {}); err != nil {
		return nil, err
	}
	sealed := &SealedPayload{Encoding: encoding}
	if err := rlp.DecodeBytes(encoding[1:], &sealed.Payload); err != nil {
		return nil, errkind.Invalidf("decode payload: %w", err)
	}
	if bitCount := sealed.Pin.Work.BitLen(); bitCount > maxWorkBits {
		return nil, errkind.Invalidf("pin work has %d bits, the limit is %d", bitCount, maxWorkBits)
	}
	sealed.Hash = sha256.Sum256(encoding)
	return sealed, nil
}

// SplitTransactions returns the Transactions of an encoded payload as slices of encoding. It hashes and copies nothing.
func SplitTransactions(encoding []byte) (transactions [][]byte, err error) {
	err = checkFieldSizes(encoding, maxTransactionCount, func(transaction []byte) { transactions = append(transactions, transaction) })
	return transactions, err
}

// checkFieldSizes reads only the length prefixes in the encoding of a Payload, of at most maxCount transactions.
func checkFieldSizes(encoding []byte, maxCount uint64, visitTransaction func([]byte)) error {
	if len(encoding) == 0 || encoding[0] != payloadFormatVersion {
		return errkind.Invalidf("payload does not start with format version %d", payloadFormatVersion)
	}
	fields, _, err := rlp.SplitList(encoding[1:])
	if err != nil {
		return errkind.Invalidf("decode payload: %w", err)
	}
	for _, limit := range payloadFieldLimits {
		var content []byte
		if _, content, fields, err = rlp.Split(fields); err != nil {
			return errkind.Invalidf("decode payload %s: %w", limit.name, err)
		}
		if len(content) > limit.maxBytes {
			return errkind.Invalidf("payload %s has %d bytes, the limit is %d", limit.name, len(content), limit.maxBytes)
		}
	}
	transactions, change, err := rlp.SplitList(fields)
	if err == nil && len(change) > MaxChangeBytes {
		return errkind.Invalidf("payload change has %d bytes, the limit is %d", len(change), MaxChangeBytes)
	}
	for count := uint64(0); err == nil && len(transactions) > 0; count++ {
		if count == maxCount {
			return errkind.Invalidf("payload has more than %d transactions", maxCount)
		}
		var transaction []byte
		transaction, transactions, err = rlp.SplitString(transactions)
		visitTransaction(transaction)
	}
	if err != nil {
		return errkind.Invalidf("decode payload transactions: %w", err)
	}
	return nil
}
