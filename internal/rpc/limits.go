package rpc

import (
	"time"

	"github.com/pinchain/pinchain/internal/process"
)

// Transport limits.
const (
	// maxConnections leaves room for other clients when every waiting send has its own connection.
	maxConnections = 2 * maxWaitingSends
	maxHeaderBytes = 16 << 10
	// maxRequestBytes, maxBatchLength and maxBatchReplyBytes are go-ethereum's defaults.
	maxRequestBytes    = 5 << 20
	maxBatchLength     = 1000
	maxBatchReplyBytes = 25_000_000
	// maxLargeRequestBytes bounds the summed sizes of the HTTP requests in progress that exceed
	// smallRequestBytes. maxConnections bounds the others, so large requests cannot exclude them.
	maxLargeRequestBytes = 256 << 20
	smallRequestBytes    = 8 << 10

	httpReadTimeout = 30 * time.Second
	// httpWriteTimeout includes the time in the handler.
	httpWriteTimeout = maxReceiptTimeout + 30*time.Second
	httpIdleTimeout  = 2 * time.Minute
	// maxUnsentBytes bounds the replies that a WebSocket queues for its next system call. Once a call
	// has taken maxFlushStall, the socket's requests are not read; after flushTimeout it is closed.
	maxUnsentBytes = 256 << 10
	maxFlushStall  = time.Second
	flushTimeout   = 10 * time.Second
	// While a WebSocket has maxWebSocketReads reads in progress, its further requests are not read.
	maxWebSocketReads = 32
	// shutdownTimeout is the time in which clients may read their last replies.
	shutdownTimeout = time.Second
)

// Concurrency limits. A request past one gets pinapi.CodeOverloaded.
const (
	// maxWaitingSends covers ten seconds without a block at 3,000 transactions a second.
	maxWaitingSends = 32768
	// maxAdmittedLookups and maxAdmittedScans count running and queued reads. A lookup reads a few
	// records; a scan runs the EVM or reads a range. Lookups never queue behind scans.
	maxAdmittedLookups = 16384
	maxAdmittedScans   = 4096
	maxSubscriptions   = 1024
	// maxFilters bounds the polling filters. One that is not polled for filterTimeout may be removed.
	maxFilters    = 1024
	filterTimeout = 5 * time.Minute
	// queueTimeout bounds the time for which an admitted read waits for a worker.
	queueTimeout = 5 * time.Second
)

// Limits of one request.
const (
	// readTimeout bounds the running time of a read. execution.MaxCallGas bounds a call's gas.
	readTimeout = 5 * time.Second
	// defaultReceiptTimeout and maxReceiptTimeout bound the wait of a synchronous send.
	defaultReceiptTimeout = 20 * time.Second
	maxReceiptTimeout     = time.Minute

	maxLogRangeBlocks = 1_000_000
	maxLogResults     = 50_000
	// maxFilterValues bounds the addresses of a log filter, and its alternatives for one topic.
	maxFilterValues = 1000
	// maxFilterTopics is the number of topics of LOG4.
	maxFilterTopics = 4
	// A poll of a filter ends with the block that reaches one of these. The next poll continues.
	maxFilterChangesBytes = 16 << 20
	maxCursorReadTime     = readTimeout / 2

	maxFeeHistoryBlocks      = 1024
	maxFeeHistoryPercentiles = 100
)

// countReadWorkers returns the number of lookups, and of scans, that run at once. Together they
// leave half of the cores to consensus and execution.
func countReadWorkers() int64 { return int64(max(1, process.CountCores()/4)) }
