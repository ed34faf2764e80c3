package peers

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
)

var testParams = &chaincfg.RegressionNetParams

// streamSocket is a connection that delivers a fixed stream.
type streamSocket struct {
	net.Conn
	stream io.Reader
}

func (s streamSocket) Read(buffer []byte) (int, error) { return s.stream.Read(buffer) }
func (streamSocket) SetReadDeadline(time.Time) error   { return nil }

// harness is a session, without goroutines, and its Handler.
type harness struct {
	*Set
	session     *session
	stream      bytes.Reader
	tree        *headertree.Tree
	lastHeader  *headertree.Node
	answerCount int
}

func newHarness(t *testing.T) *harness {
	h := &harness{tree: headertree.New(testParams)}
	h.lastHeader = h.tree.Genesis()
	var err error
	h.Set, err = NewSet(Config{Params: testParams, Addresses: []string{"peer.invalid:8333"}, Handler: h})
	require.NoError(t, err)
	h.peers[0].status = Status{RelaysTransactions: true}
	h.session = h.newSession(newConnection(streamSocket{stream: &h.stream}, h.peers[0], testParams.Net))
	h.session.connection.version = &wire.MsgVersion{UserAgent: "/Satoshi:29.0.0/"}
	h.session.setConnection(h.session.connection)
	h.session.pollHeaders()
	return h
}

// receiveStream returns io.EOF if the session accepts all of stream.
func (h *harness) receiveStream(stream []byte) error {
	h.stream.Reset(stream)
	return h.session.receiveMessages(context.Background())
}

func (*harness) SetConnected(ID, bool)                     {}
func (*harness) ConfirmTip(ID, *headertree.Node)           {}
func (h *harness) GetLocatorStart(ID) *headertree.Node     { return h.lastHeader }
func (h *harness) HandleBlock(context.Context, ID, []byte) { h.answerCount++ }
func (h *harness) HandleNotFound(ID, chainhash.Hash)       { h.answerCount++ }

func (h *harness) HandleHeaders(_ ID, headers []wire.BlockHeader) error {
	nodes, err := h.tree.AddHeaders(headers)
	if len(nodes) > 0 {
		h.lastHeader = nodes[len(nodes)-1]
	}
	return err
}

func encodePayload(t testing.TB, message wire.Message) []byte {
	var payload bytes.Buffer
	require.NoError(t, message.BtcEncode(&payload, wire.ProtocolVersion, wire.BaseEncoding))
	return payload.Bytes()
}

func encodeFrame(command string, payload []byte) []byte {
	header := make([]byte, wire.MessageHeaderSize)
	binary.LittleEndian.PutUint32(header, uint32(testParams.Net))
	copy(header[4:16], command)
	binary.LittleEndian.PutUint32(header[16:], uint32(len(payload)))
	copy(header[20:], chainhash.DoubleHashB(payload))
	return append(header, payload...)
}

func (h *harness) receiveMessages(t *testing.T, messages ...wire.Message) {
	for _, message := range messages {
		require.Equal(t, io.EOF, h.receiveStream(encodeFrame(message.Command(), encodePayload(t, message))))
	}
}

func mineHeadersMessage(headerCount int) *wire.MsgHeaders {
	chain, message := bitcointest.NewChain(10), new(wire.MsgHeaders)
	for _, header := range chain.MineEmptyBlocks(chain.Genesis, headerCount).ListHeadersAbove(0) {
		message.Headers = append(message.Headers, &header)
	}
	return message
}

