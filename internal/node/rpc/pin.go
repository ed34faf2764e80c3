package rpc

import (
	"context"
	"encoding/json"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/protocol"
)

// GetPin implements pin_getPin.
func (api pinAPI) GetPin(ctx context.Context, id *pinapi.BlockID) (json.RawMessage, error) {
	return api.server.serveAtBlock(ctx, getOrZero(id), func(_ context.Context, chain snapshot) (any, error) {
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

// outpointArguments refuses unknown members.
type outpointArguments []outpointArgument

func (a *outpointArguments) UnmarshalJSON(data []byte) error {
	return decodeKnownMembers(data, (*[]outpointArgument)(a))
}

// GetOutputs implements pin_getOutputs.
func (api pinAPI) GetOutputs(ctx context.Context, arguments outpointArguments, id *pinapi.BlockID) (json.RawMessage, error) {
	return api.server.serveQueries(ctx, len(arguments), getOrZero(id), func(_ context.Context, block protocol.PayloadHeader, view bitcoin.View) (any, error) {
		outpoints, answers := make([]wire.OutPoint, len(arguments)), make([]bitcoin.Output, len(arguments))
		for index, argument := range arguments {
			if argument.Txid == nil || argument.Vout == nil {
				return nil, newError(pinapi.CodeInvalidParams, `outpoint %d needs the members "txid" and "vout"`, index)
			}
			outpoints[index] = wire.OutPoint{Hash: bitcoin.FromDisplayOrder(*argument.Txid), Index: *argument.Vout}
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
func (api pinAPI) GetConfirmations(ctx context.Context, txids []common.Hash, id *pinapi.BlockID) (json.RawMessage, error) {
	return api.server.serveQueries(ctx, len(txids), getOrZero(id), func(_ context.Context, block protocol.PayloadHeader, view bitcoin.View) (result any, err error) {
		hashes, confirmations := make([]chainhash.Hash, len(txids)), make([]uint32, len(txids))
		for index, txid := range txids {
			hashes[index] = bitcoin.FromDisplayOrder(txid)
		}
		if err := view.GetConfirmationsBatch(hashes, confirmations); err != nil {
			return nil, err
		}
		return pinapi.ConfirmationsAtPin{LocalHeight: uint64(block.Height), Pin: convertPin(block.Pin), Confirmations: confirmations}, nil
	})
}

type viewReader func(context.Context, protocol.PayloadHeader, bitcoin.View) (any, error)

// serveQueries is serveView for a list of keys.
func (s *Server) serveQueries(ctx context.Context, keyCount int, id pinapi.BlockID, read viewReader) (json.RawMessage, error) {
	if err := checkLimit("the number of queries", keyCount, pinapi.MaxQueries); err != nil {
		return nil, err
	}
	return s.serveView(ctx, id, read)
}

// serveView replies with the result of read on the view at the pin of a block.
func (s *Server) serveView(ctx context.Context, id pinapi.BlockID, read viewReader) (json.RawMessage, error) {
	return s.serveAtBlock(ctx, id, func(ctx context.Context, chain snapshot) (any, error) {
		header, err := chain.getHeader(id)
		if err != nil {
			return nil, requireBlock(id, err)
		}
		view, err := s.config.Observer.GetHistoricalView(declareLongWork(ctx), header.Payload.Pin.Hash)
		if err != nil {
			return nil, chain.classifyMissingData(header.Payload.Height, err)
		}
		defer view.Release()
		return read(ctx, header.Payload, view)
	})
}

func convertExternalBlock(height bitcoin.Height, hash chainhash.Hash) pinapi.ExternalBlock {
	return pinapi.ExternalBlock{Height: uint32(height), Hash: bitcoin.ToDisplayOrder(hash)}
}

func convertPin(pin protocol.Pin) pinapi.Pin {
	return pinapi.Pin{ExternalBlock: convertExternalBlock(pin.Height, pin.Hash), Work: (*hexutil.Big)(pin.Work), ReorgCount: pin.ReorgCount}
}

func convertOutput(output bitcoin.Output) pinapi.Output {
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
