package mempool

import (
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/txpool"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/execution"
	"github.com/pinchain/pinchain/internal/gaps"
)

var (
	errExecutionBehind = fmt.Errorf("%w: execution is behind ordering", ErrOverloaded)
	errLate            = errkind.Unavailablef("this node executes blocks later than most validators: submit to another one")
)

// Submission reports the outcome of a transaction that this validator accepted from a client.
type Submission struct {
	hash     common.Hash
	done     chan struct{}
	err      error
	location *execution.TransactionLocation

	admittedAt, forwardedAt time.Time
}

func newSubmission(hash common.Hash) *Submission {
	return &Submission{hash: hash, done: make(chan struct{})}
}

// Hash returns the transaction's hash.
func (s *Submission) Hash() common.Hash { return s.hash }

// Done returns a channel that is closed when the transaction has left the pool.
func (s *Submission) Done() <-chan struct{} { return s.done }

// Err may be called once Done is closed. It returns nil if the transaction is in an executed block,
// and otherwise an error that wraps ErrReplaced, ErrExpired, ErrSkipped, ErrOverloaded or
// core.ErrNonceTooLow.
func (s *Submission) Err() error { return s.err }

// Location may be called once Done is closed. It is nil unless the pool saw the transaction executed.
func (s *Submission) Location() *execution.TransactionLocation { return s.location }

// Times may be called once Done is closed. It returns when the pool admitted the transaction and
// first sent it to leaders. A step that did not happen has the zero time.
func (s *Submission) Times() (admittedAt, forwardedAt time.Time) { return s.admittedAt, s.forwardedAt }

func (s *Submission) complete(err error) {
	s.err = err
	close(s.done)
}

// Submit is SubmitTracked for a caller that does not wait for the outcome.
func (p *Pool) Submit(raw []byte) (common.Hash, error) {
	submission, err := p.SubmitTracked(raw)
	if err != nil {
		return common.Hash{}, err
	}
	return submission.hash, nil
}

// SubmitTracked validates and retains the signed transaction raw, and forwards it until it leaves
// the pool. It also succeeds for a transaction that is already pooled or executed. A refusal wraps
// ErrOverloaded, errkind.ErrUnavailable or one of go-ethereum's error values.
func (p *Pool) SubmitTracked(raw []byte) (*Submission, error) {
	if len(raw) > maxTransactionBytes {
		return nil, fmt.Errorf("%w: transaction has %d bytes, the limit is %d", txpool.ErrOversizedData, len(raw), maxTransactionBytes)
	}
	submission, err := p.admitSubmission(raw)
	isRetryable := errors.Is(err, ErrOverloaded) || errors.Is(err, errLate)
	if !errors.Is(err, core.ErrNonceTooLow) && !isRetryable {
		return submission, err
	}
	submission = newSubmission(crypto.Keccak256Hash(raw))
	switch _, isExecuted, lookupErr := p.config.Chain.GetTransactionLocation(submission.hash); {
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

func (p *Pool) admitSubmission(raw []byte) (submission *Submission, err error) {
	head, err := p.syncHead()
	if err != nil {
		return nil, err
	}
	if err := p.checkLoad(raw); err != nil {
		return nil, err
	}
	if !p.admissionQueue.TryAcquire(1) {
		return nil, errAdmissionQueueFull
	}
	defer p.admissionQueue.Release(1)
	p.admissionSlots <- struct{}{}
	defer func() { <-p.admissionSlots }()
	if err := p.checkLoad(raw); err != nil { // The submissions ahead may have reached the limit.
		return nil, err
	}
	candidate, err := p.newCandidate(raw, p.getTime(), head)
	if err != nil {
		return nil, err
	}
	err = p.accessSenders([]common.Address{candidate.Sender}, func(senders map[common.Address]senderState) error {
		entry, err := p.admitCandidate(candidate, p.table.origins[p.config.Self], senders[candidate.Sender])
		if err == nil {
			submission = p.trackSubmission(entry)
		}
		return err
	})
	return submission, err
}

// checkLoad refuses a new transaction before it is decoded, so that overload takes little CPU time
// from execution.
func (p *Pool) checkLoad(raw []byte) error {
	err := p.congestion.checkOpen()
	if p.config.IsLate() {
		err = errLate
	} else if p.payloads.isExecutionFarBehind.Load() {
		err = errExecutionBehind
	}
	if err != nil && p.GetPendingTransaction(crypto.Keccak256Hash(raw)) != nil {
		return nil
	}
	return err
}

func (p *Pool) trackSubmission(entry *entry) *Submission {
	if entry.submission == nil {
		entry.submission, entry.submittedHeight = newSubmission(entry.hash), p.payloads.finalizedHeight
		entry.submission.admittedAt = p.getTime()
		entry.forwardElement = p.table.unsent.PushBack(entry)
		signalEvent(p.hasUnsent)
	}
	return entry.submission
}