// FuzzSession delivers one well-framed message, and then trailer as it is.
func FuzzSession(f *testing.F) {
	inventory := slices.Repeat([]*wire.InvVect{{Type: wire.InvTypeBlock}}, 4000)
	for _, message := range []wire.Message{
		wire.NewMsgVersion(&wire.NetAddress{}, &wire.NetAddress{}, 1, -1), wire.NewMsgPing(1), wire.NewMsgPong(1), wire.NewMsgFeeFilter(-1),
		mineHeadersMessage(0), mineHeadersMessage(2), mineHeadersMessage(wire.MaxBlockHeadersPerMsg),
		&wire.MsgHeaders{Headers: []*wire.BlockHeader{{PrevBlock: *testParams.GenesisHash, Timestamp: time.Unix(1, 0), Bits: 0xff7fffff}}},
		&wire.MsgInv{InvList: inventory}, &wire.MsgNotFound{InvList: inventory}, &wire.MsgGetData{InvList: inventory},
		&wire.MsgGetData{InvList: slices.Repeat([]*wire.InvVect{{Type: wire.InvTypeWitnessTx}}, 4000)}, testParams.GenesisBlock,
		wire.NewMsgReject(wire.CmdTx, wire.RejectDust, strings.Repeat("\x1b", 4000)),
		wire.NewMsgReject(wire.CmdTx, wire.RejectDust, strings.Repeat("x", costtest.SeedFieldBytes)),
	} {
		f.Add(message.Command(), encodePayload(f, message), []byte{})
	}
	// These declare many more elements than they hold.
	hugeCount, largeCount := []byte{0xfe, 0, 0, 0, 2}, []byte{0xfd, 0x50, 0xc3}
	f.Add(wire.CmdVersion, append(make([]byte, userAgentOffset), hugeCount...), []byte{})
	f.Add(wire.CmdReject, hugeCount, []byte{})
	f.Add(wire.CmdReject, append([]byte("\x02tx\x01"), hugeCount...), []byte{})
	f.Add(wire.CmdInv, largeCount, []byte{})
	f.Add(wire.CmdGetData, largeCount, []byte{})
	f.Add(wire.CmdTx, []byte{1, 0, 0, 0, 0xfe, 0, 0, 0x0c, 0}, []byte{})
	f.Add(wire.CmdVerAck, []byte{}, encodeFrame(wire.CmdBlock, make([]byte, wire.MaxBlockPayload))[:wire.MessageHeaderSize])

	// A valid header of 81 bytes allocates about 1,500 for its hashes, big integers and tree node.
	limit := costtest.Limit{BaseBytes: 64 << 10, BytesPerInputByte: 32}
	f.Fuzz(func(t *testing.T, command string, payload, trailer []byte) {
		h, stream := newHarness(t), append(encodeFrame(command, payload), trailer...)
		require.NotErrorIs(t, limit.Check(t, len(stream), func() error { return h.receiveStream(stream) }), errLocalFailure)
		require.Zero(t, h.answerCount, "no block was requested")
		require.GreaterOrEqual(t, h.GetMinFeeRate(), int64(0))
		for range len(h.rejections) {
			require.Regexp(t, `^[ -~]{1,300}$`, (<-h.rejections).Reason)
		}
	})
}

func TestEachBlockRequestAdmitsOneAnswer(t *testing.T) {
	h := newHarness(t)
	for range 3 {
		require.True(t, h.RequestBlock(0, chainhash.Hash{}))
	}
	h.receiveMessages(t, testParams.GenesisBlock, &wire.MsgNotFound{InvList: slices.Repeat([]*wire.InvVect{{}}, 100)}, testParams.GenesisBlock)
	require.Equal(t, 3, h.answerCount)
}

func TestRepeatedFullHeadersMessageStartsNoSecondDownload(t *testing.T) {
	h, full := newHarness(t), mineHeadersMessage(wire.MaxBlockHeadersPerMsg)
	h.receiveMessages(t, full)
	sentCount := len(h.session.connection.outgoing)
	h.receiveMessages(t, full, wire.NewMsgPong(1))
	h.session.pollHeaders()
	require.Len(t, h.session.connection.outgoing, sentCount)
}

func TestMinFeeRateFollowsTheFeeFilterOfASyncedPeer(t *testing.T) {
	h := newHarness(t)
	for filter, expected := range map[int64]int64{25_000: 27_501, 9_170_997: 0} {
		h.receiveMessages(t, wire.NewMsgFeeFilter(filter))
		require.Equal(t, expected, h.GetMinFeeRate())
	}
}
