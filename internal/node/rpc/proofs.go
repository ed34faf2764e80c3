package rpc

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/checkpoint"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/peerblocks"
	"github.com/pinchain/pinchain/internal/node/rpc/fairshare"
	"github.com/pinchain/pinchain/internal/node/rpc/jsonrpc"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof"
)

// proofCacheBlocks bounds the blocks whose tries stay in memory. The tries of a block are about as
// large as its transactions and receipts.
const proofCacheBlocks = 64

// ancestorInterval is the cost of one call of CertifyAncestor in Server.ancestorThrottle.
const ancestorInterval = time.Second / checkpoint.AncestorsPerSecond

// GetReceiptProof implements pin_getReceiptProof.
func (api pinAPI) GetReceiptProof(ctx context.Context, hash common.Hash) (json.RawMessage, error) {
	return api.server.serveFetched(ctx, false, func(ctx context.Context, chain snapshot, fetched peerblocks.Blocks) (any, error) {
		if location, isFetched := fetched.FindTransaction(hash); isFetched {
			return fetched.FindBlock(location.Height).ProveReceipt(location.Index), nil
		}
		location, err := api.server.locateTransaction(chain, hash)
		if err != nil {
			return nil, err
		}
		return api.server.waitForProof(ctx, location)
	})
}

// GetRecertifiedReceiptProof implements pin_getRecertifiedReceiptProof. It holds no worker while the validators sign.
func (api pinAPI) GetRecertifiedReceiptProof(ctx context.Context, hash common.Hash) (json.RawMessage, error) {
	s := api.server
	var location *execution.TransactionLocation
	reply, err := s.serveImmutable(ctx, func(_ context.Context, chain snapshot) (any, error) {
		found, err := s.locateTransaction(chain, hash)
		if err == nil {
			location = &found
		}
		return nil, err
	})
	if err != nil || location == nil {
		return reply, err
	}
	return s.admitRequest(ctx, func(ctx context.Context) (any, error) {
		blockProof, err := s.getAncestorProof(ctx, jsonrpc.GetClient(ctx), location.Height)
		if err != nil {
			return nil, err
		}
		return s.runOnWorker(ctx, func(context.Context) (any, error) {
			prover, err := s.provers.getValue(location.Height)
			if err != nil {
				return nil, err
			}
			return prover.ProveReceipt(blockProof, uint32(location.Index)), nil
		})
	})
}

// getAncestorProof replaces a cached proof whose epoch has ended.
func (s *Server) getAncestorProof(ctx context.Context, client *fairshare.Client, height protocol.Height) (receiptproof.BlockProof, error) {
	current := s.config.Network.Epochs.Latest().Load()
	if height >= current.GetFirstHeight() {
		return receiptproof.BlockProof{}, newError(codeRefused, "block %d is of the current epoch %d: use pin_getReceiptProof", height, current.Epoch())
	}
	proof, err := s.loadAncestorProof(ctx, client, height)
	if err != nil || proof.Epoch >= current.Epoch() {
		return proof, err
	}
	s.ancestorProofs.evictValue(height)
	return s.loadAncestorProof(ctx, client, height)
}

func newAncestorThrottle() *fairshare.Throttle {
	return fairshare.NewThrottleWithBurst(1, checkpoint.AncestorBurstCount*ancestorInterval)
}

// loadAncestorProof waits for the share of client, unless the proof is cached, or another request builds it meanwhile.
func (s *Server) loadAncestorProof(ctx context.Context, client *fairshare.Client, height protocol.Height) (receiptproof.BlockProof, error) {
	if getProof, exists := s.ancestorProofs.findEntry(height); exists {
		return getProof()
	}
	chargeCtx, cancelCharge := context.WithCancel(ctx)
	defer cancelCharge()
	go func() {
		defer cancelCharge()
		_, _ = s.ancestorBuilt.WaitUntil(chargeCtx, func(struct{}) bool { _, exists := s.ancestorProofs.findEntry(height); return exists })
	}()
	err := s.ancestorThrottle.ChargeTime(chargeCtx, client, ancestorInterval)
	if getProof, exists := s.ancestorProofs.findEntry(height); exists {
		return getProof()
	} else if err != nil { // Another build of the proof may have canceled the wait, and then failed.
		return receiptproof.BlockProof{}, errkind.Unavailablef("no new certificate for block %d: %w", height, err)
	}
	defer s.ancestorBuilt.Store(struct{}{})
	return s.ancestorProofs.getValue(height)
}

func (s *Server) buildAncestorProof(height protocol.Height) (proof receiptproof.BlockProof, err error) {
	certified, epoch, err := s.config.Checkpoints.CertifyAncestor(height)
	if err != nil {
		return proof, err
	}
	return s.linkBlockProof(height, certified, epoch)
}

