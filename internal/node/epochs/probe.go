package epochs

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"sync"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// challenge asks a node to sign its status with IdentityKey.
type challenge struct {
	IdentityKey []byte
	Nonce       [16]byte
}

// NodeStatus is what a node states about itself.
type NodeStatus struct {
	Epoch quorum.Epoch
	// Height is the executed height.
	Height protocol.Height
	// IsCurrent states that the node answers clients.
	IsCurrent bool
	// MaxRulesVersion is the highest version that the node's binary implements.
	MaxRulesVersion uint32
	// CanSkipRecovery states that the node will vote from the start of the next epoch.
	CanSkipRecovery bool
	// Only the reply to a challenge has the remaining fields, from Config.
	History         pinapi.HistoryReport `rlp:"optional"`
	RetainedBlocks  uint64               `rlp:"optional"`
	ExternalArchive bool                 `rlp:"optional"`
	// ConnectedFollowers are those of AllowedFollowers that have a link to the node.
	AllowedFollowers, ConnectedFollowers []hexutil.Bytes `rlp:"optional"`
}

// ValidatorStatus is the status of the node at a proposed validator's address.
type ValidatorStatus struct {
	// Err is nil if a node of this network answered, and proved that it has the validator's identity key.
	Err error
	NodeStatus
}

func (s *Service) getStatus() NodeStatus {
	status := NodeStatus{Epoch: s.config.Network.Epochs.Latest().Load().Epoch(), MaxRulesVersion: protocol.GetMaxRulesVersion()}
	status.Height, status.IsCurrent = s.config.GetProgress()
	status.CanSkipRecovery = s.CanSkipRecovery()
	return status
}

// getProbedStatus adds to status what the node's departure from the validator set would put at risk.
func (s *Service) getProbedStatus(status NodeStatus) NodeStatus {
	status.History, status.RetainedBlocks, status.ExternalArchive = s.config.ReportHistory(), s.config.RetainedBlocks, s.config.ExternalArchive
	status.AllowedFollowers, status.ConnectedFollowers = s.config.AllowedFollowers, p2p.Followers{Mesh: s.config.Mesh}.ListConnectedKeys()
	return status
}

func (s *Service) encodeSignedStatus(request challenge, status NodeStatus) []byte {
	return protocol.MustEncodeRLP([]any{"pinchain/node-status", s.config.Network.GenesisHash, request, status})
}

func (s *Service) signStatus(request challenge, status NodeStatus) []byte {
	if key := s.config.FindIdentity(request.IdentityKey); key != nil {
		return ed25519.Sign(key, s.encodeSignedStatus(request, status))
	}
	return nil
}

// ProbeValidators asks the node of each validator in change for its status, at the address that this node would dial
// after the change. Only this node's operator may cause a call.
func (s *Service) ProbeValidators(ctx context.Context, change *protocol.NetworkChange) ([]ValidatorStatus, error) {
	if err := s.config.Network.CheckChange(change); err != nil {
		return nil, err
	}
	var probes sync.WaitGroup
	statuses, addresses := make([]ValidatorStatus, len(change.Validators)), s.config.Locator.GetNextRoster(s.config.Network, change).Addresses
	for index, validator := range change.Validators {
		probes.Go(func() {
			isOverridden := validator.Address != addresses[index]
			validator.Address = addresses[index]
			if statuses[index] = s.probeValidator(ctx, validator); statuses[index].Err != nil && isOverridden {
				statuses[index].Err = fmt.Errorf("validators.peer_addresses makes this node dial %s: %w", validator.Address, statuses[index].Err)
			}
		})
	}
	probes.Wait()
	return statuses, nil
}

func (s *Service) probeValidator(ctx context.Context, validator protocol.NamedValidator) ValidatorStatus {
	request := newChallenge(validator.IdentityKey)
	reply, err := s.requestPublic(ctx, validator.Address, publicRequest{Challenge: request})
	if err != nil {
		return ValidatorStatus{Err: err}
	}
	if !ed25519.Verify(request.IdentityKey, s.encodeSignedStatus(*request, reply.Status), reply.Signature) {
		return ValidatorStatus{Err: errkind.Invalidf("the node at %s lacks the key of %s", validator.Address, validator.Name)}
	}
	return ValidatorStatus{NodeStatus: reply.Status}
}
