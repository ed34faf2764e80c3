package rpc

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/protocol"
)

// GetBalance implements pin_getBalance.
func (api pinAPI) GetBalance(ctx context.Context, script string, minConfirmations uint32, id *pinapi.BlockID) (json.RawMessage, error) {
	scriptHash, err := api.server.parseScriptHash(script)
	if err != nil {
		return nil, err
	}
	return api.server.serveScriptView(ctx, getOrZero(id), func(block protocol.PayloadHeader, view bitcoin.ScriptView) (any, error) {
		balance, err := view.GetBalance(scriptHash, minConfirmations)
		return pinapi.BalanceAtPin{
			LocalHeight: uint64(block.Height), Pin: convertPin(block.Pin), ScriptHash: scriptHash, Value: balance.Value, OutputCount: balance.OutputCount,
		}, err
	})
}

// ListOutputs implements pin_listOutputs.
func (api pinAPI) ListOutputs(ctx context.Context, script string, cursor *common.Hash, count uint64, id *pinapi.BlockID) (json.RawMessage, error) {
	scriptHash, err := api.server.parseScriptHash(script)
	if err != nil {
		return nil, err
	}
	if count == 0 || count > pinapi.MaxListedOutputs {
		return nil, newError(pinapi.CodeInvalidParams, "count is %d, expected 1 to %d", count, pinapi.MaxListedOutputs)
	}
	return api.server.serveScriptView(ctx, getOrZero(id), func(block protocol.PayloadHeader, view bitcoin.ScriptView) (any, error) {
		page, err := view.ListOutputs(scriptHash, bitcoin.OutputCursor(getOrZero(cursor)), int(count))
		result := pinapi.OutputPage{LocalHeight: uint64(block.Height), Pin: convertPin(block.Pin), ScriptHash: scriptHash, Outputs: []pinapi.ListedOutput{}}
		for _, listed := range page.Outputs {
			outpoint := pinapi.Outpoint{Txid: bitcoin.ToDisplayOrder(listed.Outpoint.Hash), Vout: listed.Outpoint.Index}
			result.Outputs = append(result.Outputs, pinapi.ListedOutput{Outpoint: outpoint, Output: convertOutput(listed.Output)})
		}
		if page.NextCursor != (bitcoin.OutputCursor{}) {
			result.NextCursor = new(common.Hash(page.NextCursor))
		}
		return result, err
	})
}

// GetSpender implements pin_getSpender.
func (api pinAPI) GetSpender(ctx context.Context, outputID common.Hash, id *pinapi.BlockID) (json.RawMessage, error) {
	return api.server.serveScriptView(ctx, getOrZero(id), func(block protocol.PayloadHeader, view bitcoin.ScriptView) (any, error) {
		spender, err := view.GetSpender(bitcoin.OutputID(outputID))
		result := pinapi.SpenderAtPin{LocalHeight: uint64(block.Height), Pin: convertPin(block.Pin), Status: pinapi.OutputStatus(spender.Status.String())}
		if spender.Status == bitcoin.StatusRecentlySpent {
			result.Spender = &pinapi.Spender{
				Txid: bitcoin.ToDisplayOrder(spender.Txid), InputIndex: spender.InputIndex, Height: uint32(spender.Height), Confirmations: spender.Confirmations,
			}
		}
		return result, err
	})
}

// parseScriptHash takes a script hash in hex with 0x, or an address of the external network.
func (s *Server) parseScriptHash(text string) (scriptHash common.Hash, _ error) {
	const maxTextBytes = 256
	if err := checkLimit("the length of the script parameter", len(text), maxTextBytes); err != nil {
		return scriptHash, err
	}
	if text = strings.TrimSpace(text); strings.HasPrefix(strings.ToLower(text), "0x") {
		if err := scriptHash.UnmarshalText([]byte(text)); err != nil {
			return scriptHash, newError(pinapi.CodeInvalidParams, "invalid script hash %q: expected 0x and the 64 hex digits of the script's SHA-256", text)
		}
		return scriptHash, nil
	}
	script, err := lend.ParseExternalAddress(text, s.config.Network.ExternalParams)
	if err != nil {
		return scriptHash, newError(pinapi.CodeInvalidParams, "%v", err)
	}
	return sha256.Sum256(script), nil
}

func (s *Server) serveScriptView(ctx context.Context, id pinapi.BlockID, read func(protocol.PayloadHeader, bitcoin.ScriptView) (any, error)) (json.RawMessage, error) {
	return s.serveView(ctx, id, func(_ context.Context, block protocol.PayloadHeader, view bitcoin.View) (any, error) {
		scripts, err := bitcoin.ConvertToScriptView(view)
		if err != nil {
			return nil, err
		}
		return read(block, scripts)
	})
}
