package hostile

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/gorilla/websocket"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

// RequestKind names the resource of a node that an RPC client tries to exhaust.
type RequestKind string

// The values of RequestKind.
const (
	// OversizedBatches are 5 MB arrays of zeros.
	OversizedBatches RequestKind = "oversized_batches"
	// BlockReceipts requests all receipts of the latest block.
	BlockReceipts RequestKind = "block_receipts"
	// HeavyCalls run CostlyCode with the gas limit of a call.
	HeavyCalls RequestKind = "heavy_calls"
	// UnreadReplies are calls with a reply of 4 MB, which the client never reads.
	UnreadReplies RequestKind = "unread_replies"
	// Subscriptions requests subscriptionCount subscriptions on one WebSocket.
	Subscriptions RequestKind = "subscriptions"
)

// RequestKinds lists every RequestKind.
var RequestKinds = []RequestKind{OversizedBatches, BlockReceipts, HeavyCalls, UnreadReplies, Subscriptions}

const (
	// requestInterval keeps refused requests from occupying the cores that the nodes share with this process.
	requestInterval = time.Second
	// unreadDuration is the time for which a connection holds one reply.
	unreadDuration    = 15 * time.Second
	unreadBufferBytes = 4096
	subscriptionCount = 1024
	// replyPrefixBytes reaches the key that tells a result from an error.
	replyPrefixBytes = 64
)

// buildBody returns the JSON of a request of kind k.
func (k RequestKind) buildBody() []byte {
	const format = `{"jsonrpc":"2.0","id":1,"method":%q,"params":[%s]}`
	switch k {
	case OversizedBatches:
		return []byte("[" + strings.Repeat("0,", 2_500_000) + "0]")
	case BlockReceipts:
		return fmt.Appendf(nil, format, "eth_getBlockReceipts", `"latest"`)
	case HeavyCalls:
		return fmt.Appendf(nil, format, "eth_call", fmt.Sprintf(`{"data":"%#x"}`, costlyCode))
	case UnreadReplies: // The code returns 2,000,000 bytes.
		return fmt.Appendf(nil, format, "eth_call", fmt.Sprintf(`{"to":"0x%040[1]x"},"latest",{"0x%040[1]x":{"code":"0x621e84805ff3"}}`, 1<<32))
	default:
		return fmt.Appendf(nil, format, "eth_subscribe", `"newHeads"`)
	}
}

// SendRequests keeps connectionCount connections to each of urls busy with requests of kind, until ctx ends.
func (s *Source) SendRequests(ctx context.Context, urls []string, kind RequestKind, connectionCount int) {
	body, send := kind.buildBody(), s.postRequest
	switch kind {
	case UnreadReplies:
		send = s.holdReply
	case Subscriptions:
		send = s.holdSubscriptions
	}
	var connections sync.WaitGroup
	for _, url := range slices.Repeat(urls, connectionCount) {
		connections.Go(func() { repeatUntilDone(ctx, requestInterval, func() { send(ctx, url, body) }) })
	}
	connections.Wait()
}

func isResult(reply []byte) bool { return bytes.Contains(reply, []byte(`"result"`)) }

func newPost(ctx context.Context, url string, body []byte) *http.Request {
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body)) // The run has formatted url.
	request.Header.Set("Content-Type", "application/json")
	return request
}

func (s *Source) postRequest(ctx context.Context, url string, body []byte) {
	response, err := s.client.Do(newPost(ctx, url, body))
	if errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET) { // The node did not read the whole body.
		s.countReply(false)
	}
	if err != nil {
		return
	}
	defer response.Body.Close()
	prefix, _ := io.ReadAll(io.LimitReader(response.Body, replyPrefixBytes))
	_, err = io.Copy(io.Discard, response.Body)
	s.countReply(err == nil && isResult(prefix))
}

func (s *Source) holdReply(ctx context.Context, url string, body []byte) {
	request := newPost(ctx, url, body)
	connection, err := s.dialNode(ctx, "tcp", request.Host)
	if err != nil {
		return
	}
	defer connection.Close()
	if errors.Join(connection.(*net.TCPConn).SetReadBuffer(unreadBufferBytes), request.Write(connection)) == nil {
		s.SentCount.Add(1)
		concurrency.Sleep(ctx, unreadDuration)
	}
}

func (s *Source) holdSubscriptions(ctx context.Context, url string, body []byte) {
	dialer := websocket.Dialer{NetDialContext: s.dialNode}
	connection, response, err := dialer.DialContext(ctx, strings.Replace(url, "http", "ws", 1), nil)
	if err != nil {
		return
	}
	defer response.Body.Close()
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		for range subscriptionCount {
			_ = connection.WriteMessage(websocket.TextMessage, body) // A failure also ends the reads.
		}
	})
	for {
		_, message, err := connection.ReadMessage()
		if err != nil {
			return
		}
		if !bytes.Contains(message, []byte("eth_subscription")) {
			s.countReply(isResult(message))
		}
	}
}
