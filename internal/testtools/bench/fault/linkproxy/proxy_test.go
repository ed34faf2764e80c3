package linkproxy

import (
	"crypto/rand"
	"io"
	"net"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// connectThroughProxy returns the last of routeCount routes, and both ends of a connection through it.
func connectThroughProxy(t *testing.T, routeCount int) (route *Route, dialer, target net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	proxy := New()
	t.Cleanup(proxy.Close)
	for range routeCount {
		route, err = proxy.AddRoute(listener.Addr().String())
		require.NoError(t, err)
	}
	dialer, err = net.Dial("tcp", route.Address)
	require.NoError(t, err)
	target, err = listener.Accept()
	require.NoError(t, err)
	for _, connection := range []net.Conn{dialer, target} {
		require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
		t.Cleanup(func() { _ = connection.Close() })
	}
	return route, dialer, target
}

func transferBytes(t *testing.T, sender, receiver net.Conn, byteCount int) time.Duration {
	sent, received, startTime := make([]byte, byteCount), make([]byte, byteCount), time.Now()
	_, _ = rand.Read(sent)
	go func() { _, _ = sender.Write(sent) }()
	_, err := io.ReadFull(receiver, received)
	require.NoError(t, err)
	require.Equal(t, sent, received)
	return time.Since(startTime)
}

func TestBlockedDirectionHoldsDataAndCloseUntilItIsRepaired(t *testing.T) {
	route, dialer, target := connectThroughProxy(t, 1)
	cut := &Impairment{Blocked: true}
	route.Outbound.AddImpairment(cut)
	_, err := dialer.Write([]byte("held"))
	require.NoError(t, err)
	transferBytes(t, target, dialer, 10)
	require.NoError(t, dialer.Close())
	require.NoError(t, target.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
	_, err = target.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Eventually(t, func() bool { return cut.CountImpairedBytes() == 4 }, time.Minute, time.Millisecond)

	route.Outbound.RemoveImpairment(cut)
	require.NoError(t, target.SetReadDeadline(time.Now().Add(time.Minute)))
	received, err := io.ReadAll(target)
	require.NoError(t, err)
	require.Equal(t, "held", string(received))
}

func TestDelaysAddAndKeepTheOrderOfData(t *testing.T) {
	const delay = 40 * time.Millisecond
	route, dialer, target := connectThroughProxy(t, 1)
	route.Inbound.AddImpairment(&Impairment{Delay: delay})
	route.Inbound.AddImpairment(&Impairment{Delay: delay, Jitter: delay})
	require.GreaterOrEqual(t, transferBytes(t, target, dialer, 1), 2*delay)
	transferBytes(t, target, dialer, 2*maxQueuedChunks*maxChunkBytes)

	route.Outbound.AddImpairment(&Impairment{Loss: 0.1})
	require.GreaterOrEqual(t, transferBytes(t, dialer, target, 1000*segmentBytes), retransmissionTimeout)
}

func TestCloseEndsABlockedConnectionOnASecondLoopbackAddress(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has more than one loopback address by default")
	}
	route, dialer, target := connectThroughProxy(t, maxPortCount+1)
	require.Contains(t, route.Address, "127.0.0.2:")
	transferBytes(t, dialer, target, 1)
	route.Outbound.AddImpairment(&Impairment{Blocked: true})
	route.Inbound.AddImpairment(&Impairment{Blocked: true})
}

func TestWriteToAClosedPeerFailsWhileItsDataIsStillQueued(t *testing.T) {
	route, dialer, target := connectThroughProxy(t, 1)
	route.Inbound.AddImpairment(&Impairment{Delay: time.Hour})
	require.NoError(t, target.Close())
	require.Eventually(t, func() bool {
		_, err := dialer.Write([]byte{0})
		return err != nil
	}, 30*time.Second, time.Millisecond)
}
