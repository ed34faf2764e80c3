package observer

import (
	"bytes"
	"net"
	"sync"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/external"
	"github.com/pinchain/pinchain/internal/external/externaltest"
)

// fakePeer is a Bitcoin node on a loopback port. It serves the bodies of its best chain only, and
// rejects every transaction.
type fakePeer struct {
	chain    *externaltest.Chain
	listener net.Listener

	// mutex also serializes writes to the sockets.
	mutex     sync.Mutex
	tip       *externaltest.Block
	sockets   []net.Conn
	userAgent string
	// bodyReplies overrides the reply to getdata. A nil message means no reply.
	bodyReplies   map[chainhash.Hash]wire.Message
	requestCounts map[chainhash.Hash]int
}

func startFakePeer(t *testing.T, chain *externaltest.Chain, tip *externaltest.Block) *fakePeer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	p := &fakePeer{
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

func (p *fakePeer) serveSocket(socket net.Conn) {
	defer socket.Close()
	for {
		_, message, _, err := wire.ReadMessageWithEncodingN(socket, wire.ProtocolVersion, p.chain.Params.Net, wire.WitnessEncoding)
		if err != nil {
			return
		}
		p.handleMessage(socket, message)
	}
}

func (p *fakePeer) handleMessage(socket net.Conn, message wire.Message) {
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
		p.writeMessage(socket, &wire.MsgReject{Cmd: wire.CmdTx, Code: wire.RejectNonstandard, Reason: message.WitnessHash().String(), Hash: message.TxHash()})
	}
}

// writeMessage ignores a closed socket, which its reader also sees.
func (p *fakePeer) writeMessage(socket net.Conn, message wire.Message) {
	_ = wire.WriteMessage(socket, message, wire.ProtocolVersion, p.chain.Params.Net)
}

func (p *fakePeer) findBestChainBlock(hash chainhash.Hash) *externaltest.Block {
	block := p.chain.GetBlock(hash)
	if block == nil || block.Ref.Height > p.tip.Ref.Height || p.tip.Ancestor(block.Ref.Height) != block {
		return nil
	}
	return block
}

func (p *fakePeer) findLocatorHeight(locator []*chainhash.Hash) external.Height {
	for _, hash := range locator {
		if block := p.findBestChainBlock(*hash); block != nil {
			return block.Ref.Height
		}
	}
	return 0
}

func (p *fakePeer) selectBodyReply(item *wire.InvVect) wire.Message {
	if reply, found := p.bodyReplies[item.Hash]; found {
		return reply
	}
	if block := p.findBestChainBlock(item.Hash); block != nil {
		return block.MsgBlock
	}
	return &wire.MsgNotFound{InvList: []*wire.InvVect{item}}
}

func (p *fakePeer) broadcastMessage(message wire.Message) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, socket := range p.sockets {
		p.writeMessage(socket, message)
	}
}

// setTip switches the best chain and, like btcd, announces only the last header.
func (p *fakePeer) setTip(tip *externaltest.Block) {
	p.mutex.Lock()
	p.tip = tip
	p.mutex.Unlock()
	p.broadcastMessage(newHeadersMessage(tip, tip.Ref.Height-1))
}

func (p *fakePeer) setBodyReply(block *externaltest.Block, reply wire.Message) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.bodyReplies[block.Ref.Hash] = reply
}

func (p *fakePeer) countRequests(block *externaltest.Block) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.requestCounts[block.Ref.Hash]
}

func (p *fakePeer) closeSockets() {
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

func encodeBlock(block *wire.MsgBlock) []byte {
	var encoded bytes.Buffer
	if err := block.SerializeNoWitness(&encoded); err != nil {
		panic(err)
	}
	return encoded.Bytes()
}
