package mempool

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/node/mempool/mempooltest"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/protocol/quorum/quorumtest"
)

const (
	stepDuration      = 10 * time.Millisecond
	linkDelay         = 50 * time.Millisecond
	finalizationDelay = 150 * time.Millisecond
	// inclusionDeadline is the wait at which a voter complains.
	inclusionDeadline = 650 * time.Millisecond
)

type testMessage struct {
	from, to  quorum.ValidatorIndex
	arrivesAt time.Time
	encoding  []byte
}

func (m testMessage) getKind() MessageKind { return MessageKind(m.encoding[0]) }

// testExecution is one node's work on a proposal, which starts before its finalization.
type testExecution struct {
	payload             *protocol.SealedPayload
	finalizesAt, endsAt time.Time
	duration            time.Duration
	isFinalized         bool
}

type networkNode struct {
	*Machine
	chain *mempooltest.Chain
	// slowdown is the ratio of execution time to chain time.
	slowdown   time.Duration
	busyUntil  time.Time
	executions []*testExecution
}

// testNetwork runs machines on a manual clock. Consensus finalizes each proposal after finalizationDelay.
type testNetwork struct {
	t       testing.TB
	network *protocol.Network
	ledger  *mempooltest.Ledger
	nodes   []*networkNode
	now     time.Time
	// blockInterval separates the proposals.
	blockInterval time.Duration
	leaders       []quorum.ValidatorIndex
	// tip is the newest proposal.
	tip, finalized *protocol.SealedPayload
	messages       []testMessage

	isStalled    bool
	isDropped    func(testMessage) bool
	editProposal func(selected [][]byte) [][]byte

	// maxWaits has each node's highest inclusion wait so far.
	maxWaits     []time.Duration
	skippedCount int
	lastSender   uint64
}

func newTestNetwork(t testing.TB, validatorCount int) *testNetwork {
	return newTestNetworkWithInterval(t, validatorCount, blockInterval)
}

func newTestNetworkWithInterval(t testing.TB, validatorCount int, interval time.Duration) *testNetwork {
	n := &testNetwork{t: t, blockInterval: interval, now: time.UnixMilli(1_700_000_000_000), maxWaits: make([]time.Duration, validatorCount)}
	set, _ := quorumtest.NewSet(validatorCount)
	genesis := protocol.NewGenesis(1, n.getTimestamp(), bitcoin.Regtest, bitcointest.NewChain(0).Genesis.Ref, nil)
	n.network = &protocol.Network{Genesis: *genesis, ValidatorSet: set}
	n.ledger, n.tip, n.finalized = mempooltest.NewLedger(n.network), n.network.GenesisPayload(), n.network.GenesisPayload()
	for self := range quorum.ValidatorIndex(validatorCount) {
		n.nodes, n.leaders = append(n.nodes, n.newNode(self)), append(n.leaders, self)
	}
	n.runFor(handoverTime)
	return n
}

func (n *testNetwork) newNode(self quorum.ValidatorIndex) *networkNode {
	chain := n.ledger.NewChain()
	return &networkNode{chain: chain, Machine: NewMachine(Config{
		Network: n.network, Self: self, BlockInterval: n.blockInterval, Now: func() time.Time { return n.now }, Logger: slog.New(slog.DiscardHandler),
		NextLeaders:      func(count int) []quorum.ValidatorIndex { return n.leaders[:count] },
		GetNetworkHeight: func() protocol.Height { return chain.Head().Load().Height() },
	}, Environment{
		Chain: chain, GetState: func(height protocol.Height) (State, error) { return chain.GetState(height), nil },
		DecodeSubmitted: n.ledger.DecodeSubmitted, DecodeReceived: n.ledger.DecodeReceived, RequestTick: func() {}, Random: rand.New(rand.NewPCG(uint64(self), 0)),
		Send: func(_ p2p.ChannelID, to quorum.ValidatorIndex, encoding []byte) {
			n.messages = append(n.messages, testMessage{self, to, n.now.Add(linkDelay), encoding})
		},
	})}
}

func (n *testNetwork) getTimestamp() protocol.Timestamp { return protocol.Timestamp(n.now.UnixMilli()) }

// computeWork returns the serial work that accrues in duration.
func computeWork(duration time.Duration) protocol.Work {
	serial := protocol.GetCurrentRules().WorkPerMillisecond.Serial * duration.Microseconds() / 1000
	return protocol.Work{Total: serial, Serial: serial}
}

