package peers

import (
	"slices"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

func newSpend(input wire.OutPoint, value int64) *wire.MsgTx {
	transaction := bitcointest.NewTransaction([]wire.OutPoint{input}, wire.NewTxOut(value, nil))
	transaction.TxIn[0].Witness = wire.TxWitness{{1}}
	return transaction
}

func newGetData(transactions ...*wire.MsgTx) *wire.MsgGetData {
	message := new(wire.MsgGetData)
	for _, transaction := range transactions {
		message.InvList = append(message.InvList, &wire.InvVect{Type: wire.InvTypeWitnessTx, Hash: transaction.TxHash()})
	}
	return message
}

// takeSent empties the connection's queue. It returns the messages of type T.
func takeSent[T wire.Message](h *harness) (sent []T) {
	for range len(h.session.connection.outgoing) {
		if message, isMatch := (<-h.session.connection.outgoing).(T); isMatch {
			sent = append(sent, message)
		}
	}
	return sent
}

func (h *harness) requireSentTransactions(t *testing.T, expected ...*wire.MsgTx) {
	t.Helper()
	listWitnessHashes := func(transactions []*wire.MsgTx) (hashes []chainhash.Hash) {
		for _, transaction := range transactions {
			hashes = append(hashes, transaction.WitnessHash())
		}
		return hashes
	}
	require.Equal(t, listWitnessHashes(expected), listWitnessHashes(takeSent[*wire.MsgTx](h)))
}

func isAlwaysUnmined(*wire.MsgTx) bool { return true }

func TestPeerGetsTheParentThatItRequestsForAChild(t *testing.T) {
	h, parent := newHarness(t), newSpend(wire.OutPoint{}, 9000)
	child := newSpend(wire.OutPoint{Hash: parent.TxHash()}, 1000)
	require.NoError(t, h.BroadcastTransaction(parent))
	require.NoError(t, h.BroadcastTransaction(child))
	h.requireSentTransactions(t, parent, child)

	h.receiveMessages(t, newGetData(parent, parent))
	h.requireSentTransactions(t, parent)
}

func TestReplacedTransactionIsNeitherServedNorRebroadcast(t *testing.T) {
	h, replaced, replacement := newHarness(t), newSpend(wire.OutPoint{}, 9000), newSpend(wire.OutPoint{}, 8000)
	require.NoError(t, h.BroadcastTransaction(replaced))
	require.NoError(t, h.BroadcastTransaction(replacement))
	h.requireSentTransactions(t, replaced, replacement)

	h.receiveMessages(t, newGetData(replaced))
	require.Equal(t, []*wire.MsgNotFound{{InvList: newGetData(replaced).InvList}}, takeSent[*wire.MsgNotFound](h))
	h.RebroadcastTransactions(isAlwaysUnmined)
	h.RebroadcastTransactions(isAlwaysUnmined)
	h.requireSentTransactions(t, replacement)
}

func TestTransactionIsRebroadcastFromItsSecondBlockUntilItIsMined(t *testing.T) {
	h, transaction := newHarness(t), newSpend(wire.OutPoint{}, 9000)
	h.session.setConnection(nil)
	require.ErrorIs(t, h.BroadcastTransaction(transaction), errkind.ErrUnavailable)
	h.session.setConnection(h.session.connection)

	h.RebroadcastTransactions(isAlwaysUnmined)
	h.requireSentTransactions(t)
	for range 3 {
		h.RebroadcastTransactions(isAlwaysUnmined)
		h.requireSentTransactions(t, transaction)
	}
	h.RebroadcastTransactions(func(*wire.MsgTx) bool { return false })
	h.RebroadcastTransactions(isAlwaysUnmined)
	h.requireSentTransactions(t)
}

func TestRebroadcastsOfAFullPoolReachEveryTransactionWithoutFillingTheQueue(t *testing.T) {
	h := newHarness(t)
	for index := range uint32(maxRelayedTransactions + 1) {
		require.NoError(t, h.BroadcastTransaction(newSpend(wire.OutPoint{Index: index}, 1000)))
		takeSent[*wire.MsgTx](h)
	}
	var indexes []uint32
	for range 1 + maxRelayedTransactions/maxRebroadcastCount {
		h.RebroadcastTransactions(isAlwaysUnmined)
		require.True(t, h.RequestBlock(0, chainhash.Hash{}))
		for _, transaction := range takeSent[*wire.MsgTx](h) {
			indexes = append(indexes, transaction.TxIn[0].PreviousOutPoint.Index)
		}
	}
	slices.Sort(indexes)
	require.Len(t, slices.Compact(indexes), maxRelayedTransactions)
	require.EqualValues(t, 1, indexes[0], "the oldest transaction is dropped")
}

func TestRequestForASentTransactionIsASilentRejection(t *testing.T) {
	h, transaction := newHarness(t), newSpend(wire.OutPoint{}, 9000)
	require.NoError(t, h.BroadcastTransaction(transaction))
	require.Equal(t, transaction.TxHash(), takeSent[*wire.MsgInv](h)[0].InvList[0].Hash)
	h.receiveMessages(t, wire.NewMsgFeeFilter(999), newGetData(transaction))
	require.Len(t, h.rejections, 1)
	require.Equal(t, Rejection{
		Txid: transaction.TxHash(), Peer: "peer.invalid:8333", Reason: `"/Satoshi:29.0.0/" dropped it without a message`, IsSilent: true, MinFeeRate: 1100,
	}, <-h.rejections)

	newReject := func(reason string) wire.Message {
		return &wire.MsgReject{Cmd: wire.CmdTx, Code: wire.RejectDuplicate, Reason: reason, Hash: transaction.TxHash()}
	}
	h.receiveMessages(t, newReject("already have transaction in mempool"), newReject("output already spent"), newGetData(transaction))
	require.Len(t, h.rejections, 1, "a duplicate is no refusal, and a request does not replace a stated reason")
	require.Equal(t, "REJECT_DUPLICATE: output already spent", (<-h.rejections).Reason)
}

// Bitcoin Core sends the step below its minimum, from a series that starts at half of its incremental relay fee rate.
func TestMinFeeRatePassesEveryMinimumThatRoundsDownToTheFeeFilter(t *testing.T) {
	h := newHarness(t)
	for _, step := range []float64{50, 500} {
		for ; step < 5_000_000; step *= 1.1 {
			h.receiveMessages(t, wire.NewMsgFeeFilter(int64(step)))
			require.GreaterOrEqual(t, h.GetMinFeeRate(), int64(step*1.1))
			require.LessOrEqual(t, h.GetMinFeeRate(), int64(step*1.1)+2)
		}
	}
}

func TestPeerWithoutAFeeFilterDoesNotHideThatOfAnother(t *testing.T) {
	set, err := NewSet(Config{Params: testParams, Addresses: slices.Repeat([]string{"peer.invalid:8333"}, 3)})
	require.NoError(t, err)
	for index, filter := range []int64{39_999, 0, 49_999} {
		set.peers[index].status = Status{RelaysTransactions: true, FeeFilter: filter}
	}
	require.EqualValues(t, 44_000, set.GetMinFeeRate())
}
