// Package peerstest provides a Bitcoin node for tests of the programs that connect to one.
package peerstest

import (
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
)

// maxQueuedMessages bounds the unsent messages of one client.
const maxQueuedMessages = 4096

// Behavior imitates the settings and states of Bitcoin Core. The zero value is a synced full node.
type Behavior struct {
	// IsPruned advertises only NODE_NETWORK_LIMITED, and disconnects a client that requests an older body.
	IsPruned bool
	// IsBlocksOnly clears the relay flag, and disconnects a client that sends a transaction.
	IsBlocksOnly bool
	// IsSyncing answers every getheaders with an empty message.
	IsSyncing bool
	// DropsTransactions sends no reject message, and requests each announced transaction, which it therefore lacks.
	DropsTransactions bool
	// MaxRequestCount, unless zero, is the number of requests for blocks and of transactions after which a client is disconnected.
	MaxRequestCount int
	// FeeFilter, unless zero, is sent after the handshake.
	FeeFilter int64
	// ClockOffset is added to the timestamp of the handshake.
	ClockOffset time.Duration
}

// Peer is a Bitcoin node. It serves the bodies of its best chain only, and records and rejects
// every transaction.
type Peer struct {
	chain    *bitcointest.Chain
	address  string
	handlers sync.WaitGroup

	mutex         sync.Mutex
	behavior      Behavior
	tip           *bitcointest.Block
	clients       []*client
	userAgent     string
	transactions  []*wire.MsgTx
	bodyReplies   map[chainhash.Hash]wire.Message
	requestCounts map[chainhash.Hash]int
}

type client struct {
	socket   net.Conn
	outgoing chan wire.Message
	// requestCount counts toward Behavior.MaxRequestCount.
	requestCount int
	// done is closed when the connection ends.
	done chan struct{}
}

func (c *client) sendMessage(message wire.Message) {
	select {
	case c.outgoing <- message:
	case <-c.done:
	}
}

func newPeer(t testing.TB, chain *bitcointest.Chain, tip *bitcointest.Block, address string) *Peer {
	p := &Peer{
		chain:         chain,
		address:       address,
		tip:           tip,
		bodyReplies:   make(map[chainhash.Hash]wire.Message),
		requestCounts: make(map[chainhash.Hash]int),
	}
	t.Cleanup(p.handlers.Wait)
	return p
}

// StartPeer serves the chain that ends at tip on a loopback port until t ends. Its clients must
// disconnect before that.
func StartPeer(t testing.TB, chain *bitcointest.Chain, tip *bitcointest.Block) *Peer {
	return startListener(t, chain, tip, func(socket net.Conn) net.Conn { return socket })
}

// StartLoopbackPeer is the function StartPeer with the bandwidth of l, for clients in other processes.
func (l *Link) StartLoopbackPeer(t testing.TB, chain *bitcointest.Chain, tip *bitcointest.Block) *Peer {
	return startListener(t, chain, tip, func(socket net.Conn) net.Conn { return limitedSocket{socket, l} })
}

func startListener(t testing.TB, chain *bitcointest.Chain, tip *bitcointest.Block, wrapSocket func(net.Conn) net.Conn) *Peer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	p := newPeer(t, chain, tip, listener.Addr().String())
	p.handlers.Go(func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			p.acceptSocket(wrapSocket(socket))
		}
	})
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	return p
}

// StartPeer is like the function StartPeer, for a peer that only l.Dial reaches. Call it before Dial.
func (l *Link) StartPeer(t testing.TB, chain *bitcointest.Chain, tip *bitcointest.Block) *Peer {
	p := newPeer(t, chain, tip, fmt.Sprintf("peer-%d.invalid:8333", len(l.peers)))
	l.peers[p.address] = p
	return p
}

func (p *Peer) acceptSocket(socket net.Conn) {
	c := &client{socket: socket, outgoing: make(chan wire.Message, maxQueuedMessages), done: make(chan struct{})}
	p.handlers.Go(func() { p.readMessages(c) })
	p.handlers.Go(func() {
		for {
			select {
			case message := <-c.outgoing:
				// The reader also sees a closed socket.
				_ = wire.WriteMessage(socket, message, wire.ProtocolVersion, p.chain.Params.Net)
			case <-c.done:
				return
			}
		}
	})
}

func (p *Peer) readMessages(c *client) {
	defer close(c.done)
	defer c.socket.Close()
	for encoding := wire.BaseEncoding; ; {
		_, message, _, err := wire.ReadMessageWithEncodingN(c.socket, wire.ProtocolVersion, p.chain.Params.Net, encoding)
		if err != nil || !p.handleMessage(c, message) {
			return
		}
		// Like btcd, the peer decodes witnesses only from a client that advertises them.
		if version, isVersion := message.(*wire.MsgVersion); isVersion && version.HasService(wire.SFNodeWitness) {
			encoding = wire.WitnessEncoding
		}
	}
}

