// Package peerblocks downloads the certified blocks that a slow validator has not executed yet, so that its clients get their
// receipts without waiting for its execution.
//
// Invariants:
//   - Every block matches a hash that f+1 validators signed, or the parent hash of such a block.
//   - The cached blocks continue the node's certified ones without a gap. A block is dropped only once the node has certified it.
//   - Nothing is stored, and nothing reaches execution or consensus.
package peerblocks

import (
	"context"
	"errors"
	"math/big"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof"
)

// MaxLag bounds the age of a slow validator's advice. A node that is further behind than MaxLag, maxBlocks or maxBytes
// fetches nothing, and so refuses its clients.
const MaxLag = 20 * time.Second

const (
	// maxBlocks is below the number of certificates that checkpoint.Certifier keeps for unexecuted blocks.
	maxBlocks = 200
	maxBytes  = 256 << 20
	// demandLifetime is the time after a client's request for which blocks are fetched.
	demandLifetime = time.Minute
	// fetchTimeout bounds the download for one certificate.
	fetchTimeout = 10 * time.Second
)

var errTooLarge = errors.New("the unexecuted blocks exceed maxBytes")

// Readiness is the part of readiness.Monitor that a Cache needs.
type Readiness interface {
	HasFallenBehind() bool
	CountBlocks(time.Duration) protocol.Height
	RecordFetched(protocol.Height)
}

// Source has the dependencies of Cache.Run in one epoch.
type Source struct {
	Network   *protocol.Network
	Readiness Readiness
	// Certified and NetworkCertified are those of checkpoint.Tracker.
	Certified, NetworkCertified *watch.Value[protocol.CertifiedCheckpoint]
	// Finalized is the last payload of the log.
	Finalized *watch.Value[*protocol.SealedPayload]
	// FetchBlocks is statesync.Syncer.FetchUnexecutedBlocks.
	FetchBlocks func(ctx context.Context, heights gaps.Range, lastHash common.Hash) ([]*execution.Block, error)
}

// Cache is safe for concurrent use. Its zero value is empty.
type Cache struct {
	blocks     watch.Value[Blocks]
	demandTime atomic.Pointer[time.Time]
}

// Watch returns the cached blocks, and a channel that is closed when they change. To see every block, a caller
// reads the certified height afterward.
func (c *Cache) Watch() (Blocks, <-chan struct{}) { return c.blocks.Watch() }

// Load is Watch without the channel.
func (c *Cache) Load() Blocks { return c.blocks.Load() }

// RecordDemand notes a request that the cache can serve. A node without clients spends nothing on it.
func (c *Cache) RecordDemand() {
	if !c.hasDemandWithin(time.Second) {
		c.demandTime.Store(new(time.Now()))
	}
}

func (c *Cache) hasDemandWithin(duration time.Duration) bool {
	demandTime := c.demandTime.Load()
	return demandTime != nil && time.Since(*demandTime) < duration
}

// Run fetches and drops blocks until ctx ends or a local read fails. Two calls must not overlap.
func (c *Cache) Run(ctx context.Context, source Source) error {
	for retryTime := time.Now(); ; {
		own, ownChanged := source.Certified.Watch()
		latest, latestChanged := source.NetworkCertified.Watch()
		blocks := c.dropBlocks(own.Height)
		missing := gaps.Range{First: own.Height + protocol.Height(len(blocks)) + 1, Last: latest.Height}
		if !missing.IsEmpty() && latest.Height-own.Height <= min(source.Readiness.CountBlocks(MaxLag), maxBlocks) &&
			!time.Now().Before(retryTime) && c.hasDemandWithin(demandLifetime) && source.Readiness.HasFallenBehind() {
			fetched, err := source.fetchCertified(ctx, missing.First, latest, maxBytes-blocks.countBytes())
			switch {
			case err == nil:
				c.blocks.Store(slices.Concat(blocks, fetched))
				source.Readiness.RecordFetched(latest.Height)
			case errors.Is(err, errTooLarge): // Each repetition would discard as much.
				retryTime = time.Now().Add(MaxLag)
			case ctx.Err() == nil && !errors.Is(err, errkind.ErrUnavailable):
				return err
			}
		}
		select {
		case <-ownChanged:
		case <-latestChanged:
		case <-ctx.Done():
			return nil
		}
	}
}

// dropBlocks returns the remaining blocks, which are above certifiedHeight.
func (c *Cache) dropBlocks(certifiedHeight protocol.Height) Blocks {
	blocks := c.Load()
	if remaining := blocks.SelectAbove(certifiedHeight); len(remaining) < len(blocks) {
		blocks = slices.Concat(remaining) // The copy releases the others.
		c.blocks.Store(blocks)
	}
	return blocks
}

// fetchCertified returns the blocks from firstHeight up to certified, unless they exceed allowedBytes.
func (s Source) fetchCertified(ctx context.Context, firstHeight protocol.Height, certified protocol.CertifiedCheckpoint, allowedBytes int) (blocks Blocks, err error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	if _, err := s.Finalized.WaitUntil(ctx, func(payload *protocol.SealedPayload) bool { return payload.Height >= certified.Height }); err != nil {
		return nil, errkind.Unavailablef("payload %d is not finalized here", certified.Height)
	}
	signer := types.LatestSignerForChainID(new(big.Int).SetUint64(s.Network.ChainID))
	proof := receiptproof.BlockProof{Certificate: certified.Certificate, ChangeHash: certified.ChangeHash, Epoch: s.Network.Epoch()}
	for heights, hash := (gaps.Range{First: firstHeight, Last: certified.Height}), certified.BlockHash; !heights.IsEmpty(); {
		if allowedBytes <= 0 {
			return nil, errTooLarge
		}
		descending, err := s.FetchBlocks(ctx, heights, hash)
		if err != nil {
			return nil, err
		}
		for _, decoded := range descending {
			proof.Headers = slices.Concat([][]byte{protocol.MustEncodeRLP(decoded.Header())}, proof.Headers)
			block := newBlock(decoded, proof, signer)
			blocks, allowedBytes = append(blocks, block), allowedBytes-block.byteCount
			heights.Last, hash = heights.Last-1, decoded.ParentHash()
		}
	}
	slices.Reverse(blocks)
	return blocks, nil
}
