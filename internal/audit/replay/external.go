package replay

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/external/observer"
	"github.com/pinchain/pinchain/internal/node/pin"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// observerName is the replay's name in the user agent that external peers see.
const observerName = "replay"

// externalChain is an observer with a new index, on top of the node's headers and bodies.
type externalChain struct {
	*observer.Observer
	config  Config
	network *protocol.Network
}

func openExternalChain(config Config, scratch node.Config, network *protocol.Network) (*externalChain, error) {
	observerConfig := scratch.BuildObserverConfig(network, config.Logger)
	observerConfig.Name, observerConfig.ReplayDirectory = observerName, config.Node.GetExternalDirectory()
	observerConfig.Archive, observerConfig.RetainsPinnedBodies, observerConfig.KeepsUndoLog = false, false, false // The scratch store is never replayed.
	observerConfig.SpareBodyCount = 0
	observerConfig.FetchFromValidators = func(context.Context, chainhash.Hash) ([]byte, error) {
		return nil, errkind.Unavailablef("a replay connects to no validator")
	}
	opened, err := observer.Open(observerConfig)
	if err != nil {
		return nil, err
	}
	return &externalChain{Observer: opened, config: config, network: network}, nil
}

// verifyPin checks the pin proof of payload, and every body up to its pin against its header.
func (c *externalChain) verifyPin(ctx context.Context, parent protocol.PayloadHeader, payload *protocol.Payload) error {
	if err := pin.Verify(c.network.Epochs.GetByHeight(payload.Height), c.Headers(), parent, payload); err != nil {
		return fmt.Errorf("verify the pin: %w", err)
	}
	if payload.PinProof == nil {
		return nil
	}
	if err := c.AddCertifiedHeaders(payload.PinProof.DecodeHeaders()); err != nil {
		return err
	}
	// A replay never restarts, so pruning need not wait until the state is durable.
	c.SetExecutedPin(parent.Pin.Hash)
	return c.indexPin(ctx, payload.Pin.BlockRef)
}

// indexPin returns once the view at target is available.
func (c *externalChain) indexPin(ctx context.Context, target bitcoin.BlockRef) error {
	group, ctx := errgroup.WithContext(ctx)
	finished := make(chan struct{})
	group.Go(func() error { return c.monitorIndexing(target, finished) })
	group.Go(func() error {
		defer close(finished)
		view, err := c.WaitView(ctx, target.Hash)
		if err == nil {
			view.Release()
		}
		return err
	})
	return group.Wait()
}

// monitorIndexing returns nil when finished is closed, or an error if the index has waited
// Config.FetchTimeout for one body.
func (c *externalChain) monitorIndexing(target bitcoin.BlockRef, finished <-chan struct{}) error {
	needed, neededSince := c.findNextBlock(target), time.Now()
	for {
		select {
		case <-finished:
			return nil
		case <-time.After(min(progressInterval, c.config.FetchTimeout)):
		}
		if next := c.findNextBlock(target); next.Hash != needed.Hash {
			needed, neededSince = next, time.Now()
		}
		peerCount := c.GetStatus().PeerCount
		c.config.Logger.Info("building the output index", "external_height", needed.Height, "pin_height", target.Height, "external_peers", peerCount)
		if time.Since(neededSince) < c.config.FetchTimeout {
			continue
		}
		if _, err := c.GetRawBlock(needed.Hash); errors.Is(err, errkind.ErrUnavailable) {
			return fmt.Errorf("the node does not hold external block %s, and external.peers %v (%d connected) did not deliver it within %s: "+
				"start a peer that has it, or replay an archive node", needed, c.config.Node.External.Peers, peerCount, c.config.FetchTimeout)
		}
	}
}

// findNextBlock returns the lowest block on the chain of target that is not indexed, or else target.
func (c *externalChain) findNextBlock(target bitcoin.BlockRef) bitcoin.BlockRef {
	header := c.Headers().Get(target.Hash)
	if header == nil {
		return target
	}
	return header.Ancestor(min(c.FindIndexedAncestor(header).Height()+1, header.Height())).Ref()
}
