package rpc

import (
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCoalescedWritesArriveInOrderBeforeTheClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, remote := net.Pipe()
		connection := newCoalescingConn(local)
		waitForData := startCall(func() ([]byte, error) { return io.ReadAll(remote) })
		var expected []byte
		for index := range 200 {
			data := append(make([]byte, maxUnsentBytes/50), byte(index))
			require.NoError(t, getError(connection.Write(data)))
			expected = append(expected, data...)
		}
		require.NoError(t, connection.Close())
		require.Equal(t, expected, mustSucceed(waitForData())(t))
	})
}

func TestClientThatReadsNoRepliesSendsNoMoreRequestsAndIsDisconnected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, remote := net.Pipe()
		connection := newCoalescingConn(local)
		require.NoError(t, getError(connection.Write([]byte("reply"))))
		time.Sleep(maxFlushStall)
		go func() { _, _ = remote.Write([]byte("request")) }()
		require.ErrorIs(t, getError(connection.Read(make([]byte, 7))), io.ErrClosedPipe)
		require.ErrorIs(t, getError(connection.Write(nil)), os.ErrDeadlineExceeded)
	})
}
