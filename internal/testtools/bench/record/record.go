// Package record defines the history of a benchmark run, which package check judges.
//
// A record is a set of files, one for each process of the run. Entries are self-contained and carry
// wall-clock times, so merging the files of several hosts is reading them in any order. Only Block
// entries are ordered: one file holds them all, by height.
//
// External block hashes and txids are in display order.
package record

import (
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/contracts"
)

// Entry is a pointer to one of the entry types of this package.
type Entry interface {
	getKind() kind
}

// kind tags an entry in a file. The values are part of the format.
type kind uint8

func (*Network) getKind() kind         { return 1 }
func (*LoanBook) getKind() kind        { return 2 }
func (*Submission) getKind() kind      { return 3 }
func (*Read) getKind() kind            { return 4 }
func (*ValidatorStatus) getKind() kind { return 5 }
func (*SimulatorStatus) getKind() kind { return 6 }
func (*Fault) getKind() kind           { return 7 }
func (*Block) getKind() kind           { return 8 }
func (*ReorgList) getKind() kind       { return 9 }
func (*Replay) getKind() kind          { return 10 }
func (*Probe) getKind() kind           { return 11 }
func (*ReceiptProof) getKind() kind    { return 12 }
func (*InjectedSpend) getKind() kind   { return 13 }
func (*Epoch) getKind() kind           { return 14 }
func (*ScriptRead) getKind() kind      { return 15 }

// Time is a wall-clock time in nanoseconds since the Unix epoch.
type Time uint64

// NewTime converts instant.
func NewTime(instant time.Time) Time { return Time(instant.UnixNano()) }

// Now returns the current time.
func Now() Time { return NewTime(time.Now()) }

// ToTime is the inverse of NewTime.
func (t Time) ToTime() time.Time { return time.Unix(0, int64(t)) }

// String returns the time of day in UTC, with milliseconds.
func (t Time) String() string { return t.ToTime().UTC().Format("15:04:05.000Z") }

// Add returns t + duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration) }

// Sub returns t - other.
func (t Time) Sub(other Time) time.Duration { return time.Duration(t - other) }

// Network holds the genesis parameters on which the promises depend. A record has one.
type Network struct {
	GenesisHash common.Hash
	ChainID     uint64
	// ValidatorCount is that of the genesis. The other nodes, which start as followers, have the indexes from it
	// on wherever an entry names a validator.
	ValidatorCount, FollowerCount          uint
	HasCustodian                           bool
	PinLag, ConfirmationDepth, SpentWindow uint32
}

// Epoch is one node's report of an epoch after the first.
type Epoch struct {
	Reporter    uint
	Epoch       uint32
	FirstHeight uint64
	ChangeHash  common.Hash
	// Members lists the nodes that the operators chose as its validators.
	Members []uint
}

// LoanBook is the state of the contracts in the genesis block, at whose time the price was set and
// every loan was made. A record has one.
type LoanBook struct {
	Lend, Token, Probe common.Address
	// Watchlist is zero unless PlainWatchlist is deployed.
	Watchlist common.Address
	// Operator is the only holder of the price feed role.
	Operator common.Address
	// CustodianKey is the compressed public key of version 0, the only version.
	CustodianKey []byte
	Parameters   contracts.RiskParameters
	Price        *big.Int
	// PoolBalance is the token balance of Lend, after the loans in Accounts.
	PoolBalance *big.Int
	Accounts    []Account
}

// Account is the genesis state of one user. Amounts are in base units of the loan token.
type Account struct {
	Address common.Address
	// TokenBalance includes Principal.
	TokenBalance uint64
	// HasApproved means an unlimited allowance for LoanBook.Lend. Otherwise the allowance is 0.
	HasApproved bool
	Principal   uint64
	// Deposits are the credited outputs, in the order of their claims.
	Deposits []pinapi.Outpoint
	// WatchedOutputs is the account's list in LoanBook.Watchlist.
	WatchedOutputs []pinapi.Outpoint
}

// Effect states how a fault changes what the promises require. The values are part of the format.
type Effect uint8

const (
	// EffectNone excuses nothing. It suits reorgs, and also splits and withholding, which
	// SimulatorStatus shows.
	EffectNone Effect = iota
	// EffectUnavailable counts the validators against f, and lets them lose executed blocks. Their
	// answers must still be right.
	EffectUnavailable
	// EffectLying counts the validators against f, and voids their unverified answers.
	EffectLying
	// EffectFeedLoss counts the validators against f for the progress of the pin only.
	EffectFeedLoss
	// EffectUnreachable counts the validators against f. Their processes continue, and lose nothing.
	EffectUnreachable
	// EffectRestart is EffectUnavailable for a graceful restart that ends once the new process answers.
	// It has no grace period.
	EffectRestart
	// EffectCorruption lets the validators execute their blocks again once, when they find the damage. They
	// do not count against f.
	EffectCorruption
)

// Fault is an injected fault. It is written once, when it ends or when the run does.
type Fault struct {
	Name       string
	Effect     Effect
	Validators []uint
	// Start precedes the injection and End follows the repair. End is 0 if there was no repair.
	Start, End Time
}

// InjectedSpend is an external transaction with which a fault spent a deposit.
type InjectedSpend struct {
	Txid common.Hash
}

// Replay is the result of re-executing the chain from genesis with a fresh index.
type Replay struct {
	// Height and BlockHash identify a re-executed block that the record also holds. The hash covers
	// the state roots of that block and its ancestors.
	Height    uint64
	BlockHash common.Hash
	// Error is empty unless the replay failed or found a differing block.
	Error string
}
