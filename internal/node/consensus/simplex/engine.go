package simplex

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/consensus/collectors"
	"github.com/pinchain/pinchain/internal/node/consensus/continuity"
	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/payloadfile"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// Config describes one validator's engine. All fields but the booleans, ValidatorNames, PayloadCatalog and RetainedBlocks are required.
type Config struct {
	Network *protocol.Network
	Signer  *quorum.Signer
	Mesh    *p2p.Mesh
	// ValidatorNames, unless nil, has the name of each validator for the log.
	ValidatorNames []string
	// Directory, on FS, holds the write-ahead log, the finalizations and the evidence.
	FS        vfs.FS
	Directory string
	// PayloadCatalog receives the payloads that are in files of Directory, so that Application need not write them again.
	PayloadCatalog *payloadfile.Catalog
	// HasCompleteLog selects LogComplete.
	HasCompleteLog bool
	// Continuity proves that Directory has the votes of Signer.
	Continuity continuity.Files
	// PreviousDirectory is Directory of the previous epoch, or empty if there is none or its engine may still be open.
	PreviousDirectory string
	Recovery          RecoveryObserver
	leadership.Settings
	GetTopology func() collectors.Topology
	// RetainedBlocks is how many delivered blocks keep their header and finalization. 0 keeps all.
	RetainedBlocks uint64
	Application    consensus.Application
	// FindOldestDuty returns the zero Duty if there is none.
	FindOldestDuty func() consensus.Duty
	// IsUnfitToLead makes this validator resign from its terms.
	IsUnfitToLead func() bool
	// IsCongested is that of DutyPolled.
	IsCongested func() bool
	// ObserveLeaderChange is called after the term or the result of NextLeaders has changed. It must not block.
	ObserveLeaderChange func()
	// ObserveFinalized receives the first payload of each delivery, before the disk syncs. It must not block.
	ObserveFinalized func(payload []byte)
	Logger           *slog.Logger
}

// RecoveryObserver learns whether the node's disk can be trusted. Its methods must not block.
type RecoveryObserver interface {
	// RecordDataLoss states that the disk is empty or old.
	RecordDataLoss()
	// RecordRecovery takes the highest finalized height that the recovery found, counted from the genesis.
	RecordRecovery(finalizedHeight protocol.Height)
}

// Engine runs a Machine on a real clock, network and disk. Run may be called once.
type Engine struct {
	config     Config
	store      *store
	continuity *continuity.Tracker
	voting     watch.Value[pinapi.VotingState]
	transport  *transport
	leaders    watch.Value[ReportLeaders]
	activity   watch.Value[[]consensus.Activity]
	// logStatus and hasLostData are those of MachineConfig.
	logStatus   LogStatus
	hasLostData bool
	// isFirstRecordDue is set until the first write if the key needs no operator to get its first continuity record.
	isFirstRecordDue bool
	// deliveredHeight is 0 until the first delivery.
	deliveredHeight watch.Value[protocol.Height]
	votedHeight     watch.Value[consensus.VotedHeight]
}

var _ consensus.Engine = (*Engine)(nil)

// Open opens the store and registers with config.Mesh, which must not run yet.
func Open(config Config) (*Engine, error) {
	store, err := openStore(config.FS, config.Directory, config.Network, config.Logger)
	if err != nil {
		return nil, err
	}
	store.archiveRetention.HeightCount = config.RetainedBlocks
	store.files.writer.Catalog = cmp.Or(config.PayloadCatalog, store.files.writer.Catalog)
	e := &Engine{config: config, store: store, transport: newTransport(config)}
	if err := e.checkContinuity(); err != nil {
		return nil, errors.Join(err, e.Close())
	}
	e.activity.Store(make([]consensus.Activity, config.Network.ValidatorSet.Size()))
	openFollowerService(config, e.serveFollower)
	return e, nil
}

func (e *Engine) getArchive() Archive {
	return Archive{ReadEntry: e.store.readArchiveEntry, ReadPayload: e.config.Application.ReadPayload}
}

// Close implements consensus.Engine.
func (e *Engine) Close() error { return e.store.Close() }

// NextLeaders implements consensus.Engine.
func (e *Engine) NextLeaders(count int) []quorum.ValidatorIndex {
	leaders := e.leaders.Load().Leaders
	return slices.Clone(leaders[:min(count, len(leaders))])
}

// GetLeadership implements consensus.Engine.
func (e *Engine) GetLeadership() consensus.Leadership {
	report := e.leaders.Load()
	if len(report.Leaders) == 0 {
		return consensus.Leadership{}
	}
	return consensus.Leadership{
		Term: uint64(report.Term), Leader: report.Leaders[0], Successor: report.Leaders[1%len(report.Leaders)], EndCause: report.EndCause,
	}
}

// ListEvidence implements consensus.Engine.
func (e *Engine) ListEvidence() ([]consensus.Evidence, error) {
	stored, err := readValues[Evidence](e.store, evidencePrefix)
	if err != nil {
		return nil, err
	}
	convertVote := func(vote Vote) consensus.Vote {
		return consensus.Vote{Kind: vote.Kind.String(), View: uint64(vote.View), Height: vote.Height, Digest: vote.Digest, Signature: vote.Signature}
	}
	var converted []consensus.Evidence
	for _, evidence := range stored {
		converted = append(converted, consensus.Evidence{
			Signer: evidence.Signer, View: uint64(evidence.First.View), Votes: [2]consensus.Vote{convertVote(evidence.First), convertVote(evidence.Second)},
		})
	}
	return converted, nil
}

// ListActivity implements consensus.Engine.
func (e *Engine) ListActivity() []consensus.Activity { return slices.Clone(e.activity.Load()) }

// recordActivity is called by one goroutine.
func (e *Engine) recordActivity(segment *Segment) {
	activity := e.ListActivity()
	for _, signer := range segment.Finalization.Votes.ListSigners() {
		activity[signer].VotedHeight = segment.Finalization.Height
	}
	for _, header := range segment.Headers {
		if header.View.Term() > 0 {
			activity[header.Leader].ProposedHeight = header.Height()
		}
	}
	e.activity.Store(activity)
}

// Run implements consensus.Engine.
func (e *Engine) Run(ctx context.Context) error {
	if err := newRuntime(e).run(ctx); ctx.Err() == nil {
		return err
	}
	return nil
}
