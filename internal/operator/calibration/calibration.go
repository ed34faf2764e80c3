// Package calibration measures the work rates that a machine sustains, by executing costly blocks on a temporary chain.
package calibration

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"os"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// executionPercent is the share of the measured speed that execution may use. Consensus, the pool and RPC need the rest.
	executionPercent = 80
	// senderCount exceeds the transactions of a block, so that none depends on another.
	senderCount = 1024
	// blockInterval gives each block of a workload enough budget.
	blockInterval = time.Second
)

// Options holds the flags of `pinchain calibrate`.
type Options struct {
	// Directory holds the temporary chain, so it should be on the disk of the node's derived_directory.
	Directory string
	// Duration is the least execution time of each workload.
	Duration time.Duration
}

// Measurement is the result of one workload.
type Measurement struct {
	Workload  string
	Component Component
	// Rate is the work of Component that the machine executed in each millisecond.
	Rate int64
}

// MeasureWorkloads executes every workload under the current rules. It removes its files before it returns.
func MeasureWorkloads(ctx context.Context, options Options) (measurements []Measurement, err error) {
	if options.Duration <= 0 {
		return nil, fmt.Errorf("--duration is %s, expected a positive duration", options.Duration)
	}
	directory, err := os.MkdirTemp(options.Directory, "pinchain-calibrate-")
	if err != nil {
		return nil, fmt.Errorf("--dir: %w", err)
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	workloads := listWorkloads()
	chain, err := openChain(directory, workloads)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, chain.Close()) }()
	for index, workload := range workloads {
		var (
			paid    protocol.Work
			elapsed time.Duration
		)
		for elapsed < options.Duration {
			work, duration, err := chain.executeBlock(ctx, getWorkloadAddress(index), workload)
			if err != nil {
				return nil, fmt.Errorf("workload %q: %w", workload.name, err)
			}
			paid, elapsed = paid.Add(work), elapsed+duration
		}
		rate := workload.component.SelectFrom(paid) * 1000 / max(elapsed.Microseconds(), 1)
		measurements = append(measurements, Measurement{workload.name, workload.component, rate})
	}
	return measurements, nil
}

// ComputeSustainedRate returns the rate of component that leaves the rest of a node enough time under the slowest workload.
func ComputeSustainedRate(measurements []Measurement, component Component) (rate int64) {
	for _, measurement := range measurements {
		if measurement.Component == component && (rate == 0 || measurement.Rate < rate) {
			rate = measurement.Rate
		}
	}
	return rate * executionPercent / 100
}

// temporaryChain has a contract for each workload, and funded senders.
type temporaryChain struct {
	*execution.Chain
	signer types.Signer
	last   *protocol.SealedPayload
	keys   []*ecdsa.PrivateKey
	// transactionCount determines the sender and the nonce of the next transaction.
	transactionCount uint64
}

func getWorkloadAddress(index int) common.Address { return common.Address{0: 0xca, 1: byte(index)} }

func openChain(directory string, workloads []workload) (*temporaryChain, error) {
	validator, pin := protocol.DeriveValidatorKeys([32]byte{}).Validator(), bitcoin.BlockRef{Hash: chainhash.Hash{1}, Work: common.Big1}
	genesis := protocol.NewGenesis(protocol.DevnetChainID, 1, bitcoin.Regtest, pin, []protocol.Validator{validator})
	genesis.Limits.BlockIntervalMilliseconds = uint64(blockInterval.Milliseconds())
	for index, workload := range workloads {
		genesis.Accounts = append(genesis.Accounts, protocol.Account{Address: getWorkloadAddress(index), Nonce: 1, Code: workload.code})
	}
	chain := &temporaryChain{}
	for index := range senderCount {
		key := crypto.ToECDSAUnsafe(crypto.Keccak256(fmt.Appendf(nil, "calibration/%d", index)))
		chain.keys = append(chain.keys, key)
		genesis.Accounts = append(genesis.Accounts, protocol.Account{Address: crypto.PubkeyToAddress(key.PublicKey), Balance: new(uint256.Int).Lsh(uint256.NewInt(1), 128)})
	}
	network, err := protocol.NewNetwork(genesis)
	if err != nil {
		return nil, err
	}
	chain.signer, chain.last = types.LatestSigner(execution.NewChainConfig(network)), network.GenesisPayload()
	chain.Chain, err = execution.Open(execution.Config{
		Network: network, Directory: directory, CacheBytes: 256 << 20, Transactions: execution.NewTransactionCache(network),
		Views: unusedViews{}, Logger: slog.New(slog.DiscardHandler),
	})
	return chain, err
}

// executeBlock returns the paid work of one block of calls, and the time to execute and store it.
func (c *temporaryChain) executeBlock(ctx context.Context, callee common.Address, workload workload) (protocol.Work, time.Duration, error) {
	payload := c.last.NewChild(c.last.Timestamp + protocol.Timestamp(2*blockInterval.Milliseconds()))
	payload.AcknowledgedHeight = c.last.Height
	recipient, data := &callee, []byte(nil)
	if workload.initCode != nil {
		recipient, data = nil, program.New().Append(workload.initCode).Call(nil, callee, 0, 0, 0, 0, 0).Bytes()
	}
	for range workload.transactionCount {
		raw, err := types.MustSignNewTx(c.keys[c.transactionCount%senderCount], c.signer, &types.DynamicFeeTx{
			Nonce: c.transactionCount / senderCount, Gas: workload.gasLimit, GasFeeCap: big.NewInt(params.Ether), To: recipient, Data: data,
		}).MarshalBinary()
		if err != nil {
			return protocol.Work{}, 0, err
		}
		payload.Transactions, c.transactionCount = append(payload.Transactions, raw), c.transactionCount+1
	}
	c.last = payload.Seal()
	startTime := time.Now()
	block, err := c.Execute(ctx, c.last)
	duration := time.Since(startTime)
	if err != nil {
		return protocol.Work{}, 0, err
	}
	if len(block.Skipped) > 0 {
		return protocol.Work{}, 0, fmt.Errorf("block %d skipped a transaction: %w", block.Height(), block.Skipped[0].Reason)
	}
	for _, receipt := range block.Receipts {
		if receipt.Status != types.ReceiptStatusSuccessful { // Its unused gas would count as work.
			return protocol.Work{}, 0, fmt.Errorf("transaction %d of block %d failed", receipt.TransactionIndex, block.Height())
		}
	}
	return block.GetWorkReport().Paid, duration, nil
}

// unusedViews is the external chain of blocks that neither move the pin nor query it.
type unusedViews struct{ bitcoin.View }

func (v unusedViews) WaitView(context.Context, chainhash.Hash) (bitcoin.View, error) { return v, nil }

func (v unusedViews) GetHistoricalView(context.Context, chainhash.Hash) (bitcoin.View, error) {
	return v, nil
}
func (unusedViews) Release() {}
