package p2p

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
)

// measureReadTime returns the fake time in which validator 1 gets count copies of f through a new priority link.
func measureReadTime(t *testing.T, mesh *Mesh, f frame, count int) time.Duration {
	stream, startTime := bytes.Repeat(encodeFrames(t, f), count), time.Now()
	require.ErrorIs(t, newTestLink(t, mesh, lanePriority, bytes.NewReader(stream), io.Discard).readFrames(), io.EOF)
	return time.Since(startTime)
}

func TestFrameAndByteRatesAreLimitedAcrossLinks(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 2)
	synctest.Test(t, func(t *testing.T) {
		mesh, keepalive := newTestMesh(t, fixture), newFrame(frameKeepalive, 0, 0, nil)
		require.Zero(t, measureReadTime(t, mesh, keepalive, 4096))
		require.InDelta(t, 2, measureReadTime(t, mesh, keepalive, 2*4096).Seconds(), 0.01)
		require.InDelta(t, 1.5, measureReadTime(t, mesh, newFrame(frameMessage, 200, 0, make([]byte, 12<<20)), 1).Seconds(), 0.01)
	})
}

func TestInvalidMessagesHaveABoundedRateAndLogText(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 2)
	synctest.Test(t, func(t *testing.T) {
		var (
			log          bytes.Buffer
			channel      *Channel
			handledCount int
		)
		mesh, cause := newTestMesh(t, fixture), errors.New(strings.Repeat("x", 1<<20))
		mesh.config.Logger = slog.New(slog.NewTextHandler(&log, nil))
		channel = mesh.OpenChannel(ChannelConfig{ID: ChannelClock, Handle: func(from quorum.ValidatorIndex, _ []byte) {
			handledCount++
			channel.ReportInvalid(from, cause)
		}})
		elapsed := measureReadTime(t, mesh, newFrame(frameMessage, ChannelClock, 0, nil), 31*4096)
		require.InDelta(t, 30, elapsed.Seconds(), 0.01)
		require.InDelta(t, invalidMessageBurst+30*invalidMessagesPerSecond, handledCount, 1)
		require.Equal(t, 1, strings.Count(log.String(), "\n"))
		require.Less(t, log.Len(), costtest.MaxErrorBytes)
	})
}

func TestDeclaredLengthAllocatesOnlyAsTheBodyArrives(t *testing.T) {
	body := bytes.Repeat([]byte("1234567"), 1<<20)
	header := frameHeader{bodyBytes: uint32(len(body))}
	for _, receivedBytes := range []int{0, 1, 64 << 10, 256 << 10, len(body) - 1} {
		require.Error(t, costtest.Check(t, receivedBytes, func() error {
			_, err := header.readBody(bytes.NewReader(body[:receivedBytes]), MaxFrameBytes)
			return err
		}))
	}
	received, err := header.readBody(bytes.NewReader(body), MaxFrameBytes)
	require.NoError(t, err)
	require.True(t, bytes.Equal(body, received))
}

func TestOversizedMessageIsNotSent(t *testing.T) {
	mesh := newTestMesh(t, protocoltest.NewFixture(t, 2))
	mesh.peers[1].attachLink(newTestLink(t, mesh, lanePriority, nil, io.Discard))
	channel := mesh.OpenChannel(ChannelConfig{ID: ChannelClock, MaxMessageBytes: testMaxBytes})
	require.False(t, channel.Send(1, make([]byte, testMaxBytes+1)))
	require.True(t, channel.Send(1, make([]byte, testMaxBytes)))
}

func TestPeerThatReadsNoRepliesIsNotServed(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 2)
	mesh, reply := newTestMesh(t, fixture), make([]byte, maxSendQueueBytes)
	var serveCount atomic.Int64
	mesh.OpenService(ServiceConfig{ID: ChannelHistory, MaxReplyBytes: len(reply), Serve: func(quorum.ValidatorIndex, []byte) ([]byte, error) {
		serveCount.Add(1)
		return reply, nil
	}})
	unread, writer := io.Pipe()
	defer unread.Close()
	link := newTestLink(t, mesh, laneBulk, nil, writer)
	for range 100 {
		require.NoError(t, link.receiveRequest(frameHeader{kind: frameRequest, channel: ChannelHistory}))
		mesh.goroutines.Wait()
	}
	require.EqualValues(t, 1, serveCount.Load())
}

