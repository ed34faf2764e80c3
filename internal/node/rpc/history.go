package rpc

import (
	"cmp"
	"context"
	"encoding/json"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/anchor"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/protocol"
)

// GetFinality implements pin_getFinality.
func (api pinAPI) GetFinality(ctx context.Context, id pinapi.BlockID) (json.RawMessage, error) {
	return api.server.serveLookup(ctx, func(chain snapshot) (any, error) {
		header, err := chain.getHeader(id)
		if err != nil {
			return nil, err
		}
		superfinal, anchored, err := chain.getAnchorHeights()
		height := header.Payload.Height
		finality := pinapi.Finality{Height: uint64(height), Hash: header.Hash(), Level: pinapi.LevelFinalized, Anchored: max(height, 1) <= anchored}
		if height <= superfinal {
			finality.Level = pinapi.LevelSuperfinal
		}
		return finality, err
	})
}

// GetBlockSummaries implements pin_getBlockSummaries.
func (api pinAPI) GetBlockSummaries(ctx context.Context, firstHeight, count uint64) (json.RawMessage, error) {
	return api.server.serveHeaders(ctx, firstHeight, count, func(header *execution.Header) any {
		return pinapi.BlockSummary{
			Height:           uint64(header.Payload.Height),
			Hash:             header.Hash(),
			TimestampMs:      uint64(header.Payload.Timestamp),
			Pin:              convertPin(header.Payload.Pin),
			TransactionCount: header.TransactionCount,
			GasUsed:          header.GasUsed,
			QueryCount:       header.QueryCount,
		}
	})
}

// GetHeaders implements pin_getHeaders.
func (api pinAPI) GetHeaders(ctx context.Context, firstHeight, count uint64) (json.RawMessage, error) {
	return api.server.serveHeaders(ctx, firstHeight, count, func(header *execution.Header) any {
		return hexutil.Bytes(protocol.MustEncodeRLP(header.Header))
	})
}

// serveHeaders replies with one element for each of up to count blocks from firstHeight on.
func (s *Server) serveHeaders(ctx context.Context, firstHeight, count uint64, convert func(*execution.Header) any) (json.RawMessage, error) {
	if err := checkLimit("count", count, pinapi.MaxPageLength); err != nil {
		return nil, err
	}
	latest := uint64(s.config.Checkpoints.Certified().Load().Height)
	passesLatest := firstHeight > latest || firstHeight+count > latest+1
	return s.serveChain(ctx, passesLatest, func(ctx context.Context, chain snapshot) (any, error) {
		page := []any{}
		for height := firstHeight; height <= uint64(chain.latest) && height-firstHeight < count; height++ {
			header, err := chain.getHeader(pinapi.AtHeight(height))
			if err := cmp.Or(err, ctx.Err()); err != nil {
				return nil, err
			}
			page = append(page, convert(header))
		}
		return page, nil
	})
}

// GetReorgs implements pin_getReorgs.
func (api pinAPI) GetReorgs(ctx context.Context, firstIndex, count uint64) (json.RawMessage, error) {
	return api.server.serveRecords(ctx, firstIndex, count, system.Records.CountReorgs, func(records system.Records, index uint64) any {
		reorg := records.GetReorg(index)
		return pinapi.Reorg{
			Index:       index,
			LocalHeight: uint64(reorg.LocalHeight),
			OldPin:      convertExternalBlock(reorg.OldPinHeight, reorg.OldPinHash),
			NewPin:      convertExternalBlock(reorg.NewPinHeight, reorg.NewPinHash),
			ForkPoint:   convertExternalBlock(reorg.ForkHeight, reorg.ForkHash),
			Depth:       reorg.Depth,
			Deep:        reorg.Deep,
		}
	})
}

// GetAnchors implements pin_getAnchors.
func (api pinAPI) GetAnchors(ctx context.Context, firstIndex, count uint64) (json.RawMessage, error) {
	return api.server.serveAnchors(ctx, firstIndex, count, anchor.CountRecords, anchor.GetRecord)
}

// GetAnchorConflicts implements pin_getAnchorConflicts.
func (api pinAPI) GetAnchorConflicts(ctx context.Context, firstIndex, count uint64) (json.RawMessage, error) {
	return api.server.serveAnchors(ctx, firstIndex, count, anchor.CountConflicts, anchor.GetConflict)
}

func (s *Server) serveAnchors(ctx context.Context, firstIndex, count uint64,
	countAnchors func(anchor.Reader) uint64, getAnchor func(anchor.Reader, uint64) anchor.Record,
) (json.RawMessage, error) {
	countRecords := func(records system.Records) uint64 { return countAnchors(records) }
	return s.serveRecords(ctx, firstIndex, count, countRecords, func(records system.Records, index uint64) any {
		record := getAnchor(records, index)
		return pinapi.Anchor{
			Index:          index,
			LocalHeight:    uint64(record.Height),
			BlockHash:      record.BlockHash,
			Outpoint:       pinapi.Outpoint{Txid: bitcoin.ToDisplayOrder(record.Outpoint.Hash), Vout: record.Outpoint.Index},
			ExternalHeight: uint32(record.ExternalHeight),
			PinHeight:      uint32(record.PinHeight),
			Orphaned:       record.IsOrphaned,
		}
	})
}

// serveRecords replies with up to count elements of a list in the latest block's system records.
func (s *Server) serveRecords(ctx context.Context, firstIndex, count uint64,
	countRecords func(system.Records) uint64, getRecord func(system.Records, uint64) any,
) (json.RawMessage, error) {
	if err := checkLimit("count", count, pinapi.MaxPageLength); err != nil {
		return nil, err
	}
	return s.serveScan(ctx, func(_ context.Context, chain snapshot) (any, error) {
		page := []any{}
		err := chain.readRecords(func(records system.Records) {
			for index, total := firstIndex, countRecords(records); index < total && index-firstIndex < count; index++ {
				page = append(page, getRecord(records, index))
			}
		})
		return page, err
	})
}
