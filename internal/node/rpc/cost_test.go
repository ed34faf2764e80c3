package rpc

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/protocol"
)

// rawClient sends prepared requests and discards the replies, so that it adds little to the server's cost.
type rawClient struct {
	sendRequest func(index int, text []byte) error
	readReply   func(index int) (byteCount int64, err error)
}

func dialRawWebSocket(b *testing.B, address string, _ int) rawClient {
	socket, response, err := websocket.DefaultDialer.Dial("ws://"+address, nil)
	require.NoError(b, err)
	b.Cleanup(func() { _, _ = response.Body.Close(), socket.Close() })
	return rawClient{
		sendRequest: func(_ int, text []byte) error { return socket.WriteMessage(websocket.TextMessage, text) },
		readReply: func(int) (int64, error) {
			_, reader, err := socket.NextReader()
			if err != nil {
				return 0, err
			}
			return io.Copy(io.Discard, reader)
		},
	}
}

func dialRawHTTP(b *testing.B, address string, connectionCount int) rawClient {
	connections, readers := make([]net.Conn, connectionCount), make([]*bufio.Reader, connectionCount)
	for index := range connections {
		connections[index] = mustSucceed(new(net.Dialer).DialContext(b.Context(), "tcp", address))(b)
		readers[index] = bufio.NewReaderSize(connections[index], 16<<10)
		b.Cleanup(func() { _ = connections[index].Close() })
	}
	return rawClient{
		sendRequest: func(index int, text []byte) error {
			_, err := fmt.Fprintf(connections[index], "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", len(text), text)
			return err
		},
		readReply: func(index int) (int64, error) {
			response, err := http.ReadResponse(readers[index], nil)
			if err != nil {
				return 0, err
			}
			defer response.Body.Close()
			return io.Copy(io.Discard, response.Body)
		},
	}
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// refuseAllSends gives the server a pool that is overloaded before each sender recovery.
func refuseAllSends(config *Config) {
	chain := config.Chain
	config.Pool = mempool.New(mempool.Config{Network: config.Network, Now: time.Now}, mempool.Environment{
		Chain: chain, GetState: func(height protocol.Height) (mempool.State, error) { return chain.GetState(height) },
		DecodeSubmitted: func(mempool.Client, []byte, int64) (*execution.Transaction, error) {
			return nil, mempool.ErrOverloaded
		},
	})
}

// BenchmarkSendWithProof reports the CPU time of the process for one request, without signing and execution.
func BenchmarkSendWithProof(b *testing.B) {
	for _, transport := range []struct {
		name string
		dial func(*testing.B, string, int) rawClient
	}{{"ws", dialRawWebSocket}, {"http", dialRawHTTP}} {
		b.Run(transport.name+"/accepted", func(b *testing.B) { measureSends(b, startNode(b), transport.dial, true) })
		b.Run(transport.name+"/refused", func(b *testing.B) { measureSends(b, startNode(b, refuseAllSends), transport.dial, false) })
	}
}

func measureSends(b *testing.B, node *testNode, dial func(*testing.B, string, int) rawClient, areAccepted bool) {
	const blockLength, minProofBytes = 300, 1500
	register, sender := node.deployRegister(), dial(b, node.server.Address(), blockLength)
	var cpuTime time.Duration
	measureStep := func(step func()) {
		b.StartTimer()
		cpuTime -= readCPUTime(b)
		step()
		cpuTime += readCPUTime(b)
		b.StopTimer()
	}
	for b.Loop() {
		b.StopTimer()
		requests := make([][]byte, blockLength)
		for index := range requests {
			raw := node.SignCall(node.Accounts[index%executiontest.AccountCount], register, append(encodeSet(int64(index+1)), make([]byte, 200)...))
			requests[index] = fmt.Appendf(nil, `{"jsonrpc":"2.0","id":%d,"method":"pin_sendRawTransactionWithProof","params":["0x%x"]}`, index, raw)
		}
		measureStep(func() {
			for index, text := range requests {
				require.NoError(b, sender.sendRequest(index, text))
			}
			for areAccepted && node.pool.GetStatus().SubmissionCount < blockLength {
				time.Sleep(time.Millisecond)
			}
		})
		block := node.executeBlock()
		certified := node.signCheckpoint(block.Height(), block.Hash(), node.Network.ValidatorSet.WeakQuorum())
		measureStep(func() {
			node.certified.Store(certified)
			for index := range requests {
				if byteCount := mustSucceed(sender.readReply(index))(b); byteCount >= minProofBytes != areAccepted {
					b.Fatalf("reply %d has %d bytes", index, byteCount)
				}
			}
		})
		b.StartTimer()
	}
	b.ReportMetric(float64(cpuTime)/float64(time.Microsecond)/float64(b.N*blockLength), "cpu-µs/tx")
}