// handleMessage returns false to disconnect c.
func (p *Peer) handleMessage(c *client, message wire.Message) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if command := message.Command(); p.behavior.MaxRequestCount > 0 && (command == wire.CmdGetData || command == wire.CmdTx) {
		if c.requestCount++; c.requestCount > p.behavior.MaxRequestCount {
			return false
		}
	}
	switch message := message.(type) {
	case *wire.MsgVersion:
		p.userAgent, p.clients = message.UserAgent, append(p.clients, c)
		p.sendHandshake(c)
	case *wire.MsgPing:
		c.sendMessage(wire.NewMsgPong(message.Nonce))
	case *wire.MsgGetHeaders:
		c.sendMessage(newHeadersMessage(p.tip, p.findLocatorHeight(message.BlockLocatorHashes)))
	case *wire.MsgGetData:
		for _, item := range message.InvList {
			p.requestCounts[item.Hash]++
			if block := p.findBestChainBlock(item.Hash); p.behavior.IsPruned && block != nil &&
				p.tip.Ref.Height-block.Ref.Height > wire.NodeNetworkLimitedBlockThreshold+2 {
				return false
			}
			if reply := p.selectBodyReply(item); reply != nil {
				c.sendMessage(reply)
			}
		}
	case *wire.MsgTx:
		if p.behavior.IsBlocksOnly {
			return false
		}
		p.transactions = append(p.transactions, message)
		if !p.behavior.DropsTransactions {
			c.sendMessage(&wire.MsgReject{Cmd: wire.CmdTx, Code: wire.RejectNonstandard, Reason: message.WitnessHash().String(), Hash: message.TxHash()})
		}
	case *wire.MsgInv:
		if p.behavior.DropsTransactions {
			c.sendMessage(&wire.MsgGetData{InvList: message.InvList})
		}
	}
	return true
}

func (p *Peer) sendHandshake(c *client) {
	version := wire.NewMsgVersion(&wire.NetAddress{}, &wire.NetAddress{}, 1, int32(p.tip.Ref.Height))
	version.Services, version.DisableRelayTx = wire.SFNodeWitness|wire.SFNodeNetworkLimited, p.behavior.IsBlocksOnly
	version.Timestamp = version.Timestamp.Add(p.behavior.ClockOffset)
	if !p.behavior.IsPruned {
		version.AddService(wire.SFNodeNetwork)
	}
	c.sendMessage(version)
	c.sendMessage(wire.NewMsgVerAck())
	if p.behavior.FeeFilter != 0 {
		c.sendMessage(wire.NewMsgFeeFilter(p.behavior.FeeFilter))
	}
}

func (p *Peer) findBestChainBlock(hash chainhash.Hash) *bitcointest.Block {
	block := p.chain.GetBlock(hash)
	if block == nil || block.Ref.Height > p.tip.Ref.Height || p.tip.Ancestor(block.Ref.Height) != block {
		return nil
	}
	return block
}

// findLocatorHeight returns, like Bitcoin Core, the height of the tip for a hash that descends from it.
func (p *Peer) findLocatorHeight(locator []*chainhash.Hash) bitcoin.Height {
	for _, hash := range locator {
		height := p.tip.Ref.Height
		if block := p.chain.GetBlock(*hash); p.behavior.IsSyncing || block != nil && block.Ref.Height > height && block.Ancestor(height) == p.tip {
			return height
		}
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
func (p *Peer) Address() string { return p.address }

// SetBehavior changes the behavior. The handshake reflects it only on later connections.
func (p *Peer) SetBehavior(behavior Behavior) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.behavior = behavior
}

// CountConnections returns the number of handshakes so far.
func (p *Peer) CountConnections() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.clients)
}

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
func (p *Peer) AnnounceHeaders(tip *bitcointest.Block, aboveHeight bitcoin.Height) {
	message := newHeadersMessage(tip, aboveHeight)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, c := range p.clients {
		c.sendMessage(message)
	}
}

// SetTip switches the best chain and, like btcd, announces only the last header.
func (p *Peer) SetTip(tip *bitcointest.Block) {
	p.SetTipSilently(tip)
	p.AnnounceHeaders(tip, tip.Ref.Height-1)
}

// SetTipSilently switches the best chain without an announcement, as invalidateblock does.
func (p *Peer) SetTipSilently(tip *bitcointest.Block) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.tip = tip
}

// SetBodyReply overrides the reply to a request for block. A nil reply means no reply.
func (p *Peer) SetBodyReply(block *bitcointest.Block, reply wire.Message) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.bodyReplies[block.Ref.Hash] = reply
}

// CountRequests returns the number of requests for the body of block.
func (p *Peer) CountRequests(block *bitcointest.Block) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.requestCounts[block.Ref.Hash]
}

// CloseSockets disconnects every client.
func (p *Peer) CloseSockets() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, c := range p.clients {
		_ = c.socket.Close()
	}
}

func newHeadersMessage(tip *bitcointest.Block, aboveHeight bitcoin.Height) *wire.MsgHeaders {
	message := wire.NewMsgHeaders()
	headers := tip.Ancestor(min(tip.Ref.Height, aboveHeight+wire.MaxBlockHeadersPerMsg)).ListHeadersAbove(aboveHeight)
	for i := range headers {
		message.Headers = append(message.Headers, &headers[i])
	}
	return message
}
