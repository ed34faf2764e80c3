package jsonrpc

import "time"

// The memory budget has four parts, so that the exhaustion of one leaves the others usable.
const (
	// connectionBudgetBytes holds the connections and their HTTP headers: about 19,000 connections.
	connectionBudgetBytes = 384 << 20
	// waitingBudgetBytes holds the first maxWaitingBytes of each message whose method has called BeginWait:
	// about 32,000 submissions, or ten seconds without a block at 3,000 transactions a second.
	waitingBudgetBytes = 384 << 20
	maxWaitingBytes    = 32 << 10
	// messageBudgetBytes holds all other requests, replies and notifications.
	messageBudgetBytes = 256 << 20
	// writeBufferBudgetBytes holds the buffers that join small writes. Without one, a reply needs more system calls.
	writeBufferBudgetBytes = 32 << 20
	// BudgetBytes is the sum of the parts.
	BudgetBytes = connectionBudgetBytes + waitingBudgetBytes + messageBudgetBytes + writeBufferBudgetBytes

	// In an exhausted part, these are revoked first: a connection without traffic, a method that waits, and
	// a message that the client is slow to send or to read.
	connectionIdleTimeout = 10 * time.Second
	waitingIdleTimeout    = 2 * time.Second
	transferIdleTimeout   = time.Second
)

// Estimates of the memory that is not a message's own bytes.
const (
	// connectionOverheadBytes and messageOverheadBytes are mostly goroutine stacks and I/O buffers.
	connectionOverheadBytes = 20 << 10
	messageOverheadBytes    = 10 << 10
	// ordinaryHeaderBytes is the part of connectionOverheadBytes that holds a decoded HTTP header of about 20 lines.
	ordinaryHeaderBytes = 4 << 10
	// valueOverheadBytes is the size of a decoded JSON value or HTTP header line.
	valueOverheadBytes = 160
	// elementOverheadBytes is the size of a call in a batch, with its error.
	elementOverheadBytes = 256
	// decodingCopyCount counts a request's text, its batch elements, their parameters and the decoded values.
	decodingCopyCount = 4
	// pageOverheadBytes is the memory of a handler behind LimitHandler.
	pageOverheadBytes = 256 << 10
)

// Estimates of the CPU time that the transport uses outside the workers.
const (
	// transferCost is a system call and the scheduling of its goroutine.
	transferCost = 20 * time.Microsecond
	// messageCost is the goroutine of a message, with its stack, contexts, timers and leases.
	messageCost = 30 * time.Microsecond
	// elementCost is the decoding of a call in a batch, and the encoding of its refusal.
	elementCost = 3 * time.Microsecond
	// callCost is the dispatch of one call, and valueCost the decoding of one JSON value.
	callCost  = 10 * time.Microsecond
	valueCost = 500 * time.Nanosecond
	// receivedByteCost includes the decoding of a byte, and sentByteCost its encoding.
	receivedByteCost = 20 * time.Nanosecond
	sentByteCost     = 2 * time.Nanosecond
)

// Limits of one message.
const (
	// MaxRequestBytes, MaxBatchLength and maxBatchReplyBytes are go-ethereum's defaults.
	MaxRequestBytes    = 5 << 20
	MaxBatchLength     = 1000
	maxBatchReplyBytes = 25_000_000
	// maxRequestValues bounds the commas of a request. MaxRequestBytes of outpoints have 122,000.
	maxRequestValues = 150_000
	// maxArgumentDepth bounds the nested arrays and objects of an argument, and so the stack of its recursive decoder.
	maxArgumentDepth = 32
	// maxEchoedBytes bounds an id, and the text of an error that may quote the request.
	maxEchoedBytes = 512
	// A message of up to smallMessageBytes may use the connections' part of the budget, so that a refusal can carry the request's id.
	smallMessageBytes = 16 << 10
	// maxInlineDecodingBytes covers the largest transaction in hex, so that no submission waits for a worker.
	maxInlineDecodingBytes = 260 << 10
)

// Limits of one connection.
const (
	maxHeaderBytes = 16 << 10
	// maxWebSocketRequests bounds the messages of a WebSocket that have neither called BeginWait nor been
	// answered. At the limit, its further messages are not read.
	maxWebSocketRequests = 32
	// maxWebSocketNetworkWaits bounds the further messages that are in RunNetworkWait: 2,500 reads a second that each wait 400 ms.
	maxWebSocketNetworkWaits = 1024
	// A connection is closed unless it accepts writeChunkBytes in writeTimeout. The kernel holds about as
	// many unsent bytes.
	writeChunkBytes = 256 << 10
	writeTimeout    = 10 * time.Second

	// smallWriteBufferBytes holds smallMessageBytes with their HTTP header or their frames.
	smallWriteBufferBytes = smallMessageBytes + 1<<10
	// readChunkBytes bounds one charge for received bytes, and so the delay that it causes for other clients.
	readChunkBytes = 64 << 10

	httpReadTimeout = 30 * time.Second
	httpIdleTimeout = 2 * time.Minute
	// pingInterval keeps proxies from closing a quiet WebSocket. TCP detects a dead peer.
	pingInterval = 30 * time.Second
	// shutdownTimeout is the time in which clients may read their last replies.
	shutdownTimeout = time.Second
)
