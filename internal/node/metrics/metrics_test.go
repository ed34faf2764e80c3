package metrics

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
)

type fakeNode struct {
	status         pinapi.NodeStatus
	statusError    error
	reorgs         []pinapi.Reorg
	readReorgCount int
}

func (n *fakeNode) GetStatus(context.Context) (pinapi.NodeStatus, error) {
	n.status.Pin.ReorgCount = uint64(len(n.reorgs))
	return n.status, n.statusError
}

func (n *fakeNode) GetReorgs(_ context.Context, firstIndex, count uint64) ([]pinapi.Reorg, error) {
	page := n.reorgs[firstIndex:min(int(firstIndex+count), len(n.reorgs))]
	n.readReorgCount += len(page)
	return page, nil
}

func (*fakeNode) GetEquivocations(context.Context) ([]pinapi.Equivocation, error) {
	return make([]pinapi.Equivocation, 2), nil
}

func (*fakeNode) GetExternalHealth(context.Context) (pinapi.ExternalHealth, error) {
	return pinapi.ExternalHealth{BlockIntervalMs: 600_000, TipAgeMs: 7000, PeerProblems: []pinapi.PeerProblem{{Kind: pinapi.PeerPruned}}}, nil
}

func scrapeMetrics(t *testing.T, handler http.Handler) string {
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	require.Equal(t, http.StatusOK, response.Code, response.Body.String())
	return response.Body.String()
}

func requireSamples(t *testing.T, handler http.Handler, samples ...string) {
	t.Helper()
	text := scrapeMetrics(t, handler)
	for _, sample := range samples {
		require.Contains(t, text, "\npinchain_"+sample+"\n")
	}
}

func TestReorgRecordsAreReadOnce(t *testing.T) {
	node := &fakeNode{reorgs: append(make([]pinapi.Reorg, pinapi.MaxPageLength), pinapi.Reorg{Depth: 9, Deep: true})}
	handler := NewHandler(NewRecorder(time.Now, slog.Default()), node, "test")
	requireSamples(t, handler, "reorgs_total 1001", "deep_reorgs_total 1", "last_reorg_depth 9")
	node.reorgs = append(node.reorgs, pinapi.Reorg{Depth: 2})
	requireSamples(t, handler, "reorgs_total 1002", "deep_reorgs_total 1", "last_reorg_depth 2")
	require.Equal(t, len(node.reorgs), node.readReorgCount)
}

func TestSyncingNodeExportsNoOldChainValues(t *testing.T) {
	node := &fakeNode{status: pinapi.NodeStatus{Epoch: 5, RulesVersion: 2, Quorum: 3, OrderedHeight: 9, SuperfinalHeight: 4}}
	handler := NewHandler(NewRecorder(time.Now, slog.Default()), node, "test")
	requireSamples(t, handler, "ready 1", "superfinal_height 4")
	node.status.Syncing = true
	requireSamples(t, handler, "ready 0", "finalized_height 9", "equivocating_validators 2", "epoch 5", "rules_version 2", "quorum_validators 3")
	requireSamples(t, handler, "external_block_interval_seconds 600", "external_tip_age_seconds 7",
		`external_peer_problems{kind="pruned"} 1`, `external_peer_problems{kind="syncing"} 0`)
	require.NotRegexp(t, "superfinal_height|reorgs_total", scrapeMetrics(t, handler))
	node.status.Syncing, node.statusError = false, errors.New("node is stopping")
	requireSamples(t, handler, "ready 0")
}

