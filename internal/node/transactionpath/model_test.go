package transactionpath

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/mempool/mempooltest"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// modelNode is a validator, usually one of four, on the model of execution, in which a transaction has a chosen work.
type modelNode struct {
	driver
	network  *protocol.Network
	capacity *protocol.Capacity
	ledger   *mempooltest.Ledger
	chain    *mempooltest.Chain
	// tip is the last payload.
	tip        *protocol.SealedPayload
	nonces     map[uint64]uint64
	lastSender uint64
	// readCount counts the accounts that the path has read.
	readCount int
}

// countingState counts the reads of a sender.
type countingState struct {
	mempooltest.State
	count *int
}

func (s countingState) GetSender(address common.Address) (mempool.SenderState, error) {
	*s.count++
	return s.State.GetSender(address)
}

func newModelNode(t testing.TB, self quorum.ValidatorIndex, edits ...func(*protocol.Genesis)) *modelNode {
	return newModelNetworkNode(t, 4, self, edits...)
}

func newModelNetworkNode(t testing.TB, validatorCount int, self quorum.ValidatorIndex, edits ...func(*protocol.Genesis)) *modelNode {
	network := protocoltest.NewFixture(t, validatorCount, edits...).Network
	n := &modelNode{
		driver: driver{t: t}, network: network, capacity: network.GetCapacity(blockInterval), ledger: mempooltest.NewLedger(network),
		tip: network.GenesisPayload(), nonces: make(map[uint64]uint64), lastSender: 1000,
	}
	n.chain = n.ledger.NewChain()
	n.startPath(network, self, mempool.Environment{
		Chain: n.chain, GetState: func(height protocol.Height) (mempool.State, error) {
			return countingState{n.chain.GetState(height), &n.readCount}, nil
		},
		DecodeSubmitted: func(_ mempool.Client, raw []byte, _ int64) (*execution.Transaction, error) {
			return n.ledger.DecodeTransaction(raw)
		},
		DecodeReceived: n.ledger.DecodeReceived,
	})
	n.commitTransactions()
	n.commitTransactions() // The budget is now at its cap.
	return n
}

// newSender selects a sender that has sent nothing.
const newSender = 0

// newTransaction returns the next transaction of sender. Transactions with equal cost have one call class.
func (n *modelNode) newTransaction(sender uint64, tip int64, cost time.Duration, edits ...func(*mempooltest.Transaction)) []byte {
	if sender == newSender {
		n.lastSender++
		sender = n.lastSender
	}
	serial := n.capacity.ComputeWork(cost).Serial
	spec := mempooltest.Transaction{Sender: sender, Nonce: n.nonces[sender], Callee: uint64(cost), Tip: tip, Work: protocol.Work{Total: serial, Serial: serial}}
	for _, edit := range edits {
		edit(&spec)
	}
	n.nonces[sender] = spec.Nonce + 1
	return n.ledger.NewTransaction(spec)
}

func (n *modelNode) newTransactions(count int, sender uint64, tip int64, cost time.Duration, edits ...func(*mempooltest.Transaction)) (transactions [][]byte) {
	for range count {
		transactions = append(transactions, n.newTransaction(sender, tip, cost, edits...))
	}
	return transactions
}

// teachCosts executes a transaction of each class, and then lets the budget recover.
func (n *modelNode) teachCosts(costs ...time.Duration) {
	for _, cost := range costs {
		n.commitTransactions(n.newTransaction(newSender, 0, cost))
		for range 2 * cost / blockInterval {
			n.commitTransactions()
		}
	}
	n.commitTransactions()
}

func (n *modelNode) newChild(acknowledgedHeight protocol.Height) *protocol.Payload {
	child := n.tip.NewChild(n.tip.Timestamp + protocol.Timestamp(blockInterval.Milliseconds()))
	if n.capacity.Rules.HasWindow {
		child.AcknowledgedHeight = acknowledgedHeight
	}
	return child
}

// proposePayload extends tip by a finalized selection of the path, without executing it.
func (n *modelNode) proposePayload(acknowledgedHeight protocol.Height) *protocol.SealedPayload {
	child := n.newChild(acknowledgedHeight)
	child.SetLists(n.path.SelectTransactions(n.tip, child.Timestamp, acknowledgedHeight))
	return n.finalizePayload(child)
}

func (n *modelNode) finalizePayload(child *protocol.Payload) *protocol.SealedPayload {
	n.tip = child.Seal()
	n.path.FinalizePayload(n.tip)
	return n.tip
}

func (n *modelNode) executePayload(payload *protocol.SealedPayload) *execution.Block {
	block := n.chain.Execute(payload, 0)
	n.advanceTime(blockInterval)
	return block
}

func (n *modelNode) commitProposal() *execution.Block {
	return n.executePayload(n.proposePayload(n.tip.Height))
}

// commitTransactions executes another leader's block.
func (n *modelNode) commitTransactions(transactions ...[]byte) *execution.Block {
	child := n.newChild(n.tip.Height)
	child.Transactions = transactions
	return n.executePayload(n.finalizePayload(child))
}

// commitFullBlocks executes another leader's blocks for duration, all of whose work pays tip.
func (n *modelNode) commitFullBlocks(duration time.Duration, tip int64) {
	for range duration / blockInterval {
		n.commitTransactions(n.newTransactions(20, newSender, tip, blockInterval/10)...)
	}
}

// sumCosts returns the executed work of the transactions of block that paid tip.
func (n *modelNode) sumCosts(block *execution.Block, tip int64) (sum time.Duration) {
	for _, entry := range execution.SummarizeBlock(n.capacity, block).Entries {
		if entry.Tip == tip {
			sum += entry.Cost
		}
	}
	return sum
}

func setModelDataBytes(byteCount int) func(*mempooltest.Transaction) {
	return func(spec *mempooltest.Transaction) { spec.DataBytes, spec.GasLimit = byteCount, 2_000_000 }
}
