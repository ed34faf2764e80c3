package simplex

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pinchain/pinchain/internal/consensus"
	"github.com/pinchain/pinchain/internal/p2p"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/quorum"
	"github.com/pinchain/pinchain/internal/watch"
)

// Config describes one validator's engine. All fields are required.
type Config struct {
	Network *protocol.Network
	Signer  *quorum.Signer
	Mesh    *p2p.Mesh
	// Directory, on FS, holds the write-ahead log, the finalizations and the evidence.
	FS        vfs.FS
	Directory string
	// BlockInterval is the target time between proposals. All validators use the same value.
	BlockInterval time.Duration
	Application   consensus.Application
	Logger        *slog.Logger
}

// Engine runs a Machine on a real clock, network and disk. Run may be called once.
type Engine struct {
	config      Config
	store       *store
	transport   *transport
	nextLeaders watch.Value[[]quorum.ValidatorIndex]
}

var _ consensus.Engine = (*Engine)(nil)

// Open opens the store and registers with config.Mesh, which must not run yet.
func Open(config Config) (*Engine, error) {
	store, err := openStore(config.FS, config.Directory, config.Network, config.Logger)
	if err != nil {
		return nil, err
	}
	e := &Engine{config: config, store: store, transport: newTransport(config)}
	order := ComputeLeaderOrder(config.Network)
	e.nextLeaders.Store(slices.Concat(order[1:], order[:1]))
	return e, nil
}

// Close implements consensus.Engine.
func (e *Engine) Close() error { return e.store.db.Close() }

// NextLeaders implements consensus.Engine.
func (e *Engine) NextLeaders(count int) []quorum.ValidatorIndex {
	leaders := e.nextLeaders.Load()
	return slices.Clone(leaders[:min(count, len(leaders))])
}

// ListEvidence implements consensus.Engine.
func (e *Engine) ListEvidence() ([]consensus.Evidence, error) {
	stored, err := readValues[Evidence](e.store, evidencePrefix)
	if err != nil {
		return nil, err
	}
	convertVote := func(vote Vote) consensus.Vote {
		return consensus.Vote{Kind: vote.Kind.String(), Height: vote.Height, Digest: vote.Digest, Signature: vote.Signature}
	}
	var converted []consensus.Evidence
	for _, evidence := range stored {
		converted = append(converted, consensus.Evidence{
			Signer: evidence.Signer, View: uint64(evidence.First.View), Votes: [2]consensus.Vote{convertVote(evidence.First), convertVote(evidence.Second)},
		})
	}
	return converted, nil
}

// Run implements consensus.Engine.
func (e *Engine) Run(ctx context.Context) error {
	if err := newRuntime(e).run(ctx); ctx.Err() == nil {
		return err
	}
	return nil
}
