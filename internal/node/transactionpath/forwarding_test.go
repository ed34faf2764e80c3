package transactionpath

import (
	"maps"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution/senderhint"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/mempool/mempooltest"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

type forwardedByRecipient = map[quorum.ValidatorIndex][][]byte

// followerIndex is outside the validator set.
const followerIndex = 4

func TestSubmissionGoesOnlyToTheLeaderUntilAPayloadHoldsIt(t *testing.T) {
	node := newModelNode(t, 1)
	raw := node.newTransaction(1, 1, lightCost)
	node.submitTransaction(raw)
	once := forwardedByRecipient{0: {raw}}
	require.Equal(t, once, node.runFor(10*time.Millisecond))
	node.runFor(retryInterval)
	require.Equal(t, once, node.runFor(retryInterval), "retry")
	node.path.ObserveConnection(0)
	require.Equal(t, once, node.runFor(10*time.Millisecond), "new link")

	proposal := node.newChild(node.tip.Height)
	proposal.Transactions = [][]byte{raw}
	node.path.ObservePayload(proposal.Seal())
	require.Empty(t, node.runFor(2*retryInterval))
	node.leaders = []quorum.ValidatorIndex{2}
	require.Equal(t, forwardedByRecipient{2: {raw}}, node.runFor(10*time.Millisecond), "a new leader may discard the proposal")
}

func TestRetriesBehindAGapStopUntilTheSenderAdvances(t *testing.T) {
	node := newModelNode(t, 1)
	chain := node.newTransactions(3, 1, 1, lightCost)
	node.submitTransaction(chain[2])
	node.runFor(gapTimeout - retryInterval)
	require.NotEmpty(t, node.runFor(retryInterval))
	require.Empty(t, node.runFor(2*retryInterval))
	node.commitTransactions(chain[0])
	require.NotEmpty(t, node.runFor(retryInterval))
}

// A node that catches up after a pause sees a gap before every new nonce, and no progress of the sender.
func TestNewSubmissionBehindAnOldGapReachesANewLeader(t *testing.T) {
	node := newModelNode(t, 1)
	chain := node.newTransactions(4, 1, 1, lightCost)
	node.submitTransaction(chain[1])
	node.runFor(gapTimeout + retryInterval)
	node.submitTransaction(chain[3])
	node.runFor(10 * time.Millisecond)
	node.leaders = []quorum.ValidatorIndex{2}
	require.Equal(t, forwardedByRecipient{2: {chain[3]}}, node.runFor(10*time.Millisecond))
}

func TestResendsBehindAGapShareAQuarterOfTheByteRate(t *testing.T) {
	const validatorCount, secondCount = 40, 12
	node := newModelNetworkNode(t, validatorCount, 1)
	preceding := node.newTransactions(100, 1, 1, lightCost)
	for _, raw := range node.newTransactions(16, 1, 1, lightCost, setModelDataBytes(120_000)) {
		node.submitTransaction(raw)
	}
	require.Len(t, node.runFor(10 * time.Millisecond)[0], 16, "first copies")
	var byteCount int
	for index := range secondCount {
		node.commitTransactions(preceding[index])
		byteCount += len(slices.Concat(node.runFor(time.Second - blockInterval)[0]...))
	}
	share := int(node.capacity.ComputeWork(time.Second).Bytes) / 4 / validatorCount
	require.Positive(t, byteCount)
	require.LessOrEqual(t, byteCount, (secondCount+1)*share)
	node.leaders = []quorum.ValidatorIndex{2}
	require.LessOrEqual(t, len(slices.Concat(node.runFor(time.Second / 2)[2]...)), share, "to a new leader")
}

func TestEveryRetrySpendsItsBudgetOnTheLowestNonces(t *testing.T) {
	node := newModelNode(t, 1)
	chain := node.newTransactions(300, 1, 1, lightCost, setModelDataBytes(20_000))
	for _, raw := range slices.Backward(chain) {
		node.submitTransaction(raw)
	}
	node.runFor(2 * retryInterval)
	require.Equal(t, chain[:2<<20/len(chain[0])], node.runFor(retryInterval)[0])
}

func TestNewLeaderProposesTheBestOfABacklogBeforeItHasValidatedTheRest(t *testing.T) {
	entry, leader := newModelNode(t, 1), newModelNode(t, 2)
	var user, highest []byte
	for _, node := range []*modelNode{leader, entry} { // Both ledgers get the same encodings.
		backlog := node.newTransactions(3000, 1, 5, lightCost)
		user, highest = node.newTransaction(2, 1, lightCost), node.newTransaction(3, 9, lightCost)
		if node == entry {
			for _, raw := range append(backlog, user, highest) {
				entry.submitTransaction(raw)
			}
		}
	}
	entry.runFor(blockInterval)
	entry.leaders = []quorum.ValidatorIndex{2}
	leader.queueTransactions(mempool.KindForwarded, 1, entry.runFor(10 * time.Millisecond)[2]...)
	leader.leaders = entry.leaders
	leader.advanceTime(0)
	leader.runJob()
	require.Equal(t, mempool.MaxBatchWeight, leader.path.GetStatus().PeerTransactionCount)
	require.Subset(t, leader.proposePayload(leader.tip.Height).Transactions, [][]byte{user, highest})
}

func TestLeaderMergesMessagesAndValidatesEachTransactionOnce(t *testing.T) {
	node := newModelNode(t, 0)
	late := node.newTransactions(10, newSender, 1, lightCost)
	for from := range quorum.ValidatorIndex(3) {
		node.queueTransactions(mempool.KindForwarded, 1+from, node.newTransactions(5, newSender, 1, lightCost)...)
		node.queueTransactions(mempool.KindRelayed, 1+from, late...)
	}
	node.validateQueued()
	node.forwardTransactions(1, late...)
	require.Len(t, node.commitProposal().Transactions(), 25)
	node.forwardTransactions(1, late...)
	require.Equal(t, []int{25}, node.decodedBatches)
}

func TestRelaysAndForwardedTransactionsEachGetHalfOfTheirPeersValidation(t *testing.T) {
	node := newModelNode(t, 0)
	node.queueTransactions(mempool.KindRelayed, 1, node.newTransactions(3000, newSender, 1, lightCost)...)
	forwarded := node.newTransactions(1000, newSender, 1, lightCost)
	node.queueTransactions(mempool.KindForwarded, 1, forwarded...)
	node.runJob()
	node.runJob()
	pooledCount := node.path.GetStatus().PeerTransactionCount
	require.True(t, node.isPooled(forwarded[pooledCount/2-1]))
	require.False(t, node.isPooled(forwarded[pooledCount/2]))
}

func TestPeerGetsAnEqualShareOfTheValidationWhateverItSends(t *testing.T) {
	for name, dataBytes := range map[string]int{"small": 0, "large": 7500} {
		t.Run(name, func(t *testing.T) {
			const jobCount, peerCount = 3, 3
			node := newModelNode(t, 0)
			node.commitFullBlocks(blockInterval, 5)
			for _, kind := range []mempool.MessageKind{mempool.KindForwarded, mempool.KindRelayed} {
				for _, tip := range []int64{1, 9} {
					node.queueTransactions(kind, 1, node.newTransactions(400, newSender, tip, lightCost, setModelDataBytes(dataBytes))...)
				}
			}
			node.queueTransactions(mempool.KindForwarded, 2, node.newTransactions(1000, newSender, 1, lightCost)...)
			honest := node.newTransactions(1000, newSender, 1, lightCost)
			node.queueTransactions(mempool.KindForwarded, 3, honest...)
			for range jobCount {
				node.runJob()
			}
			require.True(t, node.isPooled(honest[jobCount*mempool.MaxBatchWeight/peerCount*97/100]))
		})
	}
}

func TestOnlyALeaderValidatesForwardedTransactions(t *testing.T) {
	node := newModelNode(t, 1)
	expired, early := node.newTransactions(1000, newSender, 1, lightCost), node.newTransaction(newSender, 1, lightCost)
	node.queueTransactions(mempool.KindForwarded, 2, expired...)
	node.queueTransactions(mempool.KindRelayed, 2, expired...)
	node.runFor(retryInterval)
	node.queueTransactions(mempool.KindForwarded, 2, early)
	node.runFor(2 * blockInterval)
	require.Empty(t, node.jobs)

	node.leaders = []quorum.ValidatorIndex{1}
	node.advanceTime(0)
	require.False(t, node.path.receiver.IsSaturated(), "the time before the term")
	node.validateQueued()
	require.True(t, node.isPooled(early))
	require.Equal(t, 1, node.path.GetStatus().PeerTransactionCount)
}

func TestPeerCannotPoolWhatNoHonestOneHolds(t *testing.T) {
	node := newModelNode(t, 0)
	newTransfer := func(nonce uint64, feeCap int64) []byte {
		return node.newTransaction(newSender, 0, lightCost, func(spec *mempooltest.Transaction) { spec.Nonce, spec.FeeCap = nonce, feeCap })
	}
	permitted := newTransfer(2*maxSenderNonces-1, mempooltest.BaseFee)
	node.forwardTransactions(1, newTransfer(2*maxSenderNonces, mempooltest.BaseFee), newTransfer(0, mempooltest.BaseFee-1), permitted)
	require.True(t, node.isPooled(permitted))
	require.Equal(t, 1, node.path.GetStatus().PeerTransactionCount)
}

func TestLiarCannotEvictARelayThatItHasSentFirst(t *testing.T) {
	node := newModelNode(t, 0)
	late := node.newTransaction(newSender, 1, lightCost)
	node.forwardTransactions(1, late, node.newTransaction(newSender, 1, lightCost))
	node.queueTransactions(mempool.KindRelayed, 2, late)
	node.forwardTransactions(1, node.newTransactions(2*maxLocalWeight/largeWeight, newSender, 9, lightCost, setModelDataBytes(largeDataBytes))...)
	node.forwardTransactions(1, node.newTransactions(largeWeight, newSender, 9, lightCost)...)
	require.True(t, node.isPooled(late))
}

func TestUnfundedRelaysCostFewReadsAndDelayNoOtherRelay(t *testing.T) {
	const blockCount = 30
	node := newModelNode(t, 0)
	newUnfunded := func() []byte {
		raw := node.newTransaction(newSender, 1, lightCost)
		node.ledger.IsUnfunded[mempooltest.GetAddress(node.lastSender)] = true
		return raw
	}
	var unfunded [][]byte
	for range 5000 {
		unfunded = append(unfunded, newUnfunded())
	}
	repeatRelays := func() {
		for range blockCount {
			node.queueTransactions(mempool.KindRelayed, 1, unfunded...)
			node.validateQueued()
			node.commitTransactions()
		}
	}
	repeatRelays()
	node.readCount = 0
	repeatRelays()
	// The sweeps read MaxSenderReads a second, and each of the 4 witnesses pays for a quarter of that.
	require.Less(t, node.readCount, blockCount*mempool.MaxSenderReads/6)

	late := newUnfunded()
	for _, from := range []quorum.ValidatorIndex{1, 2, 1} {
		node.queueTransactions(mempool.KindRelayed, from, late)
		node.validateQueued()
	}
	delete(node.ledger.IsUnfunded, mempooltest.GetAddress(node.lastSender))
	node.commitTransactions()
	require.Equal(t, [][]byte{late}, node.proposePayload(node.tip.Height).Transactions)
}

func TestCostlySubmissionsDoNotUseUpTheForwardingLimit(t *testing.T) {
	// The entry node's limit is 37.5 ms.
	const validatorCount, hostileCost = 32, 200 * time.Millisecond
	for dataBytes, userCount := range map[int]int{0: 180, largeDataBytes: 90} {
		node := newModelNetworkNode(t, validatorCount, 1)
		node.teachCosts(lightCost)
		node.commitTransactions(node.newTransaction(newSender, 0, hostileCost, setModelDataBytes(dataBytes)))
		for _, raw := range node.newTransactions(20, newSender, 9, hostileCost, setModelDataBytes(dataBytes)) {
			node.submitTransaction(raw)
		}
		node.commitFullBlocks(500*time.Millisecond, 9)
		node.runFor(blockInterval)
		users := node.newTransactions(userCount, newSender, 1, lightCost)
		for _, raw := range users {
			node.submitTransaction(raw)
		}
		require.Len(t, node.runFor(blockInterval)[0], userCount, "beside costly transactions of %d bytes", dataBytes)
		node.leaders = []quorum.ValidatorIndex{2}
		require.Greater(t, len(node.runFor(blockInterval)[2]), userCount, "for a new leader, beside costly transactions of %d bytes", dataBytes)
	}
}

func TestLeaderUsesTheHintsOfAPeerUntilOneIsWrong(t *testing.T) {
	const batchLength = 50
	node := newTestNode(t)
	node.leaders = []quorum.ValidatorIndex{1}
	var messages [][]byte
	for sender := range 4 {
		for nonce := range uint64(batchLength) {
			node.submitTransaction(node.signTransfer(sender, nonce))
		}
		node.runFor(10 * time.Millisecond)
		messages = append(messages, node.sent[0].encoding)
	}
	node.resetPath()
	countUsedHints := func(from quorum.ValidatorIndex, messages ...[]byte) int {
		node.hintBytes = 0
		for _, message := range messages {
			require.NoError(t, node.path.ReceiveMessage(from, message))
		}
		node.validateQueued()
		return node.hintBytes / senderhint.Size
	}
	messages[0][len(messages[0])-1]++
	require.Equal(t, batchLength, countUsedHints(1, messages[0]))
	require.Len(t, node.invalidErrors, 1)
	require.ErrorIs(t, node.invalidErrors[0], errkind.ErrInvalid)
	require.Zero(t, countUsedHints(1, messages[1]))
	require.Equal(t, 2*batchLength, countUsedHints(2, messages[2:]...), "the queued messages of a busy peer")
	require.Len(t, node.selectTransactions(node.GetHeadPayload()), 4*batchLength)
}

func TestWitnessUsesAndRelaysTheHintsOfALateBatch(t *testing.T) {
	const batchLength = 50
	node := newTestNode(t)
	node.leaders = []quorum.ValidatorIndex{1}
	for nonce := range uint64(batchLength) {
		node.submitTransaction(node.signTransfer(0, nonce))
	}
	findHinted := func(kind mempool.MessageKind) []byte {
		for range 20 {
			for _, message := range node.sent {
				if sentKind, _, hints, _ := mempool.SplitMessage(message.encoding); sentKind == kind && len(hints) == batchLength*senderhint.Size {
					return message.encoding
				}
			}
			node.commitPayload(node.NewPayload(node.GetHeadPayload(), nil).Seal())
			node.advanceTime(blockInterval)
		}
		require.FailNow(t, "no message with hints", "kind %d", kind)
		return nil
	}
	late := findHinted(mempool.KindLate)
	node.resetPath()
	node.leaders, node.sent = []quorum.ValidatorIndex{1}, nil
	require.NoError(t, node.path.ReceiveMessage(2, late))
	require.Equal(t, batchLength*senderhint.Size, node.hintBytes)
	findHinted(mempool.KindRelayed)
}

func TestInvalidTransactionDropsOnlyTheQueueOfItsPeer(t *testing.T) {
	node := newModelNode(t, 0)
	honest := node.newTransactions(300, newSender, 1, lightCost)
	node.queueTransactions(mempool.KindForwarded, 1, append([][]byte{{0xff}}, node.newTransactions(1000, newSender, 1, lightCost)...)...)
	node.forwardTransactions(2, honest...)
	require.Len(t, node.invalidErrors, 1)
	require.True(t, node.isPooled(honest[len(honest)-1]))
	require.Less(t, node.path.GetStatus().PeerTransactionCount, len(honest)+mempool.MaxBatchWeight)
}

func TestValidatorBecomesTheEntryNodeOfAFollowersTransaction(t *testing.T) {
	node := newModelNode(t, 1)
	raw := node.newTransaction(1, 1, lightCost)
	node.queueTransactions(mempool.KindForwarded, followerIndex, raw)
	require.Equal(t, forwardedByRecipient{0: {raw}}, node.runFor(blockInterval))
	require.ErrorIs(t, node.path.ReceiveMessage(followerIndex, mempool.EncodeMessages(mempool.KindRelayed, [][]byte{raw})[0]), errkind.ErrInvalid)
}

func TestFollowerTriesEveryUpstreamAndKeepsThoseThatWork(t *testing.T) {
	node := newModelNode(t, followerIndex)
	node.leaders = []quorum.ValidatorIndex{0, 1, 3}
	raw := node.newTransaction(1, 1, lightCost)
	node.submitTransaction(raw)
	require.Len(t, node.runFor(retryInterval), 2)
	require.ElementsMatch(t, node.leaders, slices.Collect(maps.Keys(node.runFor(6*retryInterval))))
	node.commitTransactions(raw)

	isUsed := make(map[quorum.ValidatorIndex]bool)
	for range 8 {
		raw = node.newTransaction(1, 1, lightCost)
		node.submitTransaction(raw)
		for upstream := range node.runFor(retryInterval) {
			isUsed[upstream] = true
		}
		node.commitTransactions(raw)
	}
	require.Len(t, isUsed, 2)
}

func TestFollowerSendsNoFasterThanItsUpstreamReadsAndAHighTipFirst(t *testing.T) {
	const upstreamBytesPerSecond = 2 << 20
	node := newModelNode(t, followerIndex)
	node.leaders = []quorum.ValidatorIndex{0}
	node.advanceTime(0)
	burst := node.newTransactions(300, 1, 1, lightCost, setModelDataBytes(20_000))
	for _, raw := range burst {
		node.submitTransaction(raw)
	}
	forwarded := node.runFor(blockInterval)[0]
	urgent := node.newTransaction(2, 9, lightCost)
	node.submitTransaction(urgent)
	forwarded = append(forwarded, node.runFor(blockInterval)[0]...)
	require.Contains(t, forwarded, urgent)
	forwarded = append(forwarded, node.runFor(4*time.Second - 2*blockInterval)[0]...)
	require.LessOrEqual(t, len(slices.Concat(forwarded...)), 4*upstreamBytesPerSecond)
	require.True(t, slices.ContainsFunc(forwarded, func(raw []byte) bool { return slices.Equal(raw, burst[len(burst)-1]) }))
}

func TestHighTipOvertakesTheUnvalidatedBacklogOfItsPeer(t *testing.T) {
	node := newModelNode(t, 0)
	node.commitFullBlocks(blockInterval, 5)
	highest := node.newTransaction(newSender, 6, lightCost)
	node.queueTransactions(mempool.KindForwarded, 1, append(node.newTransactions(3000, newSender, 5, lightCost), highest)...)
	node.runJob()
	require.True(t, node.isPooled(highest))
}

func TestEntryNodeKeepsItsBacklogOnlyWhileBlocksAreFull(t *testing.T) {
	const cost = time.Millisecond
	node := newModelNode(t, 1)
	node.teachCosts(cost)
	for _, raw := range node.newTransactions(1000, newSender, 5, cost) {
		node.submitTransaction(raw)
	}
	node.commitFullBlocks(500*time.Millisecond, 5)
	node.leaders = []quorum.ValidatorIndex{2}
	require.InDelta(t, 300, len(node.runFor(blockInterval)[2]), 1, "a quarter of two windows")

	highest, lowest := node.newTransaction(newSender, 6, cost), node.newTransaction(newSender, 4, cost)
	gapped := node.newTransaction(newSender, 4, cost, func(spec *mempooltest.Transaction) { spec.Nonce = 1 })
	for _, raw := range [][]byte{highest, lowest, gapped} {
		node.submitTransaction(raw)
	}
	require.Equal(t, [][]byte{highest, gapped}, node.runFor(blockInterval)[2])
	node.commitTransactions()
	node.commitTransactions()
	node.sent = nil
	for range 4 {
		node.commitTransactions()
		node.grantCredit(2, 4)
	}
	require.Len(t, node.listForwarded()[2], 701)
}

func (d *driver) grantCredit(from quorum.ValidatorIndex, shareCount byte) {
	d.queueTransactions(mempool.KindCredit, from, []byte{0, shareCount})
	d.advanceTime(0)
}

func TestBacklogIsResentOnlyAsFastAsTheLeaderGrantsCredit(t *testing.T) {
	const cost = time.Millisecond
	node := newModelNode(t, 1)
	node.teachCosts(cost)
	backlog := node.newTransactions(3000, 1, 5, cost)
	for _, raw := range backlog {
		node.submitTransaction(raw)
	}
	require.Equal(t, backlog, node.runFor(blockInterval)[0], "new submissions need no credit")

	node.leaders = []quorum.ValidatorIndex{2}
	require.Equal(t, backlog[:300], node.runFor(5 * blockInterval)[2], "a quarter of two windows")
	node.grantCredit(3, 1)
	require.Len(t, node.listForwarded()[2], 300, "a credit of another validator")
	node.grantCredit(2, 4)
	require.Equal(t, backlog[:600], node.listForwarded()[2])
	node.grantCredit(2, 1)
	require.Equal(t, backlog[:1200], node.listForwarded()[2], "the share at most doubles")
	require.Equal(t, backlog[:300], node.runFor(retryInterval)[2], "without credit")

	malformed := mempool.EncodeMessages(mempool.KindCredit, [][]byte{{1}})[0]
	require.ErrorIs(t, node.path.ReceiveMessage(2, malformed), errkind.ErrInvalid)
}

func TestCreditAndSaturationFollowTheValidation(t *testing.T) {
	node := newModelNode(t, 0)
	backlog := node.newTransactions(4*mempool.MaxBatchWeight, newSender, 1, lightCost)
	node.queueTransactions(mempool.KindForwarded, 1, backlog...)
	node.queueTransactions(mempool.KindForwarded, 1, backlog...)
	node.queueTransactions(mempool.KindCreditRequest, 1, nil)
	require.Len(t, node.jobs, 4, "a repetition is not queued")
	require.False(t, node.path.receiver.IsSaturated())
	node.runJob()
	node.advanceTime(blockInterval)
	require.Empty(t, node.sent)
	require.True(t, node.path.receiver.IsSaturated())
	node.runJob()
	require.Len(t, node.sent, 1, "the credit follows half of the backlog")
	node.validateQueued()
	require.False(t, node.path.receiver.IsSaturated())
}

func TestSlowValidationOfShortBatchesIsSaturation(t *testing.T) {
	for delay, isSaturated := range map[time.Duration]bool{199 * time.Millisecond: false, 200 * time.Millisecond: true} {
		node := newModelNode(t, 0)
		node.queueTransactions(mempool.KindForwarded, 1, node.newTransaction(newSender, 1, lightCost))
		node.advanceTime(delay)
		node.runJob()
		require.Equal(t, isSaturated, node.path.receiver.IsSaturated(), "after %s", delay)
		node.advanceTime(3 * blockInterval)
		require.False(t, node.path.receiver.IsSaturated(), "three blocks later")
	}
}

func TestLeaderIsSaturatedWhileItsExecutionIsAWindowBehind(t *testing.T) {
	node := newTestNode(t)
	parent := node.GetHeadPayload()
	for nonce := range uint64(7) {
		require.False(t, node.path.isSaturated())
		parent = node.finalizeChild(parent, node.signTransfer(0, nonce))
	}
	require.True(t, node.path.isSaturated())
}

func TestLeaderValidatesHalfByTipAndHalfInThePeersOrder(t *testing.T) {
	const half = mempool.MaxBatchWeight / 2
	node := newModelNode(t, 0)
	var backlog [][]byte
	for tip := range int64(1000) {
		backlog = append(backlog, node.newTransaction(newSender, 1024+tip, lightCost))
	}
	node.queueTransactions(mempool.KindForwarded, 1, backlog...)
	node.runJob()
	pooled := slices.DeleteFunc(slices.Clone(backlog), func(raw []byte) bool { return !node.isPooled(raw) })
	require.Equal(t, slices.Concat(backlog[:half], backlog[len(backlog)-half:]), pooled)
}

func TestLowTipsGetATurnBehindAnUnvalidatedBacklogThatOutbidsThem(t *testing.T) {
	node := newModelNode(t, 0)
	users := node.newTransactions(mempool.MaxBatchWeight/2, newSender, 1, lightCost)
	node.queueTransactions(mempool.KindForwarded, 1, append(node.newTransactions(3000, 1, 100, lightCost), users...)...)
	node.runJob()
	require.True(t, node.isPooled(users[len(users)-1]))
}

func TestRisingTipsOfOneSenderAreValidatedInOrderOfTheNonces(t *testing.T) {
	node := newModelNode(t, 0)
	var chain [][]byte
	for tip := range int64(1000) {
		chain = append(chain, node.newTransaction(1, 1024+tip, lightCost))
	}
	node.queueTransactions(mempool.KindForwarded, 1, chain...)
	node.runJob()
	require.Equal(t, chain[:mempool.MaxBatchWeight], slices.DeleteFunc(slices.Clone(chain), func(raw []byte) bool { return !node.isPooled(raw) }))
}

func TestCreditCountsTheEntryNodesThatResend(t *testing.T) {
	node := newModelNode(t, 0)
	requireCredit := func(from quorum.ValidatorIndex, shareCount byte) {
		node.sent = nil
		node.queueTransactions(mempool.KindCreditRequest, from, nil)
		require.Equal(t, []sentMessage{{from, mempool.EncodeMessages(mempool.KindCredit, [][]byte{{0, shareCount}})[0]}}, node.sent)
	}
	requireCredit(1, 1)
	requireCredit(2, 2)
	requireCredit(1, 2)
	node.runFor(retryInterval)
	requireCredit(2, 1)
}

// A witness may have executed the funding transfer before the leader. Its inclusion deadline is shorter than retryInterval.
func TestLeaderProposesARelayInTheBlockAfterItsFundsArrive(t *testing.T) {
	node := newTestNode(t)
	exceedBalance := func(data *types.DynamicFeeTx) {
		data.Value = new(big.Int).Mul(big.NewInt(1_100_000), big.NewInt(params.Ether))
	}
	relayed, forwarded := node.signTransfer(0, 0, exceedBalance), node.signTransfer(1, 0, exceedBalance)
	node.queueTransactions(mempool.KindRelayed, 1, relayed)
	node.forwardTransactions(1, forwarded)
	require.False(t, node.isPooled(forwarded))
	require.Empty(t, node.selectTransactions(node.GetHeadPayload()))

	funding := node.signTransfer(2, 0, spendMostFunds, func(data *types.DynamicFeeTx) { data.To = &node.Accounts[0].Address })
	node.commitPayload(node.NewPayload(node.GetHeadPayload(), nil, funding).Seal())
	require.Equal(t, [][]byte{relayed}, node.selectTransactions(node.GetHeadPayload()))
}

func TestEntryNodeForwardsLessWhileFullBlocksAreSmall(t *testing.T) {
	const cost = time.Millisecond
	node := newModelNode(t, 1)
	node.teachCosts(cost)
	for range 40 {
		child := node.newChild(max(node.tip.Height, 23) - 23)
		child.Transactions = node.newTransactions(5, newSender, 5, blockInterval/20)
		node.executePayload(node.finalizePayload(child))
		if node.tip.Height == 32 {
			for _, raw := range node.newTransactions(1000, newSender, 5, cost) {
				node.submitTransaction(raw)
			}
		}
	}
	node.leaders = []quorum.ValidatorIndex{2}
	require.InDelta(t, 150, len(node.runFor(blockInterval)[2]), 1, "a quarter of two windows at twice the load of 25%")
}

func TestRetriesAreRarerWhileBlocksAreFull(t *testing.T) {
	node := newModelNode(t, 1)
	node.commitFullBlocks(blockInterval, 5)
	node.submitTransaction(node.newTransaction(newSender, 5, lightCost))
	require.Len(t, node.runFor(peerLifetime)[0], 3, "the first batch and two retries")
}
