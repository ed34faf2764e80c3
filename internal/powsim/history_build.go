package powsim

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/powsim/blockfile"
	"github.com/pinchain/pinchain/internal/powsim/ledger"
	"github.com/pinchain/pinchain/internal/powsim/mining"
	"github.com/pinchain/pinchain/internal/powsim/traffic"
)

// MaxSteadyBlockCount bounds HistoryConfig.SteadyBlockCount.
const MaxSteadyBlockCount = 100_000

const (
	maxUnspentOutputCount  = 400_000_000
	maxHistoryPaymentCount = 2_000_000
	paymentsPerTransaction = 4
	paymentConfirmations   = 12

	// The subsidies total just under 15,000 coins. The first rootBlockCount, 1,000 coins, pay to
	// rootTag and fund the background outputs. The rest go to the faucet, which makes the payments.
	rootBlockCount              = 20
	rootTag         traffic.Tag = 3
	maxPaymentValue             = 11_000 * btcutil.SatoshiPerBitcoin
	// The faucet can spend at least minFaucetFunding before the payments, and minFaucetBalance
	// less their fees after them.
	minFaucetFunding = 6_000 * btcutil.SatoshiPerBitcoin
	minFaucetBalance = 2_000 * btcutil.SatoshiPerBitcoin

	historyBlockInterval = 2 * time.Second
	maxEndTimeLead       = time.Hour
	// maxAssemblingBlocks is the number of blocks that are hashed and serialized in parallel.
	maxAssemblingBlocks = 16
)

// HistoryConfig determines a history completely.
type HistoryConfig struct {
	// Network is bitcoin.Regtest (the default) or bitcoin.Retarget.
	Network bitcoin.Network
	Seed    uint64
	// UnspentOutputCount is the number of background outputs at the tip. There are at least 2.
	UnspentOutputCount int
	// EndTime is the timestamp of the tip. The zero value means now.
	EndTime time.Time
	// Payments are further outputs, each with at least 12 confirmations at the tip.
	Payments []wire.TxOut
	// SteadyBlockCount is the number of full blocks at the end. They keep the size of the background set.
	SteadyBlockCount int
}

// BuildHistory writes the history of config to directory, which must not hold one yet.
//
// The chain has five parts: empty blocks whose rewards fund the rest, blocks that grow the
// background set, blocks of payments, empty blocks that confirm the payments, and steady blocks.
func BuildHistory(ctx context.Context, directory string, config HistoryConfig) (*History, error) {
	builder, err := newHistoryBuilder(config)
	if err != nil {
		return nil, err
	}
	lock, err := process.LockDirectory(directory)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if _, err := os.Stat(filepath.Join(directory, historyManifestName)); err == nil {
		return nil, fmt.Errorf("directory %q already holds a history", directory)
	}
	builder.assembleFundingBlocks()
	if err := builder.planPayments(ctx); err != nil {
		return nil, err
	}
	if err := builder.writeBlockFile(ctx, filepath.Join(directory, blockFileName)); err != nil {
		return nil, err
	}
	if err := writeHistoryMetadata(directory, builder.history); err != nil {
		return nil, err
	}
	return builder.history, nil
}

type historyBuilder struct {
	config       HistoryConfig
	params       *chaincfg.Params
	paymentValue int64
	history      *History

	fundingBlocks []*mining.Block
	seeder        *traffic.Seeder
	paymentBlocks map[bitcoin.Height]ledger.Selection
	tipHeight     bitcoin.Height
	// steady is nil without steady blocks.
	steady *traffic.Sequence
}

