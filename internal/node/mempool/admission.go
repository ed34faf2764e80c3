package mempool

import (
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

	acceptedTypes = 1<<types.LegacyTxType | 1<<types.AccessListTxType | 1<<types.DynamicFeeTxType | 1<<types.SetCodeTxType
)

// newCandidate applies the checks that need no account state.
func (m *Machine) newCandidate(transaction *execution.Transaction) (*entry, error) {
	options := &txpool.ValidationOptions{Config: m.chainConfig, Accept: acceptedTypes, MaxSize: maxTransactionBytes, MinTip: common.Big0}
	if err := txpool.ValidateTransaction(transaction.Transaction, m.head.Load().header, m.signer, options); err != nil {
		return nil, err
	}
	candidate := &entry{Transaction: transaction, offer: newOffer(transaction.Transaction), nonce: transaction.Nonce()}
	if hasOverflowed := candidate.cost.SetFromBig(transaction.Cost()); hasOverflowed {
		return nil, fmt.Errorf("%w: transaction cost exceeds 256 bits", core.ErrInsufficientFunds)
	}
	return candidate, nil
}

// checkSender applies the checks of account state that hold for every origin.
func checkSender(candidate *entry, sender senderState) error {
	if candidate.nonce < sender.nonce {
		return fmt.Errorf("%w: next nonce %d, transaction nonce %d", core.ErrNonceTooLow, sender.nonce, candidate.nonce)
	}
	if candidate.cost.Gt(&sender.balance) {
		return fmt.Errorf("%w: balance %s, transaction cost %s", core.ErrInsufficientFunds, sender.balance.Dec(), candidate.cost.Dec())
	}
	return nil
}

// admitLocal adds a client's transaction, or takes over the pooled copy, whose entry node may stop retrying.
func (m *Machine) admitLocal(candidate *entry, sender senderState) (*Submission, error) {
	now, local := m.config.Now(), &m.quotas.local
	if known := m.table.entryByHash[candidate.Hash()]; known == nil {
		if err := m.insertLocal(candidate, sender, now); err != nil {
			return nil, err
		}
	} else if candidate = known; known.submission == nil {
		if err := m.reserveCapacity(local, known); err != nil {
			return nil, err
		}
		known.setQuota(local)
	}
	candidate.expiresAt = now.Add(submissionLifetime)
	if candidate.submission == nil {
		m.table.markTimed(candidate.account)
		candidate.submission = newSubmission(candidate.Hash())
		candidate.submission.admittedAt, candidate.submission.isHeldBack = now, m.forwarder.isWindowFull
		if m.forwarder.queueEntry(candidate) {
			m.environment.RequestTick()
		}
	}
	return candidate.submission, nil
}

func (m *Machine) insertLocal(candidate *entry, sender senderState, now time.Time) error {
	if err := m.checkClientRules(candidate, sender); err != nil {
		return err
	}
	candidate.rank = m.rankCandidate(candidate, sender)
	if candidate.rank.tip == blockedTip {
		if err := m.checkBlocked(candidate, sender); err != nil {
			return err
		}
	} else if err := m.checkBacklog(candidate.rank); err != nil {
		return err
	}
	if err := m.reserveCapacity(&m.quotas.local, candidate); err != nil {
		return err
	}
	for _, replaced := range slices.Clone(m.table.listVariants(candidate.Sender, candidate.nonce)) {
		if replaced.submission != nil { // Other validators still time a peer's variant, and candidate may be skipped.
			m.table.removeEntry(replaced, fmt.Errorf("%w by %s", ErrReplaced, candidate.Hash()))
		}
	}
	candidate.wasAdmittedInCongestion = m.isLimitedToThroughput(now, candidate.rank.tip)
	m.table.addEntry(candidate, sender, &m.quotas.local, now)
	if candidate.rank.tip != blockedTip {
		m.backlog.addEntry(rankedEntry{entry: candidate, rank: candidate.rank, duration: m.estimateDuration(&candidate.offer)})
	}
	return nil
}

func (m *Machine) checkClientRules(candidate *entry, sender senderState) error {
	if err := checkSender(candidate, sender); err != nil {
		return err
	}
	if baseFee := m.head.Load().nextBaseFee; candidate.feeCap < baseFee {
		return fmt.Errorf("%w: maxFeePerGas %d, base fee %d", core.ErrFeeCapTooLow, candidate.feeCap, baseFee)
	}
	if offset := candidate.nonce - sender.nonce; offset >= maxSenderNonces {
		return fmt.Errorf("%w: %w: it is %d above the sender's next nonce, the limit is %d", ErrOverloaded, core.ErrNonceTooHigh, offset, maxSenderNonces-1)
	}
	a := m.table.accountByAddress[candidate.Sender]
	if a == nil {
		return nil
	}
	totalCost := candidate.cost
	for _, pooled := range a.entries {
		if pooled.nonce == candidate.nonce {
			if err := m.checkReplacement(pooled, candidate); err != nil {
				return err
			}
		} else if pooled.nonce < candidate.nonce && pooled.submission != nil {
			totalCost.Add(&totalCost, &pooled.cost)
		}
	}
	if totalCost.Gt(&sender.balance) {
		return fmt.Errorf("%w: balance %s, cost including pooled transactions %s", core.ErrInsufficientFunds, sender.balance.Dec(), totalCost.Dec())
	}
	return nil
}

func (m *Machine) checkReplacement(replaced, candidate *entry) error {
	if !isFeeBumped(replaced.GasFeeCap(), candidate.GasFeeCap()) || !isFeeBumped(replaced.GasTipCap(), candidate.GasTipCap()) {
		return fmt.Errorf("%w: maxFeePerGas and maxPriorityFeePerGas must both exceed those of %s by %d%%",
			txpool.ErrReplaceUnderpriced, replaced.Hash(), replacementBumpPercent)
	}
	if m.isOrdered(replaced) {
		return fmt.Errorf("%w: it has transaction %s with nonce %d; retry later", ErrNonceOrdered, replaced.Hash(), replaced.nonce)
	}
	return nil
}

func isFeeBumped(oldFee, newFee *big.Int) bool {
	threshold := new(big.Int).Mul(oldFee, big.NewInt(100+replacementBumpPercent))
	return newFee.Cmp(oldFee) > 0 && newFee.Cmp(threshold.Div(threshold, big.NewInt(100))) >= 0
}
