package rpc

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/txpool"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/rpc/jsonrpc"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// stateDependentRefusals lists the errors of the mempool that a later block can make false.
var stateDependentRefusals = []error{
	core.ErrInsufficientFunds, core.ErrFeeCapTooLow, core.ErrNonceTooLow, txpool.ErrReplaceUnderpriced, txpool.ErrGasLimit, gaps.ErrMissing,
	mempool.ErrNonceOrdered,
}

// finalPhrases rewords the phrases of go-ethereum by which viem and ethers recognize a final refusal, whatever its code.
var finalPhrases = strings.NewReplacer(
	"insufficient funds", "the balance does not suffice",
	"nonce too low", "the nonce is used",
	"nonce too high", "the nonce is too far ahead",
	"nonce has max value", "the nonce is at its maximum",
	"max fee per gas less than block base fee", "maxFeePerGas does not cover the base fee",
	"replacement transaction underpriced", "the fees do not replace those of a pooled transaction",
	"gas limit reached", "the block has no gas left",
	"intrinsic gas too low", "the gas limit does not cover the intrinsic gas",
)

// rewordRetryable keeps stock clients from reporting err, the error of a send, as final unless it is.
func rewordRetryable(err error) error {
	retryableCodes := []int{pinapi.CodeReceiptTimeout, pinapi.CodeSyncing, pinapi.CodeOverloaded}
	if reply, isReply := errors.AsType[*rpcError](err); isReply && slices.Contains(retryableCodes, reply.code) {
		return &rpcError{code: reply.code, message: finalPhrases.Replace(reply.message), data: reply.data}
	}
	return err
}

// errOutcomeUnknown marks an accepted transaction that left the mempool, but that another node's copy can still execute.
var errOutcomeUnknown = errors.New("the transaction left this node's mempool, but may still execute")

// acceptedSend is a request whose transaction the mempool has accepted.
type acceptedSend struct {
	*mempool.Submission
	raw []byte
	// priorHeight was executed before the admission, so no block up to it has a transaction that the mempool drops later.
	priorHeight protocol.Height
}

// submitTransaction refuses raw only on a state that has every block that was final at the arrival of the request.
// A lease alone allows the state to be seconds older.
func (s *Server) submitTransaction(ctx context.Context, raw []byte, timeout time.Duration) (*acceptedSend, error) {
	accepted, err := s.submitOnce(ctx, raw, false)
	isStateDependent := slices.ContainsFunc(stateDependentRefusals, func(target error) bool { return errors.Is(err, target) })
	if !isStateDependent {
		return accepted, err
	}
	if s.waitForCurrentState(ctx, timeout) != nil {
		return nil, errkind.Unavailablef("this node cannot confirm that its state is the latest; on that state the transaction fails with %q", err.Error())
	}
	// One block ends the wait of many requests, so this charge precedes the validation.
	if err := jsonrpc.ChargeTime(ctx, unpaidSendCost); err != nil {
		return nil, newError(pinapi.CodeOverloaded, "%v", err)
	}
	return s.submitOnce(ctx, raw, true)
}

// submitOnce charges the client for a validation that no fee pays for, unless isPrepaid. Only the validation shows that. So the
// mempool's queue bounds it and gives clients equal shares of it, and the charge delays the reply and the client's next requests.
func (s *Server) submitOnce(ctx context.Context, raw []byte, isPrepaid bool) (*acceptedSend, error) {
	priorHeight := s.config.Chain.Head().Load().Height()
	address, connection := jsonrpc.GetClient(ctx).GetKeys()
	submission, isUnpaid, err := s.config.Pool.Admit(mempool.Client{Address: address, Connection: connection, Canceled: ctx.Done()}, raw)
	// A failed charge cancels ctx, and the reply must still report an acceptance.
	switch {
	case isPrepaid:
	case isUnpaid || err == nil && submission.IsRepeated():
		_ = jsonrpc.ChargeTime(ctx, unpaidSendCost)
	case err != nil:
		_ = jsonrpc.ChargeTime(ctx, earlyRefusalCost)
	}
	if err != nil {
		submission, err = mempool.ResolveRefusal(raw, err, func(hash common.Hash) (execution.TransactionLocation, bool, error) {
			return s.locateSentTransaction(ctx, hash)
		})
	}
	switch {
	case errors.Is(err, execution.ErrStatePruned):
		return nil, errkind.Unavailablef("%w", err)
	case err != nil:
		return nil, refusal{err}
	}
	s.recordAdmission(submission, priorHeight)
	return &acceptedSend{submission, raw, priorHeight}, nil
}

