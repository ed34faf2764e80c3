package mempool

import (
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/mempool/mempooltest"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

func TestBacklogOfOneSenderWithRisingTipsCausesNoComplaint(t *testing.T) {
	t.Parallel()
	checkWaits := func(t testing.TB, tipStep int64) {
		n := newTestNetwork(t, 4)
		for nonce := range int64(100) {
			n.submitTransaction(1, mempooltest.Transaction{Nonce: uint64(nonce), Tip: 1 + nonce*tipStep, GasLimit: params.MaxTxGas, Work: computeWork(170 * time.Millisecond)})
		}
		n.runFor(5 * time.Second)
		require.Less(t, slices.Max(n.maxWaits), inclusionDeadline, "inclusion waits %v", n.maxWaits)
	}
	checkWaits(t, 0)
	checkWaits(t, 1)
}

func TestRepeatedlySkippedVariantDoesNotExcludeARelayedOne(t *testing.T) {
	t.Parallel()
	const blockCount = 10
	isRelayedExecuted := func(sendVariant func(node *testNode, raw []byte)) bool {
		node := newTestNode(t, addDrainContract)
		node.pool.config.NextLeaders = func(int) []quorum.ValidatorIndex { return []quorum.ValidatorIndex{0} }
		node.DelegateAccount(node.Accounts[1], drainAddress)
		relayed := node.signTransfer(1, 2)
		for nonce := range uint64(blockCount) {
			require.NoError(t, node.pool.ReceiveMessage(1, EncodeMessages(KindRelayed, [][]byte{relayed})[0]))
			// The order by tip is: the drain of account 1, the variant, the refund, relayed.
			node.forwardTransactions(2, node.signAccountCall(1, 0), node.signTransfer(2, nonce, raiseFees(20), func(data *types.DynamicFeeTx) {
				data.To, data.Value, data.Gas = &node.Accounts[1].Address, big.NewInt(params.Ether), 100_000
			}))
			sendVariant(node, node.signTransfer(1, 2, raiseFees(50)))
			node.commitProposal()
			node.advanceTime(blockInterval)
		}
		_, isExecuted, err := node.Chain.GetTransactionLocation(crypto.Keccak256Hash(relayed))
		require.NoError(t, err)
		return isExecuted
	}
	require.True(t, isRelayedExecuted(func(*testNode, []byte) {}))
	require.True(t, isRelayedExecuted(func(node *testNode, raw []byte) { node.forwardTransactions(2, raw) }), "beside a forwarded variant")
	// The variant is refused once the relayed transaction is executed.
	require.True(t, isRelayedExecuted(func(node *testNode, raw []byte) { _, _ = node.pool.Submit(raw) }), "beside a submitted variant")
}

// In each block, account 1 is drained and gets remainingBalance before its variant's turn, and is refunded after it.
func TestRejectedVariantsOfManyEntryNodesCauseNoComplaint(t *testing.T) {
	t.Parallel()
	const blockCount, remainingBalance = 20, params.Ether / 10
	// measureWait returns the longest wait of a witness. Its variant transfers witnessedValue, and the others exceed remainingBalance.
	measureWait := func(witnessedValue int64, isCensored bool) (maxWait time.Duration) {
		node := newTestNode(t, addDrainContract)
		node.DelegateAccount(node.Accounts[1], drainAddress)
		witness := node.pool
		node.resetPool()
		witness.Machine.EnterEpoch(node.Network, 1)
		for _, pool := range []*Pool{witness, node.pool} {
			pool.config.NextLeaders = func(int) []quorum.ValidatorIndex { return []quorum.ValidatorIndex{0} }
		}
		witness.environment.Send = func(_ p2p.ChannelID, to quorum.ValidatorIndex, message []byte) {
			if to == 0 && !isCensored {
				require.NoError(t, node.pool.ReceiveMessage(1, message))
			}
		}
		signPayment := func(sender int, nonce uint64, recipient common.Address, value, raisePercent int64) []byte {
			return node.signTransfer(sender, nonce, raiseFees(raisePercent), func(data *types.DynamicFeeTx) {
				data.To, data.Value, data.Gas = &recipient, big.NewInt(value), 100_000
			})
		}
		node.advanceTime(0) // It learns that it is the leader.
		for index := range int64(blockCount) {
			variant := signPayment(1, 2, common.Address{}, remainingBalance+index, 50)
			require.NoError(t, node.pool.admitBatch([][]byte{variant}, nil, &quota{limit: 1}, node.pool.markRelayed)) // Each has another origin.
		}
		require.NoError(t, witness.ReceiveMessage(3, EncodeMessages(KindLate, [][]byte{signPayment(1, 2, common.Address{}, witnessedValue, 20)})[0]))
		for nonce := range uint64(blockCount) {
			sender := node.Accounts[1].Address
			node.forwardTransactions(2, node.signAccountCall(1, 0), signPayment(2, nonce, sender, remainingBalance, 90), signPayment(3, nonce, sender, params.Ether, 0))
			payload := node.proposePayload(node.GetHeadPayload())
			witness.FinalizePayload(payload)
			node.commitPayload(payload)
			node.advanceTime(blockInterval)
			_, err := witness.Tick()
			require.NoError(t, err)
			maxWait = max(maxWait, witness.GetInclusionWait())
		}
		return maxWait
	}
	assert.Less(t, measureWait(0, false), inclusionDeadline, "a variant that can execute")
	assert.Less(t, measureWait(2*remainingBalance, false), inclusionDeadline, "a variant that would be rejected too")
	assert.Greater(t, measureWait(0, true), inclusionDeadline, "a censored variant that can execute")
}

func TestBlocksAtALowGasLimitCountAsFull(t *testing.T) {
	t.Parallel()
	const callsPerBlock = 4
	node, code := newTestNode(t, func(genesis *protocol.Genesis) { genesis.Limits.Gas = 30_000_000 }), program.New()
	for slot := range 330 {
		code.Sstore(slot, 1)
	}
	var baseFees []uint64
	for index := range uint64(usageWindow / blockInterval) {
		var transactions [][]byte
		for offset := range uint64(callsPerBlock + 1) {
			transactions = append(transactions, node.signTransfer(0, index*callsPerBlock+offset, func(data *types.DynamicFeeTx) {
				data.To, data.Data, data.Gas = nil, code.Bytes(), 7_500_000
			}))
		}
		block := node.ExecuteBlock(nil, transactions...)
		block.ExecutionTime = 0 // The result must not depend on the machine's speed.
		require.Len(t, block.Skipped, 1)
		require.InEpsilon(t, block.GasLimit(), block.GasUsed(), 0.05)
		baseFees = append(baseFees, block.BaseFee().Uint64())
		node.advanceTime(0)
	}
	require.GreaterOrEqual(t, node.pool.capacity.computeUsedPercent(0), int64(busyPercent), "used capacity in percent")
	require.Greater(t, baseFees[len(baseFees)-1], baseFees[0], "last base fee")
}

func (n *testNetwork) setLowestLimits() {
	n.network.Limits.Gas, n.network.Limits.TransactionBytes = params.MaxTxGas, maxTransactionBytes
	for _, node := range n.nodes {
		node.EnterEpoch(n.network, node.config.Self)
	}
}

func TestBlocksWithoutRoomForAnotherTransactionCauseNoComplaint(t *testing.T) {
	t.Parallel()
	for name, spec := range map[string]mempooltest.Transaction{
		"declared gas": {GasLimit: params.MaxTxGas, Work: computeWork(time.Millisecond)},
		"bytes":        {GasLimit: 2_000_000, DataBytes: 65 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNetwork(t, 4)
			n.setLowestLimits()
			n.submitTransaction(1, spec) // Its execution sets the estimate.
			n.runFor(2 * usageWindow)
			transactions := n.declareLate(listValidators(0, 3), n.repeatWithNewSenders(spec, 30)...)
			n.runFor(2 * time.Second)
			require.False(t, n.isExecuted(transactions[len(transactions)-1]))
			require.Less(t, slices.Max(n.maxWaits), inclusionDeadline)
		})
	}
}
