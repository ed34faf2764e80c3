package lend

import (
	"context"
	"crypto/ecdsa"
	"crypto/rand"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

const (
	// gasMargin is added to 125% of the gas estimate. The pin can move between the estimate and the
	// execution, and the margin covers recording a change of every deposit of one position.
	gasMargin = 150_000
	// maxGasTip bounds, in wei, what a lying node can make the sender pay for each unit of gas.
	maxGasTip = 10 * params.GWei
	// resendInterval separates two attempts to send the same signed transaction.
	resendInterval = 250 * time.Millisecond
	// refusalTimeout bounds the wait for further nodes to confirm or disprove a refusal.
	refusalTimeout = time.Minute
)

// errGasLimitTooLow marks a call that runs out of gas at the limit of its transaction, and succeeds without a limit.
var errGasLimitTooLow = errors.New("the gas estimate was too low")

// FailedTransactionError means that a verified receipt shows a failure. The transaction cost gas, and had no other effect.
type FailedTransactionError struct {
	receipt *types.Receipt
	// isUnderestimated is set if a node reports errGasLimitTooLow.
	isUnderestimated bool
}

func (e *FailedTransactionError) Error() string {
	return fmt.Sprintf("transaction %s failed in block %d", e.receipt.TxHash, e.receipt.BlockNumber)
}

// Node is the part of *client.Client that this package uses.
type Node interface {
	ethereum.ContractCaller
	ethereum.GasEstimator
	ethereum.GasPricer1559
	BlockReceipts(ctx context.Context, block rpc.BlockNumberOrHash) ([]*types.Receipt, error)
	FilterLogs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error)
	GetHeaders(ctx context.Context, firstHeight, count uint64) ([]*types.Header, error)
	GetVerifiedReceipt(ctx context.Context, transactionHash common.Hash) (*types.Receipt, error)
	HeaderByNumber(ctx context.Context, number *big.Int) (*types.Header, error)
	PendingNonceAt(ctx context.Context, account common.Address) (uint64, error)
	SendTransactionVerified(ctx context.Context, transaction *types.Transaction) (*types.Receipt, error)
	StorageAt(ctx context.Context, account common.Address, key common.Hash, number *big.Int) ([]byte, error)
	Verifier() *client.Verifier
}

// sender signs and sends the transactions of one account.
type sender struct {
	node    Node
	key     *ecdsa.PrivateKey
	address common.Address
	// nonceMutex is held from reading a nonce until its transaction has an outcome.
	nonceMutex sync.Mutex
	// receiptHeight and receiptGasPrice are the block and the effective gas price of the last receipt.
	receiptHeight   uint64
	receiptGasPrice *big.Int
	checker         *QuoteChecker
}

func newSender(node Node, key *ecdsa.PrivateKey) *sender {
	return &sender{node: node, key: key, address: crypto.PubkeyToAddress(key.PublicKey), checker: new(QuoteChecker)}
}

// sendCall returns the verified receipt of a successful transaction, or an error.
func (s *sender) sendCall(ctx context.Context, call Call) (*types.Receipt, error) {
	receipt, _, err := s.sendCallAtNonce(ctx, call, nil)
	if failure, hasFailed := errors.AsType[*FailedTransactionError](err); hasFailed && failure.isUnderestimated {
		// While honest nodes refuse a call, only liars estimate it. The call succeeds by now, so a new quote has honest estimates.
		receipt, _, err = s.sendCallAtNonce(ctx, call, nil)
	}
	return receipt, err
}

// sendCallAtNonce takes the account's next nonce if fixedNonce is nil, as it must be before the first receipt.
// It also returns the nonce that it used.
func (s *sender) sendCallAtNonce(ctx context.Context, call Call, fixedNonce *uint64) (*types.Receipt, uint64, error) {
	s.nonceMutex.Lock()
	defer s.nonceMutex.Unlock()
	message := ethereum.CallMsg{From: s.address, To: call.To, Data: call.Data, Value: call.Value}
	q, err := s.fetchSettledQuote(ctx, message, fixedNonce)
	if err != nil {
		return nil, 0, err
	}
	receipt, err := s.executeMessage(ctx, message, q)
	return receipt, q.nonce, err
}

func (s *sender) fetchSettledQuote(ctx context.Context, message ethereum.CallMsg, fixedNonce *uint64) (quote, error) {
	q, err := fetchQuote(ctx, s.node, message, s.receiptHeight)
	if err != nil {
		return q, err
	}
	if q = s.checkQuote(ctx, q); q.disputing != nil && fixedNonce != nil {
		q.baseFee = s.receiptGasPrice
	} else if q.disputing != nil {
		return s.settleDispute(ctx, q)
	}
	if fixedNonce != nil {
		q.nonce = *fixedNonce
	}
	return q, nil
}