func TestOccasionalRequestPrecedesThoseOfBusyPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const busyPeerCount, serveTime = 49, time.Second
		slots := newFairSlots(maxConcurrentServes)
		ctx, cancel := context.WithCancel(t.Context())
		var requests sync.WaitGroup
		for index := range quorum.ValidatorIndex(busyPeerCount * maxRequestsPerPeer) {
			requests.Go(func() {
				for ctx.Err() == nil && slots.acquireSlot(ctx, index%busyPeerCount) {
					time.Sleep(serveTime)
					slots.releaseSlot()
				}
			})
		}
		time.Sleep(time.Minute)
		startTime := time.Now()
		require.True(t, slots.acquireSlot(ctx, busyPeerCount))
		waitTime := time.Since(startTime)
		slots.releaseSlot()
		cancel()
		requests.Wait()
		require.LessOrEqual(t, waitTime, serveTime)
		require.Equal(t, maxConcurrentServes, slots.freeCount)
		require.Empty(t, slots.waiters)
	})
}

func TestQueuedInvalidMessagesDelayARepairedPeerForUnderASecond(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 2)
	for lane := range laneCount {
		synctest.Test(t, func(t *testing.T) {
			var (
				channel    *Channel
				validCount int
			)
			mesh, startTime := newTestMesh(t, fixture), time.Now()
			channel = mesh.OpenChannel(ChannelConfig{ID: ChannelClock, MaxMessageBytes: 1, Bulk: lane == laneBulk, Handle: func(from quorum.ValidatorIndex, message []byte) {
				if len(message) == 0 {
					channel.ReportInvalid(from, errors.New("invalid message"))
				} else {
					validCount++
				}
			}})
			defer channel.closeQueues()
			receiveMessages := func(body []byte, count int) {
				stream := bytes.Repeat(encodeFrames(t, newFrame(frameMessage, ChannelClock, 0, body)), count)
				require.ErrorIs(t, newTestLink(t, mesh, lane, bytes.NewReader(stream), io.Discard).readFrames(), io.EOF)
				synctest.Wait()
			}
			receiveMessages(nil, 1000)
			time.Sleep(time.Second / invalidMessagesPerSecond)
			receiveMessages([]byte{1}, 1)
			require.Equal(t, 1, validCount, "%s lane", lane)
			require.Less(t, time.Since(startTime), time.Second, "%s lane", lane)
		})
	}
}

func TestLargeMessageMayFollowOneThatIsBeingHandled(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 2)
	synctest.Test(t, func(t *testing.T) {
		mesh, handledCount := newTestMesh(t, fixture), 0
		channel := mesh.OpenChannel(ChannelConfig{ID: ChannelConsensusSync, MaxMessageBytes: maxReceiveQueueBytes, Bulk: true, Handle: func(quorum.ValidatorIndex, []byte) {
			time.Sleep(time.Second)
			handledCount++
		}})
		stream := encodeFrames(t, newFrame(frameMessage, ChannelConsensusSync, 0, make([]byte, maxReceiveQueueBytes)))
		for range 3 {
			require.ErrorIs(t, newTestLink(t, mesh, laneBulk, bytes.NewReader(stream), io.Discard).readFrames(), io.EOF)
			synctest.Wait()
		}
		time.Sleep(time.Minute)
		channel.closeQueues()
		require.Equal(t, 2, handledCount)
	})
}

func TestBulkLinkIsThrottledOnlyWhileItsPeerFloodsInvalidMessages(t *testing.T) {
	const frameCount = 10
	fixture := protocoltest.NewFixture(t, 2)
	synctest.Test(t, func(t *testing.T) {
		mesh := newTestMesh(t, fixture)
		channel := mesh.OpenChannel(ChannelConfig{ID: ChannelClock})
		stream := bytes.Repeat(encodeFrames(t, newFrame(frameMessage, ChannelConsensusSync, 0, make([]byte, throttledBytesPerSecond))), frameCount)
		measureBulkReadTime := func(invalidCount int) time.Duration {
			for range invalidCount {
				channel.ReportInvalid(1, errors.New("invalid message"))
			}
			startTime := time.Now()
			require.ErrorIs(t, newTestLink(t, mesh, laneBulk, bytes.NewReader(stream), io.Discard).readFrames(), io.EOF)
			return time.Since(startTime)
		}
		require.Zero(t, measureBulkReadTime(invalidMessageBurst))
		require.InDelta(t, throttleDuration.Seconds(), measureBulkReadTime(1).Seconds(), 0.2)
		require.Zero(t, measureBulkReadTime(0))
	})
}
