package observer

import (
	"context"
	"errors"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"github.com/pinchain/pinchain/internal/bitcoin/rawblock"
	"github.com/pinchain/pinchain/internal/platform/errkind"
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
	// droppedBodyLogInterval is the least time between two warnings about dropped bodies.
	droppedBodyLogInterval = 10 * time.Second
	// maxIndexedBlocks bounds the parsed blocks, of about 1.5 MB each, that are kept after their indexing.
	maxIndexedBlocks = 32
)

// delivery is a received body that is not yet checked against its header.
type delivery struct {
	source sourceID
	hash   chainhash.Hash
	raw    []byte
}

// runScheduler steps the scheduler after each event and tick, and carries out the effects.
func (o *Observer) runScheduler(ctx context.Context) error {
	ticker := time.NewTicker(schedulerTickInterval)
	defer ticker.Stop()
	for {
		_, changed := o.events.Watch()
		o.mutex.Lock()
		o.refreshPeerStatuses()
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
		o.publishTip(step.tip)
	}
	for _, next := range step.requests {
		if !o.sendRequest(next) {
			o.failRequest(next)
		}
	}
	for _, headers := range step.headerChains {
		switch err := o.headers.addHeaders(headers); {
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
	var block *rawblock.Block
	raw, err := o.config.FetchFromValidators(ctx, hash)
	if err == nil {
		block, err = parseBlockWithHash(hash, raw)
	}
	if err != nil {
		o.config.Logger.Debug("fetching a body from validators failed", "block", hash, "error", err)
		o.failRequest(request{validatorSource, hash})
		return nil
	}
	return o.acceptBody(validatorSource, block)
}

// acceptDelivery leaves the request for a malformed body to its timeout. It returns only local failures.
func (o *Observer) acceptDelivery(_ context.Context, received delivery) error {
	defer o.finishArrival(received.hash)
	if !o.acceptsBody(received.hash) {
		return nil
	}
	block, err := rawblock.Parse(received.raw)
	if err != nil {
		o.logDroppedBody(received.source, err)
		return nil
	}
	return o.acceptBody(received.source, block)
}

func (o *Observer) finishArrival(hash chainhash.Hash) {
	o.updateScheduler(func(s *scheduler) { s.finishArrival(hash) })
}

// acceptBody stores a body that matches its header. It returns only local failures.
func (o *Observer) acceptBody(source sourceID, block *rawblock.Block) error {
	if err := block.CheckCommitment(); err != nil {
		o.logDroppedBody(source, err)
		o.failRequest(request{source, block.Hash})
		return nil
	}
	o.unindexedBlocks.Add(block.Hash, block)
	if err := o.store.PutBody(block.Hash, block.Raw); err != nil {
		return err
	}
	o.updateScheduler(func(s *scheduler) { s.recordBody(source, block.Header, time.Now()) })
	return nil
}

func (o *Observer) logDroppedBody(source sourceID, cause error) {
	name := "validators"
	if source != validatorSource {
		name = o.config.Peers[source]
	}
	o.droppedBodyLog.Do(func() { o.config.Logger.Warn("dropped an external body", "source", name, "error", cause) })
}