func newHistoryBuilder(config HistoryConfig) (*historyBuilder, error) {
	config.Network = cmp.Or(config.Network, bitcoin.Regtest)
	params, err := config.Network.Params()
	if err != nil || config.Network.IsPublic() {
		return nil, errkind.Invalidf("network is %q, expected %q or %q", config.Network, bitcoin.Regtest, bitcoin.Retarget)
	}
	if config.EndTime.IsZero() {
		config.EndTime = time.Now()
	}
	earliest, latest := params.GenesisBlock.Header.Timestamp.AddDate(0, 0, 1), time.Now().Add(maxEndTimeLead)
	if config.EndTime.Before(earliest) || config.EndTime.After(latest) {
		return nil, errkind.Invalidf("end time is %s, expected %s..%s",
			config.EndTime.Format(time.RFC3339), earliest.Format(time.RFC3339), latest.Format(time.RFC3339))
	}
	paymentValue, err := ledger.SumPayments(config.Payments)
	if err := cmp.Or(err,
		checkRange("unspent output count", config.UnspentOutputCount, 0, maxUnspentOutputCount),
		checkRange("steady block count", config.SteadyBlockCount, 0, MaxSteadyBlockCount),
		checkRange("payment count", len(config.Payments), 0, maxHistoryPaymentCount),
		checkRange("total payment value in satoshis", paymentValue, 0, maxPaymentValue),
	); err != nil {
		return nil, err
	}
	return &historyBuilder{
		config:        config,
		params:        params,
		paymentValue:  paymentValue,
		history:       &History{Network: config.Network, PaymentOutpoints: make([]PaymentOutpoint, 0, len(config.Payments))},
		paymentBlocks: make(map[bitcoin.Height]ledger.Selection),
	}, nil
}

// assembleFundingBlocks adds empty blocks until enough of their rewards are mature, and sets up
// the seeder.
func (b *historyBuilder) assembleFundingBlocks() {
	var roots []traffic.Coin
	missingValue := max(minFaucetFunding, b.paymentValue+minFaucetBalance)
	for height := bitcoin.Height(1); missingValue > 0; height++ {
		tag := ledger.FaucetTag
		if height <= rootBlockCount {
			tag = rootTag
		}
		block := mining.Assemble(b.params, mining.Template{Metadata: mining.Metadata{Nonce: b.config.Seed}, Height: height, RewardScript: tag.BuildOutputScript()})
		b.fundingBlocks = append(b.fundingBlocks, block)
		if tag == rootTag {
			roots = append(roots, traffic.Coin{Outpoint: wire.OutPoint{Hash: *block.Coinbase.Hash()}, Value: block.Coinbase.MsgTx().TxOut[0].Value, Tag: tag})
		}
		if matureHeight := int32(height) - int32(b.params.CoinbaseMaturity); matureHeight > rootBlockCount {
			missingValue -= blockchain.CalcBlockSubsidy(matureHeight, b.params)
		}
	}
	b.seeder = traffic.NewSeeder(roots, b.config.UnspentOutputCount, rand.New(rand.NewPCG(b.config.Seed, 0)))
	if b.config.SteadyBlockCount > 0 {
		b.steady = traffic.NewSequence(rand.New(rand.NewPCG(b.config.Seed, 1)), mining.MaxTransactionWeight)
	}
}

// planPayments builds the payment transactions first, because the timestamps of all blocks depend
// on the height of the tip.
func (b *historyBuilder) planPayments(ctx context.Context) error {
	faucet := ledger.New(b.params)
	for index, block := range b.fundingBlocks {
		if err := faucet.ConnectBlock(bitcoin.Height(index+1), []*btcutil.Tx{block.Coinbase}); err != nil {
			return err
		}
	}
	height := bitcoin.Height(len(b.fundingBlocks) + b.seeder.CountRemainingBatches())
	unpaid := slices.Collect(slices.Chunk(b.config.Payments, paymentsPerTransaction))
	for len(b.history.PaymentOutpoints) < len(b.config.Payments) && ctx.Err() == nil {
		faucet.SetTip(height, time.Time{}, nil)
		for ; len(unpaid) > 0 && faucet.CountPending() < traffic.MaxTransactionsPerBlock; unpaid = unpaid[1:] {
			if _, err := faucet.Pay(unpaid[0]); err != nil {
				return err
			}
		}
		height++
		selection := faucet.SelectTransactions(mining.MaxTransactionWeight, 0)
		if err := faucet.ConnectBlock(height, selection.Transactions); err != nil {
			return err
		}
		b.paymentBlocks[height] = selection
		for _, transaction := range selection.Transactions {
			for index := range len(transaction.MsgTx().TxOut) - 1 {
				outpoint := wire.OutPoint{Hash: *transaction.Hash(), Index: uint32(index)}
				b.history.PaymentOutpoints = append(b.history.PaymentOutpoints, PaymentOutpoint{outpoint, height})
			}
		}
	}
	b.tipHeight = height + paymentConfirmations + bitcoin.Height(b.config.SteadyBlockCount)
	return ctx.Err()
}

