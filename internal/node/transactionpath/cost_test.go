package transactionpath

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/mempool/mempooltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
)

// A step is a function call or a loop iteration in package mempool and its subpackages.
const (
	// maxRequestSteps bounds one transaction or query of a client or a peer, whatever the pool holds.
	maxRequestSteps = 800
	// maxEntrySteps bounds a tick, a block or a proposal, for each pooled entry. Removing an entry takes maxRequestSteps.
	maxEntrySteps = 120
)

// poolShape returns the sender and nonce of the transaction with index of one origin. Sender 0 has the first transactions.
type poolShape struct {
	getSender, getNonce func(index uint64) uint64
	// kind is that of the peers' messages.
	kind mempool.MessageKind
	// isUnfunded applies to the senders of the peers.
	isUnfunded bool
}

func listPoolShapes() map[string]poolShape {
	const chainLength, executableCount = maxSenderNonces - 1, 2000
	getChain := func(index uint64) uint64 { return index / chainLength }
	getIndex := func(index uint64) uint64 { return index }
	getZero := func(uint64) uint64 { return 0 }
	return map[string]poolShape{
		"long chains behind a gap": {getSender: getChain, getNonce: func(index uint64) uint64 { return 1 + index%chainLength }, kind: mempool.KindForwarded},
		"descending chains with a gap in the middle": {getSender: getChain, kind: mempool.KindForwarded, getNonce: func(index uint64) uint64 {
			nonce := chainLength - 1 - index%chainLength
			return nonce + min(nonce/executableCount, 1)
		}},
		"variants of few nonces":     {getSender: getZero, getNonce: func(index uint64) uint64 { return index % executableCount }, kind: mempool.KindRelayed},
		"one nonce for each sender":  {getSender: getIndex, getNonce: getZero, kind: mempool.KindForwarded},
		"relays of unfunded senders": {getSender: getIndex, getNonce: getZero, kind: mempool.KindRelayed, isUnfunded: true},
	}
}

// fullPool is a leader whose clients and peers have filled their quotas.
type fullPool struct {
	*modelNode
	shape poolShape
}

// clientOrigin is the origin of the clients' transactions. Those of peers are their indexes.
const clientOrigin = 0

// newShapedTransaction gives each origin its own senders, except for the first.
func (p fullPool) newShapedTransaction(origin quorum.ValidatorIndex, index uint64, tip int64) []byte {
	sender := p.shape.getSender(index)
	if sender > 0 {
		sender += uint64(origin) << 20
	}
	p.ledger.IsUnfunded[mempooltest.GetAddress(1+sender)] = p.shape.isUnfunded && sender > 0 && origin != clientOrigin
	return p.newTransaction(1+sender, tip, lightCost, func(spec *mempooltest.Transaction) { spec.Nonce, spec.FeeCap = p.shape.getNonce(index), tip*1e10 })
}

func (p fullPool) newShapedTransactions(origin quorum.ValidatorIndex, firstIndex, count uint64, tip int64) (transactions [][]byte) {
	for index := range count {
		transactions = append(transactions, p.newShapedTransaction(origin, firstIndex+index, tip))
	}
	return transactions
}

// receiveTransactions validates transactions without a tick.
func (p fullPool) receiveTransactions(from quorum.ValidatorIndex, transactions [][]byte) {
	for _, message := range mempool.EncodeMessages(p.shape.kind, transactions) {
		require.NoError(p.t, p.path.ReceiveMessage(from, message))
		for len(p.jobs) > 0 {
			p.runJob()
		}
	}
}

func (p fullPool) requireSteps(name string, limit int, operation func()) {
	count := costtest.CountSteps(operation)
	p.t.Logf("%s: %d steps, limit %d", name, count, limit)
	assert.Positive(p.t, count, name)
	require.LessOrEqual(p.t, count, limit, name)
}

func (p fullPool) checkRequests(pooled [][]byte) {
	submit := func(raw []byte) func() { return func() { _, _ = p.path.Submit(mempool.Client{}, raw) } }
	p.requireSteps("a send with a low tip", maxRequestSteps, submit(p.newShapedTransaction(clientOrigin, maxLocalWeight, 1)))
	p.requireSteps("a large send at the highest nonce", maxRequestSteps, submit(p.newTransaction(1, 1, lightCost, setModelDataBytes(1024), func(spec *mempooltest.Transaction) {
		spec.Nonce = maxSenderNonces - 1
	})))
	p.requireSteps("a send that evicts", maxRequestSteps, submit(p.newTransaction(1<<30, 9, lightCost)))
	// The check of the balance subtracts the costs of the higher nonces.
	replacement := p.newShapedTransaction(clientOrigin, 0, 9)
	p.requireSteps("a replacement", maxRequestSteps+maxSenderNonces, submit(replacement))
	p.requireSteps("a retry", maxRequestSteps, submit(replacement))
	p.requireSteps("the pending nonce", maxRequestSteps, func() { _, _ = p.path.GetPendingNonce(mempooltest.GetAddress(1)) })
	const batchLength = 256
	for name, batch := range map[string][][]byte{
		"a repeated batch":         pooled[:batchLength],
		"a batch with low tips":    p.newShapedTransactions(1, maxSenderNonces-batchLength, batchLength, 1),
		"a batch with higher tips": p.newShapedTransactions(1, 0, batchLength, 9),
	} {
		p.requireSteps(name, batchLength*maxRequestSteps, func() { p.receiveTransactions(1, batch) })
	}
}

func (p fullPool) checkPasses() {
	status := p.path.GetStatus()
	entryCount := status.SubmissionCount + status.PeerTransactionCount
	p.requireSteps("a sweep", entryCount*maxEntrySteps, func() { p.advanceTime(retryInterval) })
	for range 2 {
		p.requireSteps("a proposal", entryCount*maxEntrySteps, func() { p.proposePayload(p.tip.Height) })
		p.requireSteps("a block", entryCount*maxEntrySteps, func() { p.executePayload(p.tip) })
	}
	p.leaders = []quorum.ValidatorIndex{1}
	p.requireSteps("a change of leader", entryCount*maxEntrySteps, func() { p.advanceTime(0) })
	p.requireSteps("the expiry", entryCount*maxRequestSteps, func() { p.advanceTime(submissionLifetime) })
	require.Zero(p.t, p.path.GetStatus().SubmissionCount+p.path.GetStatus().PeerTransactionCount)
}

func TestWorkOfEachOperationIsBoundedInAFullPool(t *testing.T) {
	t.Parallel()
	costtest.RunInstrumented(t, "../mempool", func() {
		for name, shape := range listPoolShapes() {
			t.Run(name, func(t *testing.T) {
				p := fullPool{newModelNode(t, 0), shape}
				for _, raw := range p.newShapedTransactions(clientOrigin, 0, maxLocalWeight, 2) {
					_, _ = p.path.Submit(mempool.Client{}, raw) // A client cannot add variants.
				}
				pooled := p.newShapedTransactions(1, 0, 2*maxLocalWeight, 2)
				p.receiveTransactions(1, pooled)
				p.receiveTransactions(2, p.newShapedTransactions(2, 0, 2*maxLocalWeight, 2))
				require.Equal(t, mempool.MaxSharedWeight, p.path.GetStatus().PeerTransactionCount)
				p.checkRequests(pooled)
				p.checkPasses()
			})
		}
	})
}
