package lend

import (
	"bytes"
	"context"
	"fmt"
	"math/big"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
)

const (
	// MinOutputValue is the highest relay dust threshold of any address type.
	MinOutputValue = 546
	// AnchorValue is the relay dust threshold of the pay-to-anchor output, which is the last output of each payment.
	AnchorValue = 240
	// OverdueBlocks is the number of external blocks after the first anchor of its block at which an
	// unpaid payout is overdue. A payment normally follows within 11, and its third child within 28.
	OverdueBlocks = 30
	// ReplaceableSequence signals BIP 125 replaceability.
	ReplaceableSequence = wire.MaxTxInSequenceNum - 2

	// minReleaseValue is the contract's MIN_RELEASE_VALUE, and earlierMinReleaseValue that of its versions below 4.
	minReleaseValue, earlierMinReleaseValue = 1000, 721
	// migrationBaseBytes is the size of a migration without its witness.
	migrationBaseBytes = 107
	// maxSignatureBytes includes the hash type and the length prefix.
	maxSignatureBytes = 73
)

// Payment is the only transaction that pays a payout, as the contract announces it.
type Payment struct {
	// Index is that of the payout in the contract's list, and LocalHeight the block that created it.
	Index, LocalHeight uint64
	// Account, KeyVersion and Value describe the deposit, which is the only input of Transaction.
	Account     common.Address
	KeyVersion  uint8
	Value       uint64
	Transaction *wire.MsgTx
	// Announcement is the local transaction whose receipt states all of this.
	Announcement common.Hash
}

// GetOutpoint returns the deposit that p spends.
func (p Payment) GetOutpoint() wire.OutPoint { return p.Transaction.TxIn[0].PreviousOutPoint }

// NewSpend returns p in the form that keys sign. schemes is indexed by key version.
func (p Payment) NewSpend(schemes []DepositScheme) (Spend, error) {
	if int(p.KeyVersion) >= len(schemes) {
		return Spend{}, fmt.Errorf("output %s has key version %d, which the deployment record lacks", p.GetOutpoint(), p.KeyVersion)
	}
	return Spend{schemes[p.KeyVersion], p.Account, p.Value, p.Transaction}, nil
}

// ComputeFee returns the part of the deposit that no output of p receives.
func (p Payment) ComputeFee() int64 {
	fee := int64(p.Value)
	for _, output := range p.Transaction.TxOut {
		fee -= output.Value
	}
	return fee
}

// AnnouncePayments has the contract emit the payments of one page of payouts from startIndex on. It returns them and their
// verified receipt. A payout from before contract version 4 has no payment, unless it was reissued.
func (c *Client) AnnouncePayments(ctx context.Context, startIndex uint64) ([]Payment, *types.Receipt, error) {
	receipt, err := c.sendToLend(ctx, lendBinding.PackAnnouncePayments(new(big.Int).SetUint64(startIndex), big.NewInt(PayoutPageLength)))
	if err != nil {
		return nil, nil, err
	}
	payments, err := c.Deployment.ListAnnouncedPayments(receipt)
	return payments, receipt, err
}

// ListAnnouncedPayments returns the payments that the contract of d announces in receipt, in the order of their indexes.
func (d Deployment) ListAnnouncedPayments(receipt *types.Receipt) (payments []Payment, _ error) {
	for _, log := range receipt.Logs {
		event, err := lendBinding.UnpackPaymentAnnouncedEvent(log)
		if log.Address != d.Lend || err != nil {
			continue
		}
		transaction, err := decodePayment(event.Transaction, event.OutputId)
		if err != nil {
			return nil, err
		}
		payments = append(payments, Payment{event.Index.Uint64(), event.LocalHeight, event.Account, event.KeyVersion, event.Value, transaction, receipt.TxHash})
	}
	return payments, nil
}

