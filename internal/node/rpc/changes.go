package rpc

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/epochs"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// Changes is the part of epochs.Service that the server needs.
type Changes interface {
	AnnounceChange(change *protocol.NetworkChange) error
	ProbeValidators(ctx context.Context, change *protocol.NetworkChange) ([]epochs.ValidatorStatus, error)
	SubmitChange(signed *protocol.SignedChange) error
}

// CheckNetworkChange implements pin_checkNetworkChange. It admits peers and dials addresses, so it serves only the holder of the node's key.
func (api pinAPI) CheckNetworkChange(ctx context.Context, encoding hexutil.Bytes, signature quorum.CompressedSignature) (json.RawMessage, error) {
	return api.server.admitRequest(ctx, func(ctx context.Context) (any, error) {
		epoch, change := api.server.config.GetEpoch(), new(protocol.NetworkChange)
		_, err := api.server.runOnWorker(ctx, func(context.Context) (any, error) {
			if err := decodeChange(encoding, change); err != nil {
				return nil, err
			}
			if !epoch.Network.ValidatorSet.VerifyCompressed(change.ProbeStatement(), epoch.Self, signature) {
				return nil, newError(pinapi.CodeInvalidParams, "the signature is not by this node's validator key of epoch %d", epoch.Network.Epoch())
			}
			return nil, convertChangeError(epoch.Changes.AnnounceChange(change))
		})
		if err != nil {
			return nil, err
		}
		statuses, err := epoch.Changes.ProbeValidators(ctx, change)
		validators := make([]pinapi.ValidatorReadiness, len(statuses))
		for index, status := range statuses {
			validators[index] = pinapi.ValidatorReadiness{
				Current: status.IsCurrent, Height: uint64(status.Height), MaxRulesVersion: status.MaxRulesVersion, CanSkipRecovery: status.CanSkipRecovery,
				History: status.History, RetainedBlocks: status.RetainedBlocks, ExternalArchive: status.ExternalArchive,
				AllowedFollowers: status.AllowedFollowers, ConnectedFollowers: status.ConnectedFollowers,
			}
			if status.Err != nil {
				validators[index].Error = status.Err.Error()
			}
		}
		return validators, convertChangeError(err)
	})
}

// SubmitNetworkChange implements pin_submitNetworkChange.
func (api pinAPI) SubmitNetworkChange(ctx context.Context, encoding hexutil.Bytes) (json.RawMessage, error) {
	return api.server.serveRequest(ctx, func(context.Context) (any, error) {
		var signed protocol.SignedChange
		if err := decodeChange(encoding, &signed); err != nil {
			return nil, err
		}
		return signed.Hash(), convertChangeError(api.server.config.GetEpoch().Changes.SubmitChange(&signed))
	})
}

func decodeChange(encoding []byte, target any) error {
	if err := checkLimit("the size of the change in bytes", len(encoding), protocol.MaxChangeBytes); err != nil {
		return err
	}
	if err := rlp.DecodeBytes(encoding, target); err != nil {
		return newError(pinapi.CodeInvalidParams, "decode the change: %v", err)
	}
	return nil
}

func convertChangeError(err error) error {
	if errors.Is(err, errkind.ErrInvalid) {
		return newError(pinapi.CodeInvalidParams, "%v", err)
	}
	return err
}
