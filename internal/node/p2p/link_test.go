package p2p

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
)

const testMaxBytes = 8

func encodeFrames(t testing.TB, frames ...frame) []byte {
	var stream bytes.Buffer
	writer := bufio.NewWriter(&stream)
	for _, f := range frames {
		require.NoError(t, writeFrame(writer, f))
	}
	require.NoError(t, writer.Flush())
	return stream.Bytes()
}

func newTestMesh(t *testing.T, fixture *protocoltest.Fixture) *Mesh {
	const unusedAddress = "127.0.0.1:0"
	mesh, err := New(Config{
		Network: fixture.Network, Identity: fixture.Keys[0].Identity, ListenAddress: unusedAddress,
		PeerAddresses: []string{"", unusedAddress}, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	return mesh
}

// newTestLink returns a link to validator 1.
func newTestLink(t *testing.T, mesh *Mesh, lane lane, reader io.Reader, writer io.Writer) *link {
	return mesh.newLink(t.Context(), mesh.peers[1], lane, struct {
		io.Reader
		io.Writer
	}{reader, writer})
}

// frameCostLimit allows for the goroutine and the response that a request of 10 bytes causes.
var frameCostLimit = costtest.Limit{BaseBytes: 256 << 10, BytesPerInputByte: 128}

// readStream feeds stream to a link, and returns the priority messages and the error that ended it.
func readStream(t *testing.T, fixture *protocoltest.Fixture, lane lane, stream []byte) (messages []string, err error) {
	mesh := newTestMesh(t, fixture)
	mesh.OpenChannel(ChannelConfig{ID: ChannelConsensusVote, MaxMessageBytes: MaxFrameBytes, Handle: func(quorum.ValidatorIndex, []byte) {}})
	mesh.OpenChannel(ChannelConfig{ID: ChannelCheckpointVote, MaxMessageBytes: testMaxBytes, Handle: func(_ quorum.ValidatorIndex, message []byte) {
		messages = append(messages, string(message))
	}})
	bulk := mesh.OpenChannel(ChannelConfig{ID: ChannelTransactions, MaxMessageBytes: testMaxBytes, Bulk: true, Handle: func(quorum.ValidatorIndex, []byte) {}})
	defer bulk.closeQueues()
	mesh.OpenService(ServiceConfig{ID: ChannelExternalBlock, MaxRequestBytes: testMaxBytes, Serve: func(quorum.ValidatorIndex, []byte) ([]byte, error) {
		return nil, nil
	}})
	defer mesh.goroutines.Wait()
	link := newTestLink(t, mesh, lane, bytes.NewReader(stream), io.Discard)
	link.requests.addRequest(&openRequest{maxReplyBytes: testMaxBytes, response: make(chan frame, 1)})
	err = frameCostLimit.Check(t, len(stream), link.readFrames)
	return messages, err
}

func TestInvalidHeaderEndsLinkBeforeItsBodyIsRead(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 2)
	for name, header := range map[string]frameHeader{
		"unknown kind":        {kind: frameKindCount},
		"unoffered handover":  {kind: frameHandover, requestID: 1},
		"offer with a body":   {kind: frameOffer, bodyBytes: 1},
		"keepalive with body": {kind: frameKeepalive, bodyBytes: 1},
		"wrong lane":          {kind: frameMessage, channel: ChannelCheckpointVote, bodyBytes: 1},
		"oversized message":   {kind: frameMessage, channel: ChannelTransactions, bodyBytes: testMaxBytes + 1},
		"oversized request":   {kind: frameRequest, channel: ChannelExternalBlock, bodyBytes: testMaxBytes + 1},
		"oversized reply":     {kind: frameReply, requestID: 1, bodyBytes: testMaxBytes + 1},
		"oversized failure":   {kind: frameFailure, requestID: 1, bodyBytes: maxFailureBytes + 1},
		"oversized skip":      {kind: frameMessage, channel: 200, bodyBytes: MaxFrameBytes + 1},
	} {
		_, err := readStream(t, fixture, laneBulk, encodeFrames(t, frame{frameHeader: header}))
		require.ErrorIs(t, err, errkind.ErrInvalid, name)
	}
}

func encodeToleratedFrames(t testing.TB) []byte {
	return encodeFrames(t,
		newFrame(frameMessage, 200, 0, []byte("unknown channel")),
		newFrame(frameRequest, 200, 7, []byte("unknown service")),
		newFrame(frameReply, ChannelExternalBlock, 1, []byte("reply")),
		newFrame(frameReply, ChannelExternalBlock, 1, []byte("repeated reply")),
		newFrame(frameKeepalive, 0, 0, nil),
		newFrame(frameMessage, ChannelCheckpointVote, 0, []byte("12345678")))
}

func TestUnknownChannelsAndUnsolicitedRepliesAreSkipped(t *testing.T) {
	messages, err := readStream(t, protocoltest.NewFixture(t, 2), lanePriority, encodeToleratedFrames(t))
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, []string{"12345678"}, messages)
}

