package observer

import (
	"context"
	"errors"
	"time"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/external/merkle"
)

const (
	// schedulerTickInterval is the resolution of the scheduler's timeouts.
	schedulerTickInterval = 100 * time.Millisecond
	// bodyWorkerCount is the number of bodies from peers that are hashed and fsynced at a time.
	bodyWorkerCount = 8
	// validatorFetcherCount bounds the concurrent calls of Config.FetchFromValidators.
	validatorFetcherCount = 8
	// maxQueuedValidatorRequests bounds the requests that wait for a fetcher. Further ones fail.
	maxQueuedValidatorRequests = 64
	// maxRecentBlocks bounds the cache of parsed blocks, of about 4 MB each.
	maxRecentBlocks = 16
)

// delivery is a received body that is not yet checked against its header.
type delivery struct {
	source sourceID
	block  *wire.MsgBlock
	raw    []byte
}

// runScheduler steps the scheduler after each event and tick, and carries out the effects.
func (o *Observer) runScheduler(ctx context.Context) error {
	ticker := time.NewTicker(schedulerTickInterval)
	defer ticker.Stop()
	for {
		_, changed := o.events.Watch()
		o.mutex.Lock()
		step := o.scheduler.planStep(time.Now())
		o.mutex.Unlock()
		if err := o.applyEffects(step); err != nil {
			return err
		}
		select {
		case <-changed:
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
	}
}

func (o *Observer) applyEffects(step effects) error {
	if previous := o.tip.Load(); step.tip != previous {
		if !step.tip.Contains(previous) {
			o.config.Logger.Info("external tip switched branch", "old_tip", previous.Ref(), "new_tip", step.tip.Ref())
		}
		o.tip.Store(step.tip)
	}
	for _, next := range step.requests {
		if !o.sendRequest(next) {
			o.failRequest(next)
		}
	}
	for _, headers := range step.headerChains {
		switch err := o.headers.add(headers); {
		case errors.Is(err, errkind.ErrInvalid):
			o.config.Logger.Debug("attested branch has an invalid header", "error", err)
		case err != nil:
			return err
		default:
			o.signalEvent()
		}
	}
	return nil
}

// sendRequest reports whether next was queued. It does not block.
func (o *Observer) sendRequest(next request) bool {
	if next.source != validatorSource {
		return o.peers.RequestBlock(next.source, next.hash)
	}
	select {
	case o.validatorRequests <- next.hash:
		return true
	default:
		return false
	}
}

func (o *Observer) failRequest(failed request) {
	o.updateScheduler(func(s *scheduler) { s.recordFailure(failed, time.Now()) })
}

func (o *Observer) acceptsBody(hash chainhash.Hash) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.scheduler.acceptsBody(hash)
}

// fetchFromValidators carries out one request. It returns only local failures.
func (o *Observer) fetchFromValidators(ctx context.Context, hash chainhash.Hash) error {
	if !o.acceptsBody(hash) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var block *wire.MsgBlock
	raw, err := o.config.FetchFromValidators(ctx, hash)
	if err == nil {
		block, err = decodeBlockWithHash(hash, raw)
	}
	if err != nil {
		o.config.Logger.Debug("fetching a body from validators failed", "block", hash, "error", err)
		o.failRequest(request{validatorSource, hash})
		return nil
	}
	return o.acceptBody(delivery{validatorSource, block, raw})
}

// acceptBody stores a needed body that matches its header. It returns only local failures.
func (o *Observer) acceptBody(received delivery) error {
	hash := received.block.BlockHash()
	if !o.acceptsBody(hash) {
		return nil
	}
	block := btcutil.NewBlockFromBlockAndBytes(received.block, received.raw)
	if err := merkle.CheckCommitment(block); err != nil {
		o.config.Logger.Warn("dropped an external body", "source", o.describeSource(received.source), "error", err)
		o.failRequest(request{received.source, hash})
		return nil
	}
	o.recentBlocks.Add(hash, block)
	if err := o.store.PutBody(hash, received.raw); err != nil {
		return err
	}
	o.updateScheduler(func(s *scheduler) { s.recordBody(received.source, received.block.Header, time.Now()) })
	return nil
}

func (o *Observer) describeSource(source sourceID) string {
	if source == validatorSource {
		return "validators"
	}
	return o.config.Peers[source]
}

// GetRawBlock returns the block of hash, serialized without witnesses, or errkind.ErrUnavailable
// if it is not held. A damaged body is not held, and is fetched again.
func (o *Observer) GetRawBlock(hash chainhash.Hash) ([]byte, error) {
	raw, err := o.store.GetBody(hash)
	if errors.Is(err, errkind.ErrCorrupt) {
		o.config.Logger.Error("stored external body is damaged; fetching it again", "error", err)
		o.updateScheduler(func(s *scheduler) { s.addExpiringBranch(damaged, hash, time.Now()) })
		return nil, errkind.Unavailablef("body %s was damaged", hash)
	}
	return raw, err
}

// GetBlock is GetRawBlock with a parsed result, which the caller must not modify.
func (o *Observer) GetBlock(hash chainhash.Hash) (*wire.MsgBlock, error) {
	block, err := o.loadBlock(hash)
	if err != nil {
		return nil, err
	}
	return block.MsgBlock(), nil
}

// loadBlock returns a shared block. Its lazy accessors are not synchronized, so only the indexer
// may call a method other than MsgBlock.
func (o *Observer) loadBlock(hash chainhash.Hash) (*btcutil.Block, error) {
	if block, found := o.recentBlocks.Get(hash); found && o.store.HasBody(hash) {
		return block, nil
	}
	raw, err := o.GetRawBlock(hash)
	if err != nil {
		return nil, err
	}
	block, err := decodeBlockWithHash(hash, raw)
	if err != nil {
		return nil, errkind.Corruptf("stored body %s has a valid checksum but holds other data", hash)
	}
	return btcutil.NewBlockFromBlockAndBytes(block, raw), nil
}
