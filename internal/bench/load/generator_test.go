package load

import (
	"cmp"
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
	"github.com/pinchain/pinchain/internal/bench/record"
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

func TestRefusalsNeitherSlowArrivalsNorLeaveNonceGaps(t *testing.T) {
	const generatorCount = 2
	plan := newTestPlan(t, "validators=2", "duration=1s", "load.rate=50")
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
	require.Greater(t, len(recorder.submissions), len(samples))
	require.Contains(t, results[0].ErrorCounts, "queue of N is full")

	type nonceKey struct {
		sender common.Address
		nonce  uint64
	}
	operator := plan.dataset.Addresses[plan.dataset.OperatorIndex()]
	hashes := make(map[nonceKey]common.Hash)
	for _, submission := range recorder.submissions {
		var transaction types.Transaction
		require.NoError(t, transaction.UnmarshalBinary(submission.Transaction))
		sender, err := verifier.Signer().Sender(&transaction)
		require.NoError(t, err)
		require.Equal(t, submission.Sender, sender)
		key := nonceKey{sender, transaction.Nonce()}
		hashes[key] = cmp.Or(hashes[key], transaction.Hash())
		require.Equal(t, hashes[key], transaction.Hash())
	}
	require.Len(t, hashes, len(samples))
	for key := range hashes {
		if key.nonce > 0 && key != (nonceKey{operator, plan.dataset.OperatorNonce}) {
			require.Contains(t, hashes, nonceKey{key.sender, key.nonce - 1})
		}
	}
}
