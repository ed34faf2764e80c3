package rpc

import (
	"cmp"
	"context"
	"encoding/json"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/external"
	"github.com/pinchain/pinchain/internal/protocol"
)

// GetPin implements pin_getPin.
func (api pinAPI) GetPin(ctx context.Context, id *pinapi.BlockID) (json.RawMessage, error) {
	return api.server.serveLookup(ctx, func(chain snapshot) (any, error) {
		header, err := chain.getHeader(getOrZero(id))
		if err != nil {
			return nil, err
		}
		return convertPin(header.Payload.Pin), nil
	})
}

// outpointArgument is a pinapi.Outpoint with both members required: with a default, a mistyped
// member would get the answer for another output.
type outpointArgument struct {
	Txid *common.Hash `json:"txid"`
	Vout *uint32      `json:"vout"`
}

// GetOutputs implements pin_getOutputs.
func (api pinAPI) GetOutputs(ctx context.Context, keys deferredArgument[[]outpointArgument], id *pinapi.BlockID) (json.RawMessage, error) {
	return serveQueries(ctx, api.server, keys, getOrZero(id), func(arguments []outpointArgument, block protocol.PayloadHeader, view external.View) (any, error) {
		outpoints, answers := make([]wire.OutPoint, len(arguments)), make([]external.Output, len(arguments))
		for index, argument := range arguments {
			if argument.Txid == nil || argument.Vout == nil {
				return nil, newError(pinapi.CodeInvalidParams, `outpoint %d needs the members "txid" and "vout"`, index)
			}
			outpoints[index] = wire.OutPoint{Hash: external.FromDisplayOrder(*argument.Txid), Index: *argument.Vout}
		}
		if err := view.GetOutputs(outpoints, answers); err != nil {
			return nil, err
		}
		outputs := make([]pinapi.Output, len(answers))
		for index, answer := range answers {
			outputs[index] = convertOutput(answer)
		}
		return pinapi.OutputsAtPin{LocalHeight: uint64(block.Height), Pin: convertPin(block.Pin), Outputs: outputs}, nil
	})
}

// GetConfirmations implements pin_getConfirmations.
func (api pinAPI) GetConfirmations(ctx context.Context, keys deferredArgument[[]common.Hash], id *pinapi.BlockID) (json.RawMessage, error) {
	return serveQueries(ctx, api.server, keys, getOrZero(id), func(txids []common.Hash, block protocol.PayloadHeader, view external.View) (result any, err error) {
		confirmations := make([]uint32, len(txids))
		for index, txid := range txids {
			if confirmations[index], err = view.GetConfirmations(external.FromDisplayOrder(txid)); err != nil {
				return nil, err
			}
		}
		return pinapi.ConfirmationsAtPin{LocalHeight: uint64(block.Height), Pin: convertPin(block.Pin), Confirmations: confirmations}, nil
	})
}

// serveQueries is serveView for a list of keys.
func serveQueries[Key any](ctx context.Context, s *Server, keys deferredArgument[[]Key], id pinapi.BlockID,
	read func([]Key, protocol.PayloadHeader, external.View) (any, error),
) (json.RawMessage, error) {
	return s.serveView(ctx, id, func(block protocol.PayloadHeader, view external.View) (any, error) {
		decoded, err := keys.decodeValue(0, decodeKnownMembers)
		if err := cmp.Or(err, checkLimit("the number of queries", len(decoded), pinapi.MaxQueries)); err != nil {
			return nil, err
		}
		return read(decoded, block, view)
	})
}

// serveView replies with the result of read on the view at the pin of a block.
func (s *Server) serveView(ctx context.Context, id pinapi.BlockID, read func(protocol.PayloadHeader, external.View) (any, error)) (json.RawMessage, error) {
	return s.serveScan(ctx, func(_ context.Context, chain snapshot) (any, error) {
		header, err := chain.getHeader(id)
		if err != nil {
			return nil, requireBlock(id, err)
		}
		view, err := s.config.Observer.GetView(header.Payload.Pin.Hash)
		if err != nil {
			return nil, chain.classifyMissingData(header.Payload.Height, err)
		}
		defer view.Release()
		return read(header.Payload, view)
	})
}

func convertExternalBlock(height external.Height, hash chainhash.Hash) pinapi.ExternalBlock {
	return pinapi.ExternalBlock{Height: uint32(height), Hash: external.ToDisplayOrder(hash)}
}

func convertPin(pin protocol.Pin) pinapi.Pin {
	return pinapi.Pin{ExternalBlock: convertExternalBlock(pin.Height, pin.Hash), Work: (*hexutil.Big)(pin.Work), ReorgCount: pin.ReorgCount}
}

func convertOutput(output external.Output) pinapi.Output {
	return pinapi.Output{
		OutputID:      common.Hash(output.ID),
		Status:        pinapi.OutputStatus(output.Status.String()),
		Value:         output.Value,
		ScriptHash:    output.ScriptHash,
		Height:        uint32(output.Height),
		Confirmations: output.Confirmations,
		Coinbase:      output.Coinbase,
		SpentHeight:   uint32(output.SpentHeight),
	}
}
