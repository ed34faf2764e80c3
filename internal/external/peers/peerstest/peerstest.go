// Package peerstest provides a Bitcoin node for tests of the programs that connect to one.
package peerstest

import (
	"net"
	"sync"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/external"
	"github.com/pinchain/pinchain/internal/external/externaltest"
)

// Peer is a Bitcoin node on a loopback port. It serves the bodies of its best chain only, and
// records and rejects every transaction.
type Peer struct {
	chain    *externaltest.Chain
	listener net.Listener

	// mutex also serializes writes to the sockets.
	mutex         sync.Mutex
	tip           *externaltest.Block
	sockets       []net.Conn
	userAgent     string
	transactions  []*wire.MsgTx
	bodyReplies   map[chainhash.Hash]wire.Message
	requestCounts map[chainhash.Hash]int
}

// StartPeer serves the chain that ends at tip until t ends. Its clients must disconnect before that.
func StartPeer(t testing.TB, chain *externaltest.Chain, tip *externaltest.Block) *Peer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	p := &Peer{
		chain:         chain,
		listener:      listener,
		tip:           tip,
		bodyReplies:   make(map[chainhash.Hash]wire.Message),
		requestCounts: make(map[chainhash.Hash]int),
	}
	var handlers sync.WaitGroup
	handlers.Go(func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			handlers.Go(func() { p.serveSocket(socket) })
		}
	})
	t.Cleanup(func() {
		require.NoError(t, listener.Close())
		handlers.Wait()
	})
	return p
}

func (p *Peer) serveSocket(socket net.Conn) {
	defer socket.Close()
	for encoding := wire.BaseEncoding; ; {
		_, message, _, err := wire.ReadMessageWithEncodingN(socket, wire.ProtocolVersion, p.chain.Params.Net, encoding)
		if err != nil {
			return
		}
		// Like btcd, the peer decodes witnesses only from a client that advertises them.
		if version, isVersion := message.(*wire.MsgVersion); isVersion && version.HasService(wire.SFNodeWitness) {
			encoding = wire.WitnessEncoding
		}
		p.handleMessage(socket, message)
	}
}

func (p *Peer) handleMessage(socket net.Conn, message wire.Message) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch message := message.(type) {
	case *wire.MsgVersion:
		p.userAgent = message.UserAgent
		p.writeMessage(socket, wire.NewMsgVersion(&wire.NetAddress{}, &wire.NetAddress{}, 1, 0))
		p.writeMessage(socket, wire.NewMsgVerAck())
		p.sockets = append(p.sockets, socket)
	case *wire.MsgGetHeaders:
		p.writeMessage(socket, newHeadersMessage(p.tip, p.findLocatorHeight(message.BlockLocatorHashes)))
	case *wire.MsgGetData:
		for _, item := range message.InvList {
			p.requestCounts[item.Hash]++
			if reply := p.selectBodyReply(item); reply != nil {
				p.writeMessage(socket, reply)
			}
		}
	case *wire.MsgTx:
		p.transactions = append(p.transactions, message)
		p.writeMessage(socket, &wire.MsgReject{Cmd: wire.CmdTx, Code: wire.RejectNonstandard, Reason: message.WitnessHash().String(), Hash: message.TxHash()})
	}
}

// writeMessage ignores a closed socket, which its reader also sees.
func (p *Peer) writeMessage(socket net.Conn, message wire.Message) {
	_ = wire.WriteMessage(socket, message, wire.ProtocolVersion, p.chain.Params.Net)
}

func (p *Peer) findBestChainBlock(hash chainhash.Hash) *externaltest.Block {
	block := p.chain.GetBlock(hash)
	if block == nil || block.Ref.Height > p.tip.Ref.Height || p.tip.Ancestor(block.Ref.Height) != block {
		return nil
	}
	return block
}

func (p *Peer) findLocatorHeight(locator []*chainhash.Hash) external.Height {
	for _, hash := range locator {
		if block := p.findBestChainBlock(*hash); block != nil {
			return block.Ref.Height
		}
	}
	return 0
}

func (p *Peer) selectBodyReply(item *wire.InvVect) wire.Message {
	if reply, found := p.bodyReplies[item.Hash]; found {
		return reply
	}
	if block := p.findBestChainBlock(item.Hash); block != nil {
		return block.MsgBlock
	}
	return &wire.MsgNotFound{InvList: []*wire.InvVect{item}}
}

// Address returns the host:port of p.
func (p *Peer) Address() string { return p.listener.Addr().String() }

// GetUserAgent returns the user agent of the last client that connected.
func (p *Peer) GetUserAgent() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.userAgent
}

// TakeTransactions returns the transactions that arrived since the last call.
func (p *Peer) TakeTransactions() (transactions []*wire.MsgTx) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	transactions, p.transactions = p.transactions, nil
	return transactions
}

// AnnounceHeaders sends every client the headers after aboveHeight up to tip. It keeps the best chain.
func (p *Peer) AnnounceHeaders(tip *externaltest.Block, aboveHeight external.Height) {
	message := newHeadersMessage(tip, aboveHeight)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, socket := range p.sockets {
		p.writeMessage(socket, message)
	}
}

// SetTip switches the best chain and, like btcd, announces only the last header.
func (p *Peer) SetTip(tip *externaltest.Block) {
	p.mutex.Lock()
	p.tip = tip
	p.mutex.Unlock()
	p.AnnounceHeaders(tip, tip.Ref.Height-1)
}

// SetBodyReply overrides the reply to a request for block. A nil reply means no reply.
func (p *Peer) SetBodyReply(block *externaltest.Block, reply wire.Message) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.bodyReplies[block.Ref.Hash] = reply
}

// CountRequests returns the number of requests for the body of block.
func (p *Peer) CountRequests(block *externaltest.Block) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.requestCounts[block.Ref.Hash]
}

// CloseSockets disconnects every client.
func (p *Peer) CloseSockets() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, socket := range p.sockets {
		_ = socket.Close()
	}
}

func newHeadersMessage(tip *externaltest.Block, aboveHeight external.Height) *wire.MsgHeaders {
	message := wire.NewMsgHeaders()
	headers := tip.ListHeadersAbove(aboveHeight)
	for i := range min(len(headers), wire.MaxBlockHeadersPerMsg) {
		message.Headers = append(message.Headers, &headers[i])
	}
	return message
}
