package peers

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/concurrency"
)

const (
	// handshakeTimeout covers the dial and the exchange of version messages.
	handshakeTimeout = 10 * time.Second
	// messageTimeout bounds the wait for one read or write. A live peer answers a ping every
	// pollInterval.
	messageTimeout = 30 * time.Second
	// maxQueuedMessages bounds the unsent messages of one connection. Further ones are refused.
	maxQueuedMessages = 1024
)

// connection carries Bitcoin peer messages over TCP.
type connection struct {
	socket   net.Conn
	reader   *bufio.Reader
	network  wire.BitcoinNet
	outgoing chan wire.Message
}

// dialPeer connects to address and completes the version handshake.
func dialPeer(ctx context.Context, address, userAgent string, network wire.BitcoinNet) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	c := &connection{socket: socket, reader: bufio.NewReader(socket), network: network, outgoing: make(chan wire.Message, maxQueuedMessages)}
	cancelClose := context.AfterFunc(ctx, c.close)
	err = c.exchangeVersions(userAgent)
	if !cancelClose() {
		err = ctx.Err()
	}
	if err != nil {
		c.close()
		return nil, fmt.Errorf("handshake: %w", err)
	}
	return c, nil
}

func (c *connection) exchangeVersions(userAgent string) error {
	version := wire.NewMsgVersion(&wire.NetAddress{}, &wire.NetAddress{}, rand.Uint64(), 0)
	version.UserAgent, version.DisableRelayTx = userAgent, true
	// Without this service bit, btcd cannot decode a transaction with a witness (BIP 144).
	version.Services = wire.SFNodeWitness
	if err := c.writeMessage(version); err != nil {
		return err
	}
	for hasVersion, hasVerAck := false, false; !hasVersion || !hasVerAck; {
		message, err := c.readMessage()
		if err != nil {
			return err
		}
		switch message := message.(type) {
		case *wire.MsgVersion:
			if message.ProtocolVersion < int32(wire.SendHeadersVersion) {
				return fmt.Errorf("peer has protocol version %d, expected at least %d", message.ProtocolVersion, wire.SendHeadersVersion)
			}
			if err := c.writeMessage(wire.NewMsgVerAck()); err != nil {
				return err
			}
			hasVersion = true
		case *wire.MsgVerAck:
			hasVerAck = true
		}
	}
	return c.writeMessage(wire.NewMsgSendHeaders())
}

// encodedBlock is the payload of a block message.
type encodedBlock []byte

// readMessage returns the next message of a known type: an encodedBlock or a wire.Message.
func (c *connection) readMessage() (any, error) {
	if err := c.socket.SetReadDeadline(time.Now().Add(messageTimeout)); err != nil {
		return nil, err
	}
	for {
		// | network, 4 | command, 12 | payload length, 4 | checksum, 4 |
		header, err := c.reader.Peek(wire.MessageHeaderSize)
		if err != nil {
			return nil, err
		}
		network, command, length := binary.LittleEndian.Uint32(header), bytes.TrimRight(header[4:16], "\x00"), binary.LittleEndian.Uint32(header[16:])
		if network == uint32(c.network) && string(command) == wire.CmdBlock && length <= wire.MaxBlockPayload {
			// The checksum is not verified: the block's hash and Merkle root cover every byte.
			message := make([]byte, wire.MessageHeaderSize+length)
			_, err := io.ReadFull(c.reader, message)
			return encodedBlock(message[wire.MessageHeaderSize:]), err
		}
		if message, _, err := wire.ReadMessage(c.reader, wire.ProtocolVersion, c.network); !errors.Is(err, wire.ErrUnknownMessage) {
			return message, err
		}
	}
}

func (c *connection) writeMessage(message wire.Message) error {
	if err := c.socket.SetWriteDeadline(time.Now().Add(messageTimeout)); err != nil {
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
