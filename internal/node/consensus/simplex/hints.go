package simplex

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node/consensus/dispersal"
)

// HintExchange supplies and receives hints: bytes that travel with a proposal, but are neither verified, stored nor
// served. A validator that fetches the payload gets none. Its methods are called as those of the Application are.
type HintExchange interface {
	// BuildHints returns the hints for a result of BuildPayload.
	BuildHints(payload []byte) []byte
	// AddHints precedes VerifyPayload for the payload with the given SHA-256. It must not retain hints.
	AddHints(payloadHash common.Hash, hints []byte)
}

// getContentCommitment returns the commitment of the bytes that the leader sends: the payload, then its hints.
func (h Header) getContentCommitment() dispersal.Commitment {
	return cmp.Or(h.HintedPayload, h.Payload)
}

// commitContent sets the commitments of header, and returns the content with its shards, which are nil if it is sent whole.
func (m *Machine) commitContent(header *Header, built PayloadBuilt) (content []byte, shards []dispersal.Shard) {
	if content = built.Payload; len(built.Hints) > 0 && len(content)+len(built.Hints) <= m.maxContentBytes {
		content = slices.Concat(content, built.Hints)
	}
	if len(content)*(m.set.Size()-1) <= m.maxDirectBytes {
		header.Payload = dispersal.CommitDirect(content)
	} else {
		header.Payload, shards = m.codec.EncodePayload(content)
	}
	if len(content) > len(built.Payload) {
		header.Payload, header.HintedPayload = dispersal.CommitDirect(built.Payload), header.Payload
	}
	return content, shards
}

// splitContent takes bytes that match getContentCommitment. It returns false if they do not start with the payload.
func (h Header) splitContent(content []byte) (payload, hints []byte, isValid bool) {
	payloadBytes := min(int(h.Payload.PayloadBytes), len(content))
	payload, hints = content[:payloadBytes:payloadBytes], content[payloadBytes:]
	return payload, hints, h.Payload == h.getContentCommitment() || h.Payload == dispersal.CommitDirect(payload)
}
