package simplex

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/node/consensus/dispersal"
	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// maxMessageVotes and maxMessageCertificates bound the lists in an Update or a RecoveryReply.
	maxMessageVotes        = 2 * maxTermVotes
	maxMessageCertificates = int(voteKindCount)
	// maxSegmentHeaders bounds a Segment, and so a run of blocks with no finalization of their own.
	maxSegmentHeaders = 16384

	// maxItemBytes bounds the encoding of a vote, a certificate or a header without its failed leaders.
	maxItemBytes = 256
	// maxControlMessageBytes bounds a message without payloads, and the overhead of one with a payload.
	maxControlMessageBytes = (maxMessageVotes + maxMessageCertificates) * maxItemBytes
)

// EncodeMessage returns | message type, 1 | RLP of message |.
func EncodeMessage(message Message) []byte {
	buffer := bytes.NewBuffer([]byte{byte(message.getType())})
	if err := rlp.Encode(buffer, message); err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return buffer.Bytes()
}

// Decoder parses messages, and checks payloads and shards against their headers, so that this work
// stays off the machine's thread. It verifies no signature. It is safe for concurrent use.
type Decoder struct {
	codec, termZeroCodec *dispersal.Codec
	maxPayloadBytes      int
	maxHistoryBytes      int
}

// NewDecoder returns the decoder for the messages of network.
func NewDecoder(network *protocol.Network) *Decoder {
	return &Decoder{
		codec: dispersal.NewCodec(network.ValidatorSet), termZeroCodec: dispersal.NewVersion1Codec(network.ValidatorSet),
		maxPayloadBytes: network.MaxPayloadBytes(), maxHistoryBytes: leadership.ComputeMaxHistoryBytes(network.ValidatorSet),
	}
}

// DecodeMessage is the inverse of EncodeMessage. Every error wraps errkind.ErrInvalid.
func (d *Decoder) DecodeMessage(encoding []byte) (Message, error) {
	if len(encoding) == 0 || int(encoding[0]) >= len(messageConstructors) {
		return nil, errkind.Invalidf("message does not start with a type below %d", len(messageConstructors))
	}
	message := messageConstructors[encoding[0]]()
	if err := rlp.DecodeBytes(encoding[1:], message); err != nil {
		return nil, errkind.Invalidf("decode message: %w", err)
	}
	if err := message.validate(d); err != nil {
		return nil, err
	}
	return message, nil
}

func (d *Decoder) validateHeader(header Header) error {
	if header.View <= header.Parent.View {
		return errkind.Invalidf("header has view %d, expected more than its parent's view %d", header.View, header.Parent.View)
	}
	if byteCount := header.Payload.PayloadBytes; int(byteCount) > d.maxPayloadBytes {
		return errkind.Invalidf("payload has %d bytes, expected at most %d", byteCount, d.maxPayloadBytes)
	}
	if byteCount := len(header.History.FailedLeaders); byteCount > d.maxHistoryBytes {
		return errkind.Invalidf("header has %d bytes of failed leaders, expected at most %d", byteCount, d.maxHistoryBytes)
	}
	return nil
}

func (d *Decoder) validateBlock(header Header, payload []byte) error {
	if err := d.validateHeader(header); err != nil {
		return err
	}
	if header.View.Term() == 0 {
		return d.termZeroCodec.VerifyPayload(header.Payload, payload)
	}
	return d.codec.VerifyPayload(header.Payload, payload)
}

func validateBallot(ballot Ballot) error {
	isValid := ballot.View > 0
	switch ballot.Kind {
	case Notarize, Finalize:
	case Nullify:
		isValid = isValid && ballot == NewNullifyBallot(ballot.FirstNullifiedView(), ballot.View.Term())
	default:
		isValid = isValid && ballot == NewComplainBallot(ballot.View.Term())
	}
	if !isValid {
		return errkind.Invalidf("malformed ballot of kind %d in view %d", uint8(ballot.Kind), ballot.View)
	}
	return nil
}

