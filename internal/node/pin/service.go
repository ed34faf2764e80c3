package pin

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/duty"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// getMaxMessageBytes fits maxAttestedHeaders votes of at most 153 bytes, and their headers.
func getMaxMessageBytes(network *protocol.Network) int {
	return 160*maxAttestedHeaders + encodedHeaderBytes*(maxAttestedHeaders+int(network.External.PinLag))
}

// encodeVotes returns messages of at most getMaxMessageBytes, which is also the limit of earlier releases.
func encodeVotes(votes []Vote) (messages [][]byte) {
	for chunk := range slices.Chunk(votes, maxAttestedHeaders) {
		messages = append(messages, protocol.MustEncodeRLP(chunk))
	}
	return messages
}

// Observer is the part of the external chain observer that pinning uses.
type Observer interface {
	Headers() *headertree.Tree
	Tip() *watch.Value[*headertree.Node]
	Prefetch(hash chainhash.Hash, headers ...wire.BlockHeader)
	FetchAncestors(hash chainhash.Hash)
	AddUnsyncedHeaders(headers []wire.BlockHeader) error
	AddCertifiedHeaders(headers []wire.BlockHeader) error
}

// Config holds the dependencies of a Service.
type Config struct {
	Network  *protocol.Network
	Signer   *quorum.Signer
	Mesh     *p2p.Mesh
	Observer Observer
	// Finalized is the last ordered payload.
	Finalized *watch.Value[*protocol.SealedPayload]
	Logger    *slog.Logger
}

// Service connects an Attester to the observer and the other validators.
type Service struct {
	config                 Config
	channel, reportChannel *p2p.Channel

	// reportMutex lets one report be verified at a time, so its copies cost nothing, and false ones delay no proposal.
	// A report waits for about one of each other peer.
	reportMutex sync.Mutex

	mutex    sync.Mutex
	attester *Attester
	tips     *tipTally
}

// NewService registers with config.Mesh, which must not run yet.
func NewService(config Config) *Service {
	s := &Service{config: config, attester: NewAttester(config.Network, config.Signer, config.Observer.Headers()), tips: newTipTally(config.Network.ValidatorSet)}
	s.channel = config.Mesh.OpenChannel(p2p.ChannelConfig{
		ID: p2p.ChannelPinAttestation, MaxMessageBytes: getMaxMessageBytes(config.Network), Handle: s.receiveVotes,
	})
	s.reportChannel = config.Mesh.OpenChannel(p2p.ChannelConfig{
		ID: p2p.ChannelPinReport, MaxMessageBytes: maxReportBytes, Bulk: true,
		Handle: func(from quorum.ValidatorIndex, message []byte) {
			if err := s.receiveReport(message); err != nil {
				s.reportChannel.ReportInvalid(from, err)
			}
		},
	})
	config.Mesh.OnConnect(s.resendVotes)
	return s
}

// Run attests whenever the external tip or the finalized payload changes, until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	for {
		finalized, finalizedChanged := s.config.Finalized.Watch()
		tip, tipChanged := s.config.Observer.Tip().Watch()
		s.mutex.Lock()
		votes := s.attester.Attest(finalized.PayloadHeader, tip)
		s.mutex.Unlock()
		for _, message := range encodeVotes(votes) {
			s.channel.Broadcast(message)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-finalizedChanged:
		case <-tipChanged:
		}
	}
}

// SelectPin returns the pin, and its proof if it moves, for this validator's proposal on parent.
func (s *Service) SelectPin(parent protocol.PayloadHeader) (protocol.Pin, *protocol.PinProof) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.attester.SelectPin(parent, s.config.Observer.Tip().Load())
}

// GetBacklog implements duty.Source.
func (s *Service) GetBacklog() duty.Backlog {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.attester.GetBacklog(s.config.Finalized.Load().PayloadHeader, s.config.Observer.Tip().Load())
}

// SendReport implements duty.Source.
func (s *Service) SendReport(leader quorum.ValidatorIndex, report []byte) {
	s.reportChannel.Send(leader, report)
}

// VerifyPin applies Verify to a proposal. After ErrOmittedHeaders, the observer fetches those in the background.
func (s *Service) VerifyPin(parent protocol.PayloadHeader, payload *protocol.Payload) error {
	err := Verify(s.config.Network, s.config.Observer.Headers(), parent, payload)
	if errors.Is(err, ErrOmittedHeaders) {
		s.config.Observer.FetchAncestors(getBaseHash(payload.PinProof))
	}
	return err
}

// StorePin makes the headers of a finalized pin durable, so that its children can be verified
// after a restart, even once the external network has forgotten the branch.
func (s *Service) StorePin(payload *protocol.Payload) error {
	if payload.PinProof == nil {
		return nil
	}
	return s.config.Observer.AddCertifiedHeaders(payload.PinProof.DecodeHeaders())
}

// AddPinHeaders is StorePin without its sync.
func (s *Service) AddPinHeaders(payload *protocol.Payload) error {
	if payload.PinProof == nil {
		return nil
	}
	return s.config.Observer.AddUnsyncedHeaders(payload.PinProof.DecodeHeaders())
}

func (s *Service) receiveVotes(signer quorum.ValidatorIndex, message []byte) {
	var votes []Vote
	if err := rlp.DecodeBytes(message, &votes); err != nil {
		s.channel.ReportInvalid(signer, err)
		return
	}
	var prefetchHash *chainhash.Hash
	s.mutex.Lock()
	for _, vote := range votes {
		// Votes ascend one branch, so the last header implies the others.
		if s.attester.AddVote(signer, vote) {
			prefetchHash = &vote.Attestation.HeaderHash
		}
	}
	var branch []protocol.RawHeader
	if len(votes) > 0 {
		branch = votes[len(votes)-1].Headers
	}
	isBranchHeld := len(branch) > 0 && s.tips.recordTip(signer, branch[len(branch)-1])
	s.mutex.Unlock()
	if isBranchHeld {
		headers := protocol.DecodeHeaders(branch)
		s.config.Observer.Prefetch(headers[len(headers)-1].BlockHash(), headers...)
	}
	if prefetchHash != nil {
		s.config.Observer.Prefetch(*prefetchHash)
	}
}

func (s *Service) receiveReport(message []byte) error {
	report, err := DecodeReport(message)
	if err != nil {
		return err
	}
	s.reportMutex.Lock()
	defer s.reportMutex.Unlock()
	s.mutex.Lock()
	isNeeded := s.attester.NeedsReport(report.Attestation, s.config.Finalized.Load().PayloadHeader)
	s.mutex.Unlock()
	if !isNeeded {
		return nil
	}
	candidate, err := VerifyReport(s.config.Network, s.config.Observer.Headers(), report)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.attester.AddCandidate(candidate)
	return nil
}

func (s *Service) resendVotes(peer quorum.ValidatorIndex) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, message := range encodeVotes(s.attester.OwnVotes()) {
		s.channel.Send(peer, message)
	}
}