func (n *testNetwork) runFor(duration time.Duration) {
	for range duration / stepDuration {
		n.now = n.now.Add(stepDuration)
		for len(n.messages) > 0 && !n.messages[0].arrivesAt.After(n.now) {
			message := n.messages[0]
			if n.messages = n.messages[1:]; n.isDropped == nil || !n.isDropped(message) {
				require.NotErrorIs(n.t, n.nodes[message.to].ReceiveMessage(message.from, message.encoding), errkind.ErrInvalid)
			}
		}
		if n.now.UnixMilli()%n.blockInterval.Milliseconds() == 0 && !n.isStalled {
			n.proposePayload()
		}
		for index, node := range n.nodes {
			n.advanceExecutions(node)
			_, err := node.Tick()
			require.NoError(n.t, err)
			n.maxWaits[index] = max(n.maxWaits[index], node.GetInclusionWait())
		}
	}
}

func (n *testNetwork) proposePayload() {
	payload := n.tip.NewChild(n.getTimestamp())
	if payload.Transactions = n.nodes[n.leaders[0]].SelectTransactions(n.tip, payload.Timestamp); n.editProposal != nil {
		payload.Transactions = n.editProposal(payload.Transactions)
	}
	n.tip = payload.Seal()
	block := n.ledger.DeriveBlock(n.tip)
	n.skippedCount += len(block.Skipped)
	for _, node := range n.nodes {
		duration := node.slowdown * node.capacity.computeAccrualTime(block.GetWorkReport().Paid)
		node.busyUntil = selectLater(node.busyUntil, n.now).Add(duration)
		node.executions = append(node.executions, &testExecution{payload: n.tip, finalizesAt: n.now.Add(finalizationDelay), endsAt: node.busyUntil, duration: duration})
		node.ObservePayload(n.tip)
	}
}

func (n *testNetwork) advanceExecutions(node *networkNode) {
	node.executions = slices.DeleteFunc(node.executions, func(next *testExecution) bool {
		if !next.isFinalized && !next.finalizesAt.After(n.now) {
			next.isFinalized, n.finalized = true, next.payload
			node.FinalizePayload(next.payload)
		}
		if next.endsAt.After(n.now) {
			return false
		}
		if node.chain.Speculate(next.payload); next.isFinalized {
			node.chain.Execute(next.payload, next.duration)
		}
		return next.isFinalized
	})
}

// changeLeader discards the unfinalized proposals.
func (n *testNetwork) changeLeader(leader quorum.ValidatorIndex) {
	index := slices.Index(n.leaders, leader)
	n.leaders, n.tip = slices.Concat(n.leaders[index:], n.leaders[:index]), n.finalized
	for _, node := range n.nodes {
		node.executions = slices.DeleteFunc(node.executions, func(next *testExecution) bool { return !next.isFinalized })
		node.ObserveLeaderChange()
	}
}

// allocateSender returns an unused sender other than 0.
func (n *testNetwork) allocateSender() uint64 {
	n.lastSender++
	return n.lastSender
}

func (n *testNetwork) submitTransaction(entryIndex int, spec mempooltest.Transaction) []byte {
	n.t.Helper()
	raw := n.ledger.NewTransaction(spec)
	_, err := n.nodes[entryIndex].Submit(raw)
	require.NoError(n.t, err)
	return raw
}

func (n *testNetwork) isExecuted(raw []byte) bool {
	_, isFound, _ := n.nodes[0].chain.GetTransactionLocation(crypto.Keccak256Hash(raw))
	return isFound
}

func (n *testNetwork) listHolders(raw []byte) (holders []quorum.ValidatorIndex) {
	for _, node := range n.nodes {
		if node.GetPendingTransaction(crypto.Keccak256Hash(raw)) != nil {
			holders = append(holders, node.config.Self)
		}
	}
	return holders
}

// testClient submits copies of spec from new senders, to each node in turn.
type testClient struct {
	spec         mempooltest.Transaction
	countPerStep int

	open                                        []*Submission
	submittedCount, refusedCount, executedCount int
	maxLatency                                  time.Duration
}

// runClients first resets the counters of clients.
func (n *testNetwork) runClients(duration time.Duration, clients ...*testClient) {
	for _, c := range clients {
		c.refusedCount, c.executedCount, c.maxLatency = 0, 0, 0
	}
	for range duration / stepDuration {
		n.runFor(stepDuration)
		for _, c := range clients {
			n.stepClient(c)
		}
	}
}

func (n *testNetwork) stepClient(c *testClient) {
	c.open = slices.DeleteFunc(c.open, func(submission *Submission) bool {
		if c.maxLatency = max(c.maxLatency, n.now.Sub(submission.admittedAt)); isDone(submission) {
			require.NoError(n.t, submission.Err())
			c.executedCount++
		}
		return isDone(submission)
	})
	for range c.countPerStep {
		c.spec.Sender, c.submittedCount = n.allocateSender(), c.submittedCount+1
		if submission, err := n.nodes[c.submittedCount%len(n.nodes)].SubmitTracked(n.ledger.NewTransaction(c.spec)); err == nil {
			c.open = append(c.open, submission)
		} else {
			require.ErrorIs(n.t, err, errCongested)
			c.refusedCount++
		}
	}
}
