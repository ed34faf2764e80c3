// Package anchoring runs a validator's anchor tracker and publisher.
//
// One goroutine scans each external block of the live chain once, feeds both state machines and
// performs their effects. Consensus and RPC read only the snapshots that it publishes, so neither
// blocks nor pins ever wait for anchors.
package anchoring

import (
	"context"
	"log/slog"
	"time"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/anchor/publisher"
	"github.com/pinchain/pinchain/internal/node/duty"
	"github.com/pinchain/pinchain/internal/node/external/observer"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// Observer is the part of observer.Observer that the service uses.
type Observer interface {
	Headers() *headertree.Tree
	Tip() *watch.Value[*headertree.Node]
	GetView(hash chainhash.Hash) (bitcoin.View, error)
	FilterBlock(hash chainhash.Hash, matchScript func([]byte) bool) (*wire.MsgBlock, error)
	ScanOutputs(hash chainhash.Hash, firstByte byte, visit func(*recordstore.Record)) error
	BroadcastTransaction(transaction *wire.MsgTx) error
	GetMinFeeRate() int64
	// Rejections must have no other reader.
	Rejections() <-chan observer.Rejection
}

// Chain is the part of execution.Chain that the service uses.
type Chain interface {
	executedChain
	WatchHead() <-chan struct{}
}

// Config holds the dependencies of a Service.
type Config struct {
	Network *protocol.Network
	Self    quorum.ValidatorIndex
	// Key controls the coins that pay for anchors.
	Key *btcec.PrivateKey
	// IsKeyReplaced is pinapi.PublisherStatus.IsKeyReplaced.
	IsKeyReplaced bool
	Settings      publisher.Settings
	ImportedCoins *ImportedCoins
	// FS holds Directory, the directory of the wallet file. A node passes vfs.Default.
	FS        vfs.FS
	Directory string

	Observer Observer
	Mesh     *p2p.Mesh
	Chain    Chain
	// Checkpoints is the newest checkpoint with a quorum certificate.
	Checkpoints *watch.Value[protocol.CertifiedCheckpoint]
	Logger      *slog.Logger
}

// Service tracks and publishes anchors. Its methods are safe for concurrent use.
type Service struct {
	config        Config
	driver        *driver
	reportChannel *p2p.Channel
}

// New loads the wallet and opens the anchor channels. Call it before Mesh.Run.
func New(config Config) (*Service, error) {
	inbox := newInbox(config.Network.ValidatorSet.Size())
	channel := openChannel(config.Mesh, p2p.ChannelAnchor, publisher.MaxAnnouncementBytes, inbox.addMessage)
	driver, err := newDriver(config, config.Chain, meshLinks{config.Mesh, channel}, inbox)
	if err != nil {
		return nil, err
	}
	return &Service{config: config, driver: driver, reportChannel: openChannel(config.Mesh, p2p.ChannelAnchorReport, maxReportBytes, inbox.addReport)}, nil
}

func openChannel(mesh *p2p.Mesh, id p2p.ChannelID, maxMessageBytes int, handle func(quorum.ValidatorIndex, []byte) error) (channel *p2p.Channel) {
	return mesh.OpenChannel(p2p.ChannelConfig{ID: id, MaxMessageBytes: maxMessageBytes, Handle: func(from quorum.ValidatorIndex, message []byte) {
		if err := handle(from, message); err != nil {
			channel.ReportInvalid(from, err)
		}
	}})
}

// Run returns nil when ctx ends, or an error on a local failure.
func (s *Service) Run(ctx context.Context) error {
	for ctx.Err() == nil {
		_, tipChanged := s.config.Observer.Tip().Watch()
		headChanged := s.config.Chain.WatchHead()
		_, checkpointChanged := s.config.Checkpoints.Watch()
		wakeTime, err := s.driver.runStep(time.Now())
		if err != nil {
			return err
		}
		var timeout <-chan time.Time
		if !wakeTime.IsZero() {
			timeout = time.After(time.Until(wakeTime))
		}
		// Announcements and reports wait in the inbox for the next step, which each local block causes.
		select {
		case <-ctx.Done():
		case <-tipChanged:
		case <-headChanged:
		case <-checkpointChanged:
		case <-timeout:
		case rejection := <-s.config.Observer.Rejections():
			s.driver.publisher.ObserveRejection(rejection)
		}
	}
	return nil
}

// SelectClaim returns the anchor claim for the child of parent that has pin, or nil. It does no
// I/O and no verification, and never waits for Run.
func (s *Service) SelectClaim(parent *protocol.SealedPayload, pin bitcoin.BlockRef) *protocol.AnchorClaim {
	node := s.config.Observer.Headers().Get(pin.Hash)
	if node == nil {
		return nil
	}
	return s.driver.claims.Load().SelectClaim(parent, node)
}

// GetBacklog implements duty.Source.
func (s *Service) GetBacklog() duty.Backlog {
	return s.driver.claims.Load().GetBacklog(s.config.Observer.Headers())
}

// SendReport implements duty.Source.
func (s *Service) SendReport(leader quorum.ValidatorIndex, report []byte) {
	s.reportChannel.Send(leader, report)
}

// GetStatus returns the publisher's status after the last step.
func (s *Service) GetStatus() pinapi.PublisherStatus { return s.driver.status.Load() }

// meshLinks implements validatorLinks.
type meshLinks struct {
	*p2p.Mesh
	*p2p.Channel
}
