package powsim

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin/peers"
)

const (
	// protocolVersion has sendheaders, and precedes wtxidrelay and addrv2.
	protocolVersion = 70015
	// nodeUserAgent precedes a comment with the node's index.
	nodeUserAgent = "/powsim:1"

	// peerTimeout bounds a handshake, a write, and the wait for another node's reply.
	peerTimeout = time.Minute
)

// peerConnection carries Bitcoin messages, for one reader and any number of writers.
// It has no queue: a peer that reads slowly blocks only the goroutines of its own connection.
type peerConnection struct {
	socket     net.Conn
	network    wire.BitcoinNet
	identity   peerIdentity
	writeMutex sync.Mutex
}

// readMessage returns the next message of a known type, and its payload.
func (c *peerConnection) readMessage() (wire.Message, []byte, error) {
	for {
		_, message, payload, err := wire.ReadMessageWithEncodingN(c.socket, protocolVersion, c.network, wire.WitnessEncoding)
		if !errors.Is(err, wire.ErrUnknownMessage) {
			return message, payload, err
		}
	}
}

func (c *peerConnection) writeMessage(message wire.Message) error {
	return c.writeEncoded(message, wire.WitnessEncoding)
}

func (c *peerConnection) writeEncoded(message wire.Message, encoding wire.MessageEncoding) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if err := c.socket.SetWriteDeadline(time.Now().Add(peerTimeout)); err != nil {
		return err
	}
	_, err := wire.WriteMessageWithEncodingN(c.socket, message, protocolVersion, c.network, encoding)
	return err
}

func (c *peerConnection) sendVersion(userAgent string, height int32) error {
	version := wire.NewMsgVersion(&wire.NetAddress{}, &wire.NetAddress{}, rand.Uint64(), height)
	version.ProtocolVersion = protocolVersion
	version.Services = wire.SFNodeNetwork | wire.SFNodeWitness
	version.UserAgent = userAgent
	return c.writeMessage(version)
}

// completeHandshake calls answerVersion once the peer's identity is known.
func (c *peerConnection) completeHandshake(answerVersion func() error) error {
	if err := c.socket.SetReadDeadline(time.Now().Add(peerTimeout)); err != nil {
		return err
	}
	readMessage := func() (any, error) {
		message, _, err := c.readMessage()
		return message, err
	}
	err := peers.CompleteHandshake(readMessage, c.writeMessage, func(version *wire.MsgVersion) error {
		c.identity = parseUserAgent(version.UserAgent)
		return answerVersion()
	})
	if err != nil {
		return err
	}
	return c.socket.SetReadDeadline(time.Time{})
}

// initiateHandshake performs the dialing side of the handshake.
func (c *peerConnection) initiateHandshake(userAgent string) error {
	if err := c.sendVersion(userAgent, 0); err != nil {
		return err
	}
	return c.completeHandshake(func() error { return nil })
}

func formatNodeUserAgent(index int) string { return fmt.Sprintf("%s(%d)/", nodeUserAgent, index) }

// parseUserAgent takes a peer's name from the last BIP 14 comment of userAgent.
func parseUserAgent(userAgent string) peerIdentity {
	start := strings.LastIndexByte(userAgent, '(')
	if start < 0 {
		return peerIdentity{}
	}
	name, _, _ := strings.Cut(userAgent[start+1:], ")")
	if index, err := strconv.ParseUint(name, 10, 16); err == nil && userAgent[:start] == nodeUserAgent {
		return peerIdentity{isNode: true, nodeIndex: int(index)}
	}
	return peerIdentity{observerName: name}
}

// rawBlockMessage sends a stored block without decoding it.
type rawBlockMessage struct {
	wire.MsgBlock
	raw []byte
}

func (m *rawBlockMessage) BtcEncode(writer io.Writer, _ uint32, _ wire.MessageEncoding) error {
	_, err := writer.Write(m.raw)
	return err
}
