package inclusion

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/mempool/mempooltest"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	blockInterval = protocol.DefaultBlockInterval
	// The monitor under test is validator 1 of 16. Validator 0 leads, and validator 2 is the usual entry node.
	validatorCount = 16
	self, origin   = 1, 2
	ordinaryTip    = 1000
	// relayLeadBlocks is the distance from the last block before a relay to the first one that counts.
	relayLeadBlocks = 3
)

type sentMessage struct {
	kind  mempool.MessageKind
	to    quorum.ValidatorIndex
	items [][]byte
}

// harness scripts the blocks, the peers and the pool of one Monitor.
type harness struct {
	*Monitor
	t      *testing.T
	ledger *mempooltest.Ledger
	chain  *mempooltest.Chain
	last   *protocol.SealedPayload
	now    time.Time
	leader quorum.ValidatorIndex
	// acknowledgementLag is the distance from a block to its acknowledged height.
	acknowledgementLag           protocol.Height
	waiting                      []mempool.Waiting
	isRestricted, isSaturated    bool
	estimatedCost, executionTime time.Duration
	sent                         []sentMessage
	senderCount                  uint64
	recoveryCount                int
}

// delegatedState gives every sender EIP-7702 code.
type delegatedState struct{ mempool.State }

func (s delegatedState) GetSender(address common.Address) (mempool.SenderState, error) {
	sender, err := s.State.GetSender(address)
	sender.IsDelegated = true
	return sender, err
}

func newHarness(t *testing.T) *harness {
	network := protocoltest.NewFixture(t, validatorCount).Network
	network.InitialRulesVersion = protocol.CurrentRulesVersion
	h := &harness{t: t, ledger: mempooltest.NewLedger(network), last: network.GenesisPayload(), now: time.Unix(1e9, 0), acknowledgementLag: 2, senderCount: 1000}
	h.chain = h.ledger.NewChain()
	h.Monitor = New(mempool.Config{
		Network: network, Self: self, Logger: slog.New(slog.DiscardHandler), BlockInterval: blockInterval, Now: func() time.Time { return h.now },
		NextLeaders:      func(int) []quorum.ValidatorIndex { return []quorum.ValidatorIndex{h.leader} },
		GetNetworkHeight: func() protocol.Height { return 0 },
	}, mempool.Environment{
		Chain: h.chain, RequestTick: func() {}, Random: rand.New(rand.NewPCG(1, 2)),
		GetState: func(height protocol.Height) (mempool.State, error) {
			return delegatedState{h.chain.GetState(height)}, nil
		},
		DecodeReceived: func(encodings [][]byte, hints []byte) []*execution.Transaction {
			h.recoveryCount += len(encodings)
			return h.ledger.DecodeReceived(encodings, hints)
		},
		Send: func(_ p2p.ChannelID, to quorum.ValidatorIndex, message []byte) {
			kind, items, err := mempool.DecodeMessage(message)
			require.NoError(t, err)
			h.sent = append(h.sent, sentMessage{kind, to, items})
		},
	}, h)
	h.addEmptyBlocks(5)
	return h
}

func (h *harness) ListWaiting(minAge, _ time.Duration) []mempool.Waiting {
	return slices.DeleteFunc(slices.Clone(h.waiting), func(submission mempool.Waiting) bool { return h.now.Sub(submission.AdmittedAt) < minAge })
}

func (h *harness) CheckTransaction(*execution.Transaction) error { return nil }
func (h *harness) IsRestricted(protocol.Height) bool             { return h.isRestricted }
func (h *harness) GetLoad() float64                              { return 0 }

func (h *harness) EstimateForwardingCost(*execution.Transaction) time.Duration {
	return h.estimatedCost
}

func (h *harness) runTick() {
	_, err := h.Tick()
	require.NoError(h.t, err)
}

// executeBlock adds a block without a Tick.
func (h *harness) executeBlock(transactions ...[]byte) {
	h.executeLists(protocol.TransactionLists{transactions})
}

func (h *harness) executeLists(lists protocol.TransactionLists) {
	h.now = h.now.Add(blockInterval)
	payload := h.last.NewChild(h.last.Timestamp + protocol.Timestamp(blockInterval.Milliseconds()))
	payload.RulesVersion, payload.IsSaturated = protocol.CurrentRulesVersion, h.isSaturated
	payload.SetLists(lists)
	payload.AcknowledgedHeight = max(payload.AcknowledgedHeight, payload.Height-min(payload.Height, h.acknowledgementLag))
	h.last = payload.Seal()
	h.ObservePayload(h.last)
	h.chain.Execute(h.last, h.executionTime)
}

func (h *harness) addBlock(transactions ...[]byte) {
	h.executeBlock(transactions...)
	h.runTick()
}

func (h *harness) addEmptyBlocks(count int) {
	for range count {
		h.addBlock()
	}
}

// addFullBlocks fills each block with one transaction for each of tips. The first block also uses the saved budget.
func (h *harness) addFullBlocks(count int, tips ...int64) {
	for range count {
		budget := h.chain.Head().Load().GetWorkReport().Remaining.Total + h.capacity.ComputeWork(blockInterval).Total
		work := protocol.Work{Total: min(budget, h.capacity.MaxBudget.Total) / int64(len(tips))}
		var transactions [][]byte
		for _, tip := range tips {
			transactions = append(transactions, h.ledger.NewTransaction(mempooltest.Transaction{Sender: h.allocateSender(), Tip: tip, Work: work}))
		}
		h.addBlock(transactions...)
	}
}

func (h *harness) allocateSender() uint64 {
	h.senderCount++
	return h.senderCount
}

// declareLate delivers a late batch of origin. A spec without a tip gets ordinaryTip.
func (h *harness) declareLate(specs ...mempooltest.Transaction) (items [][]byte) {
	for _, spec := range specs {
		spec.Tip = cmp.Or(spec.Tip, ordinaryTip)
		items = append(items, h.ledger.NewTransaction(spec))
	}
	require.NoError(h.t, h.ReceiveMessage(origin, mempool.KindLate, items, nil))
	h.runTick()
	return items
}

func (h *harness) submitTransaction() []byte {
	raw := h.ledger.NewTransaction(mempooltest.Transaction{Sender: h.allocateSender(), Tip: ordinaryTip})
	h.waiting = append(h.waiting, mempool.Waiting{Transaction: h.ledger.DecodeReceived([][]byte{raw}, nil)[0], Tip: ordinaryTip, AdmittedAt: h.now})
	return raw
}

func (h *harness) listSent(kind mempool.MessageKind) []sentMessage {
	return slices.DeleteFunc(slices.Clone(h.sent), func(message sentMessage) bool { return message.kind != kind })
}
