package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/mempool/mempooltest"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

func TestByzantineEntryNodesTogetherCannotOverflowAWitnessQuotaAtTheLeader(t *testing.T) {
	t.Parallel()
	n, witnesses := newTestNetwork(t, 150), listValidators(1, 19)
	for origin := 140; origin < 149; origin++ {
		for index := range witnesses {
			var gapped [][]byte
			for _, spec := range n.repeatWithNewSenders(mempooltest.Transaction{Nonce: 1}, 500) {
				gapped = append(gapped, n.ledger.NewTransaction(spec))
			}
			n.sendLateBatch(origin, witnesses[index:index+1], gapped)
		}
	}
	n.runFor(3 * blockInterval)
	n.declareLate(witnesses, mempooltest.Transaction{})
	for _, node := range n.nodes[101:] {
		node.reportWait(n.now, time.Hour)
	}
	n.runFor(1500 * time.Millisecond)
	require.Less(t, slices.Min(n.maxWaits[:101]), inclusionDeadline, "every honest validator complains")
	require.Less(t, slices.Max(n.maxWaits[:101]), inclusionDeadline)
}

// The leader reads the sender's balance one block before the transfer that the witnesses have already executed.
func TestRelayThatArrivesBeforeTheLeaderSeesItsFundsDoesNotFrameIt(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 7)
	n.declareLate(listValidators(1, 6), mempooltest.Transaction{})
	n.runFor(2*linkDelay - stepDuration)
	n.ledger.IsUnfunded[mempooltest.GetAddress(0)] = true
	n.runFor(stepDuration)
	clear(n.ledger.IsUnfunded)
	n.runFor(peerLifetime)
	require.Less(t, slices.Max(n.maxWaits), inclusionDeadline)
}

func TestVariantsForEachWitnessCostTheLeaderFewRecoveries(t *testing.T) {
	t.Parallel()
	const senderCount = 100
	n, witnesses := newTestNetwork(t, 31), listValidators(1, 30)
	recoveryCount, specs := 0, n.repeatWithNewSenders(mempooltest.Transaction{}, senderCount)
	n.nodes[0].environment.DecodeReceived = func(encodings [][]byte, hints []byte) []*execution.Transaction {
		recoveryCount += len(encodings)
		return n.ledger.DecodeReceived(encodings, hints)
	}
	for index := range witnesses {
		n.declareLate(witnesses[index:index+1], specs...)
	}
	n.runFor(2 * time.Second)
	knownbug.ExpectFailure(t, "recoveries", func(t testing.TB) { require.LessOrEqual(t, recoveryCount, witnessCount*senderCount, "recoveries") })
}
