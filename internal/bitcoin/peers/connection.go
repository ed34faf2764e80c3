package peers

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

const (
	// handshakeTimeout covers the dial and the exchange of version messages.
	handshakeTimeout = 10 * time.Second
	// idleTimeout bounds the wait for the next byte, and for one write. A live peer answers a ping
	// every pollInterval, or is sending what was requested before it.
	idleTimeout = 30 * time.Second
	// MaxMessageDuration bounds the transfer of one message. It admits a full block at 14 kbit/s.
	MaxMessageDuration = 10 * time.Minute
	// minHeaderTransferBytes is the size from which a headers message delays the replies behind it.
	minHeaderTransferBytes = 4096
	// maxQueuedMessages bounds the unsent messages of one connection. Further ones are refused.
	maxQueuedMessages = 1024
)

// connection carries Bitcoin peer messages over TCP.
type connection struct {
	socket   net.Conn
	reader   *bufio.Reader
	network  wire.BitcoinNet
	peer     *peer
	outgoing chan wire.Message
	// version is the peer's version message.
	version *wire.MsgVersion
	// blockRequestCount is the number of unanswered requests. Further answers are dropped.
	blockRequestCount atomic.Int64
	// serviceChecks carries the calls of Set.RecheckServices. It has no buffer, so an old call causes no check.
	serviceChecks chan struct{}
	// deliveryPongs carries the nonces that acknowledge the transactions of Set.DeliverTransactions.
	deliveryPongs chan uint64
	// closed is closed at the end of the session.
	closed chan struct{}

	// These describe the message that is being read.
	messageDeadline time.Time
	isTransfer      bool
}

// dialPeer connects to p and completes the version handshake.
func dialPeer(ctx context.Context, dial DialFunc, p *peer, network wire.BitcoinNet) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	socket, err := dial(ctx, "tcp", p.address)
	if err != nil {
		return nil, err
	}
	c := newConnection(socket, p, network)
	cancelClose := context.AfterFunc(ctx, c.close)
	err = c.exchangeVersions()
	if !cancelClose() {
		err = ctx.Err()
	}
	if err != nil {
		c.close()
		return nil, fmt.Errorf("handshake: %w", err)
	}
	return c, nil
}

func newConnection(socket net.Conn, p *peer, network wire.BitcoinNet) *connection {
	c := &connection{
		socket: socket, network: network, peer: p, outgoing: make(chan wire.Message, maxQueuedMessages), serviceChecks: make(chan struct{}),
		deliveryPongs: make(chan uint64, deliveryWindow), closed: make(chan struct{}),
	}
	c.reader = bufio.NewReader(c)
	return c
}

func (c *connection) exchangeVersions() error {
	version := wire.NewMsgVersion(&wire.NetAddress{}, &wire.NetAddress{}, rand.Uint64(), 0)
	version.UserAgent, version.DisableRelayTx = c.peer.userAgent, true
	// Without this service bit, btcd cannot decode a transaction with a witness (BIP 144).
	version.Services = wire.SFNodeWitness
	if err := c.writeMessage(version); err != nil {
		return err
	}
	err := CompleteHandshake(c.readMessage, c.writeMessage, func(received *wire.MsgVersion) error {
		c.version = received
		return nil
	})
	if err != nil {
		return err
	}
	return c.writeMessage(wire.NewMsgSendHeaders())
}

// Read reads from the socket. It times out on silence, not on a slow link.
func (c *connection) Read(buffer []byte) (int, error) {
	if err := c.socket.SetReadDeadline(time.Now().Add(min(idleTimeout, time.Until(c.messageDeadline)))); err != nil {
		return 0, err
	}
	byteCount, err := c.socket.Read(buffer)
	c.recordTransfer()
	return byteCount, err
}

func (c *connection) recordTransfer() {
	if c.isTransfer {
		c.peer.updateStatus(func(status *Status) { status.TransferTime = time.Now() })
	}
}

// readMessage returns an encodedBlock, a wire.Message, or nil for a message that it skipped.
func (c *connection) readMessage() (any, error) {
	c.messageDeadline, c.isTransfer = time.Now().Add(MaxMessageDuration), false
	header, err := readMessageHeader(c.reader, c.network)
	if err != nil {
		return nil, err
	}
	isBlock := header.command == wire.CmdBlock && c.takeBlockRequest()
	c.isTransfer = isBlock || header.command == wire.CmdHeaders && header.length >= minHeaderTransferBytes
	c.recordTransfer()
	if !isBlock {
		return readPayload(c.reader, header)
	}
	// The checksum is not verified: the block's hash and Merkle root cover every byte.
	block := make(encodedBlock, header.length)
	_, err = io.ReadFull(c.reader, block)
	return block, err
}

// takeBlockRequest counts one answer, and returns false if no request is unanswered. Only the reader calls it.
func (c *connection) takeBlockRequest() bool {
	return c.blockRequestCount.Load() > 0 && c.blockRequestCount.Add(-1) >= 0
}

func (c *connection) writeMessage(message wire.Message) error {
	if err := c.socket.SetWriteDeadline(time.Now().Add(idleTimeout)); err != nil {
		return err
	}
	_, err := wire.WriteMessageWithEncodingN(c.socket, message, wire.ProtocolVersion, c.network, wire.WitnessEncoding)
	return err
}

// sendMessages writes the queued messages until ctx ends or a write fails.
func (c *connection) sendMessages(ctx context.Context) error {
	return concurrency.ConsumeQueue(ctx, c.outgoing, func(_ context.Context, message wire.Message) error { return c.writeMessage(message) })
}

// close interrupts reads and writes, which report the failure.
func (c *connection) close() { _ = c.socket.Close() }
