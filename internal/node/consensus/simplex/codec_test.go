package simplex

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus/dispersal"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
	"github.com/pinchain/pinchain/internal/testtools/costtest/extremerlp"
)

func TestDecoderNamesTheDefect(t *testing.T) {
	h := newHarness(t, 4)
	editSegment := func(edit func(*Segment)) *Segment {
		segment := h.buildSegment(3)
		edit(segment)
		return segment
	}
	for expected, message := range map[string]Message{
		"ballot of kind 4":       &Update{Votes: []*Vote{{Ballot: Ballot{voteKindCount, BlockRef{View: 1}}}}},
		"ballot of kind 1":       &RecoveryReply{Certificates: []*Certificate{{Ballot: Ballot{Nullify, BlockRef{View: 1, Height: 1}}}}},
		"65 votes":               &Update{Votes: slices.Repeat([]*Vote{{}}, maxMessageVotes+1)},
		"parent's view 1":        &Proposal{SignedHeader: SignedHeader{Header: Header{View: 1, Parent: BlockRef{View: 1}}}},
		"bytes, expected at":     &ProposalShard{SignedHeader: SignedHeader{Header: Header{View: 1, Payload: dispersal.Commitment{PayloadBytes: 1 << 31}}}},
		"coded payload":          &Proposal{SignedHeader: SignedHeader{Header: Header{View: 1, Payload: dispersal.Commitment{IsCoded: true}}}},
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
	block, ref := h.newBlock(firstView, genesisRef, "a")
	commitment, shards := h.decoder.codec.EncodePayload(block.Payload)
	var certificates []*Certificate
	var votes []*Vote
	for _, ballot := range []Ballot{{Notarize, ref}, NewComplainBallot(2), NewNullifyBallot(1, 2)} {
		certificates, votes = append(certificates, h.signCertificate(ballot)), append(votes, h.signVote(h.peers[0], ballot))
	}
	for _, message := range []Message{
		&Update{1, true, 1, certificates, votes, true}, &RecoveryRequest{1}, &RecoveryReply{1, true, true, certificates, votes},
		&BlockRequest{ref}, block, &SegmentRequest{1, 1}, h.buildSegment(2), &Proposal{h.signHeader(block.Header), block.Payload},
		&ProposalShard{h.signHeader(h.newHeader(firstView, genesisRef, commitment)), shards[0]},
	} {
		encoding := EncodeMessage(message)
		f.Add(encoding)
		for variant := range extremerlp.GenerateVariants(encoding[1:], 128<<10) {
			f.Add(slices.Concat(encoding[:1], variant))
		}
	}
	f.Fuzz(func(t *testing.T, encoding []byte) {
		receiver := newHarness(t, 4)
		var message Message
		if err := costtest.Check(t, len(encoding), func() (err error) {
			if message, err = h.decoder.DecodeMessage(encoding); err == nil {
				receiver.stepMachine(Received{h.peers[0], message})
				receiver.advanceClock(initialTimeout)
			}
			return err
		}); err != nil {
			require.ErrorIs(t, err, errkind.ErrInvalid)
			return
		}
		// The encodings may differ, because an optional field of a header can be an explicit zero.
		again, err := h.decoder.DecodeMessage(EncodeMessage(message))
		require.NoError(t, err)
		require.Equal(t, message, again)
	})
}

func TestBlocksOfTermZeroUseTheCodeOfVersion1(t *testing.T) {
	h := newHarness(t, 150)
	block := &Block{Header: Header{View: 1}, Payload: []byte("a")}
	block.Header.Payload, _ = dispersal.NewVersion1Codec(h.network.ValidatorSet).EncodePayload(block.Payload)
	require.NoError(t, block.validate(h.decoder))
	block.Header.View = firstView
	require.ErrorIs(t, block.validate(h.decoder), errkind.ErrInvalid)
}