// writeBlockFile runs a pipeline. Transactions are generated in order, because each needs its
// parent's txid; blocks are assembled in parallel; headers are solved and written in order.
func (b *historyBuilder) writeBlockFile(ctx context.Context, path string) error {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) { // An interrupted build leaves one.
		return err
	}
	file, _, err := blockfile.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	results := make(chan chan *mining.Block, maxAssemblingBlocks)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(results)
		for height := bitcoin.Height(1); height <= b.tipHeight && ctx.Err() == nil; height++ {
			assemble, result := b.prepareBlock(height), make(chan *mining.Block, 1)
			select {
			case results <- result:
				group.Go(func() error { result <- assemble(); return nil })
			case <-ctx.Done():
			}
		}
		return ctx.Err()
	})
	group.Go(func() error { return b.appendBlocks(file, results) })
	if err := group.Wait(); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return file.Sync()
}

// prepareBlock generates the transactions at height, and returns the function that assembles them.
func (b *historyBuilder) prepareBlock(height bitcoin.Height) func() *mining.Block {
	b.history.UnspentOutputCount++ // The reward.
	if int(height) <= len(b.fundingBlocks) {
		return func() *mining.Block { return b.fundingBlocks[height-1] }
	}
	batch, payments := b.buildBatch(height), b.paymentBlocks[height]
	b.history.UnspentOutputCount += batch.Growth
	for _, transaction := range payments.Transactions {
		b.history.UnspentOutputCount += len(transaction.MsgTx().TxOut) - len(transaction.MsgTx().TxIn)
	}
	return func() *mining.Block { return mining.Assemble(b.params, newTemplate(height, payments, batch)) }
}

func (b *historyBuilder) buildBatch(height bitcoin.Height) traffic.Batch {
	if int(b.tipHeight-height) < b.config.SteadyBlockCount {
		return b.steady.BuildBatch(height)
	}
	batch := b.seeder.BuildBatch(height)
	if b.steady != nil {
		b.steady.AddBatch(height, &batch)
	}
	return batch
}

func (b *historyBuilder) appendBlocks(file *blockfile.File, results <-chan chan *mining.Block) error {
	tree := headertree.New(b.params)
	tip := tree.Genesis()
	schedule := mining.NewSchedule(b.params, tip)
	for result := range results {
		age := time.Duration(b.tipHeight-tip.Height()-1) * historyBlockInterval
		header, record := (<-result).Solve(tip.Hash(), schedule.Advance(b.config.EndTime.Add(-age)))
		nodes, err := tree.AddHeaders([]wire.BlockHeader{header})
		if err != nil {
			return err
		}
		record.Raw = append(record.Raw[:record.PrefixLength], traffic.Encoding(record.Raw[record.PrefixLength:]).Pack()...)
		if err := file.Append(record); err != nil {
			return err
		}
		tip = nodes[0]
	}
	b.history.tip = tip
	return nil
}

func writeHistoryMetadata(directory string, history *History) error {
	payments, err := binary.Append(nil, binary.LittleEndian, history.PaymentOutpoints)
	if err != nil {
		return err
	}
	if err := configfile.Write(filepath.Join(directory, paymentFileName), payments, 0o644); err != nil {
		return err
	}
	manifest := historyManifest{historyFormatVersion, history.Network, history.tip.Hash(), history.UnspentOutputCount, crc32.ChecksumIEEE(payments)}
	return configfile.WriteJSON(filepath.Join(directory, historyManifestName), manifest, 0o644)
}
