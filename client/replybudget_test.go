package client

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

// endlessTransport answers every request with a body that never ends.
type endlessTransport struct{}

func (t endlessTransport) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{Body: io.NopCloser(t)}, nil
}

func (endlessTransport) Read(buffer []byte) (int, error) { return len(buffer), nil }

func TestOpenRepliesOfANodeShareOneLimit(t *testing.T) {
	limiter := &replyLimiter{next: endlessTransport{}}
	readReply := func(byteCount int64) (io.Closer, error) {
		response, err := limiter.RoundTrip(nil)
		require.NoError(t, err)
		_, err = io.CopyN(io.Discard, response.Body, byteCount)
		return response.Body, err
	}
	first, err := readReply(maxReplyBytes * 3 / 4)
	require.NoError(t, err)
	second, err := readReply(maxReplyBytes * 3 / 4)
	require.ErrorIs(t, err, errReplyTooLarge)
	_, err = readReply(smallReplyBytes)
	require.NoError(t, err)

	require.NoError(t, first.Close())
	require.NoError(t, second.Close())
	_, err = readReply(maxReplyBytes)
	require.NoError(t, err)
}
