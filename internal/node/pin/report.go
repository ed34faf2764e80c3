package pin

import (
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/duty"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	encodedHeaderBytes = len(protocol.RawHeader{}) + 2
	maxReportBytes     = encodedHeaderBytes*protocol.MaxProofHeaders + 1024
	// headerTransferTime is the time in which a leader receives one header from 150 validators at 1 Gbit/s.
	headerTransferTime = 100 * time.Microsecond
)

// Report gives the leader a certified pin that it has not proposed. A message on p2p.ChannelPinReport is its RLP.
type Report struct {
	Attestation protocol.PinAttestation
	Certificate quorum.Certificate
	// Headers are those of a protocol.PinProof on the sender's finalized pin.
	Headers []protocol.RawHeader
}

// DecodeReport returns errkind.ErrInvalid for a malformed message.
func DecodeReport(message []byte) (report Report, err error) {
	if err := rlp.DecodeBytes(message, &report); err != nil {
		return Report{}, errkind.Invalidf("decode pin report: %w", err)
	}
	return report, nil
}

// GetBacklog returns the pin that SelectPin would propose on finalized.
func (a *Attester) GetBacklog(finalized protocol.PayloadHeader, tip *headertree.Node) duty.Backlog {
	candidate, fork := a.findBestCandidate(finalized, tip)
	if candidate == nil {
		return duty.Backlog{}
	}
	best, base := *candidate, findProofBase(fork, candidate.last)
	return duty.Backlog{
		SettledHeight: finalized.Height, ReorgCount: finalized.Pin.ReorgCount,
		IncludedHeight: uint64(finalized.Pin.Height), AvailableHeight: uint64(best.pinned.Height()),
		TransferTime: time.Duration(best.last.Height()-base.Height()) * headerTransferTime,
		IsIncludedIn: func(proposal *protocol.Payload) bool { return !best.pinned.Ref().IsSuccessorOf(proposal.Pin.BlockRef) },
		EncodeReport: func() []byte {
			return protocol.MustEncodeRLP(Report{best.attestation, *best.certificate, encodePath(base, best.last)})
		},
	}
}

// NeedsReport reports whether a valid report of attestation would add anything, so that each is verified once.
func (a *Attester) NeedsReport(attestation protocol.PinAttestation, finalized protocol.PayloadHeader) bool {
	known := a.findCandidate(attestation)
	return !isExpired(attestation, finalized) && (known == nil || known.certificate == nil || known.last == nil)
}

// AddCandidate takes a result of VerifyReport.
func (a *Attester) AddCandidate(verified Candidate) {
	if known := a.findCandidate(verified.attestation); known != nil {
		*known = verified
	} else {
		a.candidates = append(a.candidates, &verified)
	}
}

// VerifyReport costs one pairing check, and then reads only the pin_lag headers and the certified ones that tree lacks.
func VerifyReport(network *protocol.Network, tree *headertree.Tree, report Report) (Candidate, error) {
	pinLag, set := int(network.External.PinLag), network.ValidatorSet
	if len(report.Headers) <= pinLag {
		return Candidate{}, errkind.Invalidf("pin report has %d headers, expected more than %d", len(report.Headers), pinLag)
	}
	if err := set.VerifyCertificate(report.Attestation.Statement(), report.Certificate, set.Quorum()); err != nil {
		return Candidate{}, err
	}
	firstIndex, baseHash := len(report.Headers)-pinLag, report.Attestation.HeaderHash
	for ; tree.Get(baseHash) == nil; firstIndex-- {
		if firstIndex == 0 {
			return Candidate{}, errkind.Unavailablef("parent %s of the first header of a pin report", baseHash)
		}
		var err error
		if baseHash, err = readParentHash(report.Headers, firstIndex-1, baseHash); err != nil {
			return Candidate{}, err
		}
	}
	base := tree.Get(baseHash)
	nodes, err := tree.VerifyHeaders(base, protocol.DecodeHeaders(report.Headers[firstIndex:]))
	if err != nil {
		return Candidate{}, err
	}
	nodes = append([]*headertree.Node{base}, nodes...)
	return Candidate{report.Attestation, new(report.Certificate), nodes[len(nodes)-1-pinLag], nodes[len(nodes)-1]}, nil
}
