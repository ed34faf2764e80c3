package rpc

import (
	"errors"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/protocol"
)

// maxAbsenceHeights bounds Server.absenceHeights. It covers the 4 s between two polls of a stock client at 30,000 sends a second.
const maxAbsenceHeights = 1 << 17

// transactionLookup is what the mempool and the executed chain know about one hash.
type transactionLookup struct {
	// pooled is nil unless the transaction is in the mempool.
	pooled *execution.Transaction
	// location is valid if isExecuted is set. Its block may not be certified yet.
	location   execution.TransactionLocation
	isExecuted bool
}

// lookUpTransaction serves every search by hash that a client repeats while it waits. Missing blocks are an error only if
// they can hold the transaction. They cannot while it is in the mempool, or if the node saw it unexecuted above them.
// An error must pass chain.checkVisible before a client gets it.
func (s *Server) lookUpTransaction(chain snapshot, hash common.Hash) (lookup transactionLookup, err error) {
	// A transaction moves from the mempool to the chain, so this order of reads cannot miss it.
	headHeight := chain.executed.Head().Load().Height()
	lookup.pooled = s.config.Pool.GetPendingTransaction(hash)
	lookup.location, lookup.isExecuted, err = chain.executed.GetTransactionLocation(hash)
	absenceHeight, isKnown := s.absenceHeights.Get(hash)
	missing, hasGap := errors.AsType[*gaps.MissingError](err)
	switch {
	case lookup.isExecuted:
		s.absenceHeights.Remove(hash)
	case err != nil && !hasGap:
	case isKnown && (!hasGap || max(missing.NeededHeight, chain.executed.ListGaps().GetHighest().Last) <= absenceHeight),
		lookup.pooled != nil && (!hasGap || s.isPooledAtHead(lookup.pooled)):
		s.absenceHeights.Add(hash, headHeight)
		return lookup, nil
	case lookup.pooled != nil:
		return lookup, nil
	}
	return lookup, err
}

// isPooledAtHead reports whether the mempool still has transaction after it has applied every executed block. Only that proves
// that no missing block has transaction, because GetPendingTransaction can lag behind execution.
func (s *Server) isPooledAtHead(transaction *execution.Transaction) bool {
	// GetPendingNonce applies the new blocks. It empties the mempool if one of them is missing.
	_, err := s.config.Pool.GetPendingNonce(transaction.Sender)
	return err == nil && s.config.Pool.GetPendingTransaction(transaction.Hash()) != nil
}

// locateTransaction returns errNullResult unless a block of chain has the transaction.
func (s *Server) locateTransaction(chain snapshot, hash common.Hash) (execution.TransactionLocation, error) {
	lookup, err := s.lookUpTransaction(chain, hash)
	return lookup.location, chain.checkVisible(lookup.location.Height, lookup.isExecuted, err)
}

// recordAdmission lets lookUpTransaction answer for a transaction that leaves the mempool before the first lookup.
// The node had executed priorHeight before the admission.
func (s *Server) recordAdmission(submission *mempool.Submission, priorHeight protocol.Height) {
	if !submission.IsRepeated() {
		s.absenceHeights.Add(submission.Hash(), priorHeight)
	}
}
