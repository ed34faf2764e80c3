package lend

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"math/big"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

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
)

// Node is the part of *client.Client that this package uses.
type Node interface {
	ethereum.ContractCaller
	ethereum.GasEstimator
	ethereum.GasPricer1559
	FilterLogs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error)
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
}

func newSender(node Node, key *ecdsa.PrivateKey) *sender {
	return &sender{node: node, key: key, address: crypto.PubkeyToAddress(key.PublicKey)}
}

// sendCall returns the verified receipt of a successful transaction, or an error.
func (s *sender) sendCall(ctx context.Context, call Call) (*types.Receipt, error) {
	s.nonceMutex.Lock()
	defer s.nonceMutex.Unlock()
	nonce, err := s.node.PendingNonceAt(ctx, s.address)
	if err != nil {
		return nil, err
	}
	return s.sendCallAtNonce(ctx, call, nonce)
}

func (s *sender) sendCallAtNonce(ctx context.Context, call Call, nonce uint64) (*types.Receipt, error) {
	message := ethereum.CallMsg{From: s.address, To: call.To, Data: call.Data}
	transaction, err := s.signTransaction(ctx, message, nonce)
	if err != nil {
		return nil, err
	}
	receipt, err := s.submitTransaction(ctx, transaction)
	if err != nil {
		return nil, err
	}
	if receipt.Status == types.ReceiptStatusSuccessful {
		return receipt, nil
	}
	// A receipt has no revert data. Repeating the call on its block's state usually reproduces it.
	failure := fmt.Errorf("transaction %s failed in block %d", receipt.TxHash, receipt.BlockNumber)
	message.Gas = transaction.Gas()
	if _, err := s.node.CallContract(ctx, message, receipt.BlockNumber); err != nil {
		return nil, fmt.Errorf("%w: %w", failure, convertRevert(err))
	}
	return nil, failure
}

func (s *sender) signTransaction(ctx context.Context, message ethereum.CallMsg, nonce uint64) (*types.Transaction, error) {
	gas, err := s.node.EstimateGas(ctx, message)
	if err != nil {
		return nil, convertRevert(err)
	}
	tip, err := s.node.SuggestGasTipCap(ctx)
	if err != nil {
		return nil, err
	}
	if limit := big.NewInt(maxGasTip); tip.Cmp(limit) > 0 {
		tip = limit
	}
	header, err := s.node.HeaderByNumber(ctx, nil)
	if err != nil {
		return nil, err
	}
	if header.BaseFee == nil {
		return nil, errors.New("the node's latest header has no base fee")
	}
	return types.SignNewTx(s.key, s.node.Verifier().Signer(), &types.DynamicFeeTx{
		Nonce:     nonce,
		GasTipCap: tip,
		GasFeeCap: new(big.Int).Add(tip, new(big.Int).Lsh(header.BaseFee, 1)),
		Gas:       min(gas+gas/4+gasMargin, params.MaxTxGas),
		To:        message.To,
		Data:      message.Data,
	})
}

// submitTransaction resends the same signed transaction, which executes at most once, until it has a
// receipt or is refused, or until ctx ends.
func (s *sender) submitTransaction(ctx context.Context, transaction *types.Transaction) (*types.Receipt, error) {
	for {
		receipt, err := s.node.SendTransactionVerified(ctx, transaction)
		if err == nil || (ctx.Err() == nil && !client.IsRetryable(err)) {
			return receipt, err
		}
		if !concurrency.Sleep(ctx, resendInterval) {
			return nil, fmt.Errorf("transaction %s has no receipt, and may still execute: %w", transaction.Hash(), err)
		}
	}
}
