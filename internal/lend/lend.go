// Package lend deploys and operates Dolmen Lend.
//
// Every write returns a receipt that was verified against the genesis file. Reads and revert
// reasons are the statement of one node, except those of Reader.NewSnapshot and Client.NewVerifiedReader.
// Deposit addresses are derived locally from the Deployment,
// so a lying node cannot redirect a deposit.
//
// A value is in satoshis, an amount in base units of the loan token, and a price in base units of
// the loan token per coin.
package lend

import (
	"fmt"

	"github.com/pinchain/pinchain/contracts"
)

const (
	// MaxPositionDeposits is the contract's limit on the deposits in one position.
	MaxPositionDeposits = 32
	// MinConfirmations is the lower bound of Reader.GetMinConfirmations.
	MinConfirmations = 6
)

// The bindings are immutable.
var (
	lendBinding     = contracts.NewDolmenLend()
	externalBinding = contracts.NewIExternalChain()
	recorderBinding = contracts.NewCallRecorder()
	tokenBinding    = contracts.NewLoanToken()
)

// DepositState mirrors the contract's enum of that name.
type DepositState uint8

// The states of a deposit.
const (
	DepositCredited DepositState = iota + 1
	DepositImpaired
	DepositEvicted
	DepositReleased
	DepositSeized
	DepositMigrated
)

func (s DepositState) String() string {
	return formatEnum(uint8(s), "none", "credited", "impaired", "evicted", "released", "seized", "migrated")
}

// HasPayout reports whether the custodian must spend a deposit in state s.
func (s DepositState) HasPayout() bool { return s >= DepositReleased }

// PayoutStatus mirrors the contract's enum of that name.
type PayoutStatus uint8

// The statuses of a payout.
const (
	PayoutPending PayoutStatus = iota
	PayoutPayable
	PayoutPaid
	PayoutUnpayable
	PayoutUnproven
	PayoutStolen
	// PayoutSpent is no status of the contract, which reports PayoutPaid for every spend of a payout from before its
	// version 4. Package settlement reports it if it cannot find that spend.
	PayoutSpent
)

func (s PayoutStatus) String() string {
	return formatEnum(uint8(s), "pending", "payable", "paid", "unpayable", "unproven", "STOLEN", "spent")
}

// HasOrphanedBlock reports whether the pin shows neither the output nor an outcome, normally because a reorg removed
// the block in which the contract last saw one.
func (s PayoutStatus) HasOrphanedBlock() bool { return s == PayoutUnpayable || s == PayoutUnproven }

func formatEnum(value uint8, names ...string) string {
	if int(value) >= len(names) {
		return fmt.Sprintf("unknown (%d)", value)
	}
	return names[value]
}
