package p2p

import (
	"bytes"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// recordingConn keeps the argument of each Write.
type recordingConn struct {
	net.Conn
	writes [][]byte
}

func (*recordingConn) SetWriteDeadline(time.Time) error { return nil }

func (c *recordingConn) Write(buffer []byte) (int, error) {
	c.writes = append(c.writes, slices.Clone(buffer))
	return len(buffer), nil
}

func TestCoalescedRecordsTakeOneWriteForEachSocketBuffer(t *testing.T) {
	recorder := new(recordingConn)
	socket := &socketConn{Conn: recorder}
	var records [][]byte
	writeRecords := func(count int) error {
		for range count {
			records = append(records, bytes.Repeat([]byte{byte(len(records))}, writeBufferBytes))
			if _, err := socket.Write(records[len(records)-1]); err != nil {
				return err
			}
		}
		return nil
	}
	require.NoError(t, socket.coalesceWrites(func() error { return writeRecords(7) }))
	require.NoError(t, writeRecords(1))
	require.Equal(t, [][]byte{slices.Concat(records[:4]...), slices.Concat(records[4:7]...), records[7]}, recorder.writes)
}
