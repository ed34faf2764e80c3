package load

import (
	"fmt"
	"maps"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

type overloadError struct{}

func (overloadError) Error() string  { return "queue of 100 is full" }
func (overloadError) ErrorCode() int { return pinapi.CodeOverloaded }

// overloadedNode refuses every transaction.
type overloadedNode struct{ genesisHash common.Hash }

func (n overloadedNode) GetStatus() pinapi.NodeStatus {
	return pinapi.NodeStatus{GenesisHash: n.genesisHash}
}

func (overloadedNode) SendRawTransactionWithProof(hexutil.Bytes) error { return overloadError{} }

type memoryRecorder struct {
	mutex       sync.Mutex
	submissions []*record.Submission
}

func (r *memoryRecorder) Write(entry record.Entry) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.submissions = append(r.submissions, entry.(*record.Submission))
}

type nonceKey struct {
	sender common.Address
	nonce  uint64
}

// runRefusedLoad checks that two generators attempt every arrival without a nonce gap. It returns the
// number of arrivals, and the number of distinct transactions that used each nonce.
func runRefusedLoad(t *testing.T, retryRefused bool) (arrivalCount int, useCounts map[nonceKey]int) {
	const generatorCount = 2
	plan := newTestPlan(t, "validators=2", "duration=1s", "load.rate=50", fmt.Sprintf("load.clients.retry_refused=%t", retryRefused))
	verifier, err := client.LoadVerifier(plan.dataset.Directory().GenesisPath())
	require.NoError(t, err)
	methods := rpc.NewServer()
	require.NoError(t, methods.RegisterName("pin", overloadedNode{verifier.GenesisHash()}))
	server := httptest.NewServer(methods)
	defer server.Close()

	var recorder memoryRecorder
	var results [generatorCount]Result
	var generators errgroup.Group
	for index := range generatorCount {
		generators.Go(func() (err error) {
			results[index], err = Run(t.Context(), Config{
				Plan: plan, Clock: Clock{time.Now()}, Drain: 4 * time.Second, Index: index, Count: generatorCount,
				URLs: []string{server.URL, server.URL}, Verifier: verifier, Feed: new(Feed), Recorder: &recorder,
			})
			return err
		})
	}
	require.NoError(t, generators.Wait())

	samples := slices.Concat(results[0].Samples, results[1].Samples)
	require.Len(t, samples, countArrivals(plan, func(arrival) bool { return true }))
	for _, sample := range samples {
		require.True(t, sample.IsRefused)
		require.Equal(t, Unanswered, sample.Outcome)
	}
	require.Contains(t, results[0].ErrorCounts, "queue of N is full")

	useCounts, isSeen := make(map[nonceKey]int), make(map[common.Hash]bool)
	for _, submission := range recorder.submissions {
		var transaction types.Transaction
		require.NoError(t, transaction.UnmarshalBinary(submission.Transaction))
		sender, err := verifier.Signer().Sender(&transaction)
		require.NoError(t, err)
		require.Equal(t, submission.Sender, sender)
		if !isSeen[transaction.Hash()] {
			isSeen[transaction.Hash()] = true
			useCounts[nonceKey{sender, transaction.Nonce()}]++
		}
	}
	operator := plan.dataset.Addresses[plan.dataset.OperatorIndex()]
	for key := range useCounts {
		if key.nonce > 0 && key != (nonceKey{operator, plan.dataset.OperatorNonce}) {
			require.Contains(t, useCounts, nonceKey{key.sender, key.nonce - 1})
		}
	}
	return len(samples), useCounts
}

func TestRetriedTransactionsKeepTheirNonces(t *testing.T) {
	t.Parallel()
	arrivalCount, useCounts := runRefusedLoad(t, true)
	require.Equal(t, slices.Repeat([]int{1}, arrivalCount), slices.Collect(maps.Values(useCounts)))
}

func TestAbandonedTransactionsLeaveNoNonceGap(t *testing.T) {
	t.Parallel()
	runRefusedLoad(t, false)
}

func TestTransactionThatTheClientHoldsBackCountsAsRefused(t *testing.T) {
	var sample Sample
	sample.recordFailure(client.ErrSenderBacklog, false)
	require.True(t, sample.IsRefused)
}

func TestOnlyTheLastNonceCanBeReleased(t *testing.T) {
	nonces := nonceTable{next: make(map[int]uint64)}
	first, second := nonces.takeNonce(7), nonces.takeNonce(7)
	require.False(t, nonces.releaseNonce(7, first, false))
	require.True(t, nonces.releaseNonce(7, second, false))
	require.Equal(t, second, nonces.takeNonce(7))
}
