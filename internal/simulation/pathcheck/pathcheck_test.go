package pathcheck

import (
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
)

const (
	testInterval = 100 * time.Millisecond
	testDuration = 10 * time.Second
)

// newFullRecord has one term, whose blocks are each filled by one transaction with tip 10 while the base fee rises.
func newFullRecord() *Record {
	r := &Record{Capacity: 1, BlockInterval: testInterval, Window: 6 * testInterval, Duration: testDuration, Terms: []Term{{EndedAt: testDuration}}}
	for at := testInterval; at <= testDuration; at += testInterval {
		paid := PaidTransaction{Hash: common.BigToHash(big.NewInt(int64(at))), Tip: 10, Work: testInterval}
		r.Blocks = append(r.Blocks, Block{FinalizedAt: at, ExecutedAt: at, BaseFee: int64(at), Transactions: []PaidTransaction{paid}})
	}
	return r
}

// addReceipt adds a submission that executes in the block at answeredAt.
func (r *Record) addReceipt(s Submission, answeredAt time.Duration) {
	s.Hash, s.Weight, s.AcceptedAt, s.AnsweredAt, s.Outcome = common.Hash{1, byte(len(r.Submissions))}, 1, s.SubmittedAt, answeredAt, Receipt
	block := &r.Blocks[answeredAt/testInterval-1]
	r.Submissions, block.Transactions = append(r.Submissions, &s), append(block.Transactions, PaidTransaction{Hash: s.Hash, Tip: s.Tip})
}

func TestRepeatedExecutionIsAViolation(t *testing.T) {
	r := newFullRecord()
	require.NoError(t, r.Check(ListProperties()...))
	r.Blocks[1].Transactions = r.Blocks[0].Transactions
	require.ErrorContains(t, r.Check(TruthfulAnswers), "executed twice")
}

func TestLongWaitNeedsHigherTipsAndARisingFeeOrANewTerm(t *testing.T) {
	newRecord := func(tips ...int64) *Record {
		r := newFullRecord()
		for nonce, tip := range tips {
			r.addReceipt(Submission{Nonce: uint64(nonce), Tip: tip, SubmittedAt: time.Second}, 8*time.Second)
		}
		return r
	}
	require.NoError(t, newRecord(10).Check(BoundedWait))
	require.NoError(t, newRecord(10, 11).Check(BoundedWait), "a lower nonce limits the tip")
	require.ErrorContains(t, newRecord(11).Check(BoundedWait), "used 0% of the capacity")

	constantFee := newRecord(10)
	for index := range constantFee.Blocks {
		constantFee.Blocks[index].BaseFee = 1
	}
	require.ErrorContains(t, constantFee.Check(BoundedWait), "base fee went from 1 to 1")

	replaced := newRecord(11)
	replaced.Terms = []Term{{EndedAt: 4500 * time.Millisecond}, {StartedAt: 4500 * time.Millisecond, EndedAt: testDuration}}
	require.NoError(t, replaced.Check(BoundedWait))
}

func TestRefusalNeedsRecentFullBlocksOrALimit(t *testing.T) {
	checkRefusal := func(s Submission) error {
		r := newFullRecord()
		s.Outcome, s.Weight = Refused, 1
		r.Blocks, r.Submissions = r.Blocks[:20], []*Submission{&s}
		return r.Check(NoRefusalWithRoom)
	}
	require.NoError(t, checkRefusal(Submission{AnsweredAt: 3 * time.Second}))
	require.NoError(t, checkRefusal(Submission{AnsweredAt: 5 * time.Second, SenderPendingCount: maxSenderPendingCount}))
	require.ErrorContains(t, checkRefusal(Submission{AnsweredAt: 5 * time.Second}), "while blocks had room")
}

func TestLightSendersMayWaitOnlyBehindEachOther(t *testing.T) {
	checkOverload := func(executedSender uint64) error {
		r := newFullRecord()
		r.Duration -= 2 * time.Second
		for index := range r.Blocks {
			r.Blocks[index].Transactions[0].Sender = executedSender
			for sender := range uint64(heavySenderCount + 1) {
				work := testInterval / time.Duration(1+sender)
				r.Submissions = append(r.Submissions, &Submission{Sender: sender, Work: work, Weight: 1, SubmittedAt: r.Blocks[index].ExecutedAt})
			}
		}
		return r.Check(FairOverload)
	}
	require.ErrorContains(t, checkOverload(0), "crowded the others out")
	require.NoError(t, checkOverload(heavySenderCount+1))
}

func TestWindowCountsAFailureAsInfinite(t *testing.T) {
	r := newFullRecord()
	r.addReceipt(Submission{SubmittedAt: time.Second}, 1300*time.Millisecond)
	r.addReceipt(Submission{SubmittedAt: time.Second}, 1400*time.Millisecond)
	r.Submissions = append(r.Submissions, &Submission{SubmittedAt: time.Second, Outcome: Refused, Weight: 1})
	r.Blocks = append(r.Blocks[:15], r.Blocks[21:]...)
	r.Terms = []Term{{EndedAt: 1200 * time.Millisecond, EndCause: "timeout", IsFaulty: true}, {EndedAt: 1500 * time.Millisecond, EndCause: "transaction"}}
	require.Equal(t, Window{
		interval: interval{time.Second, 2 * time.Second}, P50: 400 * time.Millisecond, P99: never, FailedCount: 1, RefusedCount: 1, ReceiptsPerSecond: 2,
		TermEndCount: 2, ReplacedHonestCount: 1, MaxBlockGap: 700 * time.Millisecond, BaseFee: int64(1500 * time.Millisecond),
	}, r.MeasureWindow(time.Second, 2*time.Second))
}
