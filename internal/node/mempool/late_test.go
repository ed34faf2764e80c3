package mempool

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/mempool/mempooltest"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// censorTransaction makes the leader replace censored by the results of buildFiller.
func (n *testNetwork) censorTransaction(censored []byte, buildFiller func() [][]byte) {
	n.editProposal = func(selected [][]byte) [][]byte {
		return append(slices.DeleteFunc(selected, func(raw []byte) bool { return bytes.Equal(raw, censored) }), buildFiller()...)
	}
}

func (n *testNetwork) buildFullBlock(tip int64) [][]byte {
	return [][]byte{n.ledger.NewTransaction(mempooltest.Transaction{Sender: n.allocateSender(), Callee: 1, Tip: tip, Work: computeWork(blockInterval)})}
}

func TestOnlyPaidWorkThatIsNotOutbidExcusesALeader(t *testing.T) {
	t.Parallel()
	const tip = 5
	for name, lie := range map[string]struct {
		buildFiller func(n *testNetwork, censored []byte) [][]byte
		isExcused   bool
	}{
		"empty blocks": {func(*testNetwork, []byte) [][]byte { return nil }, false},
		"behind junk":  {func(_ *testNetwork, censored []byte) [][]byte { return append(make([][]byte, 16_000), censored) }, false},
		"lower tips":   {func(n *testNetwork, _ []byte) [][]byte { return n.buildFullBlock(tip - 1) }, false},
		"equal tips":   {func(n *testNetwork, _ []byte) [][]byte { return n.buildFullBlock(tip) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNetwork(t, 7)
			censored := n.submitTransaction(6, mempooltest.Transaction{Tip: tip})
			n.censorTransaction(censored, func() [][]byte { return lie.buildFiller(n, censored) })
			if lie.isExcused {
				n.runFor(2 * peerLifetime)
				require.Less(t, slices.Max(n.maxWaits), inclusionDeadline)
				return
			}
			n.runFor(1400 * time.Millisecond)
			require.Greater(t, slices.Min(n.maxWaits), inclusionDeadline)

			n.editProposal = nil
			n.changeLeader(4)
			clear(n.maxWaits)
			n.runFor(5 * blockInterval)
			require.True(t, n.isExecuted(censored))
			require.Less(t, slices.Max(n.maxWaits), inclusionDeadline/2)
		})
	}
}

func TestLeaderThatIgnoresEveryMessageCannotCensor(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 7)
	n.isDropped = func(message testMessage) bool { return message.to == 0 }
	n.submitTransaction(6, mempooltest.Transaction{})
	n.runFor(1400 * time.Millisecond)
	require.Greater(t, slices.Min(n.maxWaits[1:]), inclusionDeadline)
	n.runFor(10 * time.Second)
	require.Greater(t, slices.Min(n.maxWaits[1:]), 10*time.Second, "a doubled deadline expires too")
}

func TestBackloggedNodeForwardsAWindowAndDeclaresItLate(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 7)
	var transactions [][]byte
	for nonce := range uint64(60) {
		if nonce <= 2 { // Nonce 0 is executed, which gives the estimate, and nonce 1 starts the backlog.
			n.runFor(backlogWait + sweepInterval)
		}
		if nonce == 1 {
			n.editProposal = func([][]byte) [][]byte { return nil }
		}
		transactions = append(transactions, n.submitTransaction(6, mempooltest.Transaction{Nonce: nonce, GasLimit: 2_000_000, Work: computeWork(10 * time.Millisecond)}))
		n.runFor(stepDuration)
	}
	last := transactions[len(transactions)-1]
	n.changeLeader(3)
	clear(n.maxWaits)
	n.runFor(2 * time.Second)
	require.Equal(t, []quorum.ValidatorIndex{6}, n.listHolders(last))
	require.Greater(t, slices.Min(n.maxWaits), inclusionDeadline)

	n.editProposal = nil
	n.runFor(3 * time.Second)
	require.True(t, n.isExecuted(last))
}

func TestExecutionLagOfAVoterIsNoWait(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 4)
	n.nodes[2].busyUntil = n.now.Add(1500 * time.Millisecond)
	n.declareLate(listValidators(0, 3), mempooltest.Transaction{})
	n.runFor(3 * time.Second)
	require.LessOrEqual(t, n.maxWaits[2], n.maxWaits[1]+sweepInterval)
}

func TestLeaderFarBehindAMajorityMissesTheDeadline(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 4)
	n.nodes[0].busyUntil, n.nodes[0].config.GetNetworkHeight = n.now.Add(time.Minute), n.nodes[1].config.GetNetworkHeight
	n.runFor(2 * maxTrackedPayloads * blockInterval)
	n.submitTransaction(1, mempooltest.Transaction{})
	n.runFor(1400 * time.Millisecond)
	require.Greater(t, slices.Min(n.maxWaits[1:]), inclusionDeadline)
}

