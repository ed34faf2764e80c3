package client

import (
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
)

// smallReplyBytes is the part of each reply that replyLimiter does not count, so that large replies fail no receipt of the usual size.
const smallReplyBytes = 32 << 10

var errReplyTooLarge = fmt.Errorf("the open replies of the node exceed %d bytes", maxReplyBytes)

// replyLimiter fails the read of a response body once all open bodies together exceed maxReplyBytes.
type replyLimiter struct {
	next      http.RoundTripper
	openBytes atomic.Int64
}

func (l *replyLimiter) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := l.next.RoundTrip(request)
	if err == nil {
		response.Body = &limitedBody{ReadCloser: response.Body, limiter: l}
	}
	return response, err
}

// limitedBody is not safe for concurrent use.
type limitedBody struct {
	io.ReadCloser
	limiter *replyLimiter
	// countedBytes is the part of readBytes that is in limiter.openBytes.
	readBytes, countedBytes int64
}

func (b *limitedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	b.readBytes += int64(count)
	if increase := b.readBytes - smallReplyBytes - b.countedBytes; increase > 0 {
		b.countedBytes += increase
		if b.limiter.openBytes.Add(increase) > maxReplyBytes {
			return count, errReplyTooLarge
		}
	}
	return count, err
}

func (b *limitedBody) Close() error {
	b.limiter.openBytes.Add(-b.countedBytes)
	b.countedBytes = 0
	return b.ReadCloser.Close()
}
