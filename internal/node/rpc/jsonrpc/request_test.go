package jsonrpc

import (
	"bytes"
	"context"
	"encoding/json"
	"net/netip"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/testtools/costtest"
)

// expectedReplies omits the version, and shortens each error to its code.
var expectedReplies = map[string]string{
	`{"jsonrpc":"2.0","id":1,"method":"test_add","params":[1,2]}`:      `{"id":1,"result":3}`,
	`{"jsonrpc":"2.0","id":"a","method":"test_add","params":[1,null]}`: `{"id":"a","result":1}`,
	`{"jsonrpc":"2.0","id":null,"method":"test_add","params":[1]}`:     `{"id":null,"result":1}`,
	`{"jsonrpc":"2.0","method":"test_add","params":[1]}`:               ``,
	`{"jsonrpc":"2.0","id":1,"method":"test_add"}`:                     `{"id":1,"error":-32602}`,
	`{"jsonrpc":"2.0","id":1,"method":"test_add","params":[null]}`:     `{"id":1,"error":-32602}`,
	`{"jsonrpc":"2.0","id":1,"method":"test_add","params":[1,2,3]}`:    `{"id":1,"error":-32602}`,
	`{"jsonrpc":"2.0","id":1,"method":"test_add","params":["1"]}`:      `{"id":1,"error":-32602}`,
	`{"jsonrpc":"2.0","id":1,"method":"test_add","params":{}}`:         `{"id":1,"error":-32602}`,
	`{"jsonrpc":"2.0","id":1,"method":"test_panic","params":null}`:     `{"id":1,"error":-32603}`,
	`{"jsonrpc":"2.0","id":1,"method":"test_unknown"}`:                 `{"id":1,"error":-32601}`,
	`{"jsonrpc":"2.0","id":[],"method":"test_add"}`:                    `{"id":null,"error":-32600}`,
	`{"id":1,"method":"test_add"}`:                                     `{"id":1,"error":-32600}`,
	`null`:                                                             `{"id":null,"error":-32600}`,
	`[]`:                                                               `{"id":null,"error":-32600}`,
	`[{]`:                                                              `{"id":null,"error":-32700}`,
	``:                                                                 `{"id":null,"error":-32700}`,
	`[{"jsonrpc":"2.0","method":"test_add"}]`:                          ``,
	"\r\n" + `[0,null,{"jsonrpc":"2.0","method":"test_add"},{"jsonrpc":"2.0","id":2,"method":"test_add","params":[5]}]`: `[{"id":null,"error":-32600},{"id":null,"error":-32600},{"id":2,"result":5}]`,
}

func (s *testServer) answerText(text []byte) ([]byte, error) {
	m := s.newMessage(context.Background(), s.clients.NewClient(netip.Addr{}), nil)
	defer m.releaseResources()
	reply, err := m.answerBody(bytes.NewReader(text), nil)
	return bytes.Join(reply, nil), err
}

func TestRepliesFollowTheSpecification(t *testing.T) {
	server := newTestServer(t)
	details := regexp.MustCompile(`"jsonrpc":"2.0",|\n|\{"code":(-\d+),"message":".*?"\}`)
	for text, expected := range expectedReplies {
		reply, err := server.answerText([]byte(text))
		require.NoError(t, err)
		require.Equal(t, expected, details.ReplaceAllString(string(reply), "$1"), text)
	}
}

func TestBatchStopsAtItsReplyLimit(t *testing.T) {
	largeCall := formatCall("test_repeat", maxBatchReplyBytes/2)
	reply, err := newTestServer(t).answerText([]byte("[" + strings.Repeat(largeCall+",", 4) + largeCall + "]"))
	require.NoError(t, err)
	require.Equal(t, 2, bytes.Count(reply, []byte(`"result"`)))
	require.Equal(t, 3, bytes.Count(reply, []byte(`"code":-32003`)))
}

func FuzzAnswerText(f *testing.F) {
	for text := range expectedReplies {
		f.Add([]byte(text))
	}
	f.Add([]byte("[" + strings.Repeat("0,", MaxRequestBytes/2-2) + "0]"))
	f.Add([]byte("[" + strings.Repeat("0,", maxRequestValues-1) + "0]"))
	f.Add([]byte(formatCall("test_add", make([]int, maxRequestValues-4)...)))
	f.Add([]byte(formatCall(strings.Repeat("<", 1<<20))))
	f.Fuzz(func(t *testing.T, text []byte) {
		server := newTestServer(t)
		for _, name := range []string{"test_repeat", "test_block", "test_wait"} {
			server.methods.Delete(name)
		}
		// An invalid batch element costs an error message.
		valueCount := min(countValues(text), maxRequestValues)
		limit := costtest.Limit{BaseBytes: uint64(512<<10 + valueOverheadBytes*valueCount + 2048*min(valueCount, MaxBatchLength)), BytesPerInputByte: 10}
		var reply []byte
		_ = limit.Check(t, len(text), func() (err error) {
			reply, err = server.answerText(text)
			return err
		})
		require.True(t, len(reply) == 0 || json.Valid(reply), "%s", reply)
		require.LessOrEqual(t, len(reply), 8*maxEchoedBytes*min(valueCount, MaxBatchLength))
		require.Zero(t, server.GetMemoryUsage())
	})
}

func formatNestedCall(depth int) string {
	return strings.Replace(formatCall("test_add", 7), "7", strings.Repeat("[", depth)+strings.Repeat("]", depth), 1)
}

func TestArgumentAboveTheDepthLimitIsNotDecoded(t *testing.T) {
	for depth, expected := range map[int]string{maxArgumentDepth: "json: cannot unmarshal", maxArgumentDepth + 1: "its nesting depth exceeds"} {
		reply, err := newTestServer(t).answerText([]byte(formatNestedCall(depth)))
		require.NoError(t, err)
		require.Contains(t, string(reply), `"id":1,"error":{"code":-32602,"message":"invalid argument 0: `+expected)
	}
}

func FuzzExceedsDepth(f *testing.F) {
	for _, text := range []string{`1`, `[[],{},[]]`, `{"a":[{}]}`, `["[[[\"{{"]`, `["\\",["]]",[]]]`} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if !json.Valid(text) {
			return
		}
		decoder, depth, expectedDepth := json.NewDecoder(bytes.NewReader(text)), 0, 0
		decoder.UseNumber()
		for token, err := decoder.Token(); err == nil; token, err = decoder.Token() {
			switch token {
			case json.Delim('['), json.Delim('{'):
				depth++
			case json.Delim(']'), json.Delim('}'):
				depth--
			}
			expectedDepth = max(expectedDepth, depth)
		}
		require.False(t, exceedsDepth(text, expectedDepth))
		require.True(t, exceedsDepth(text, expectedDepth-1))
	})
}