func listValidators(first, end quorum.ValidatorIndex) (validators []quorum.ValidatorIndex) {
	for index := first; index < end; index++ {
		validators = append(validators, index)
	}
	return validators
}

// declareLate sends one batch from the last validator.
func (n *testNetwork) declareLate(recipients []quorum.ValidatorIndex, specs ...mempooltest.Transaction) (transactions [][]byte) {
	for _, spec := range specs {
		transactions = append(transactions, n.ledger.NewTransaction(spec))
	}
	n.sendLateBatch(len(n.nodes)-1, recipients, transactions)
	return transactions
}

func (n *testNetwork) sendLateBatch(from int, recipients []quorum.ValidatorIndex, transactions [][]byte) {
	for _, to := range recipients {
		n.nodes[from].sendItems(KindLate, transactions, to)
	}
}

// repeatWithNewSenders returns count copies of spec.
func (n *testNetwork) repeatWithNewSenders(spec mempooltest.Transaction, count int) (specs []mempooltest.Transaction) {
	for range count {
		spec.Sender = n.allocateSender()
		specs = append(specs, spec)
	}
	return specs
}

func TestByzantineEntryNodeCannotFrameAnHonestLeader(t *testing.T) {
	t.Parallel()
	type transaction = mempooltest.Transaction
	leader, voters, all := listValidators(0, 1), listValidators(1, 6), listValidators(0, 6)
	for name, attack := range map[string]func(n *testNetwork){
		"batch withheld from the leader": func(n *testNetwork) { n.declareLate(voters, transaction{}) },
		"different batch for each voter": func(n *testNetwork) {
			for index := range voters {
				n.declareLate(voters[index:index+1], n.repeatWithNewSenders(transaction{Work: computeWork(time.Millisecond)}, 600)...)
			}
		},
		"underpriced variant at the leader": func(n *testNetwork) {
			n.declareLate(leader, transaction{Tip: 100, FeeCap: 100})
			n.declareLate(all, transaction{})
		},
		"predecessor withheld from the leader": func(n *testNetwork) {
			n.declareLate(all, transaction{Nonce: 1})
			for _, voter := range voters {
				n.nodes[6].sendItems(KindForwarded, [][]byte{n.ledger.NewTransaction(transaction{})}, voter)
				n.nodes[6].sendItems(KindRelayed, [][]byte{n.ledger.NewTransaction(transaction{})}, voter)
			}
		},
		"gapped and underpriced": func(n *testNetwork) { n.declareLate(all, transaction{Nonce: 1}, transaction{Sender: 1, FeeCap: 1}) },
		"quota at the leader is full": func(n *testNetwork) {
			n.nodes[0].quotas.peers[6].late.limit = 10
			n.declareLate(leader, n.repeatWithNewSenders(transaction{Nonce: 1}, 10)...)
			n.declareLate(all, transaction{})
		},
		"funded after the leader refused it": func(n *testNetwork) {
			n.ledger.IsUnfunded[mempooltest.GetAddress(0)] = true
			batch := n.declareLate(leader, transaction{})
			n.runFor(2 * linkDelay)
			clear(n.ledger.IsUnfunded)
			n.sendLateBatch(6, voters, batch)
		},
		"funded after execution rejected it": func(n *testNetwork) {
			batch := n.declareLate(leader, transaction{})
			n.runFor(linkDelay)
			n.ledger.IsUnfunded[mempooltest.GetAddress(0)] = true
			n.runFor(5 * blockInterval)
			clear(n.ledger.IsUnfunded)
			n.sendLateBatch(6, voters, batch)
		},
		"more work than fits": func(n *testNetwork) {
			n.declareLate(all, n.repeatWithNewSenders(transaction{Work: computeWork(20 * time.Millisecond)}, 250)...)
		},
		"estimate trained too high": func(n *testNetwork) {
			n.submitTransaction(6, transaction{Work: protocol.GetCurrentRules().MaxBudget})
			n.runFor(2 * usageWindow)
			n.declareLate(all, n.repeatWithNewSenders(transaction{}, 250)...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNetwork(t, 7)
			attack(n)
			n.runFor(2 * peerLifetime)
			require.Less(t, slices.Max(n.maxWaits), inclusionDeadline)
			for _, node := range n.nodes {
				require.Empty(t, node.table.accounts)
				require.Empty(t, node.table.timed)
			}
		})
	}
}