func FuzzReadFrames(f *testing.F) {
	fixture := protocoltest.NewFixture(f, 2)
	f.Add(encodeToleratedFrames(f))
	f.Add(encodeFrames(f, newFrame(frameRequest, ChannelExternalBlock, 1, nil), newFrame(frameMessage, ChannelTransactions, 0, []byte{1})))
	f.Add(encodeFrames(f, frame{frameHeader: frameHeader{kind: frameMessage, channel: ChannelConsensusVote, bodyBytes: MaxFrameBytes}}))
	f.Fuzz(func(t *testing.T, stream []byte) {
		for lane := range laneCount {
			messages, err := readStream(t, fixture, lane, stream)
			require.Error(t, err)
			for _, message := range messages {
				require.LessOrEqual(t, len(message), testMaxBytes)
			}
		}
	})
}

func TestQueueCountsFramesUntilTheyAreConsumed(t *testing.T) {
	release := make(chan struct{})
	queue := frameQueue{maxBytes: 10, consume: func([]frame) { <-release }}
	require.True(t, queue.push(frame{body: make([]byte, 100)}), "a large frame fits an empty queue")
	require.False(t, queue.push(frame{body: []byte{1}}))
	for range maxQueuedFrames - 1 {
		require.True(t, queue.push(frame{}))
	}
	require.False(t, queue.push(frame{}))
	close(release)
	queue.close()
	require.False(t, queue.push(frame{}))
}

func TestRequestTimeoutGrowsWithTheResponsesThatShareTheBandwidth(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 2)
	reply := encodeFrames(t, newFrame(frameReply, ChannelExternalBlock, 1, []byte("reply")))
	for name, test := range map[string]struct {
		arrivedByteCount int
		otherLinkCount   int32
		expectedTimeout  time.Duration
	}{
		"silent peer":   {1, 3, requestTimeout},
		"one slow peer": {len(reply) - 1, 0, requestTimeout},
		"four copies":   {len(reply) - 1, 3, 4 * requestTimeout},
		"many peers":    {len(reply) - 1, 100, maxTimeoutPeriods * requestTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			reader, writer := io.Pipe()
			link := newTestLink(t, newTestMesh(t, fixture), laneBulk, reader, io.Discard)
			link.mesh.receivingLinkCount.Store(test.otherLinkCount)
			go func() { _ = link.readFrames() }()
			time.AfterFunc(time.Second, func() { _, _ = writer.Write(reply[:test.arrivedByteCount]) })
			startTime := time.Now()
			_, err := link.exchangeFrames(t.Context(), ChannelExternalBlock, nil, testMaxBytes, time.Tick(requestTimeout))
			require.NoError(t, writer.Close())
			synctest.Wait()
			require.ErrorIs(t, err, context.DeadlineExceeded, name)
			require.Equal(t, test.expectedTimeout, time.Since(startTime), name)
			require.Equal(t, test.otherLinkCount, link.mesh.receivingLinkCount.Load(), name)
		})
	}
}