// decodePayment requires the form of a payment of the deposit with id.
func decodePayment(encoding []byte, id bitcoin.OutputID) (*wire.MsgTx, error) {
	// | version, 4 | input count, 1 | outpoint, 36 | script length, 1 | sequence, 4 | output count, 1 | ...
	const inputCountOffset, scriptLengthOffset, outputCountOffset, maxOutputCount = 4, 41, 46, 3
	transaction := new(wire.MsgTx)
	// Decoding allocates by the counts in the encoding, so those are checked first.
	if len(encoding) <= outputCountOffset || encoding[inputCountOffset] != 1 || encoding[scriptLengthOffset] != 0 || encoding[outputCountOffset] > maxOutputCount ||
		transaction.DeserializeNoWitness(bytes.NewReader(encoding)) != nil || bitcoin.NewOutputID(transaction.TxIn[0].PreviousOutPoint) != id ||
		len(transaction.TxOut) < 2 || !txscript.IsPayToAnchorScript(transaction.TxOut[len(transaction.TxOut)-1].PkScript) {
		return nil, fmt.Errorf("transaction %.200x is no payment of output ID %x", encoding, id)
	}
	return transaction.Copy(), nil
}

// GetPaymentTransaction returns the unsigned payment of the payout of id, or nil if the payout precedes contract version 4.
func (r *Reader) GetPaymentTransaction(ctx context.Context, id bitcoin.OutputID) (*wire.MsgTx, error) {
	view, err := readAddedView(ctx, r, lendBinding.PackGetPayment(id), lendBinding.UnpackGetPayment, contracts.PaymentView{})
	if err != nil || view.Txid == [32]byte{} {
		return nil, err
	}
	return decodePayment(view.Transaction, id)
}

// GetSuccessor returns the output that the payout of a migrated deposit creates.
func (r *Reader) GetSuccessor(ctx context.Context, migration contracts.PayoutView) (wire.OutPoint, error) {
	transaction, err := r.GetPaymentTransaction(ctx, migration.Deposit.OutputId)
	if transaction == nil {
		transaction = BuildPayment(GetOutpoint(migration.Deposit), wire.NewTxOut(int64(migration.PayeeValue), migration.PayeeScript))
	}
	return wire.OutPoint{Hash: transaction.TxHash()}, err
}

// ComputeMigrationFee returns what a deposit of s pays for its migration at feeRate satoshis per virtual byte, with AnchorValue.
func (s KeySet) ComputeMigrationFee(feeRate uint64) uint64 {
	// The marker and flag, the item count, and the script with a length prefix of up to 3 bytes.
	witnessBytes := 2 + 1 + 3 + len(DepositScheme{Keys: s}.BuildWitnessScript(common.Address{}))
	signatureBytes := maxSignatureBytes * s.Signers.Threshold
	if !s.IsSingleKey() {
		witnessBytes += 1 + 1 + common.HashLength // The dummy element and the commitment.
		// The cold keys' witness has an empty item for each signer's signature, and a second dummy element.
		signatureBytes = max(signatureBytes, maxSignatureBytes*s.Cold.Threshold+s.Signers.Threshold+1)
	}
	witnessBytes += signatureBytes
	return AnchorValue + feeRate*uint64(migrationBaseBytes+(witnessBytes+3)/4)
}

// Outcome is the recorded result of a payout: PayoutPaid or PayoutStolen, in the external block with BlockHash.
type Outcome struct {
	Status    PayoutStatus
	BlockHash common.Hash
}

// RecordOutcomes makes the outcomes that the pin shows for up to PayoutPageLength payouts outlast the spent window, and returns those.
func (c *Client) RecordOutcomes(ctx context.Context, ids ...bitcoin.OutputID) (map[bitcoin.OutputID]Outcome, error) {
	var arguments [][32]byte
	for _, id := range ids {
		arguments = append(arguments, id)
	}
	receipt, err := c.sendToLend(ctx, lendBinding.PackRecordPayouts(arguments))
	if err != nil {
		return nil, err
	}
	outcomes := make(map[bitcoin.OutputID]Outcome)
	for _, log := range receipt.Logs {
		if event, err := lendBinding.UnpackPayoutSettledEvent(log); err == nil {
			outcomes[event.OutputId] = Outcome{PayoutStatus(event.Status), event.ExternalBlockHash}
		}
	}
	return outcomes, nil
}

// IsUnpaid reports whether a payout with status s is stolen, or may still need a payment.
func (s PayoutStatus) IsUnpaid() bool {
	return s != PayoutPaid && s != PayoutSpent
}
