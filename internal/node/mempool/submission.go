package mempool

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/txpool"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

var errExecutionBehind = fmt.Errorf("%w: execution is behind ordering", ErrOverloaded)

// Submission reports the outcome of a transaction that this validator accepted from a client.
type Submission struct {
	hash     common.Hash
	done     chan struct{}
	err      error
	location *execution.TransactionLocation

	admittedAt, forwardedAt time.Time
	// wait is the time for which the current leader has had no excuse. declaredLateAt is the time of the last late batch.
	wait           time.Duration
	declaredLateAt time.Time
	// isHeldBack is set while the submission is outside the forwarding window.
	isHeldBack bool
	// admissionCount counts the calls of SubmitTracked that found or placed the transaction in the pool.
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

// Err may be called once Done is closed. It returns nil if the transaction is in an executed block,
// and otherwise an error that wraps ErrReplaced, ErrExpired, ErrSkipped, ErrOverloaded or
// core.ErrNonceTooLow.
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

// Submit is SubmitTracked for a caller that does not wait for the outcome.
func (m *Machine) Submit(raw []byte) (common.Hash, error) {
	submission, err := m.SubmitTracked(raw)
	if err != nil {
		return common.Hash{}, err
	}
	return submission.hash, nil
}

// SubmitTracked validates and retains the signed transaction raw, and forwards it until it leaves
// the pool. It also succeeds for a transaction that is already pooled or executed. A refusal wraps
// ErrOverloaded, errkind.ErrUnavailable or one of go-ethereum's error values.
func (m *Machine) SubmitTracked(raw []byte) (*Submission, error) {
	return m.submitWithDecoder(raw, m.environment.DecodeSubmitted)
}

func (m *Machine) submitWithDecoder(raw []byte, decode submissionDecoder) (*Submission, error) {
	if len(raw) > maxTransactionBytes {
		return nil, fmt.Errorf("%w: transaction has %d bytes, the limit is %d", txpool.ErrOversizedData, len(raw), maxTransactionBytes)
	}
	submission, err := m.admitSubmission(raw, decode)
	if err == nil {
		submission.admissionCount.Add(1)
	}
	isRetryable := errors.Is(err, ErrOverloaded)
	if !errors.Is(err, core.ErrNonceTooLow) && !isRetryable {
		return submission, err
	}
	submission = newSubmission(crypto.Keccak256Hash(raw))
	switch _, isExecuted, lookupErr := m.environment.Chain.GetTransactionLocation(submission.hash); {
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

func (m *Machine) admitSubmission(raw []byte, decode submissionDecoder) (submission *Submission, err error) {
	if _, err := m.syncHead(); err != nil {
		return nil, err
	}
	tip, err := m.checkLoad(raw)
	if err != nil {
		return nil, err
	}
	transaction, err := decode(raw, tip)
	if err != nil {
		return nil, err
	}
	candidate, err := m.newCandidate(transaction)
	if err != nil {
		return nil, err
	}
	err = m.accessSenders([]common.Address{candidate.Sender}, func(senders map[common.Address]senderState) (err error) {
		submission, err = m.admitLocal(candidate, senders[candidate.Sender])
		return err
	})
	return submission, err
}

// checkLoad refuses a new transaction before its sender is recovered, so that an overload takes little CPU
// time from execution. It returns the effective tip.
func (m *Machine) checkLoad(raw []byte) (tip int64, err error) {
	var unsigned types.Transaction
	if err := unsigned.UnmarshalBinary(raw); err != nil {
		return 0, errkind.Invalidf("decode transaction: %w", err)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	ranked := m.rankOffer(new(newOffer(&unsigned)))
	switch {
	case m.table.findEncoding(raw) != nil:
	case m.isExecutionFarBehind() && m.payloads.emptyHeights.hasMoreNonEmptyPayloads(m.payloads.executedHeight, m.config.GetNetworkHeight(), maxTrackedPayloads):
		// If all validators are behind, no other node would serve the client sooner, and leaders add no work until they have caught up.
		err = errExecutionBehind
	case ranked.tip >= 0: // Otherwise it is refused for its fee cap.
		err = m.checkBacklog(ranked)
	}
	return ranked.tip, err
}