func TestStagesAreTimedFromTheLastProposalOfAHeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		recorder := NewRecorder(time.Now, slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelDebug})))
		var finalized watch.Value[*protocol.SealedPayload]
		var certified watch.Value[protocol.CertifiedCheckpoint]
		finalized.Store(&protocol.SealedPayload{})
		go recorder.FollowBlocks(t.Context(), &finalized, &certified)

		header := protocol.PayloadHeader{Height: 1, Timestamp: protocol.Timestamp(time.Now().Add(time.Second).UnixMilli())}
		recorder.ObserveVerified(header) // The timestamp is ahead of the clock.
		time.Sleep(2 * time.Second)
		recorder.ObserveVerified(header)
		time.Sleep(2 * time.Second)
		finalized.Store(&protocol.SealedPayload{Payload: protocol.Payload{PayloadHeader: header}})
		time.Sleep(3 * time.Second)
		recorder.ObserveVerified(header) // The height is already finalized.
		capacity := protocol.NewCapacity(protocol.GetCurrentRules(), protocol.BlockLimits{}, 0)
		report := protocol.WorkReport{Paid: capacity.ComputeWork(250 * time.Millisecond), ElapsedMilliseconds: 100, IsFull: true}
		header.RulesVersion = capacity.Rules.Version
		recorder.ObserveExecuted(capacity, &execution.Block{
			Block: types.NewBlockWithHeader(&types.Header{GasUsed: 7, RequestsHash: new(report.Encode())}), Payload: header, ExecutionTime: 2 * time.Second,
			Receipts: make(types.Receipts, 2), Skipped: make([]execution.SkippedTransaction, 3), QueryCount: 5, BatchVerifiedCount: 1,
		})
		time.Sleep(4 * time.Second)
		certified.Store(protocol.CertifiedCheckpoint{Checkpoint: protocol.Checkpoint{Height: 3}})
		synctest.Wait()

		requireSamples(t, NewHandler(recorder, &fakeNode{}, "test"),
			`block_stage_seconds_sum{stage="verified"} 1`, `block_stage_seconds_sum{stage="finalized"} 2`,
			`block_stage_seconds_sum{stage="executed"} 3`, `block_stage_seconds_sum{stage="certified"} 4`,
			`block_stage_seconds_count{stage="certified"} 1`, "executed_transactions_total 2", "skipped_transactions_total 3",
			"executed_queries_total 5", "executed_gas_total 7", "batch_verified_signatures_total 1",
			"execution_seconds_total 2", "executed_work_seconds_total 0.25", "full_blocks_total 1")
		require.Contains(t, log.String(), fmt.Sprintf("height=1 proposed_unix_ms=%d verified_ms=1000 finalized_ms=3000 executed_ms=6000 certified_ms=10000", header.Timestamp))
	})
}

func TestOnlyReceiptsEnterTheLatencyHistogram(t *testing.T) {
	recorder := NewRecorder(time.Now, slog.Default())
	recorder.ObserveReceipt(Receipt{Latency: 450 * time.Millisecond})
	recorder.ObserveFailedSubmission()
	requireSamples(t, NewHandler(recorder, &fakeNode{}, "test"),
		`receipt_latency_seconds_bucket{le="0.4"} 0`, `receipt_latency_seconds_bucket{le="0.5"} 1`, "failed_submissions_total 1")
	latencies := recorder.ReadLatencies()
	require.Len(t, latencies.Receipt.CumulativeCounts, len(latencies.BucketSeconds))
	require.EqualValues(t, 1, latencies.Receipt.Count)
}

func TestEachTermEndIsCountedOnce(t *testing.T) {
	recorder, node := NewRecorder(time.Now, slog.Default()), &fakeNode{}
	handler := NewHandler(recorder, node, "test")
	require.NotContains(t, scrapeMetrics(t, handler), "leader_index")
	node.status = pinapi.NodeStatus{Term: 9, Leader: new(0), NextLeader: new(2)}
	for _, leadership := range []consensus.Leadership{
		{Term: 4}, {Term: 5, EndCause: consensus.CausePin}, {Term: 5, Successor: 1, EndCause: consensus.CausePin}, {Term: 9, EndCause: consensus.CausePin},
	} {
		recorder.ObserveLeadership(leadership)
	}
	requireSamples(t, handler, "term 9", "leader_index 0", "next_leader_index 2", `term_ends_total{cause="pin"} 2`, `term_ends_total{cause="planned"} 0`)
	require.NotContains(t, scrapeMetrics(t, handler), `cause=""`)
}

type fakePool struct{}

func (fakePool) GetStatus() mempool.Status {
	return mempool.Status{SubmissionCount: 1, PeerTransactionCount: 2, IsRefusing: true}
}

func (fakePool) CountLateTransactions() uint64 { return 3 }

