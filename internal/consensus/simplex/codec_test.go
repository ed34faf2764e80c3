package simplex

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/consensus/dispersal"
	"github.com/pinchain/pinchain/internal/errkind"
)

func TestDecoderNamesTheDefect(t *testing.T) {
	h := newHarness(t, 4)
	editSegment := func(edit func(*Segment)) *Segment {
		segment := h.buildSegment(3)
		edit(segment)
		return segment
	}
	for expected, message := range map[string]Message{
		"ballot of kind 3":       &Update{Votes: []*Vote{{Ballot: Ballot{voteKindCount, BlockRef{View: 1}}}}},
		"ballot of kind 1":       &RecoveryReply{Certificates: []*Certificate{{Ballot: Ballot{Nullify, BlockRef{View: 1, Height: 1}}}}},
		"1025 votes":             &Update{Votes: slices.Repeat([]*Vote{{}}, maxMessageVotes+1)},
		"parent's view 1":        &Proposal{SignedHeader: SignedHeader{Header: Header{View: 1, Parent: BlockRef{View: 1}}}},
		"bytes, expected at":     &ProposalShard{SignedHeader: SignedHeader{Header: Header{View: 1, Payload: dispersal.Commitment{PayloadBytes: 1 << 31}}}},
		"request for 0 blocks":   &SegmentRequest{FirstHeight: 1},
		"0 payloads":             editSegment(func(s *Segment) { s.Payloads = nil }),
		"more than 512 payloads": editSegment(func(s *Segment) { s.Payloads = make(PayloadList, maxSegmentBlocks+1) }),
		"is not the child":       editSegment(func(s *Segment) { s.Headers[0].Payload.Root[0]++ }),
		"not the finalization":   editSegment(func(s *Segment) { s.Finalization.Kind = Notarize }),
		"payload has root":       editSegment(func(s *Segment) { s.Payloads[1][0]++ }),
	} {
		_, err := h.decoder.DecodeMessage(EncodeMessage(message))
		require.ErrorIs(t, err, errkind.ErrInvalid)
		require.ErrorContains(t, err, expected)
	}
}

// FuzzDecodeMessage also passes each accepted message to a machine, which must not panic.
func FuzzDecodeMessage(f *testing.F) {
	h := newHarness(f, 4)
	block, ref := newBlock(1, genesisRef, "a")
	commitment, shards := h.decoder.codec.EncodePayload(block.Payload)
	certificates, votes := []*Certificate{h.signCertificate(Ballot{Notarize, ref})}, []*Vote{h.signVote(h.peers[0], NewNullifyBallot(1))}
	for _, message := range []Message{
		&Update{1, 1, true, certificates, votes}, &RecoveryRequest{1}, &RecoveryReply{1, true, true, certificates, votes}, &CertificateRequest{1},
		&BlockRequest{ref}, block, &SegmentRequest{1, 1}, h.buildSegment(2), &Proposal{h.signHeader(block.Header), block.Payload},
		&ProposalShard{h.signHeader(Header{View: 1, Payload: commitment}), shards[0]},
	} {
		f.Add(EncodeMessage(message))
	}
	f.Fuzz(func(t *testing.T, encoding []byte) {
		message, err := h.decoder.DecodeMessage(encoding)
		if err != nil {
			require.ErrorIs(t, err, errkind.ErrInvalid)
			return
		}
		require.Equal(t, encoding, EncodeMessage(message))
		receiver := newHarness(t, 4)
		receiver.stepMachine(Received{h.peers[0], message})
		receiver.advanceClock(initialTimeout)
	})
}