// locateSentTransaction is Chain.GetTransactionLocation for a caller without a worker. The index holds only a prefix of each hash, so
// confirming a match can decompress a whole block. That runs on a worker, which bounds it and charges the client for it.
func (s *Server) locateSentTransaction(ctx context.Context, hash common.Hash) (location execution.TransactionLocation, isFound bool, err error) {
	location, isFound, err = s.config.Chain.GetCachedTransactionLocation(hash)
	if !errors.Is(err, execution.ErrBlockNotCached) {
		return location, isFound, err
	}
	var lookupErr error
	err = s.workers.RunTask(ctx, jsonrpc.GetClient(ctx), func(context.Context) error {
		location, isFound, lookupErr = s.config.Chain.GetTransactionLocation(hash)
		return nil
	})
	if err != nil { // A refusal would let the client conclude that the transaction is not executed.
		return location, false, errkind.Unavailablef("this node cannot check now whether transaction %s is executed: %s", hash, err.Error())
	}
	return location, isFound, lookupErr
}

func (s *Server) waitForCurrentState(ctx context.Context, timeout time.Duration) error {
	arrivalTime := s.getArrivalTime(ctx)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// The confirmation counts from arrivalTime, so the time in this FIFO queue does not add to it.
	if err := s.refusalWaiters.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.refusalWaiters.Release(1)
	return s.config.Checkpoints.WaitForConfirmation(ctx, arrivalTime)
}

// resolveDrop returns the location of a transaction that the mempool dropped, which may have executed from another
// node's copy. Its error is final only if another transaction has used the nonce.
func (s *Server) resolveDrop(ctx context.Context, dropped *acceptedSend) (location execution.TransactionLocation, err error) {
	isNonceUsed := errors.Is(dropped.Err(), core.ErrNonceTooLow)
	if errors.Is(dropped.Err(), mempool.ErrReplaced) {
		if err := s.waitForNonceUse(ctx, dropped.raw); err != nil {
			return location, fmt.Errorf("%w: %s", errOutcomeUnknown, dropped.Err().Error())
		}
		isNonceUsed = true
	}
	location, found, err := s.locateSentTransaction(ctx, dropped.Hash())
	switch {
	case found || err != nil && !errors.Is(err, gaps.ErrMissing):
		return location, err
	case isNonceUsed && s.config.Chain.ListGaps().GetHighest().Last <= dropped.priorHeight:
		return location, refusal{dropped.Err()}
	default:
		return location, fmt.Errorf("%w: %s", errOutcomeUnknown, dropped.Err().Error())
	}
}

// waitForNonceUse returns nil once a certified transaction has the sender and nonce of raw.
func (s *Server) waitForNonceUse(ctx context.Context, raw []byte) error {
	var transaction types.Transaction
	if err := transaction.UnmarshalBinary(raw); err != nil {
		return err
	}
	signer := types.LatestSignerForChainID(new(big.Int).SetUint64(s.config.Network.ChainID))
	for {
		certified, changed := s.config.Checkpoints.Certified().Watch()
		var nonce uint64
		err := s.workers.RunTask(ctx, jsonrpc.GetClient(ctx), func(context.Context) error {
			sender, err := types.Sender(signer, &transaction)
			if err == nil {
				nonce, err = s.readNonce(certified.Height, sender)
			}
			return err
		})
		if err != nil || nonce > transaction.Nonce() {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *Server) readNonce(height protocol.Height, address common.Address) (uint64, error) {
	state, err := s.config.Chain.GetState(height)
	if err != nil {
		return 0, err
	}
	return state.GetNonce(address)
}
