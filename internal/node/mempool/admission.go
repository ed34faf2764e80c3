package mempool

import (
	"cmp"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/txpool"
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/internal/node/execution"
)

const (
	// maxTransactionBytes is go-ethereum's limit, and fits the smallest payload limit of a genesis.
	maxTransactionBytes = 128 << 10
	// replacementBumpPercent is the least rise of both fee caps that replaces a transaction.
	replacementBumpPercent = 10
	// MaxSenderNonces bounds how far a client's nonces run ahead of execution. It covers two seconds
	// of a key that sends 2,000 transactions a second.
	MaxSenderNonces = 4096

	// maxComparedVariants bounds the peers' variants that a replacement must outbid. Most nodes hold none of them anyway.
	maxComparedVariants = 4

	submissionLifetime = 2 * time.Minute
)

// CheckTransaction applies the checks that need no account state.
func (p *Pool) CheckTransaction(transaction *execution.Transaction) error {
	_, err := p.NewEntry(transaction)
	return err
}

// NewEntry is CheckTransaction for a peer's transaction that may then enter the pool.
func (p *Pool) NewEntry(transaction *execution.Transaction) (*Entry, error) {
	return p.newEntry(p.peerLocks, transaction)
}

func (p *Pool) newEntry(locks poolLocks, transaction *execution.Transaction) (*Entry, error) {
	head, err := p.syncHead(locks)
	if err != nil {
		return nil, err
	}
	if err := txpool.ValidateTransaction(transaction.Transaction, head.header, p.signer, &p.validation); err != nil {
		return nil, err
	}
	candidate := &Entry{Transaction: transaction, fingerprint: p.table.computeFingerprint(transaction.Raw)}
	candidate.offer, candidate.nonce = peekOffer(transaction.Raw)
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
		if err := p.adoptEntry(e, sender, now); err != nil {
			return nil, err
		}
	}
	e.expiresAt = now.Add(submissionLifetime)
	if e.submission == nil {
		e.submission = newSubmission(e.Hash())
		e.submission.admittedAt = now
		e.account.addSubmission(e)
		p.congestion.drain.addAdmitted(ComputeWeight(e.Raw))
		p.unforwarded = append(p.unforwarded, e)
		if len(p.unforwarded) == 1 {
			p.environment.RequestTick()
		}
	}
	return e.submission, nil
}

// adoptEntry charges a peer's entry to the clients. A nonce has only one submission, so e must be able to replace an earlier one.
func (p *Pool) adoptEntry(e *Entry, sender SenderState, now time.Time) error {
	if replaced := e.account.submissions.findEntry(e.nonce); replaced != nil {
		if err := p.checkReplacement(replaced, e); err != nil {
			return err
		}
	}
	if err := p.reserveCapacity(p.local, e, sender, now); err != nil {
		return err
	}
	e.setQuota(p.local)
	p.replaceSubmission(e)
	return nil
}

// replaceSubmission drops the earlier submission with the nonce of e. A peer's variant stays, because witnesses may still time it, and e may be skipped.
func (p *Pool) replaceSubmission(e *Entry) {
	if replaced := e.account.submissions.findEntry(e.nonce); replaced != nil {
		p.table.removeEntry(replaced, fmt.Errorf("%w by %s", ErrReplaced, e.Hash()))
	}
}

func (p *Pool) insertLocal(client Client, candidate *Entry, sender SenderState, now time.Time) error {
	if err := cmp.Or(p.checkClientRules(candidate, sender), p.checkSenderCongestion(client, candidate)); err != nil {
		return err
	}
	if err := p.insertEntry(candidate, sender, p.local, now); err != nil {
		return err
	}
	p.replaceSubmission(candidate)
	return nil
}

func (p *Pool) checkClientRules(candidate *Entry, sender SenderState) error {
	if err := CheckSender(candidate, sender); err != nil {
		return err
	}
	if baseFee := p.head.Load().nextBaseFee; candidate.feeCap < baseFee {
		return fmt.Errorf("%w: maxFeePerGas %d, base fee %d", core.ErrFeeCapTooLow, candidate.feeCap, baseFee)
	}
	if offset := candidate.nonce - sender.Nonce; offset >= MaxSenderNonces {
		return fmt.Errorf("%w: %w: it is %d above the sender's next nonce, the limit is %d", ErrOverloaded, core.ErrNonceTooHigh, offset, MaxSenderNonces-1)
	}
	a := p.table.accountByAddress[candidate.Sender]
	if a == nil {
		return nil
	}
	if err := p.checkVariants(a, candidate); err != nil {
		return err
	}
	// The usual candidate has the highest nonce, so this visits no entry.
	totalCost := new(uint256.Int).Add(&a.submittedCost, &candidate.cost)
	for _, later := range a.submissions[a.submissions.findNonce(candidate.nonce):] {
		totalCost.Sub(totalCost, &later.cost)
	}
	if totalCost.Gt(&sender.Balance) {
		return fmt.Errorf("%w: balance %s, cost including pooled transactions %s", core.ErrInsufficientFunds, sender.Balance.Dec(), totalCost.Dec())
	}
	return nil
}

// checkVariants requires that candidate can replace this node's submission with its nonce, and the newest variants of peers.
func (p *Pool) checkVariants(a *account, candidate *Entry) error {
	oldest := a.findVariant(candidate.nonce)
	if oldest == nil {
		return nil
	}
	if submitted := a.submissions.findEntry(candidate.nonce); submitted != nil {
		if err := p.checkReplacement(submitted, candidate); err != nil {
			return err
		}
	}
	variant := oldest
	for range maxComparedVariants {
		variant = variant.previousVariant
		if err := p.checkReplacement(variant, candidate); err != nil || variant == oldest {
			return err
		}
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
