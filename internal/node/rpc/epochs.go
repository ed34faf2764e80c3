package rpc

import (
	"context"
	"encoding/json"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// A result of pin_getEpochProofs ends with the proof that reaches maxEpochProofsBytes.
const maxEpochProofsBytes = 1 << 20

// Epoch describes the epoch in which the node runs.
type Epoch struct {
	Network *protocol.Network
	// Self is outside the validator set on a follower.
	Self       quorum.ValidatorIndex
	Validators []protocol.NamedValidator
	Changes    Changes
}

// GetEpoch implements pin_getEpoch.
func (api pinAPI) GetEpoch(ctx context.Context) (json.RawMessage, error) {
	return api.server.serveRequest(ctx, func(context.Context) (any, error) {
		epoch := api.server.config.GetEpoch()
		network := epoch.Network
		result := pinapi.Epoch{
			Epoch: uint32(network.Epoch()), FirstHeight: uint64(network.GetFirstHeight()), ChangeHash: network.ParentCheckpoint.ChangeHash,
			RulesVersion: network.GetRulesVersion(), Limits: pinapi.BlockLimits(network.Limits.FillDefaults(network.GetRulesVersion())),
		}
		for _, validator := range epoch.Validators {
			result.Validators = append(result.Validators, pinapi.Validator{
				Name: validator.Name, Address: validator.Address,
				BLSPublicKey: validator.PublicKey[:], BLSPossessionProof: validator.PossessionProof[:], IdentityKey: validator.IdentityKey,
			})
		}
		return result, nil
	})
}

// GetEpochProofs implements pin_getEpochProofs. A proof verifies by itself, so a syncing node serves it too.
func (api pinAPI) GetEpochProofs(ctx context.Context, firstEpoch, count uint64) (json.RawMessage, error) {
	return api.server.serveRequest(ctx, func(ctx context.Context) (any, error) {
		if err := checkLimit("count", count, pinapi.MaxPageLength); err != nil {
			return nil, err
		}
		successors := api.server.config.Network.Epochs.List()[1:]
		proofs, byteCount := []hexutil.Bytes{}, 0
		for _, next := range successors[min(firstEpoch, uint64(len(successors))):] {
			if uint64(len(proofs)) == count || byteCount >= maxEpochProofsBytes {
				break
			}
			proof := protocol.MustEncodeRLP(next.PreviousEnd)
			proofs, byteCount = append(proofs, proof), byteCount+len(proof)
		}
		return proofs, reserveResult(ctx, estimateListBytes(proofs))
	})
}
