package execution

import (
	"context"
	"errors"
	"maps"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node/execution/chainstore"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// maxSpeculationDepth bounds the height of a speculative block above the head.
	maxSpeculationDepth = 8
	// maxSpeculationsPerHeight bounds the work and the state layers that competing payloads cause.
	maxSpeculationsPerHeight = 3
)

var errParentNotFinalized = errors.New("a competitor of the parent payload was finalized")

// speculation is the execution of one payload ahead of Chain.Execute.
type speculation struct {
	payload *protocol.SealedPayload
	cancel  context.CancelFunc
	// started is closed when the execution begins, if it does.
	started chan struct{}
	// done is closed once block or err is set.
	done  chan struct{}
	block *derivedBlock
	err   error
}

func (s *speculation) waitForBlock(ctx context.Context) (*derivedBlock, error) {
	select {
	case <-s.done:
		return s.block, s.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// speculator runs each speculation in a goroutine that is idle until its parent block exists.
// finalizePayload cancels all competitors, so a finalized payload executes alone.
type speculator struct {
	blocks    *chainstore.Store
	processor *processor
	head      *watch.Value[*derivedBlock]
	running   sync.WaitGroup

	mutex           sync.Mutex
	byPayloadHash   map[common.Hash]*speculation
	finalizedHeight protocol.Height
	isStopped       bool
}

// startSpeculation ignores a payload that is known, is no longer speculative, or exceeds a limit.
func (s *speculator) startSpeculation(payload *protocol.SealedPayload) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isInRange := payload.Height > s.finalizedHeight && payload.Height <= s.head.Load().Height()+maxSpeculationDepth
	if s.isStopped || !isInRange || s.byPayloadHash[payload.Hash] != nil || s.countAtHeight(payload.Height) >= maxSpeculationsPerHeight {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	added := &speculation{payload: payload, cancel: cancel, started: make(chan struct{}), done: make(chan struct{})}
	s.byPayloadHash[payload.Hash] = added
	parent := s.byPayloadHash[payload.ParentHash]
	s.running.Go(func() {
		defer cancel()
		added.block, added.err = s.runSpeculation(ctx, parent, added)
		close(added.done)
		if added.err == nil {
			added.block.getEncoding(s.blocks, payload) // so that it does not delay the checkpoint vote
		}
	})
}

func (s *speculator) countAtHeight(height protocol.Height) (count int) {
	for _, speculation := range s.byPayloadHash {
		if speculation.payload.Height == height {
			count++
		}
	}
	return count
}

func (s *speculator) runSpeculation(ctx context.Context, parent, child *speculation) (*derivedBlock, error) {
	decoder := s.processor.newEntryDecoder(child.payload)
	defer s.processor.startPrefetch(ctx, s.head.Load(), child.payload, decoder)()
	parentBlock, err := s.waitForParentBlock(ctx, parent, child.payload, decoder)
	if err != nil {
		return nil, err
	}
	close(child.started)
	return s.processor.deriveBlock(ctx, parentBlock, child.payload, decoder)
}

// waitForParentBlock returns the result of parent, or the head if parent is nil or fails. One block alone leaves
// cores idle, so it recovers the senders of payload while parent executes.
func (s *speculator) waitForParentBlock(ctx context.Context, parent *speculation, payload *protocol.SealedPayload, decoder *entryDecoder) (*derivedBlock, error) {
	if parent != nil {
		preloading, stopPreloading := context.WithCancel(ctx)
		defer stopPreloading()
		s.running.Go(func() {
			select {
			case <-parent.started:
				decoder.preloadEntries(preloading)
			case <-preloading.Done():
			}
		})
		if parentBlock, err := parent.waitForBlock(ctx); err == nil {
			return parentBlock, nil
		}
	}
	head, err := s.head.WaitUntil(ctx, func(head *derivedBlock) bool { return head.Height()+1 >= payload.Height })
	if err != nil {
		return nil, err
	}
	if head.PayloadHash() != payload.ParentHash {
		return nil, errParentNotFinalized
	}
	return head, nil
}

// finalizePayload drops the speculations that finalized makes obsolete, and returns its own or nil.
func (s *speculator) finalizePayload(finalized *protocol.SealedPayload) *speculation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.finalizedHeight = finalized.Height
	remaining := maps.Clone(s.byPayloadHash)
	for hash, speculation := range s.byPayloadHash {
		if !s.mayExtend(speculation.payload, finalized) {
			speculation.cancel()
			delete(remaining, hash)
		}
	}
	s.byPayloadHash = remaining
	return remaining[finalized.Hash]
}

// mayExtend reports whether payload is finalized, descends from it, or has an unknown ancestor above it.
func (s *speculator) mayExtend(payload, finalized *protocol.SealedPayload) bool {
	hash := payload.Hash
	for height := payload.Height; height > finalized.Height; height-- {
		ancestor := s.byPayloadHash[hash]
		if ancestor == nil {
			return true
		}
		hash = ancestor.payload.ParentHash
	}
	return hash == finalized.Hash
}

// stopAll cancels every speculation, waits for them, and refuses new ones.
func (s *speculator) stopAll() {
	s.mutex.Lock()
	s.isStopped = true
	for _, speculation := range s.byPayloadHash {
		speculation.cancel()
	}
	s.mutex.Unlock()
	s.running.Wait()
}

// resumeAbove follows stopAll. It discards every speculation, and accepts new ones above finalizedHeight.
func (s *speculator) resumeAbove(finalizedHeight protocol.Height) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	clear(s.byPayloadHash)
	s.finalizedHeight, s.isStopped = finalizedHeight, false
}
