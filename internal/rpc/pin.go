package rpc

import (
	"context"
	"encoding/json"
	"errors"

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
type outpointArgument wire.OutPoint

func (a *outpointArgument) UnmarshalJSON(data []byte) error {
	var members struct {
		Txid *common.Hash `json:"txid"`
		Vout *uint32      `json:"vout"`
	}
	if err := decodeKnownMembers(data, &members); err != nil {
		return err
	}
	if members.Txid == nil || members.Vout == nil {
		return errors.New(`an outpoint needs the members "txid" and "vout"`)
	}
	*a = outpointArgument{Hash: external.FromDisplayOrder(*members.Txid), Index: *members.Vout}
	return nil
}

// GetOutputs implements pin_getOutputs.
func (api pinAPI) GetOutputs(ctx context.Context, outpoints []outpointArgument, id *pinapi.BlockID) (json.RawMessage, error) {
	return api.server.serveQueries(ctx, getOrZero(id), len(outpoints), func(block protocol.PayloadHeader, view external.View) (any, error) {
		outputs := make([]pinapi.Output, len(outpoints))
		for index, outpoint := range outpoints {
			output, err := view.GetOutput(wire.OutPoint(outpoint))
			if err != nil {
				return nil, err
			}
			outputs[index] = convertOutput(output)
		}
		return pinapi.OutputsAtPin{LocalHeight: uint64(block.Height), Pin: convertPin(block.Pin), Outputs: outputs}, nil
	})
}

// GetConfirmations implements pin_getConfirmations.
func (api pinAPI) GetConfirmations(ctx context.Context, txids []common.Hash, id *pinapi.BlockID) (json.RawMessage, error) {
	return api.server.serveQueries(ctx, getOrZero(id), len(txids), func(block protocol.PayloadHeader, view external.View) (result any, err error) {
		confirmations := make([]uint32, len(txids))
		for index, txid := range txids {
			if confirmations[index], err = view.GetConfirmations(external.FromDisplayOrder(txid)); err != nil {
				return nil, err
			}
		}
		return pinapi.ConfirmationsAtPin{LocalHeight: uint64(block.Height), Pin: convertPin(block.Pin), Confirmations: confirmations}, nil
	})
}

// serveQueries replies with the result of read on the view at the pin of a block.
func (s *Server) serveQueries(ctx context.Context, id pinapi.BlockID, queryCount int, read func(protocol.PayloadHeader, external.View) (any, error)) (json.RawMessage, error) {
	if err := checkLimit("the number of queries", queryCount, pinapi.MaxQueries); err != nil {
		return nil, err
	}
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
