package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"runtime"
	"strconv"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/anchor"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/protocol"
)

// Each exported method of these types is a JSON-RPC method of the type's namespace.
type (
	ethAPI  struct{ server *Server }
	pinAPI  struct{ server *Server }
	netAPI  struct{ server *Server }
	web3API struct{ server *Server }
)

// ClientVersion implements web3_clientVersion.
func (api web3API) ClientVersion() string {
	return fmt.Sprintf("pinchain/%s/%s-%s/%s", api.server.config.Version, runtime.GOOS, runtime.GOARCH, runtime.Version())
}

// Version implements net_version.
func (api netAPI) Version() string { return strconv.FormatUint(api.server.config.Network.ChainID, 10) }

// Listening implements net_listening.
func (netAPI) Listening() bool { return true }

// PeerCount implements net_peerCount. It counts the connected validators.
func (api netAPI) PeerCount() hexutil.Uint {
	return hexutil.Uint(len(api.server.config.Mesh.ListConnectedPeers()))
}

// ChainId implements eth_chainId.
func (api ethAPI) ChainId() hexutil.Uint64 { //nolint:revive // the Go name determines the JSON-RPC name
	return hexutil.Uint64(api.server.config.Network.ChainID)
}

// Accounts implements eth_accounts. A node holds no account keys.
func (ethAPI) Accounts() []common.Address { return []common.Address{} }

// Syncing implements eth_syncing.
func (api ethAPI) Syncing() any {
	config := &api.server.config
	if config.Checkpoints.CheckCurrent() == nil {
		return false
	}
	executedHeight := config.Chain.Head().Load().Height()
	return jsonObject{
		"startingBlock": hexutil.Uint64(api.server.startingHeight),
		"currentBlock":  hexutil.Uint64(executedHeight),
		"highestBlock":  hexutil.Uint64(max(executedHeight, config.Finalized.Load().Height)),
		"sync":          config.GetSyncStatus(),
	}
}

// GetStatus implements pin_getStatus.
func (api pinAPI) GetStatus(ctx context.Context) (json.RawMessage, error) {
	return api.server.serveStatus(ctx, api.server.readStatus)
}

func (s *Server) readStatus(context.Context) (any, error) {
	config := &s.config
	isSyncing, syncingReason := false, ""
	if err := config.Checkpoints.CheckCurrent(); err != nil {
		isSyncing, syncingReason = true, err.Error()
	}
	chain := s.takeSnapshot()
	header, err := chain.getHeader(pinapi.AtLatest())
	if err != nil {
		return nil, err
	}
	// During catch-up, execution runs far ahead of the last certificate.
	var superfinal, anchored protocol.Height
	var anchorCount, conflictCount uint64
	err = chain.readRecords(func(records system.Records) {
		superfinal, anchored = anchor.GetSuperfinalHeight(records), anchor.GetAnchoredHeight(records)
		anchorCount, conflictCount = anchor.CountRecords(records), anchor.CountConflicts(records)
	})
	if errors.Is(err, execution.ErrStatePruned) {
		isSyncing, superfinal, anchored, anchorCount, conflictCount = true, 0, 0, 0, 0
	} else if err != nil {
		return nil, err
	}
	epoch := config.GetEpoch()
	set, validatorIndex := epoch.Network.ValidatorSet, int(epoch.Self)
	if validatorIndex >= set.Size() {
		validatorIndex = -1 // A follower.
	}
	var leader, nextLeader *int
	leadership := config.GetLeadership()
	if leadership.Term > 0 {
		leader, nextLeader = new(int(leadership.Leader)), new(int(leadership.Successor))
	}
	observed := config.Observer.GetStatus()
	return pinapi.NodeStatus{
		GenesisHash:          config.Network.GenesisHash,
		ChainID:              config.Network.ChainID,
		ValidatorIndex:       validatorIndex,
		ValidatorCount:       set.Size(),
		Quorum:               set.Quorum(),
		Epoch:                uint32(set.Epoch()),
		RulesVersion:         epoch.Network.GetRulesVersion(),
		MaxRulesVersion:      protocol.GetMaxRulesVersion(),
		Syncing:              isSyncing,
		SyncingReason:        syncingReason,
		Late:                 config.Checkpoints.IsLagging(),
		Sync:                 config.GetSyncStatus(),
		CertifiedHeight:      uint64(chain.latest),
		CertifiedHash:        header.Hash(),
		ExecutedHeight:       uint64(config.Chain.Head().Load().Height()),
		OrderedHeight:        uint64(config.Finalized.Load().Height),
		SuperfinalHeight:     uint64(superfinal),
		AnchoredHeight:       uint64(anchored),
		Pin:                  convertPin(header.Payload.Pin),
		AnchorCount:          anchorCount,
		AnchorConflictCount:  conflictCount,
		ObserverTip:          convertExternalBlock(observed.Tip.Height, observed.Tip.Hash),
		ObserverHeaderHeight: uint32(observed.HeaderHeight),
		ScriptIndexHeight:    new(uint32(observed.ScriptIndexHeight)),
		ValidatorPeerCount:   len(config.Mesh.ListConnectedPeers()),
		ExternalPeerCount:    observed.PeerCount,
		Term:                 leadership.Term,
		Leader:               leader,
		NextLeader:           nextLeader,
		TermEndCause:         string(leadership.EndCause),
		ClockMs:              config.Now().UnixMilli(),
		AnchorPublisher:      config.GetPublisherStatus(),
	}, nil
}

// GetValidators implements pin_getValidators.
func (api pinAPI) GetValidators(ctx context.Context) (json.RawMessage, error) {
	return api.server.serveStatus(ctx, api.server.readValidators)
}

func (s *Server) readValidators(context.Context) (any, error) { return s.config.ListValidators(), nil }

// GetEquivocations implements pin_getEquivocations.
func (api pinAPI) GetEquivocations(ctx context.Context) (json.RawMessage, error) {
	return api.server.serveRequest(ctx, func(context.Context) (any, error) {
		listed, err := api.server.config.ListEvidence()
		if err != nil {
			return nil, err
		}
		equivocations := make([]pinapi.Equivocation, len(listed))
		for index, evidence := range listed {
			equivocations[index] = pinapi.Equivocation{ValidatorIndex: int(evidence.Signer), View: evidence.View}
			for position, vote := range evidence.Votes {
				equivocations[index].Votes[position] = pinapi.ConsensusVote{
					Kind: vote.Kind, View: vote.View, Height: uint64(vote.Height), Digest: vote.Digest, Signature: vote.Signature[:],
				}
			}
		}
		return equivocations, nil
	})
}
