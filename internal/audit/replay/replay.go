// Package replay executes the payload log of a stopped node again, from genesis, with a new output
// index and a new state, and compares each block with the node's stored and certified results.
//
// Invariants:
//   - No file of the node is modified. Its data directory stays locked, so it cannot start meanwhile.
//   - Only the genesis file is trusted. Pin proofs, external headers and bodies, epoch ends and
//     checkpoint certificates are verified again.
//   - Neither the consensus engine's files nor the node's index and state are read.
package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/anchor/endscan"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// progressInterval is the time between two progress lines.
const progressInterval = 2 * time.Second

// Config describes one replay.
type Config struct {
	Node node.Config
	// ScratchDirectory receives a temporary directory for the index and the state. Empty selects os.TempDir.
	ScratchDirectory string
	// From and To are the first and last height to compare and trace. Execution always starts at
	// genesis. A To of 0 selects the last payload.
	From, To protocol.Height
	// FetchTimeout bounds the wait for an external block that the node does not hold.
	FetchTimeout time.Duration
	// QueryTrace, if set, receives each query as a line of JSON.
	QueryTrace io.Writer
	Logger     *slog.Logger
}

// Result is the outcome of a replay.
type Result struct {
	// Height, BlockHash, StateRoot and Epoch describe the last block that the replay computed.
	Height    protocol.Height `json:"height"`
	BlockHash common.Hash     `json:"block_hash"`
	StateRoot common.Hash     `json:"state_root"`
	Epoch     quorum.Epoch    `json:"epoch"`
	// StoredHeight and CertifiedHeight are the highest blocks that matched a stored header and a
	// valid certificate. A block hash covers all ancestors.
	StoredHeight    protocol.Height `json:"stored_height"`
	CertifiedHeight protocol.Height `json:"certified_height"`
	// The counts cover the blocks from genesis to Height.
	TransactionCount uint64 `json:"transaction_count"`
	QueryCount       uint64 `json:"query_count"`
	ReorgCount       uint64 `json:"reorg_count"`
	// Differences is empty unless the block at Height differs.
	Differences []Difference `json:"differences,omitempty"`
	// Error is the text of the error that Run returned.
	Error string `json:"error,omitempty"`
}

// Run stops at the first block that differs, which is an error. The Result is valid with any error.
func Run(ctx context.Context, config Config) (Result, error) {
	r := &replayer{config: config}
	err := r.replayNode(ctx)
	if err != nil {
		r.result.Error = err.Error()
	}
	return r.result, err
}

type replayer struct {
	config     Config
	source     *source
	external   *externalChain
	chain      *execution.Chain
	tracer     tracer
	endAnchors *endscan.Scanner
	result     Result
}

func (r *replayer) replayNode(ctx context.Context) (err error) {
	if r.source, err = openSource(r.config.Node, r.config.Logger); err != nil {
		return err
	}
	defer r.source.Close()
	lastHeight := r.source.payloads.Last().Load().Height
	r.config.To = cmp.Or(r.config.To, lastHeight)
	if highest := max(r.config.From, r.config.To); highest > lastHeight {
		return fmt.Errorf("height %d is above the node's last payload, at height %d", highest, lastHeight)
	}

	directory, err := os.MkdirTemp(r.config.ScratchDirectory, "pinchain-replay-")
	if err != nil {
		return fmt.Errorf("create the scratch directory: %w", err)
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	r.config.Logger.Info("replaying from genesis", "last_height", r.config.To, "scratch_directory", directory)
	scratch := r.config.Node
	scratch.DataDirectory, scratch.DerivedDirectory = filepath.Join(directory, "data"), filepath.Join(directory, "derived")
	if r.external, err = openExternalChain(r.config, scratch, r.source.network); err != nil {
		return err
	}
	defer r.external.Close()

	group, ctx := errgroup.WithContext(ctx)
	observerCtx, stopObserver := context.WithCancel(ctx)
	group.Go(func() error { return r.external.Run(observerCtx) })
	group.Go(func() error {
		defer stopObserver()
		return r.replayBlocks(ctx, scratch)
	})
	return group.Wait()
}

func (r *replayer) replayBlocks(ctx context.Context, scratch node.Config) (err error) {
	executionConfig := scratch.BuildExecutionConfig(r.source.network, r.external, r.config.Logger)
	executionConfig.GetPayloadEntries = r.source.payloads.GetTransactions
	if r.config.QueryTrace != nil {
		executionConfig.TraceQuery = r.tracer.recordCall
	}
	if r.chain, err = execution.Open(executionConfig); err != nil {
		return err
	}
	defer r.chain.Close()
	if err := r.checkBlock(r.chain.Head().Load()); err != nil {
		return err
	}
	if err := r.external.indexPin(ctx, r.source.network.External.Pin()); err != nil {
		return fmt.Errorf("genesis pin: %w", err)
	}
	if err := r.openEndScanner(); err != nil {
		return err
	}
	startTime, lastLogTime := time.Now(), time.Now()
	for height := protocol.Height(1); height <= r.config.To; height++ {
		block, err := r.executePayload(ctx, height)
		if err != nil {
			return fmt.Errorf("payload %d: %w", height, err)
		}
		if err := r.checkBlock(block); err != nil {
			return err
		}
		if time.Since(lastLogTime) >= progressInterval {
			lastLogTime = time.Now()
			remaining := time.Since(startTime) / time.Duration(height) * time.Duration(r.config.To-height)
			r.config.Logger.Info("executing blocks", "height", height, "last_height", r.config.To, "time_left", remaining.Round(time.Second))
		}
	}
	return r.checkEndAnchors(ctx)
}

func (r *replayer) executePayload(ctx context.Context, height protocol.Height) (*execution.Block, error) {
	payload, err := r.source.payloads.GetPayload(height)
	if err != nil {
		return nil, err
	}
	if err := r.checkEpoch(payload); err != nil {
		return nil, err
	}
	if err := r.external.verifyPin(ctx, r.chain.Head().Load().Payload, &payload.Payload); err != nil {
		return nil, err
	}
	if payload.PinProof != nil {
		if err := r.endAnchors.ScanChain(ctx, r.external.Headers().Get(payload.Pin.Hash)); err != nil {
			return nil, err
		}
	}
	r.tracer.clearCalls()
	return r.chain.Execute(ctx, payload)
}

// checkBlock adds block to the result. The trace comes before the comparison, so that it includes
// the queries of a block that differs.
func (r *replayer) checkBlock(block *execution.Block) error {
	r.result.Height, r.result.BlockHash, r.result.StateRoot = block.Height(), block.Hash(), block.Root()
	r.result.TransactionCount += uint64(len(block.Transactions()))
	r.result.QueryCount += block.QueryCount
	r.result.ReorgCount, r.result.Epoch = block.Payload.Pin.ReorgCount, block.Payload.Epoch
	if block.Height() < r.config.From {
		return nil
	}
	if r.config.QueryTrace != nil {
		if err := r.tracer.writeQueries(r.config.QueryTrace, block.Payload); err != nil {
			return fmt.Errorf("trace the queries of block %d: %w", block.Height(), err)
		}
	}
	if err := errors.Join(r.compareStoredHeader(block), r.compareCertificate(block)); err != nil {
		return fmt.Errorf("compare block %d: %w", block.Height(), err)
	}
	r.compareEpochEnd(block)
	if len(r.result.Differences) > 0 {
		return fmt.Errorf("block %d differs:%s", block.Height(), formatDifferences(r.result.Differences))
	}
	return nil
}
