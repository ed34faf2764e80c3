package rpc

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/peerblocks"
	"github.com/pinchain/pinchain/internal/node/rpc/fairshare"
	"github.com/pinchain/pinchain/internal/platform/longwork"
)

// stateReader returns the result of a read of one state.
type stateReader func(context.Context, *execution.State) (any, error)

// serveState replies with the result of read on the state after a block, by default the latest.
func (s *Server) serveState(ctx context.Context, id *pinapi.BlockID, read stateReader) (json.RawMessage, error) {
	return s.serveAtBlock(ctx, getOrZero(id), bindState(getOrZero(id), read))
}

// bindState returns the chainReader that runs read on the state after the block id.
func bindState(id pinapi.BlockID, read stateReader) chainReader {
	return func(ctx context.Context, chain snapshot) (any, error) {
		height, err := chain.resolveHeight(id)
		if err != nil {
			return nil, requireBlock(id, err)
		}
		state, err := chain.executed.GetState(height)
		if err != nil {
			return nil, chain.classifyMissingData(height, err)
		}
		result, err := read(ctx, state)
		return result, chain.classifyMissingData(height, err)
	}
}

// GetBalance implements eth_getBalance.
func (api ethAPI) GetBalance(ctx context.Context, address common.Address, id *pinapi.BlockID) (json.RawMessage, error) {
	return api.server.serveState(ctx, id, func(_ context.Context, state *execution.State) (any, error) {
		balance, err := state.GetBalance(address)
		return (*hexutil.U256)(balance), err
	})
}

// GetCode implements eth_getCode.
func (api ethAPI) GetCode(ctx context.Context, address common.Address, id *pinapi.BlockID) (json.RawMessage, error) {
	return api.server.serveState(ctx, id, func(_ context.Context, state *execution.State) (any, error) {
		code, err := state.GetCode(address)
		return hexutil.Bytes(code), err
	})
}

// storageKey is a storage slot in hex, which clients send with or without leading zeros.
type storageKey common.Hash

func (k *storageKey) UnmarshalText(text []byte) error {
	const maxDigits = 2 * common.HashLength
	digits := strings.TrimPrefix(strings.ToLower(string(text)), "0x")
	if len(digits) > maxDigits {
		return fmt.Errorf("storage key has %d hex digits, expected at most %d", len(digits), maxDigits)
	}
	return (*common.Hash)(k).UnmarshalText([]byte("0x" + strings.Repeat("0", maxDigits-len(digits)) + digits))
}

// GetStorageAt implements eth_getStorageAt.
func (api ethAPI) GetStorageAt(ctx context.Context, address common.Address, key storageKey, id *pinapi.BlockID) (json.RawMessage, error) {
	return api.server.serveState(ctx, id, func(_ context.Context, state *execution.State) (any, error) {
		return state.GetStorage(address, common.Hash(key))
	})
}

// GetTransactionCount implements eth_getTransactionCount. With the tag "pending" it returns the
// nonce that follows the sender's transactions that this node knows, certified or not.
func (api ethAPI) GetTransactionCount(ctx context.Context, address common.Address, id *pinapi.BlockID) (json.RawMessage, error) {
	if block := getOrZero(id); isBlockTag(block) && !block.IsSuperfinal() {
		readNonce := readLatestNonce
		if block.IsPending() {
			readNonce = api.server.readPendingNonce
		}
		return api.server.serveFetched(ctx, true, func(ctx context.Context, chain snapshot, fetched peerblocks.Blocks) (any, error) {
			return bindState(block, func(_ context.Context, state *execution.State) (any, error) {
				nonce, err := readNonce(state, fetched, address, false)
				return hexutil.Uint64(nonce), err
			})(ctx, chain)
		})
	}
	return api.server.serveState(ctx, id, func(_ context.Context, state *execution.State) (any, error) {
		nonce, err := state.GetNonce(address)
		return hexutil.Uint64(nonce), err
	})
}

// callArguments is the transaction object of eth_call and its variants. As in go-ethereum, other
// members, such as nonce and type, are ignored.
type callArguments struct {
	ChainID              *hexutil.Uint64              `json:"chainId"`
	From                 *common.Address              `json:"from"`
	To                   *common.Address              `json:"to"`
	Gas                  *hexutil.Uint64              `json:"gas"`
	GasPrice             *hexutil.Big                 `json:"gasPrice"`
	MaxFeePerGas         *hexutil.Big                 `json:"maxFeePerGas"`
	MaxPriorityFeePerGas *hexutil.Big                 `json:"maxPriorityFeePerGas"`
	Value                *hexutil.Big                 `json:"value"`
	Input                *hexutil.Bytes               `json:"input"`
	Data                 *hexutil.Bytes               `json:"data"` // the older name of input
	AccessList           types.AccessList             `json:"accessList"`
	AuthorizationList    []types.SetCodeAuthorization `json:"authorizationList"`
	BlobHashes           []common.Hash                `json:"blobVersionedHashes"`
}