// waitForProof returns the proof of an executed or fetched transaction, once its block is certified.
func (s *Server) waitForProof(ctx context.Context, location execution.TransactionLocation) (any, error) {
	if fetched := s.config.PeerBlocks.Load().FindBlock(location.Height); fetched != nil {
		return fetched.ProveReceipt(location.Index), nil
	}
	// Tries that execution did not keep are hashed first, while the checkpoint votes are in flight.
	prover, err := s.provers.getValue(location.Height)
	if err != nil {
		return nil, err
	}
	if err := s.certifiedWaiters.waitForHeight(ctx, location.Height); err != nil {
		return nil, err
	}
	blockProof, err := s.blockProofs.getValue(location.Height)
	if err != nil {
		return nil, err
	}
	return encodeProof(ctx, prover, blockProof, uint32(location.Index))
}

// proofBuffers holds the proofs of encodeProof until they are in base64.
var proofBuffers = sync.Pool{New: func() any { return new([smallResultBytes]byte) }}

func encodeProof(ctx context.Context, prover *receiptproof.Prover, block receiptproof.BlockProof, index uint32) (json.RawMessage, error) {
	buffer := proofBuffers.Get().(*[smallResultBytes]byte)
	defer proofBuffers.Put(buffer)
	return encodeResult(ctx, func(context.Context) (any, error) { return prover.AppendProof(buffer[:0], block, index), nil })
}

func (s *Server) buildProver(height protocol.Height) (*receiptproof.Prover, error) {
	block, err := s.config.Chain.GetBlock(height)
	if err != nil {
		return nil, err
	}
	if block.ReceiptTrie != nil {
		return &receiptproof.Prover{Transactions: block.TransactionTrie, Receipts: block.ReceiptTrie}, nil
	}
	return receiptproof.NewProver(block.Header(), block.Transactions(), block.Receipts)
}

func (s *Server) buildBlockProof(height protocol.Height) (proof receiptproof.BlockProof, err error) {
	certified, err := s.config.Checkpoints.FindCertificate(height)
	if err != nil {
		return proof, err
	}
	if certified.Height-height >= receiptproof.MaxHeaders {
		return proof, errkind.Unavailablef("%s %d is at height %d", pinapi.MissingCertificateText, height, certified.Height)
	}
	return s.linkBlockProof(height, certified, s.config.Network.Epochs.GetByHeight(certified.Height).Epoch())
}

// linkBlockProof returns the headers from height up to certified, which the validators of epoch have signed.
func (s *Server) linkBlockProof(height protocol.Height, certified protocol.CertifiedCheckpoint, epoch quorum.Epoch) (proof receiptproof.BlockProof, err error) {
	proof.Certificate, proof.ChangeHash, proof.Epoch = certified.Certificate, certified.ChangeHash, epoch
	for ; height <= certified.Height; height++ {
		header, err := s.config.Chain.GetHeader(height)
		if err != nil {
			return proof, err
		}
		proof.Headers = append(proof.Headers, protocol.MustEncodeRLP(header.Header))
	}
	return proof, nil
}

// heightCache builds the value for a height once, however many requests need it at the same time.
// It does not keep errors.
type heightCache[Value any] struct {
	build   func(protocol.Height) (Value, error)
	mutex   sync.Mutex
	entries lru.BasicLRU[protocol.Height, func() (Value, error)]
}

func newHeightCache[Value any](build func(protocol.Height) (Value, error)) *heightCache[Value] {
	return &heightCache[Value]{build: build, entries: lru.NewBasicLRU[protocol.Height, func() (Value, error)](proofCacheBlocks)}
}

func (c *heightCache[Value]) getValue(height protocol.Height) (Value, error) {
	c.mutex.Lock()
	buildOnce, exists := c.entries.Get(height)
	if !exists {
		buildOnce = sync.OnceValues(func() (Value, error) { return c.buildOrEvict(height) })
		c.entries.Add(height, buildOnce)
	}
	c.mutex.Unlock()
	return buildOnce()
}

// findEntry is getValue without a new build. Its result waits for a running one.
func (c *heightCache[Value]) findEntry(height protocol.Height) (getValue func() (Value, error), exists bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries.Get(height)
}

func (c *heightCache[Value]) buildOrEvict(height protocol.Height) (Value, error) {
	value, err := c.build(height)
	if err != nil {
		c.evictValue(height)
	}
	return value, err
}

func (c *heightCache[Value]) evictValue(height protocol.Height) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries.Remove(height)
}
