// Package pathcheck judges a run of the transaction path from outside: by what clients were told, what the finalized
// blocks hold, and who led. It imports no part of a design, so the same checks apply to every design.
//
// Work is expressed as the chain time in which its budget accrues, so one second of work in a second is full use of the network's rates.
package pathcheck

import (
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// Outcome is what a client was told about a transaction.
type Outcome int

const (
	// Pending means that the client got no answer.
	Pending Outcome = iota
	// Receipt means that the entry node reported the transaction in a certified block.
	Receipt
	// Refused is an error which says that the transaction will not execute.
	Refused
	// Unknown is an error which says that it may still execute.
	Unknown
)

// Submission is one valid transaction of an honest client.
type Submission struct {
	Hash          common.Hash
	Stream        string
	Sender, Nonce uint64
	Tip           int64
	Work          time.Duration
	// Weight is the number of real transactions that this one represents.
	Weight int
	// AcceptedAt is the last time that an entry node accepted the transaction, or 0.
	SubmittedAt, AcceptedAt, AnsweredAt time.Duration
	Outcome                             Outcome
	// IsEntrySlow is set if the entry node's machine is below Record.Capacity.
	IsEntrySlow bool
	// EntryPendingCount and SenderPendingCount are the unanswered transactions of its entry node and of its sender at the submission.
	EntryPendingCount, SenderPendingCount int
}

// PaidTransaction is an executed transaction of any origin.
type PaidTransaction struct {
	Hash   common.Hash
	Sender uint64
	Tip    int64
	Work   time.Duration
}

// Block is a finalized block that f+1 validators have executed. Its times are the first on any honest validator.
type Block struct {
	FinalizedAt, ExecutedAt time.Duration
	BaseFee                 int64
	Transactions            []PaidTransaction
}

// Term is the time of one leader.
type Term struct {
	Leader             int
	StartedAt, EndedAt time.Duration
	// EndCause is empty for the last term, which ends with the record.
	EndCause string
	// IsHandover marks a planned end, and the resignation of a leader that is far from every quorum.
	IsHandover bool
	// IsFaulty marks a leader that lied, hung or crashed in the term or shortly before it. IsSlow marks one whose machine is below Record.Capacity.
	IsFaulty, IsSlow bool
}

// isHonestLeaderReplaced reports whether the term ended although its leader met the conditions of NoHonestLeaderReplaced.
func (t Term) isHonestLeaderReplaced() bool {
	return t.EndCause != "" && !t.IsHandover && !t.IsFaulty && !t.IsSlow
}

// Record is all that an outside observer has seen of a run. Times count from the start of the load, and each list is in order of time.
type Record struct {
	// Capacity is the share of the network's rates that the machines of q validators sustain as leaders, at most 1.
	Capacity float64
	// BlockInterval and Window are the limits of the network.
	BlockInterval, Window time.Duration
	// Duration is that of the load. The record continues until every client has an answer, or until a timeout.
	Duration    time.Duration
	Submissions []*Submission
	Blocks      []Block
	Terms       []Term
}

// interval includes start and excludes end.
type interval struct{ start, end time.Duration }

func (i interval) contains(at time.Duration) bool { return i.start <= at && at < i.end }

func (i interval) String() string {
	return i.start.Round(time.Millisecond).String() + ".." + i.end.Round(time.Millisecond).String()
}
