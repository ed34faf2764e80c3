package mempool

import (
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/txpool"
	"github.com/ethereum/go-ethereum/core/types"
)

const (
	// maxTransactionBytes is go-ethereum's limit, and fits the smallest payload limit of a genesis.
	maxTransactionBytes = 128 << 10
	// replacementBumpPercent is the least rise of both fee caps that replaces a transaction.
	replacementBumpPercent = 10

	acceptedTypes = 1<<types.LegacyTxType | 1<<types.AccessListTxType | 1<<types.DynamicFeeTxType | 1<<types.SetCodeTxType
)

// newCandidate applies the checks that need no account state. It may recover the sender.
func (p *Pool) newCandidate(raw []byte, waitingSince time.Time, head *chainHead) (*entry, error) {
	transaction, err := p.config.Transactions.Decode(raw)
	if err != nil {
		return nil, err
	}
	options := &txpool.ValidationOptions{Config: p.chainConfig, Accept: acceptedTypes, MaxSize: maxTransactionBytes, MinTip: common.Big0}
	if err := txpool.ValidateTransaction(transaction.Transaction, head.header, p.signer, options); err != nil {
		return nil, err
	}
	return &entry{
		Transaction: transaction, hash: transaction.Hash(), cost: transaction.Cost(),
		fingerprint: p.payloads.computeFingerprint(transaction.Raw), waitingSince: waitingSince,
	}, nil
}

// admitCandidate adds candidate on behalf of origin, or renews the entry that equals it.
func (p *Pool) admitCandidate(candidate *entry, origin *origin, sender senderState) (*entry, error) {
	if known := p.table.entryByHash[candidate.hash]; known != nil {
		return known, p.renewEntry(known, origin)
	}
	return candidate, p.insertEntry(candidate, origin, sender)
}

// renewEntry restarts the lifetime of known if it came from origin before. A client's submission
// takes over a forwarded copy, whose entry node may stop retrying.
func (p *Pool) renewEntry(known *entry, origin *origin) error {
	if known.origin != origin {
		if !origin.isLocal {
			return nil
		}
		if err := p.reserveCapacity(origin, known.measureUsage(), true); err != nil {
			return err
		}
	}
	p.table.setOrigin(known, origin, p.getTime())
	return nil
}

func (p *Pool) insertEntry(candidate *entry, origin *origin, sender senderState) error {
	if candidate.Nonce() < sender.nonce {
		return fmt.Errorf("%w: next nonce %d, transaction nonce %d", core.ErrNonceTooLow, sender.nonce, candidate.Nonce())
	}
	if baseFee := p.head.Load().nextBaseFee; candidate.GasFeeCapIntCmp(baseFee) < 0 {
		return fmt.Errorf("%w: maxFeePerGas %s, base fee %s", core.ErrFeeCapTooLow, candidate.GasFeeCap(), baseFee)
	}
	replaced := p.table.getEntry(candidate.Sender, candidate.Nonce())
	otherCost, otherBytes := p.table.sumOtherEntries(candidate.Sender, replaced)
	if err := p.checkReplacement(replaced, candidate); err != nil {
		return err
	}
	if new(big.Int).Add(otherCost, candidate.cost).Cmp(sender.balance) > 0 {
		return fmt.Errorf("%w: balance %s, transaction cost %s, cost of pooled transactions %s", core.ErrInsufficientFunds, sender.balance, candidate.cost, otherCost)
	}
	nonceOffset := candidate.Nonce() - sender.nonce
	if !origin.isLocal && p.payloads.isExecutionBehind {
		nonceOffset = min(nonceOffset, maxSenderNonces-1) // sender.nonce is outdated.
	}
	if err := checkSenderLimits(nonceOffset, otherBytes+len(candidate.Raw)); err != nil {
		return err
	}
	hasPriority := nonceOffset < priorityNonceCount
	if origin.isLocal {
		if err := p.reserveBacklog(hasPriority); err != nil {
			return err
		}
	}
	if err := p.reserveCapacity(origin, candidate.measureUsage(), hasPriority); err != nil {
		return err
	}
	// reserveCapacity may have evicted it.
	if replaced = p.table.getEntry(candidate.Sender, candidate.Nonce()); replaced != nil {
		p.table.removeEntry(replaced, fmt.Errorf("%w by %s", ErrReplaced, candidate.hash))
	}
	p.table.addEntry(candidate, sender.nonce, origin, p.getTime())
	return nil
}

func (p *Pool) checkReplacement(replaced, candidate *entry) error {
	switch {
	case replaced == nil:
		return nil
	case p.payloads.containsTransaction(replaced.fingerprint):
		return fmt.Errorf("%w: transaction %s with nonce %d is already in a block", core.ErrNonceTooLow, replaced.hash, replaced.Nonce())
	case !isFeeBumped(replaced.GasFeeCap(), candidate.GasFeeCap()) || !isFeeBumped(replaced.GasTipCap(), candidate.GasTipCap()):
		return fmt.Errorf("%w: maxFeePerGas and maxPriorityFeePerGas must both exceed those of %s by %d%%",
			txpool.ErrReplaceUnderpriced, replaced.hash, replacementBumpPercent)
	}
	return nil
}

func isFeeBumped(oldFee, newFee *big.Int) bool {
	threshold := new(big.Int).Mul(oldFee, big.NewInt(100+replacementBumpPercent))
	return newFee.Cmp(oldFee) > 0 && newFee.Cmp(threshold.Div(threshold, big.NewInt(100))) >= 0
}
