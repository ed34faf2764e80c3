package rpc

import (
	"cmp"
	"context"
	"encoding/json"
	"math/big"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/peerblocks"
)

// fillArguments is the transaction object of eth_fillTransaction.
type fillArguments struct {
	callArguments
	Nonce *hexutil.Uint64 `json:"nonce"`
	Type  *hexutil.Uint64 `json:"type"`
}

// filledJSON is the result of eth_fillTransaction: an unsigned transaction, and its encoding.
type filledJSON struct {
	Raw         hexutil.Bytes      `json:"raw"`
	Transaction *types.Transaction `json:"tx"`
}

// FillTransaction implements eth_fillTransaction. The members that it adds are the results of eth_getTransactionCount at
// "pending", eth_estimateGas, eth_gasPrice and eth_maxPriorityFeePerGas. Only the nonce needs a confirmation.
func (api ethAPI) FillTransaction(ctx context.Context, arguments fillArguments) (json.RawMessage, error) {
	s := api.server
	message, err := arguments.buildMessage(s.config.Network.ChainID)
	if err != nil {
		return nil, err
	}
	transactionType, err := arguments.selectType()
	if err != nil {
		return nil, err
	}
	if arguments.Gas == nil {
		if err := s.waitForSender(ctx, message.From); err != nil {
			return nil, err
		}
	}
	return s.serveFetched(ctx, arguments.Nonce == nil, func(ctx context.Context, chain snapshot, fetched peerblocks.Blocks) (any, error) {
		mayBeStale := chain.isUnconfirmed || len(fetched) > 0
		chain.isUnconfirmed = false
		result, err := bindState(pinapi.AtLatest(), func(ctx context.Context, state *execution.State) (any, error) {
			baseFee, err := readBaseFee(chain, fetched)
			if err != nil {
				return nil, err
			}
			filled, nonce := message, uint64(getOrZero(arguments.Nonce))
			s.fillFees(&filled, transactionType, baseFee)
			if arguments.Nonce == nil {
				nonce, err = s.readPendingNonce(state, fetched, message.From, true)
			}
			if err == nil && arguments.Gas == nil {
				filled.Gas, err = state.EstimateGas(declareLongWork(ctx), filled)
			}
			if err != nil {
				return nil, err
			}
			transaction := types.NewTx(buildUnsigned(transactionType, s.config.Network.ChainID, nonce, filled))
			raw, err := transaction.MarshalBinary()
			return filledJSON{raw, transaction}, err
		})(ctx, chain)
		return result, deferFailure(ctx, mayBeStale, err)
	})
}

// selectType returns the stated transaction type, or else the one that the other members imply.
func (a *fillArguments) selectType() (uint64, error) {
	hasFeeCaps := a.MaxFeePerGas != nil || a.MaxPriorityFeePerGas != nil
	transactionType := uint64(types.DynamicFeeTxType)
	switch {
	case a.Type != nil:
		transactionType = uint64(*a.Type)
	case a.AuthorizationList != nil:
		transactionType = types.SetCodeTxType
	case a.GasPrice != nil && a.AccessList != nil:
		transactionType = types.AccessListTxType
	case a.GasPrice != nil:
		transactionType = types.LegacyTxType
	}
	var conflict string
	switch hasGasPrice := transactionType <= types.AccessListTxType; {
	case a.From == nil:
		return 0, newError(pinapi.CodeInvalidParams, `the transaction object has no "from"`)
	case transactionType == types.BlobTxType || transactionType > types.SetCodeTxType:
		return 0, newError(pinapi.CodeInvalidParams, "type is %d, expected 0, 1, 2 or 4", transactionType)
	case a.MaxFeePerGas != nil && a.MaxPriorityFeePerGas != nil && a.MaxFeePerGas.ToInt().Cmp(a.MaxPriorityFeePerGas.ToInt()) < 0:
		return 0, newError(pinapi.CodeInvalidParams, "maxPriorityFeePerGas %s exceeds maxFeePerGas %s", a.MaxPriorityFeePerGas, a.MaxFeePerGas)
	case a.BlobHashes != nil:
		conflict = `has no "blobVersionedHashes"`
	case hasGasPrice && hasFeeCaps:
		conflict = `has no "maxFeePerGas" or "maxPriorityFeePerGas"`
	case !hasGasPrice && a.GasPrice != nil:
		conflict = `has no "gasPrice"`
	case transactionType == types.LegacyTxType && len(a.AccessList) > 0:
		conflict = `has no "accessList"`
	case transactionType != types.SetCodeTxType && a.AuthorizationList != nil:
		conflict = `has no "authorizationList"`
	case transactionType == types.SetCodeTxType && (a.To == nil || len(a.AuthorizationList) == 0):
		conflict = `needs "to" and "authorizationList"`
	default:
		return transactionType, nil
	}
	return 0, newError(pinapi.CodeInvalidParams, "a transaction of type %d %s", transactionType, conflict)
}

// fillFees sets the fees of transactionType that message lacks. A suggested tip does not exceed a stated fee cap.
func (s *Server) fillFees(message *ethereum.CallMsg, transactionType uint64, baseFee *big.Int) {
	tip, _ := s.suggestTip()
	if transactionType <= types.AccessListTxType {
		message.GasPrice = cmp.Or(message.GasPrice, computeGasPrice(baseFee, tip))
		return
	}
	if message.GasFeeCap != nil && message.GasFeeCap.Cmp(tip) < 0 {
		tip = message.GasFeeCap
	}
	message.GasTipCap = cmp.Or(message.GasTipCap, tip)
	message.GasFeeCap = cmp.Or(message.GasFeeCap, computeGasPrice(baseFee, message.GasTipCap))
}

// buildUnsigned takes the results of selectType and fillFees.
func buildUnsigned(transactionType, chainID, nonce uint64, m ethereum.CallMsg) types.TxData {
	switch id := new(big.Int).SetUint64(chainID); transactionType {
	case types.LegacyTxType:
		return &types.LegacyTx{Nonce: nonce, GasPrice: m.GasPrice, Gas: m.Gas, To: m.To, Value: m.Value, Data: m.Data}
	case types.AccessListTxType:
		return &types.AccessListTx{ChainID: id, Nonce: nonce, GasPrice: m.GasPrice, Gas: m.Gas, To: m.To, Value: m.Value, Data: m.Data, AccessList: m.AccessList}
	case types.DynamicFeeTxType:
		return &types.DynamicFeeTx{
			ChainID: id, Nonce: nonce, GasTipCap: m.GasTipCap, GasFeeCap: m.GasFeeCap, Gas: m.Gas, To: m.To, Value: m.Value, Data: m.Data, AccessList: m.AccessList,
		}
	default:
		return &types.SetCodeTx{
			ChainID: uint256.NewInt(chainID), Nonce: nonce, GasTipCap: uint256.MustFromBig(m.GasTipCap), GasFeeCap: uint256.MustFromBig(m.GasFeeCap), Gas: m.Gas,
			To: *m.To, Value: uint256.MustFromBig(m.Value), Data: m.Data, AccessList: m.AccessList, AuthList: m.AuthorizationList,
		}
	}
}
