package powsim

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/bitcoin/peers"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/powsim/blockfile"
	"github.com/pinchain/pinchain/internal/powsim/mining"
)

const redialInterval = 100 * time.Millisecond

// link is an outbound connection to another node. It downloads that node's blocks, with one
// request in flight, and sends it this node's mempool.
type link struct {
	*peerConnection
	node *node
	// announcements has capacity 1, so that announcements during a download coalesce.
	announcements chan struct{}
	replies       chan reply
}

type reply struct {
	message wire.Message
	payload []byte
}

// maintainLink keeps a link to the node at address until ctx ends.
func (n *node) maintainLink(ctx context.Context, address string) {
	dialer := net.Dialer{Timeout: peerTimeout}
	for {
		if socket, err := dialer.DialContext(ctx, "tcp", address); err == nil {
			connection := &peerConnection{socket: socket, network: n.archive.params.Net}
			outbound := &link{connection, n, make(chan struct{}, 1), make(chan reply)}
			if err := outbound.run(ctx); ctx.Err() == nil {
				n.logger.Info("link to simulator node ended", "address", address, "error", err)
			}
		}
		if !concurrency.Sleep(ctx, redialInterval) {
			return
		}
	}
}

func (l *link) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	closeOnDone(ctx, l.socket)
	group.Go(func() error {
		if err := l.initiateHandshake(formatNodeUserAgent(l.node.index)); err != nil {
			return err
		}
		l.announcements <- struct{}{}
		group.Go(func() error { return l.dispatchMessages(ctx) })
		return l.synchronizeNode(ctx)
	})
	return group.Wait()
}

// dispatchMessages never writes, so the two ends cannot block on each other's full buffers.
func (l *link) dispatchMessages(ctx context.Context) error {
	for {
		message, payload, err := l.readMessage()
		if err != nil {
			return err
		}
		switch message.(type) {
		case *wire.MsgInv:
			select {
			case l.announcements <- struct{}{}:
			default:
			}
		case *wire.MsgHeaders, *wire.MsgBlock, *wire.MsgNotFound:
			select {
			case l.replies <- reply{message, payload}:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
}

func (l *link) synchronizeNode(ctx context.Context) (err error) {
	var relayedSequence uint64
	for err == nil {
		_, updated := l.node.updates.Watch()
		if relayedSequence, err = l.relayTransactions(relayedSequence); err != nil {
			break
		}
		select {
		case <-updated:
		case <-l.announcements:
			err = l.downloadChain(ctx)
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

// relayTransactions sends the mempool's transactions after sequence, and returns the next sequence.
func (l *link) relayTransactions(sequence uint64) (uint64, error) {
	var transactions []*wire.MsgTx
	l.node.mutex.Lock()
	if l.node.visibility.Load().canReach(l.identity) {
		transactions, sequence = l.node.chain.ledger.ListPendingAfter(sequence)
	}
	l.node.mutex.Unlock()
	for _, transaction := range transactions {
		if err := l.writeMessage(transaction); err != nil {
			return 0, err
		}
	}
	return sequence, nil
}

func receiveReply[M wire.Message](ctx context.Context, l *link) (message M, payload []byte, err error) {
	select {
	case next := <-l.replies:
		message, matches := next.message.(M)
		if !matches {
			return message, nil, fmt.Errorf("reply is %T, expected %T", next.message, message)
		}
		return message, next.payload, nil
	case <-time.After(peerTimeout):
		return message, nil, fmt.Errorf("no reply within %s", peerTimeout)
	case <-ctx.Done():
		return message, nil, ctx.Err()
	}
}

// downloadChain fetches the unknown blocks of the other node's chain.
func (l *link) downloadChain(ctx context.Context) error {
	for locator := peers.BuildLocator(l.node.visibility.Load().tip); ; {
		if err := l.writeMessage(&wire.MsgGetHeaders{ProtocolVersion: protocolVersion, BlockLocatorHashes: locator}); err != nil {
			return err
		}
		page, _, err := receiveReply[*wire.MsgHeaders](ctx, l)
		if err != nil {
			return err
		}
		for _, header := range page.Headers {
			if err := l.downloadBlock(ctx, header.BlockHash()); err != nil {
				return err
			}
		}
		if len(page.Headers) < wire.MaxBlockHeadersPerMsg {
			return nil
		}
		locator = []*chainhash.Hash{new(page.Headers[len(page.Headers)-1].BlockHash())}
	}
}

// downloadBlock checks the header of a block that the node lacks. For the body, the cluster's nodes
// trust each other.
func (l *link) downloadBlock(ctx context.Context, hash chainhash.Hash) error {
	if l.node.archive.tree.Get(hash) != nil {
		return nil
	}
	if err := l.writeMessage(&wire.MsgGetData{InvList: []*wire.InvVect{{Type: wire.InvTypeWitnessBlock, Hash: hash}}}); err != nil {
		return err
	}
	block, raw, err := receiveReply[*wire.MsgBlock](ctx, l)
	if err != nil {
		return err
	}
	prefix, err := mining.ParsePrefix(raw)
	if err != nil {
		return err
	}
	return l.node.acceptBlock(block.Header, blockfile.Record{Raw: raw, PrefixLength: prefix.Length})
}
