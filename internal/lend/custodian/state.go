package custodian

import (
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/audit/verify"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/chainreader"
	"github.com/pinchain/pinchain/internal/bitcoin/wallet"
)

// Each version adds fields, which are zero after reading an earlier one. Version 3 drops the versions of a payment.
const stateFormatVersion = 3

// state is everything that is derived from the two chains up to Cursor. finality.Config stores it.
type state struct {
	GenesisHash common.Hash
	Contract    common.Address
	// RegisteredAccounts and CreditedAccounts are verified prefixes of the contract's lists.
	RegisteredAccounts, CreditedAccounts []common.Address
	// IsWatched holds the accounts whose deposits the scan queues for a claim, and Searches those whose earlier deposits may be unknown.
	IsWatched map[common.Address]bool
	Searches  map[common.Address]*search
	// SearchCount is the number of searches so far.
	SearchCount uint64
	// KeyCount is the number of key versions with which the last blocks were scanned, or 0 if that is unknown.
	KeyCount int
	// Rescans is ascending, and its ranges are disjoint and not empty.
	Rescans []rescanRange
	History historyScan
	Cursor  chainreader.Cursor
	Anchors verify.State
	// Deposits holds the outputs that await their claim, in the order of their discovery.
	Deposits []*deposit
	// DepositOutputs holds every scanned output that pays a registered or credited account.
	DepositOutputs map[wire.OutPoint]depositOutput
	// Spends holds the spends of deposits that are unchecked or thefts.
	Spends map[bitcoin.OutputID]*spend
	// Payouts holds the announced prefix of the contract's list.
	Payouts []*payout
	// PaymentHeights holds the external height at which the output of a payout was spent.
	PaymentHeights map[bitcoin.OutputID]bitcoin.Height
	// RecordedOutcomes holds those of them for which the contract has that block, or can never get it.
	RecordedOutcomes map[bitcoin.OutputID]bool
	// FeeWallet has the coins of Config.Key that the scan or a walletSearch has found.
	FeeWallet *wallet.Wallet
}

func newState() *state {
	return &state{
		DepositOutputs: make(map[wire.OutPoint]depositOutput), Spends: make(map[bitcoin.OutputID]*spend),
		Searches:       make(map[common.Address]*search),
		PaymentHeights: make(map[bitcoin.OutputID]bitcoin.Height), RecordedOutcomes: make(map[bitcoin.OutputID]bool),
	}
}

// loadState returns the state at the genesis pin if the file is missing or damaged.
func loadState(config Config) (*state, error) {
	loaded := newState()
	if isLoaded, err := config.LoadState(loaded, stateFormatVersion); isLoaded || err != nil {
		return loaded, err
	}
	initial := newState()
	initial.GenesisHash, initial.Contract, initial.Cursor = config.Network.GenesisHash, config.Deployment.Lend, chainreader.NewCursor(config.Network.External.Pin())
	initial.History.HasAllAccounts = true
	return initial, nil
}

func (c *custodian) saveState() error { return c.SaveState(c.state, stateFormatVersion) }
