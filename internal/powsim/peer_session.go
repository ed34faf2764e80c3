package powsim

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/powsim/ledger"
	"github.com/pinchain/pinchain/internal/powsim/mining"
)

// maxSessionCount bounds a node's inbound connections.
const maxSessionCount = 1024

// session serves one inbound connection, from an observer or another node.
type session struct {
	*peerConnection
	node *node
	// prefersHeaders is set once the peer has sent sendheaders.
	prefersHeaders atomic.Bool
	// hasHeaders is set once a reply to getheaders has reached the tip.
	hasHeaders watch.Value[bool]
}

func (n *node) servePeers(ctx context.Context, listener net.Listener) error {
	ctx, cancel := context.WithCancel(ctx)
	closeOnDone(ctx, listener)
	var sessions errgroup.Group
	sessions.SetLimit(maxSessionCount)
	for {
		socket, err := listener.Accept()
		if err != nil {
			if ctx.Err() != nil {
				err = nil
			}
			cancel()
			return errors.Join(err, sessions.Wait())
		}
		accepted := &session{peerConnection: &peerConnection{socket: socket, network: n.archive.params.Net}, node: n}
		started := sessions.TryGo(func() error {
			n.logger.Debug("inbound peer disconnected", "address", socket.RemoteAddr(), "error", accepted.run(ctx))
			return nil
		})
		if !started {
			_ = socket.Close() // Nothing was written.
		}
	}
}

// closeOnDone interrupts the blocked calls on closer when ctx ends.
func closeOnDone(ctx context.Context, closer io.Closer) {
	context.AfterFunc(ctx, func() { _ = closer.Close() })
}

func (s *session) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	closeOnDone(ctx, s.socket)
	group.Go(func() error {
		var tip *headertree.Node
		defer s.node.sessions.Delete(s)
		err := s.completeHandshake(func() error {
			tip = s.node.visibility.Load().getTip(s.identity)
			s.node.sessions.Store(s, s.identity)
			return s.sendVersion(formatNodeUserAgent(s.node.index), int32(tip.Height()))
		})
		if err != nil {
			return err
		}
		group.Go(func() error { return s.announceTips(ctx, tip) })
		group.Go(func() error { return s.announceDefectiveBranches(ctx) })
		return s.serveRequests()
	})
	return group.Wait()
}

// announceTips announces every change of the tip that the peer may see, as BIP 130 describes.
func (s *session) announceTips(ctx context.Context, announced *headertree.Node) error {
	for {
		current, err := s.node.visibility.WaitUntil(ctx, func(v visibility) bool { return !announced.Contains(v.getTip(s.identity)) })
		if err != nil {
			return err
		}
		tip := current.getTip(s.identity)
		var message wire.Message = &wire.MsgInv{InvList: []*wire.InvVect{{Type: wire.InvTypeBlock, Hash: tip.Hash()}}}
		if fork := headertree.FindFork(announced, tip); s.prefersHeaders.Load() && tip.Height()-fork.Height() <= wire.MaxBlockHeadersPerMsg {
			message = newHeadersMessage(headertree.ListPath(fork, tip))
		}
		if err := s.writeMessage(message); err != nil {
			return err
		}
		announced = tip
	}
}

func newHeadersMessage(nodes []*headertree.Node) *wire.MsgHeaders {
	message := &wire.MsgHeaders{}
	for _, node := range nodes {
		message.Headers = append(message.Headers, new(node.Header()))
	}
	return message
}

func (s *session) serveRequests() error {
	for {
		message, _, err := s.readMessage()
		switch message := message.(type) {
		case *wire.MsgPing:
			err = s.writeMessage(wire.NewMsgPong(message.Nonce))
		case *wire.MsgSendHeaders:
			s.prefersHeaders.Store(true)
		case *wire.MsgGetHeaders:
			headers := s.locateHeaders(message)
			err = s.writeMessage(newHeadersMessage(headers))
			s.hasHeaders.Store(len(headers) < wire.MaxBlockHeadersPerMsg)
		case *wire.MsgGetData:
			err = s.sendData(message.InvList)
		case *wire.MsgInv:
			err = s.requestTransactions(message.InvList)
		case *wire.MsgTx:
			err = s.receiveTransaction(message)
		}
		if err != nil {
			return err
		}
	}
}