func validateBallots(certificates []*Certificate, votes []*Vote) error {
	if len(certificates) > maxMessageCertificates || len(votes) > maxMessageVotes {
		return errkind.Invalidf("message has %d certificates and %d votes, expected at most %d and %d",
			len(certificates), len(votes), maxMessageCertificates, maxMessageVotes)
	}
	for _, certificate := range certificates {
		if err := validateBallot(certificate.Ballot); err != nil {
			return err
		}
	}
	for _, vote := range votes {
		if err := validateBallot(vote.Ballot); err != nil {
			return err
		}
	}
	return nil
}

func (*RecoveryRequest) validate(*Decoder) error { return nil }
func (*BlockRequest) validate(*Decoder) error    { return nil }
func (u *Update) validate(*Decoder) error        { return validateBallots(u.Certificates, u.Votes) }

func (r *RecoveryReply) validate(*Decoder) error { return validateBallots(r.Certificates, r.Votes) }
func (b *Block) validate(d *Decoder) error       { return d.validateBlock(b.Header, b.Payload) }

// validate refuses a coded payload, whose check would cost a hash for each validator however short it is.
func (p *Proposal) validate(d *Decoder) error {
	commitment := p.Header.Payload
	if commitment.IsCoded {
		return errkind.Invalidf("whole proposal with a coded payload")
	}
	return cmp.Or(d.validateHeader(p.Header), d.codec.VerifyPayload(commitment, p.Payload))
}

func (p *ProposalShard) validate(d *Decoder) error {
	if err := d.validateHeader(p.Header); err != nil {
		return err
	}
	return d.codec.VerifyShard(p.Header.Payload, p.Shard)
}

func (r *SegmentRequest) validate(*Decoder) error {
	if r.FirstHeight == 0 || r.BlockCount == 0 || r.BlockCount > maxSegmentBlocks {
		return errkind.Invalidf("request for %d blocks from height %d, expected 1..%d blocks from a positive height",
			r.BlockCount, r.FirstHeight, maxSegmentBlocks)
	}
	return nil
}

// HeaderList is the headers of a Segment.
type HeaderList []Header

// DecodeRLP allocates l once, because growing it would allocate over ten times the size of the input.
func (l *HeaderList) DecodeRLP(stream *rlp.Stream) error {
	const minHeaderBytes = 2 * sha256.Size
	byteCount, err := stream.List()
	if err != nil {
		return err
	}
	for *l = make(HeaderList, 0, byteCount/minHeaderBytes+1); stream.MoreDataInList(); {
		*l = append(*l, Header{})
		if err := stream.Decode(&(*l)[len(*l)-1]); err != nil {
			return err
		}
	}
	return stream.ListEnd()
}

// PayloadList is the payloads of a Segment.
type PayloadList [][]byte

// DecodeRLP stops at maxSegmentBlocks, because each byte of input could allocate a slice header.
func (l *PayloadList) DecodeRLP(stream *rlp.Stream) error {
	if _, err := stream.List(); err != nil {
		return err
	}
	for stream.MoreDataInList() {
		if len(*l) == maxSegmentBlocks {
			return fmt.Errorf("segment has more than %d payloads", maxSegmentBlocks)
		}
		payload, err := stream.Bytes()
		if err != nil {
			return err
		}
		*l = append(*l, payload)
	}
	return stream.ListEnd()
}

func (s *Segment) validate(d *Decoder) error {
	if len(s.Payloads) == 0 || len(s.Payloads) > len(s.Headers) || len(s.Headers) > maxSegmentHeaders {
		return errkind.Invalidf("segment has %d payloads and %d headers, expected 1 <= payloads <= headers <= %d",
			len(s.Payloads), len(s.Headers), maxSegmentHeaders)
	}
	last := s.Headers[0].Parent
	for _, header := range s.Headers {
		if header.Parent != last {
			return errkind.Invalidf("header %d of a segment is not the child of the header before it", header.Height())
		}
		last = header.ComputeRef()
	}
	if s.Finalization.Ballot != (Ballot{Finalize, last}) {
		return errkind.Invalidf("the certificate of a segment is not the finalization of its last header %d", last.Height)
	}
	for index, payload := range s.Payloads {
		if err := d.validateBlock(s.Headers[index], payload); err != nil {
			return err
		}
	}
	return nil
}
