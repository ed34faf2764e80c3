package mempool

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/txpool"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/keccak"
)

// errRecentlyExecuted makes ResolveRefusal look the transaction up. It is retryable, because only a fingerprint has matched.
var errRecentlyExecuted = fmt.Errorf("%w: a recent block seems to have this transaction; retry later", ErrOverloaded)

// Submission reports the outcome of a transaction that this node accepted from a client.
type Submission struct {
	hash     common.Hash
	done     chan struct{}
	err      error
	location *execution.TransactionLocation

	admittedAt, forwardedAt time.Time
	// admissionCount counts the calls of Admit that found or placed the transaction in the pool.
	admissionCount atomic.Int64
}

func newSubmission(hash common.Hash) *Submission {
	return &Submission{hash: hash, done: make(chan struct{})}
}

// Hash returns the transaction's hash.
func (s *Submission) Hash() common.Hash { return s.hash }

// IsRepeated reports whether the transaction was submitted more than once, or after its execution.
func (s *Submission) IsRepeated() bool { return s.admissionCount.Load() != 1 }

// Done returns a channel that is closed when the transaction has left the pool.
func (s *Submission) Done() <-chan struct{} { return s.done }

// Err may be called once Done is closed. It returns nil if the transaction is in an executed block, and otherwise an
// error that wraps ErrReplaced, ErrEvicted, ErrExpired, ErrSkipped or core.ErrNonceTooLow. It never wraps
// ErrOverloaded, because a forwarded copy may still execute.
func (s *Submission) Err() error { return s.err }

// Location may be called once Done is closed. It is nil unless the transaction is executed.
func (s *Submission) Location() *execution.TransactionLocation { return s.location }

// Times may be called once Done is closed. It returns when the pool admitted the transaction and
// first sent it to the leader. A step that did not happen has the zero time.
func (s *Submission) Times() (admittedAt, forwardedAt time.Time) { return s.admittedAt, s.forwardedAt }

func (s *Submission) complete(err error) {
	s.err = err
	close(s.done)
}

// Submit is Admit that also succeeds for an executed transaction. It may read a whole block for that, on the caller's goroutine.
func (p *Pool) Submit(client Client, raw []byte) (*Submission, error) {
	submission, _, err := p.Admit(client, raw)
	if err != nil {
		return ResolveRefusal(raw, err, p.environment.Chain.GetTransactionLocation)
	}
	return submission, nil
}

// ResolveRefusal takes an error of Admit. It returns a completed submission if raw is executed, and otherwise an error.
// It calls findTransaction, which is like Chain.GetTransactionLocation, only if refusal leaves that open.
func ResolveRefusal(raw []byte, refusal error, findTransaction func(common.Hash) (execution.TransactionLocation, bool, error)) (*Submission, error) {
	isRetryable := errors.Is(refusal, ErrOverloaded)
	if !errors.Is(refusal, core.ErrNonceTooLow) && !isRetryable {
		return nil, refusal
	}
	submission := newSubmission(keccak.ComputeHash(raw))
	location, isExecuted, err := findTransaction(submission.hash)
	switch {
	case errors.Is(err, gaps.ErrMissing) && isRetryable:
		return nil, refusal
	case err != nil:
		return nil, err
	case !isExecuted:
		return nil, refusal
	}
	submission.location = &location
	submission.complete(nil)
	return submission, nil
}

// Admit validates and retains the signed transaction raw, which is forwarded until it leaves the pool. It also succeeds for a
// transaction that is already pooled. A refusal wraps ErrOverloaded, errkind.ErrUnavailable or one of go-ethereum's error values.
//
// isUnpaid means that no fee will pay for a sender recovery: the pool has refused raw after that, or dropped another transaction for it.
// It is also set for a recently executed transaction, which needs no recovery but gets a whole reply.
func (p *Pool) Admit(client Client, raw []byte) (submission *Submission, isUnpaid bool, err error) {
	if len(raw) > maxTransactionBytes {
		return nil, false, fmt.Errorf("%w: transaction has %d bytes, the limit is %d", txpool.ErrOversizedData, len(raw), maxTransactionBytes)
	}
	if _, err := p.syncHead(p.clientLocks); err != nil {
		return nil, false, err
	}
	submission, tip, err := p.checkUnrecovered(client, raw)
	if submission == nil && err == nil {
		submission, isUnpaid, err = p.admitUnrecovered(client, raw, tip)
	}
	isUnpaid = isUnpaid || errors.Is(err, errRecentlyExecuted)
	if err == nil {
		submission.admissionCount.Add(1)
	}
	return submission, isUnpaid, err
}

func (p *Pool) admitUnrecovered(client Client, raw []byte, tip int64) (submission *Submission, isUnpaid bool, err error) {
	transaction, err := p.environment.DecodeSubmitted(client, raw, tip)
	if err != nil {
		return nil, !errors.Is(err, ErrOverloaded), err
	}
	candidate, err := p.newEntry(p.clientLocks, transaction)
	if err != nil {
		return nil, true, err
	}
	isUnpaid = true
	err = p.accessSenders(p.clientLocks, []common.Address{candidate.Sender}, func(senders []SenderState) (err error) {
		previousCount := len(p.local.entries)
		submission, err = p.admitLocal(client, candidate, senders[0])
		isUnpaid = len(p.local.entries) <= previousCount
		return err
	})
	return submission, isUnpaid, err
}

// checkUnrecovered applies the checks that need no sender, and returns the effective tip. For a retry of a waiting
// submission it returns that submission, so a retry costs no validation and is never refused.
func (p *Pool) checkUnrecovered(client Client, raw []byte) (repeated *Submission, tip int64, err error) {
	offered, nonce := peekOffer(raw)
	fingerprint := p.table.computeFingerprint(raw)
	p.clientLocks.table.Lock()
	defer p.clientLocks.table.Unlock()
	pooled := p.table.entryByFingerprint[fingerprint]
	tip = offered.getTip(p.head.Load().nextBaseFee)
	switch {
	case pooled != nil && pooled.submission != nil && bytes.Equal(pooled.Raw, raw):
		pooled.expiresAt = p.config.Now().Add(submissionLifetime)
		return pooled.submission, tip, nil
	case p.table.isRecentlyExecuted(fingerprint):
		return nil, tip, errRecentlyExecuted
	case tip < 0 || pooled != nil: // The former is refused for its fee cap.
		return nil, tip, nil
	default:
		return nil, tip, p.checkCongestion(newRequest(client, &offered, nonce), &offered, tip)
	}
}