func TestAlertsAndDocumentationMatchTheExportedMetrics(t *testing.T) {
	recorder := NewRecorder(time.Now, slog.Default())
	recorder.RegisterPool(fakePool{})
	recorder.NewResourceMonitor(newTestResources(slog.Default()))
	text := scrapeMetrics(t, NewHandler(recorder, &fakeNode{status: pinapi.NodeStatus{Leader: new(0), NextLeader: new(1)}}, "test"))
	problems, err := promlint.New(strings.NewReader(text)).Lint()
	require.NoError(t, err)
	require.Empty(t, problems)
	for _, line := range []string{"pool_submissions 1", "pool_peer_transactions 2", "pool_refusing 1", "late_transactions_total 3"} {
		require.Contains(t, text, "\npinchain_"+line+"\n")
	}
	const referencePath = "../../../docs/reference/metrics.md"
	reference, err := os.ReadFile(referencePath)
	require.NoError(t, err)
	for _, match := range regexp.MustCompile(`# TYPE (pinchain_\w+)`).FindAllStringSubmatch(text, -1) {
		require.True(t, strings.Contains(string(reference), "`"+match[1]+"`"), "%s lacks the metric %s", referencePath, match[1])
	}
	namePattern := regexp.MustCompile(`\bpinchain_\w+`)
	for _, path := range []string{"../../../deploy/alerts.yml", referencePath, "../../../docs/operate/runbook.md"} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Subset(t, namePattern.FindAllString(text, -1), namePattern.FindAllString(string(content), -1), path)
	}
}

func TestReceiptStagesAddUpToTheLatency(t *testing.T) {
	now := time.UnixMilli(1_000_000)
	recorder := NewRecorder(func() time.Time { return now }, slog.Default())
	proposal := protocol.PayloadHeader{Height: 5, Timestamp: 1_000_000}
	now = now.Add(4 * time.Second)
	recorder.ObserveVerified(proposal)
	for reached := stageFinalized; reached < stageCount; reached++ {
		now = now.Add(time.Duration(4+reached) * time.Second)
		recorder.advanceBlocks(5, reached)
	}
	now = now.Add(8 * time.Second)
	recorder.ObserveReceipt(Receipt{Height: 5, Latency: 36 * time.Second, SinceAdmission: 35 * time.Second, SinceForwarding: 33 * time.Second})
	// A second request for the same transaction arrives 2 s before the checkpoint certificate.
	recorder.ObserveReceipt(Receipt{Height: 5, Latency: 10 * time.Second, SinceAdmission: 35 * time.Second, SinceForwarding: 33 * time.Second})
	recorder.ObserveReceipt(Receipt{Height: 5 + maxTimedBlocks, Latency: 10 * time.Second})

	var expected []string
	for index, name := range []string{"entry", "forwarding", "waiting", "dispersal", "votes", "execution", "checkpoint", "reply"} {
		expected = append(expected, fmt.Sprintf(`receipt_stage_seconds_total{bucket="+Inf",stage=%q} %d`, name, index+1),
			fmt.Sprintf(`receipt_stage_seconds_total{bucket="10",stage=%q} %d`, name, map[string]int{"checkpoint": 2, "reply": 8}[name]))
	}
	requireSamples(t, NewHandler(recorder, &fakeNode{}, "test"), expected...)
}

// blockedWriter is the connection of a client that does not read its reply.
type blockedWriter struct {
	http.ResponseWriter
	closed <-chan struct{}
}

func (w blockedWriter) Write([]byte) (int, error) {
	<-w.closed
	return 0, os.ErrClosed
}

func TestUnreadRepliesDoNotRefuseAScrape(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := NewHandler(NewRecorder(time.Now, slog.Default()), &fakeNode{}, "test")
		for range 50 {
			go handler.ServeHTTP(blockedWriter{httptest.NewRecorder(), t.Context().Done()}, httptest.NewRequest(http.MethodGet, "/metrics", nil))
			synctest.Wait()
		}
		require.Contains(t, scrapeMetrics(t, handler), "\npinchain_ready 1\n")
	})
}

func TestValidatorAlertsNeedAMetricThatFollowersLack(t *testing.T) {
	namePattern := regexp.MustCompile(`\bpinchain_\w+`)
	followerNames := namePattern.FindAllString(scrapeMetrics(t, NewHandler(NewRecorder(time.Now, slog.Default()), &fakeNode{}, "test")), -1)
	rules, err := os.ReadFile("../../../deploy/alerts.yml")
	require.NoError(t, err)
	for _, alert := range []string{"PinchainQuorumAtRisk", "PinchainAnchorWalletLow"} {
		expression := regexp.MustCompile(alert + `\s+expr: .*`).FindString(string(rules))
		require.NotSubset(t, followerNames, namePattern.FindAllString(expression, -1), alert)
	}
}
