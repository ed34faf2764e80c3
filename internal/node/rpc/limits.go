package rpc

import (
	"time"

	"github.com/pinchain/pinchain/internal/node/readiness"
	"github.com/pinchain/pinchain/internal/platform/process"
)

// Limits that clients share by the rule of fairshare.Quota. Package jsonrpc has those of memory and transports.
const (
	// A subscription or polling filter counts once more for each filterValuesPerWeight addresses and topics.
	maxSubscriptions      = 4096
	maxFilters            = 4096
	filterValuesPerWeight = 100
	// A full table first removes the filters that have not been polled for filterTimeout.
	filterTimeout = time.Minute
)

// Limits of one request.
const (
	// readTimeout bounds the running time of a read. execution.MaxCallGas bounds a call's gas.
	readTimeout = 5 * time.Second
	// confirmationTimeout bounds the wait of a read for Checkpoints.WaitForConfirmation. The wait also ends within
	// leaseCheckInterval once the node is not current.
	confirmationTimeout = readiness.ConfirmationTimeout
	leaseCheckInterval  = 250 * time.Millisecond
	// defaultReceiptTimeout and maxReceiptTimeout bound the wait of a synchronous send.
	defaultReceiptTimeout = 20 * time.Second
	maxReceiptTimeout     = time.Minute

	// maxResultBytes covers the largest result of eth_getLogs.
	maxResultBytes = 100 << 20
	// A result of up to smallResultBytes is encoded before its memory is reserved.
	smallResultBytes = 16 << 10
	// Encoding longResultBytes takes about fairshare.TimeSlice.
	longResultBytes = 2 << 20
	// maxInlineLogBytes bounds the JSON of the logs that a synchronous send encodes without a worker.
	// For a repeated transaction the bound is maxUnpaidLogBytes, whose encoding unpaidSendCost covers.
	maxInlineLogBytes = 64 << 10
	maxUnpaidLogBytes = 4 << 10
	// receiptWorkerCount is the smallest size of a fairshare.Pool.
	receiptWorkerCount = 2

	// maxLogRangeBlocks is 55 hours at 10 blocks a second.
	maxLogRangeBlocks = 2_000_000
	maxLogResults     = 50_000
	// maxFilterValues bounds the addresses of a log filter, and its alternatives for one topic.
	maxFilterValues = 1000
	// maxFilterTopics is the number of topics of LOG4.
	maxFilterTopics = 4
	// A read of a cursor stays within these, and the next read continues. A client that discards a reply loses its changes,
	// so the polls of one batch together stay below the 10 MiB that viem and the portal accept.
	maxNotificationBytes  = 512 << 10
	maxFilterChangesBytes = 10_000_000
	maxCursorReadTime     = readTimeout / 2

	maxFeeHistoryBlocks      = 1024
	maxFeeHistoryPercentiles = 100
)

// maxConfirmationWaiters bounds the reads that wake at each confirmation and leaseCheckInterval, and then lock
// a mutex that consensus needs. The others wait in a queue, and are usually confirmed when they leave it.
// It separately bounds the reads that accept fetched blocks, and the refused sends, which wake at each confirmation.
const maxConfirmationWaiters = 512

// statusCost is an upper estimate of the CPU time of a status method; see BenchmarkStatusMethods.
const statusCost = 100 * time.Microsecond

// unpaidSendCost is an estimate of the CPU time of a refused or repeated send: a sender recovery, state reads and a small reply.
const unpaidSendCost = 200 * time.Microsecond

// earlyRefusalCost is an estimate of the CPU time of a send that is refused before its sender recovery, which is mostly a lookup in the transaction index.
const earlyRefusalCost = 35 * time.Microsecond

// repeatedReplyCost is an estimate of the CPU time of a repeated synchronous send after its wait.
const repeatedReplyCost = 50 * time.Microsecond

// backlogWindow is the time for which reads yield after execution has had a backlog. It spans the gaps between costly blocks.
const backlogWindow = time.Second

// countTransportCores returns the CPU time, in cores, for transferring, decoding and dispatching messages.
func countTransportCores() int { return max(1, process.CountCores()/4) }

// countReadWorkers returns the number of reads that run at once.
func countReadWorkers() int { return max(2, process.CountCores()/2) }