// sendCallsConcurrently sends calls with consecutive nonces, and returns their verified receipts, which may show failures.
// Each gets the highest gas limit, because an estimate cannot see the effects of the earlier calls. After an error any of them
// may have executed, or execute later.
func (s *sender) sendCallsConcurrently(ctx context.Context, calls []Call) ([]*types.Receipt, error) {
	if len(calls) == 0 {
		return nil, nil
	}
	s.nonceMutex.Lock()
	defer s.nonceMutex.Unlock()
	first, err := s.fetchSettledQuote(ctx, s.buildProbe(), nil)
	if err != nil {
		return nil, err
	}
	receipts := make([]*types.Receipt, len(calls))
	if err := concurrency.RunParallel(ctx, len(calls), len(calls), func(ctx context.Context, index int) error {
		q, call := first, calls[index]
		q.nonce, q.gas = first.nonce+uint64(index), params.MaxTxGas
		transaction, err := s.signTransaction(ethereum.CallMsg{To: call.To, Data: call.Data, Value: call.Value}, q)
		if err == nil {
			receipts[index], err = s.submitTransaction(ctx, transaction)
		}
		return err
	}); err != nil {
		return nil, err
	}
	s.recordReceipt(receipts[len(calls)-1], first.nonce+uint64(len(calls)-1))
	return receipts, nil
}

func (s *sender) recordReceipt(receipt *types.Receipt, nonce uint64) {
	s.receiptHeight, s.receiptGasPrice = receipt.BlockNumber.Uint64(), receipt.EffectiveGasPrice
	s.checker.nextNonce = nonce + 1
}

func (s *sender) executeMessage(ctx context.Context, message ethereum.CallMsg, q quote) (*types.Receipt, error) {
	transaction, err := s.signTransaction(message, q)
	if err != nil {
		return nil, err
	}
	receipt, err := s.submitTransaction(ctx, transaction)
	if err != nil {
		return nil, err
	}
	s.recordReceipt(receipt, q.nonce)
	if receipt.Status == types.ReceiptStatusSuccessful {
		return receipt, nil
	}
	// A receipt has no revert data. Repeating the call on its block's state usually reproduces it.
	message.Gas = transaction.Gas()
	// A success contradicts the receipt, so it outweighs no revert.
	p := runPoll(ctx, s.node, false, func(ctx context.Context, node Node) (struct{}, error) {
		if _, err := waitForHeight(ctx, node, receipt.BlockNumber.Uint64()); err != nil {
			return struct{}{}, err
		}
		_, err := node.CallContract(ctx, message, receipt.BlockNumber)
		if isOutOfGas(convertRevert(err)) {
			// The gas may come from a liar's estimate, and then hides the contract's refusal.
			unlimited := message
			unlimited.Gas = 0
			if _, refusal := node.CallContract(ctx, unlimited, receipt.BlockNumber); refusal != nil {
				return struct{}{}, convertRevert(refusal)
			}
			return struct{}{}, fmt.Errorf("%w: %w", errGasLimitTooLow, convertRevert(err))
		}
		return struct{}{}, convertRevert(err)
	})
	failure := &FailedTransactionError{receipt, slices.ContainsFunc(p.refusals, func(err error) bool { return errors.Is(err, errGasLimitTooLow) })}
	if len(p.refusals) > 0 || len(p.results) == 0 {
		return nil, fmt.Errorf("%w: %w", failure, p.selectError())
	}
	return nil, failure
}

// signTransaction adds a random address to the access list. So no other call yields the same transaction,
// and a receipt for its hash proves that this call executed.
func (s *sender) signTransaction(message ethereum.CallMsg, q quote) (*types.Transaction, error) {
	if limit := big.NewInt(maxGasTip); q.tip.Cmp(limit) > 0 {
		q.tip = limit
	}
	q.gas = min(q.gas, params.MaxTxGas)
	var salt common.Address
	_, _ = rand.Read(salt[:]) // It never returns an error.
	return types.SignNewTx(s.key, s.node.Verifier().Signer(), &types.DynamicFeeTx{
		Nonce:      q.nonce,
		GasTipCap:  q.tip,
		GasFeeCap:  new(big.Int).Add(q.tip, new(big.Int).Lsh(q.baseFee, 1)),
		Gas:        min(q.gas+q.gas/4+gasMargin, params.MaxTxGas),
		To:         message.To,
		Value:      message.Value,
		Data:       message.Data,
		AccessList: types.AccessList{{Address: salt, StorageKeys: []common.Hash{}}},
	})
}

// submitTransaction resends the same signed transaction, which executes at most once, until it has a
// receipt or is refused, until a refusal stays unconfirmed for refusalTimeout, or until ctx ends.
func (s *sender) submitTransaction(ctx context.Context, transaction *types.Transaction) (*types.Receipt, error) {
	for {
		attemptContext, cancel := context.WithTimeout(ctx, refusalTimeout)
		receipt, err := s.node.SendTransactionVerified(attemptContext, transaction)
		cancel()
		if ctx.Err() == nil && errors.Is(err, client.ErrUnconfirmedRefusal) {
			// The error is only quoted, because its timeout would make it retryable.
			return nil, fmt.Errorf("transaction %s has no receipt, and may still execute: %s", transaction.Hash(), err.Error())
		}
		if err == nil || (ctx.Err() == nil && !client.IsRetryable(err)) {
			return receipt, err
		}
		if !concurrency.Sleep(ctx, resendInterval) {
			return nil, fmt.Errorf("transaction %s has no receipt, and may still execute: %w", transaction.Hash(), err)
		}
	}
}