func (a *callArguments) buildMessage(chainID uint64) (ethereum.CallMsg, error) {
	if a.ChainID != nil && uint64(*a.ChainID) != chainID {
		return ethereum.CallMsg{}, newError(pinapi.CodeInvalidParams, "chainId is %d, expected %d", *a.ChainID, chainID)
	}
	if a.Input != nil && a.Data != nil && !bytes.Equal(*a.Input, *a.Data) {
		return ethereum.CallMsg{}, newError(pinapi.CodeInvalidParams, `both "data" and "input" are set and not equal`)
	}
	return ethereum.CallMsg{
		From:              getOrZero(a.From),
		To:                a.To,
		Gas:               uint64(getOrZero(a.Gas)),
		GasPrice:          a.GasPrice.ToInt(),
		GasFeeCap:         a.MaxFeePerGas.ToInt(),
		GasTipCap:         a.MaxPriorityFeePerGas.ToInt(),
		Value:             a.Value.ToInt(),
		Data:              getOrZero(cmp.Or(a.Input, a.Data)),
		AccessList:        a.AccessList,
		AuthorizationList: a.AuthorizationList,
		BlobHashes:        a.BlobHashes,
	}, nil
}

// overrideArgument refuses unknown members: if one were ignored, the result would be that of another state.
type overrideArgument execution.AccountOverride

func (a *overrideArgument) UnmarshalJSON(data []byte) error {
	if err := decodeKnownMembers(data, (*execution.AccountOverride)(a)); err != nil {
		return err
	}
	if a.Storage != nil && a.StorageChanges != nil {
		return errors.New(`an account override has both "state" and "stateDiff"`)
	}
	return nil
}

type stateOverrides map[common.Address]overrideArgument

// bindSimulation returns the stateReader that runs simulate on a state with overrides.
func bindSimulation[Result any](s *Server, arguments callArguments, overrides *stateOverrides,
	simulate func(*execution.State, context.Context, ethereum.CallMsg) (Result, error), formatResult func(Result) any,
) stateReader {
	return func(ctx context.Context, state *execution.State) (any, error) {
		message, err := arguments.buildMessage(s.config.Network.ChainID)
		if err != nil {
			return nil, err
		}
		overrideByAddress := make(map[common.Address]execution.AccountOverride)
		for address, override := range getOrZero(overrides) {
			overrideByAddress[address] = execution.AccountOverride(override)
		}
		overridden, err := state.OverrideAccounts(overrideByAddress)
		if err != nil {
			return nil, err
		}
		result, err := simulate(overridden, declareLongWork(ctx), message)
		return formatResult(result), err
	}
}

// declareLongWork keeps a read from starting long work, such as a large precompile call, on a worker for short reads.
func declareLongWork(ctx context.Context) context.Context {
	return longwork.WithHook(ctx, func() { _ = fairshare.DeclareLong(ctx) }) // A refusal cancels ctx.
}

// Call implements eth_call.
func (api ethAPI) Call(ctx context.Context, arguments callArguments, id *pinapi.BlockID, overrides *stateOverrides) (json.RawMessage, error) {
	call := bindSimulation(api.server, arguments, overrides, (*execution.State).Call, func(output []byte) any { return hexutil.Bytes(output) })
	return api.server.serveState(ctx, id, call)
}

// EstimateGas implements eth_estimateGas.
func (api ethAPI) EstimateGas(ctx context.Context, arguments callArguments, id *pinapi.BlockID, overrides *stateOverrides) (json.RawMessage, error) {
	if arguments.From != nil && isBlockTag(getOrZero(id)) {
		if err := api.server.waitForSender(ctx, *arguments.From); err != nil {
			return nil, err
		}
	}
	estimate := bindSimulation(api.server, arguments, overrides, (*execution.State).EstimateGas, func(gas uint64) any { return hexutil.Uint64(gas) })
	return api.server.serveAdvice(ctx, getOrZero(id), bindState(getOrZero(id), estimate))
}

type accessListJSON struct {
	AccessList types.AccessList `json:"accessList"`
	GasUsed    hexutil.Uint64   `json:"gasUsed"`
	Error      string           `json:"error,omitempty"`
}

// CreateAccessList implements eth_createAccessList.
func (api ethAPI) CreateAccessList(ctx context.Context, arguments callArguments, id *pinapi.BlockID, overrides *stateOverrides) (json.RawMessage, error) {
	return api.server.serveState(ctx, id, bindSimulation(api.server, arguments, overrides, (*execution.State).CreateAccessList, func(result execution.AccessListResult) any {
		return accessListJSON{AccessList: result.AccessList, GasUsed: hexutil.Uint64(result.GasUsed), Error: result.Failure}
	}))
}
