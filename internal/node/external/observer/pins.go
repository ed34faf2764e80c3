package observer

import (
	"context"
	"errors"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// AddCertifiedHeaders durably adds the headers of a pin proof. They do not enter the fork choice.
// It refuses headers as headertree.Tree.AddHeaders does.
func (o *Observer) AddCertifiedHeaders(headers []wire.BlockHeader) error {
	if err := o.headers.addHeaders(headers); err != nil {
		return err
	}
	o.signalEvent()
	return o.store.Sync()
}

// Prefetch starts to fetch and index the chain that ends at hash, which f+1 validators hold.
// It does not block. The request expires after prefetchLifetime.
//
// headers is the unverified end of that chain. Without a header, a body is requested only after that of its child.
func (o *Observer) Prefetch(hash chainhash.Hash, headers ...wire.BlockHeader) {
	o.updateScheduler(func(s *scheduler) {
		s.addDetachedHeaders(hash, headers)
		s.addExpiringBranch(attested, hash, time.Now())
	})
}

// FetchAncestors is Prefetch for a block of a certified chain, any number of whose headers may be unknown.
func (o *Observer) FetchAncestors(hash chainhash.Hash) {
	o.updateScheduler(func(s *scheduler) { s.addExpiringBranch(attested, hash, time.Now()).ignoresDetachedLimit = true })
}

// WaitView returns the view at a certified pin, after fetching and indexing its chain if needed.
// It returns errkind.ErrUnavailable only for a pin below the executed pin. The view is a bitcoin.ScriptView, whose
// queries wait for the script index until ctx ends.
func (o *Observer) WaitView(ctx context.Context, pinHash chainhash.Hash) (bitcoin.View, error) {
	o.updateScheduler(func(s *scheduler) { s.requestedPinHash = pinHash })
	if view, err := o.getExecutionView(ctx, pinHash); !errors.Is(err, errkind.ErrUnavailable) {
		return view, err
	}
	var target *branch
	o.updateScheduler(func(s *scheduler) { target = s.addCertifiedBranch(pinHash) })
	defer o.updateScheduler(func(s *scheduler) { s.removeBranch(target) })
	for {
		_, changed := o.events.Watch()
		view, err := o.getExecutionView(ctx, pinHash)
		if !errors.Is(err, errkind.ErrUnavailable) || o.isBelowExecutedPin(pinHash) {
			return view, err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (o *Observer) isBelowExecutedPin(hash chainhash.Hash) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.scheduler.isBelowExecutedPin(hash)
}

// GetView returns the view at pinHash, or errkind.ErrUnavailable if that block is not indexed or
// too old. It does not block, and its view has no script queries.
func (o *Observer) GetView(pinHash chainhash.Hash) (bitcoin.View, error) {
	node, err := o.getPinHeader(pinHash)
	if err != nil {
		return nil, err
	}
	return o.index.GetView(node)
}

// GetHistoricalView is GetView for the read of a client, whose context is ctx. The view is a bitcoin.ScriptView. It also
// serves an orphaned pin that has left the index, from the bodies that PruneForkBodies keeps.
func (o *Observer) GetHistoricalView(ctx context.Context, pinHash chainhash.Hash) (bitcoin.View, error) {
	node, err := o.getPinHeader(pinHash)
	if err != nil {
		return nil, err
	}
	outputs, err := o.index.GetHistoricalView(ctx, node, o.loadBlock)
	if err != nil {
		return nil, err
	}
	return o.scripts.ExtendView(ctx, outputs), nil
}

func (o *Observer) getExecutionView(ctx context.Context, pinHash chainhash.Hash) (bitcoin.View, error) {
	node, err := o.getPinHeader(pinHash)
	if err != nil {
		return nil, err
	}
	outputs, err := o.index.GetExecutionView(node)
	if err != nil {
		return nil, err
	}
	o.prepareScriptQueries(node)
	return o.scripts.ExtendExecutionView(ctx, outputs), nil
}

func (o *Observer) getPinHeader(pinHash chainhash.Hash) (*headertree.Node, error) {
	if node := o.Headers().Get(pinHash); node != nil {
		return node, nil
	}
	return nil, errkind.Unavailablef("header of pin %s is unknown", pinHash)
}

// FindIndexedAncestor returns the block after which indexing the chain of node continues, or node
// itself if it is indexed.
func (o *Observer) FindIndexedAncestor(node *headertree.Node) *headertree.Node {
	return o.index.FindConnectedAncestor(node)
}

// SetExecutedPin names the oldest pin that execution may need after a restart. All pruning counts
// from it. It does not block: the indexer saves and applies the pin once its header is known.
func (o *Observer) SetExecutedPin(pinHash chainhash.Hash) {
	o.updateScheduler(func(s *scheduler) { s.setExecutedPin(pinHash) })
}

// SetExecutionCaughtUp says whether execution is at the network's pin. The tip then follows the peers, however far that pin trails.
func (o *Observer) SetExecutionCaughtUp(isCaughtUp bool) {
	o.updateScheduler(func(s *scheduler) { s.isExecutionCaughtUp = isCaughtUp })
}