func (s *session) locateHeaders(request *wire.MsgGetHeaders) []*headertree.Node {
	tree, tip := s.node.archive.tree, s.node.visibility.Load().getTip(s.identity)
	stop := tree.Get(request.HashStop)
	if len(request.BlockLocatorHashes) == 0 { // The request is for the header of HashStop alone.
		if stop == nil || s.isHidden(request.HashStop) {
			return nil
		}
		return []*headertree.Node{stop}
	}
	fork := tree.Genesis()
	for _, hash := range request.BlockLocatorHashes {
		if known := tree.Get(*hash); known != nil {
			fork = headertree.FindFork(known, tip)
			break
		}
	}
	nodes := headertree.ListPath(fork, tip.Ancestor(min(tip.Height(), fork.Height()+wire.MaxBlockHeadersPerMsg)))
	if index := slices.Index(nodes, stop); index >= 0 {
		return nodes[:index+1]
	}
	return nodes
}

// isHidden reports whether the node stored a block after the start of a fault that affects the peer.
func (s *session) isHidden(hash chainhash.Hash) bool {
	index, isLive := s.node.archive.live.GetIndex(hash)
	limit := s.node.visibility.Load().findLimit(s.identity)
	return isLive && limit != nil && index >= limit.liveBlockCount
}

func (s *session) sendData(requested []*wire.InvVect) error {
	var missing []*wire.InvVect
	for _, item := range requested {
		encoding := wire.BaseEncoding
		if item.Type&wire.InvWitnessFlag != 0 {
			encoding = wire.WitnessEncoding
		}
		message, err := s.loadData(item)
		if errors.Is(err, errkind.ErrUnavailable) {
			missing = append(missing, item)
			continue
		} else if err != nil {
			return s.node.recordFailure(err)
		}
		if err := s.writeEncoded(message, encoding); err != nil {
			return err
		}
	}
	if len(missing) == 0 {
		return nil
	}
	return s.writeMessage(&wire.MsgNotFound{InvList: missing})
}

// loadData returns errkind.ErrUnavailable for an item that is unknown or hidden from the peer.
func (s *session) loadData(item *wire.InvVect) (wire.Message, error) {
	switch kind := item.Type &^ wire.InvWitnessFlag; {
	case kind == wire.InvTypeTx && s.node.visibility.Load().canReach(s.identity):
		if transaction := s.node.getPendingTransaction(item.Hash); transaction != nil {
			return transaction, nil
		}
	case kind == wire.InvTypeBlock:
		raw, err := s.loadRawBlock(item.Hash)
		if err == nil && item.Type == wire.InvTypeBlock {
			raw, err = mining.RemoveWitnesses(raw)
		}
		return &rawBlockMessage{raw: raw}, err
	}
	return nil, errkind.ErrUnavailable
}

func (s *session) loadRawBlock(hash chainhash.Hash) ([]byte, error) {
	if body := s.requestDefectiveBody(hash); body != nil {
		return body, nil
	}
	if s.isHidden(hash) {
		return nil, errkind.ErrUnavailable
	}
	record, err := s.node.archive.readBlock(hash)
	return record.Raw, err
}

func (s *session) requestTransactions(announced []*wire.InvVect) error {
	request := &wire.MsgGetData{}
	for _, item := range announced {
		if item.Type&^wire.InvWitnessFlag == wire.InvTypeTx && s.node.getPendingTransaction(item.Hash) == nil {
			request.InvList = append(request.InvList, wire.NewInvVect(wire.InvTypeWitnessTx, &item.Hash))
		}
	}
	if len(request.InvList) == 0 {
		return nil
	}
	return s.writeMessage(request)
}

func (s *session) receiveTransaction(transaction *wire.MsgTx) error {
	// Between nodes the sender enforces a split. A check here would lose the transactions of a
	// node that heals before this one.
	if !s.identity.isNode && !s.node.visibility.Load().canReach(s.identity) {
		return nil
	}
	err := s.node.submitTransaction(transaction)
	if rejection, rejected := errors.AsType[*ledger.Rejection](err); rejected {
		return s.writeMessage(&wire.MsgReject{Cmd: wire.CmdTx, Code: rejection.Code, Reason: rejection.Reason, Hash: transaction.TxHash()})
	}
	return err
}
