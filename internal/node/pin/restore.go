package pin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// restoreRetryInterval is the period at which RestoreHeaders checks for headers from peers.
const restoreRetryInterval = 250 * time.Millisecond

// PayloadGetter returns the finalized payload at height, or errkind.ErrUnavailable if it is not stored.
type PayloadGetter func(height protocol.Height) (*protocol.SealedPayload, error)

// RestoreHeaders returns once the observer has the header of the finalized pin, which it lacks on an empty disk
// and after damage to its header log. It adds the headers of the stored pin proofs, and waits for
// peers to deliver those of payloads that were pruned or skipped.
// It fails if the pin contradicts its header, as that of a wrong genesis file can.
func (s *Service) RestoreHeaders(ctx context.Context, getPayload PayloadGetter) error {
	if err := s.waitForPinHeader(ctx, getPayload); err != nil {
		return err
	}
	expected := s.config.Finalized.Load().Pin
	if header := s.config.Observer.Headers().Get(expected.Hash); header != nil && !header.Ref().Equal(expected.BlockRef) {
		return fmt.Errorf("the genesis file gives its pin height %d and work %#x, but the external chain has height %d and work %#x",
			expected.Height, expected.Work, header.Height(), header.Ref().Work)
	}
	return nil
}

func (s *Service) waitForPinHeader(ctx context.Context, getPayload PayloadGetter) error {
	finalized := s.config.Finalized.Load()
	if s.hasPinHeader(finalized) {
		return nil
	}
	if finalized.Height == 0 {
		s.config.Logger.Info("consensus starts once a peer delivers the genesis pin", "pin", finalized.Pin.BlockRef)
	} else {
		s.config.Logger.Warn("consensus starts once the header of the finalized pin is restored", "pin", finalized.Pin.BlockRef)
	}
	headerChains, err := s.listMissingHeaderChains(ctx, finalized.Height, getPayload)
	if err != nil {
		return err
	}
	for {
		for _, headers := range slices.Backward(headerChains) {
			if err := s.config.Observer.AddCertifiedHeaders(headers); err != nil && !errors.Is(err, errkind.ErrUnavailable) {
				return err
			}
			if ctx.Err() != nil {
				return ctx.Err()
			}
		}
		// A snapshot can advance the finalized payload meanwhile.
		if finalized = s.config.Finalized.Load(); s.hasPinHeader(finalized) {
			return nil
		}
		s.config.Observer.FetchAncestors(finalized.Pin.Hash) // external peers do not announce an orphaned pin
		if !concurrency.Sleep(ctx, restoreRetryInterval) {
			return ctx.Err()
		}
	}
}

// listMissingHeaderChains returns the headers of each pin proof from height downward. It stops at
// the first payload that is not stored, or whose pin has a known header.
func (s *Service) listMissingHeaderChains(ctx context.Context, height protocol.Height, getPayload PayloadGetter) ([][]wire.BlockHeader, error) {
	var headerChains [][]wire.BlockHeader
	for ; height > 0 && ctx.Err() == nil; height-- {
		switch payload, err := getPayload(height); {
		case errors.Is(err, errkind.ErrUnavailable), err == nil && s.hasPinHeader(payload):
			return headerChains, nil
		case err != nil:
			return nil, err
		case payload.PinProof != nil:
			headerChains = append(headerChains, payload.PinProof.DecodeHeaders())
		}
	}
	return headerChains, ctx.Err()
}

func (s *Service) hasPinHeader(payload *protocol.SealedPayload) bool {
	return s.config.Observer.Headers().Get(payload.Pin.Hash) != nil
}