func TestLateBatchesOfOnePeerHaveARate(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 4)
	message := EncodeMessages(KindLate, [][]byte{n.ledger.NewTransaction(mempooltest.Transaction{})})[0]
	for range maxLateMessageRate {
		_ = n.nodes[0].ReceiveMessage(1, message)
	}
	require.ErrorIs(t, n.nodes[0].ReceiveMessage(1, message), errLateRateExceeded)
	require.NoError(t, n.nodes[0].ReceiveMessage(2, message))
}

func TestLeaderThatOutrunsExecutionIsLate(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 4)
	for _, node := range n.nodes {
		node.slowdown = 7
	}
	n.editProposal = func([][]byte) [][]byte { return n.buildFullBlock(0) }
	n.runFor(3 * time.Second)
	require.Greater(t, slices.Min(n.maxWaits), inclusionDeadline)

	n.editProposal = nil
	n.changeLeader(1)
	clear(n.maxWaits)
	raw := n.submitTransaction(2, mempooltest.Transaction{Tip: 1})
	n.runFor(25 * time.Second)
	require.True(t, n.isExecuted(raw))
	require.Less(t, slices.Max(n.maxWaits), inclusionDeadline)
}

func TestByzantineValidatorsAndOneOtherCannotImposeTheirWait(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 7)
	for reporter, expected := range []time.Duration{0, 0, 0, time.Hour} {
		n.nodes[3+reporter].reportWait(n.now, time.Hour)
		n.runFor(linkDelay + sweepInterval)
		require.Equal(t, expected, n.nodes[1].GetInclusionWait())
	}
	n.runFor(reportLifetime)
	require.Zero(t, n.nodes[1].GetInclusionWait())
}

func TestByzantineEntryNodesCannotUseUpTheRelaysOfAnHonestOne(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 150)
	var junk [][]byte
	for _, spec := range n.repeatWithNewSenders(mempooltest.Transaction{Nonce: 1}, 600) {
		junk = append(junk, n.ledger.NewTransaction(spec))
	}
	n.sendLateBatch(149, listValidators(1, 149), junk)
	n.isDropped = func(message testMessage) bool { return message.getKind() == KindForwarded }
	var last []byte
	for nonce := range uint64(200) {
		last = n.submitTransaction(6, mempooltest.Transaction{Nonce: nonce, DataBytes: int(nonce/199) * 100 << 10, GasLimit: 2_000_000})
	}
	n.runFor(1200 * time.Millisecond)
	require.True(t, n.isExecuted(last))
}

func TestWitnessRelaysABoundedWeightOfUnpaidTransactions(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 150)
	relayedCount := 0
	n.isDropped = func(message testMessage) bool {
		if kind, items, _ := DecodeMessage(message.encoding); kind == KindRelayed {
			relayedCount += len(items)
		}
		return message.to == 0
	}
	for range 10 {
		n.declareLate(listValidators(1, 2), n.repeatWithNewSenders(mempooltest.Transaction{}, 200)...)
		n.runFor(blockInterval)
	}
	require.InDelta(t, computeLateLimit(150), relayedCount, 40)
}

func TestExhaustedRelayQuotaHidesNoCensorship(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 16)
	witness, filler := n.nodes[1], mempooltest.Transaction{Tip: 1, DataBytes: 120 << 10, GasLimit: 2_000_000}
	// Paid work excuses the wait of the fillers, but not that of a higher tip.
	n.editProposal = func([][]byte) [][]byte { return n.buildFullBlock(filler.Tip) }
	n.isDropped = func(message testMessage) bool { return message.to == 0 }
	n.runFor(2 * usageWindow)
	for origin := 11; origin < 16; origin++ {
		var batch [][]byte
		for _, spec := range slices.Concat(n.repeatWithNewSenders(filler, 28), n.repeatWithNewSenders(mempooltest.Transaction{Tip: 1}, 128)) {
			batch = append(batch, n.ledger.NewTransaction(spec))
		}
		n.sendLateBatch(origin, listValidators(1, 2), batch)
	}
	n.runFor(3 * blockInterval)
	require.Less(t, witness.GetInclusionWait(), inclusionDeadline)
	n.sendLateBatch(3, listValidators(1, 3), [][]byte{n.ledger.NewTransaction(mempooltest.Transaction{Tip: 2})})
	n.runFor(1400 * time.Millisecond)
	require.Greater(t, n.nodes[2].GetInclusionWait(), inclusionDeadline, "wait at a witness with an unused quota")
	require.Greater(t, witness.GetInclusionWait(), inclusionDeadline, "wait at the witness with an exhausted quota")
}
