package load

import "time"

// Operation is the kind of a request. The transactions come first, in the order of scenario.Mix.
type Operation uint8

// The operations.
const (
	CheckCollateral Operation = iota
	Borrow
	Repay
	Claim
	Transfer
	Audit
	Liquidate
	SetPrice
	Release
	Plain
	// Read is a read-only request.
	Read
	// Invalid is a submission that every validator must refuse.
	Invalid
)

func (o Operation) String() string {
	return [...]string{"check_collateral", "borrow", "repay", "claim", "transfer", "audit", "liquidate", "set_price", "release", "plain", "read", "invalid"}[o]
}

// IsTransaction reports whether o is a valid transaction.
func (o Operation) IsTransaction() bool { return o < Read }

// Cohort is a class of accounts whose latency the report also gives separately.
type Cohort uint8

// The cohorts.
const (
	Ordinary Cohort = iota
	// Priority accounts pay a higher tip.
	Priority
	// Stock accounts use one endpoint.
	Stock
	// Liquidator accounts are the hot liquidators.
	Liquidator
	// Wallet accounts are those of the streams with a scenario.Stream.Wallet.
	Wallet
	CohortCount
)

func (c Cohort) String() string {
	return [...]string{"ordinary", "priority", "stock", "liquidator", "wallet"}[c]
}

// hasOneEndpoint reports whether the accounts of c use only the HTTP endpoint of their home node.
func (c Cohort) hasOneEndpoint() bool { return c == Stock || c == Wallet }

// Outcome is the result of a request.
type Outcome uint8

// The outcomes.
const (
	// Unanswered means that there was no verified receipt, or no result of a read.
	Unanswered Outcome = iota
	// Unsent means that the stream had reached maxPendingRequests in its generator.
	Unsent
	Succeeded
	Reverted
)

// Sample is the measurement of one request. Its times are offsets from the start of the run.
type Sample struct {
	Operation Operation
	Outcome   Outcome
	Cohort    Cohort
	// StreamIndex is the position in scenario.Scenario.ListStreams.
	StreamIndex    uint8
	GeneratorIndex uint16
	// RegionIndex is 0 in a scenario without regions.
	RegionIndex uint8
	// IsRefused means that a validator refused a transaction as invalid or for overload, or that
	// neither its entry validator nor a second one was current. It may still get a receipt later.
	IsRefused bool
	// IsRejected means that a refusal had another cause than a syncing validator.
	IsRejected bool
	// IsAbandoned means that the client stopped resending a transaction that no validator accepted.
	IsAbandoned  bool
	AttemptCount uint32
	// ScheduledAt is the arrival time, SentAt the start of the first attempt, and AnsweredAt the end
	// of the receipt's verification.
	ScheduledAt, SentAt, AnsweredAt time.Duration
}

// IsAnswered reports whether AnsweredAt is set.
func (s *Sample) IsAnswered() bool { return s.Outcome == Succeeded || s.Outcome == Reverted }
