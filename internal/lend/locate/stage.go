package locate

import (
	"context"
	"crypto/sha256"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
)

// coinbaseConfirmations is the contract's minimum for a coinbase output.
const coinbaseConfirmations = 100

// Stage is the progress of an output. The first one that applies is reported.
type Stage uint8

const (
	// Credited means that the contract has the output, in any state.
	Credited Stage = iota
	// Unknown means that neither the pinned chain nor the scanned blocks have the output.
	Unknown
	// Spent means that the output was spent before any credit, or can never be spent.
	Spent
	// TooSmall means that the value is below the contract's minimum.
	TooSmall
	// KeyRetired means that the output pays an address of a retired custodian key.
	KeyRetired
	// AbovePin means that the output is in a scanned block that the pin has not reached.
	AbovePin
	// Confirming means that the output lacks confirmations at the pin.
	Confirming
	// Unclaimed means that the output is deep enough, and that nobody has claimed it.
	Unclaimed
)

// Owner identifies a deposit address.
type Owner struct {
	Account    common.Address
	KeyVersion uint8
}

// Output is what is known of one external output.
type Output struct {
	Outpoint wire.OutPoint
	Stage    Stage
	Value    uint64
	// Owner is nil unless the output pays the deposit address of a known account.
	Owner *Owner
	// Deposit is set for Credited, and Height and Confirmations for the later stages.
	Deposit       contracts.DepositView
	Height        bitcoin.Height
	Confirmations uint32

	scriptHash [sha256.Size]byte
	isCoinbase bool
	// minConfirmations is the contract's minimum for any output.
	minConfirmations uint32
}

// CountRequiredConfirmations returns the confirmations at the pin that a claim of o needs.
func (o *Output) CountRequiredConfirmations() uint32 {
	if o.isCoinbase {
		return max(coinbaseConfirmations, o.minConfirmations)
	}
	return o.minConfirmations
}

// classifyOutput completes o with the node's answers.
func (s *search) classifyOutput(ctx context.Context, o *Output) (err error) {
	if o.Deposit, err = s.Reader.GetDeposit(ctx, o.Outpoint); !lend.IsRevert(err, "UnknownDeposit") {
		o.Stage, o.Value, o.Owner = Credited, o.Deposit.Value, &Owner{o.Deposit.Account, o.Deposit.KeyVersion}
		return err
	}
	pinned, err := s.Reader.GetOutput(ctx, o.Outpoint)
	status := bitcoin.Status(pinned.Status)
	if status != bitcoin.StatusAbsent {
		o.Height, o.Confirmations = bitcoin.Height(pinned.Height), pinned.Confirmations
		o.Value, o.scriptHash, o.isCoinbase = pinned.Value, pinned.ScriptHash, pinned.Coinbase
	}
	if err != nil || o.Height == 0 {
		o.Stage = Unknown
		return err
	}
	parameters, err := s.Reader.GetParameters(ctx)
	if err != nil {
		return err
	}
	if o.minConfirmations, err = s.Reader.GetMinConfirmations(ctx); err != nil {
		return err
	}
	isRetired := false
	if o.Owner, err = s.findOwner(ctx, o.scriptHash); o.Owner != nil && err == nil {
		isRetired, err = s.Reader.IsKeyRetired(ctx, o.Owner.KeyVersion)
	}
	switch {
	case status == bitcoin.StatusRecentlySpent || status == bitcoin.StatusUnspendable:
		o.Stage = Spent
	case o.Value < parameters.MinDepositValue:
		o.Stage = TooSmall
	case isRetired:
		o.Stage = KeyRetired
	case status == bitcoin.StatusAbsent:
		o.Stage = AbovePin
	case o.Confirmations < o.CountRequiredConfirmations():
		o.Stage = Confirming
	default:
		o.Stage = Unclaimed
	}
	return err
}
