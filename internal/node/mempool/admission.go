package mempool

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/txpool"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/internal/node/execution"
)

const (
	// maxTransactionBytes is go-ethereum's limit, and fits the smallest payload limit of a genesis.
	maxTransactionBytes = 128 << 10
	// replacementBumpPercent is the least rise of both fee caps that replaces a transaction.
	replacementBumpPercent = 10
	// maxSenderNonces bounds how far a client's nonces run ahead of execution. It covers two seconds
	// of a key that sends 2,000 transactions a second.
	maxSenderNonces = 4096

	submissionLifetime = 2 * time.Minute
)

// CheckTransaction applies the checks that need no account state.
func (p *Pool) CheckTransaction(transaction *execution.Transaction) error {
	_, err := p.NewEntry(transaction)
	return err
}

// NewEntry is CheckTransaction for a transaction that may then enter the pool.
func (p *Pool) NewEntry(transaction *execution.Transaction) (*Entry, error) {
	head, err := p.syncHead()
	if err != nil {
		return nil, err
	}
	options := &txpool.ValidationOptions{
		Config: p.chainConfig, MaxSize: maxTransactionBytes, MinTip: common.Big0,
		Accept: 1<<types.LegacyTxType | 1<<types.AccessListTxType | 1<<types.DynamicFeeTxType | 1<<types.SetCodeTxType,
	}
	if err := txpool.ValidateTransaction(transaction.Transaction, head.header, p.signer, options); err != nil {
		return nil, err
	}
	candidate := &Entry{Transaction: transaction, offer: newOffer(transaction.Transaction), nonce: transaction.Nonce()}
	if hasOverflowed := candidate.cost.SetFromBig(transaction.Cost()); hasOverflowed {
		return nil, fmt.Errorf("%w: transaction cost exceeds 256 bits", core.ErrInsufficientFunds)
	}
	return candidate, nil
}

// CheckSender applies the checks of account state that hold for every origin.
func CheckSender(candidate *Entry, sender SenderState) error {
	if candidate.nonce < sender.Nonce {
		return fmt.Errorf("%w: next nonce %d, transaction nonce %d", core.ErrNonceTooLow, sender.Nonce, candidate.nonce)
	}
	if candidate.cost.Gt(&sender.Balance) {
		return fmt.Errorf("%w: balance %s, transaction cost %s", core.ErrInsufficientFunds, sender.Balance.Dec(), candidate.cost.Dec())
	}
	return nil
}

// admitLocal adds a client's transaction, or takes over the pooled copy, whose entry node may stop retrying.
func (p *Pool) admitLocal(client Client, candidate *Entry, sender SenderState) (*Submission, error) {
	now, e := p.config.Now(), p.table.entryByHash[candidate.Hash()]
	if e == nil {
		e = candidate
		if err := p.insertLocal(client, e, sender, now); err != nil {
			return nil, err
		}
	} else if e.submission == nil {
		if err := p.reserveCapacity(p.local, e, sender); err != nil {
			return nil, err
		}
		e.setQuota(p.local)
	}
	e.expiresAt = now.Add(submissionLifetime)
	if e.submission == nil {
		e.submission = newSubmission(e.Hash())
		e.submission.admittedAt = now
		p.unforwarded = append(p.unforwarded, e)
		if len(p.unforwarded) == 1 {
			p.environment.RequestTick()
		}
	}
	return e.submission, nil
}

func (p *Pool) insertLocal(client Client, candidate *Entry, sender SenderState, now time.Time) error {
	if err := cmp.Or(p.checkClientRules(candidate, sender), p.checkSenderCongestion(client, candidate)); err != nil {
		return err
	}
	if err := p.reserveCapacity(p.local, candidate, sender); err != nil {
		return err
	}
	for _, replaced := range slices.Clone(p.table.listVariants(candidate.Sender, candidate.nonce)) {
		if replaced.submission != nil { // Witnesses may still time a peer's variant, and candidate may be skipped.
			p.table.removeEntry(replaced, fmt.Errorf("%w by %s", ErrReplaced, candidate.Hash()))
		}
	}
	p.table.addEntry(candidate, sender, p.local, now)
	return nil
}

func (p *Pool) checkClientRules(candidate *Entry, sender SenderState) error {
	if err := CheckSender(candidate, sender); err != nil {
		return err
	}
	if baseFee := p.head.Load().nextBaseFee; candidate.feeCap < baseFee {
		return fmt.Errorf("%w: maxFeePerGas %d, base fee %d", core.ErrFeeCapTooLow, candidate.feeCap, baseFee)
	}
	if offset := candidate.nonce - sender.Nonce; offset >= maxSenderNonces {
		return fmt.Errorf("%w: %w: it is %d above the sender's next nonce, the limit is %d", ErrOverloaded, core.ErrNonceTooHigh, offset, maxSenderNonces-1)
	}
	a := p.table.accountByAddress[candidate.Sender]
	if a == nil {
		return nil
	}
	totalCost := candidate.cost
	for _, pooled := range a.entries {
		if pooled.nonce == candidate.nonce {
			if err := p.checkReplacement(pooled, candidate); err != nil {
				return err
			}
		} else if pooled.nonce < candidate.nonce && pooled.submission != nil {
			totalCost.Add(&totalCost, &pooled.cost)
		}
	}
	if totalCost.Gt(&sender.Balance) {
		return fmt.Errorf("%w: balance %s, cost including pooled transactions %s", core.ErrInsufficientFunds, sender.Balance.Dec(), totalCost.Dec())
	}
	return nil
}

func (p *Pool) checkReplacement(replaced, candidate *Entry) error {
	if !isFeeBumped(replaced.GasFeeCap(), candidate.GasFeeCap()) || !isFeeBumped(replaced.GasTipCap(), candidate.GasTipCap()) {
		return fmt.Errorf("%w: maxFeePerGas and maxPriorityFeePerGas must both exceed those of %s by %d%%",
			txpool.ErrReplaceUnderpriced, replaced.Hash(), replacementBumpPercent)
	}
	if p.isOrdered(replaced) {
		return fmt.Errorf("%w: it has transaction %s with nonce %d; retry later", ErrNonceOrdered, replaced.Hash(), replaced.nonce)
	}
	return nil
}

func isFeeBumped(oldFee, newFee *big.Int) bool {
	threshold := new(big.Int).Mul(oldFee, big.NewInt(100+replacementBumpPercent))
	return newFee.Cmp(oldFee) > 0 && newFee.Cmp(threshold.Div(threshold, big.NewInt(100))) >= 0
}
