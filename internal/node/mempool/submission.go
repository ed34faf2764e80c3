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

// Submission reports the outcome of a transaction that this node accepted from a client.
type Submission struct {
	hash     common.Hash
	done     chan struct{}
	err      error
	location *execution.TransactionLocation

	admittedAt, forwardedAt time.Time
	// admissionCount counts the calls of Submit that found or placed the transaction in the pool.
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

// Location may be called once Done is closed. It is nil unless the pool saw the transaction executed.
func (s *Submission) Location() *execution.TransactionLocation { return s.location }

// Times may be called once Done is closed. It returns when the pool admitted the transaction and
// first sent it to the leader. A step that did not happen has the zero time.
func (s *Submission) Times() (admittedAt, forwardedAt time.Time) { return s.admittedAt, s.forwardedAt }

func (s *Submission) complete(err error) {
	s.err = err
	close(s.done)
}

// Submit validates and retains the signed transaction raw, which is forwarded until it leaves
// the pool. It also succeeds for a transaction that is already pooled or executed. A refusal wraps
// ErrOverloaded, errkind.ErrUnavailable or one of go-ethereum's error values.
func (p *Pool) Submit(client Client, raw []byte) (*Submission, error) {
	if len(raw) > maxTransactionBytes {
		return nil, fmt.Errorf("%w: transaction has %d bytes, the limit is %d", txpool.ErrOversizedData, len(raw), maxTransactionBytes)
	}
	submission, err := p.admitSubmission(client, raw)
	if err == nil {
		submission.admissionCount.Add(1)
	}
	isRetryable := errors.Is(err, ErrOverloaded)
	if !errors.Is(err, core.ErrNonceTooLow) && !isRetryable {
		return submission, err
	}
	submission = newSubmission(keccak.ComputeHash(raw))
	switch _, isExecuted, lookupErr := p.environment.Chain.GetTransactionLocation(submission.hash); {
	case errors.Is(lookupErr, gaps.ErrMissing) && isRetryable:
		return nil, err
	case lookupErr != nil:
		return nil, lookupErr
	case !isExecuted:
		return nil, err
	}
	submission.complete(nil)
	return submission, nil
}

func (p *Pool) admitSubmission(client Client, raw []byte) (submission *Submission, err error) {
	if _, err := p.syncHead(); err != nil {
		return nil, err
	}
	submission, tip, err := p.checkUnrecovered(client, raw)
	if submission != nil || err != nil {
		return submission, err
	}
	transaction, err := p.environment.DecodeSubmitted(client, raw, tip)
	if err != nil {
		return nil, err
	}
	candidate, err := p.NewEntry(transaction)
	if err != nil {
		return nil, err
	}
	err = p.accessSenders([]common.Address{candidate.Sender}, func(senders map[common.Address]SenderState) (err error) {
		submission, err = p.admitLocal(client, candidate, senders[candidate.Sender])
		return err
	})
	return submission, err
}

// checkUnrecovered applies the checks that need no sender, and returns the effective tip. For a retry of a waiting
// submission it returns that submission, so a retry costs no validation and is never refused.
func (p *Pool) checkUnrecovered(client Client, raw []byte) (repeated *Submission, tip int64, err error) {
	offered, nonce := peekOffer(raw)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	pooled := p.table.findEncoding(raw)
	tip = offered.getTip(p.head.Load().nextBaseFee)
	switch {
	case pooled != nil && pooled.submission != nil && bytes.Equal(pooled.Raw, raw):
		pooled.expiresAt = p.config.Now().Add(submissionLifetime)
		return pooled.submission, tip, nil
	case tip < 0 || pooled != nil: // The former is refused for its fee cap.
		return nil, tip, nil
	default:
		return nil, tip, p.checkCongestion(newRequest(client, &offered, nonce), &offered, tip)
	}
}
