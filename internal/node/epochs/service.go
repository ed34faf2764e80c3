// Package epochs carries a signed network change to the leader, and the proof of an epoch's end to every node.
//
// Invariants:
//   - In a node, only this package extends protocol.Epochs, and an epoch is visible there only once its proof is durable.
//   - A node that lacks the end of its epoch can get it from any node that has it, whatever their keys and epochs.
//   - A node signs no change.
package epochs

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// Config holds the dependencies of a Service.
type Config struct {
	Network *protocol.Network
	Self    quorum.ValidatorIndex
	Mesh    *p2p.Mesh
	Store   Store
	// Addresses has the host:port of each validator. SeedAddresses are those of further nodes.
	Addresses, SeedAddresses []string
	// Locator finds the addresses that this node would dial after a change.
	Locator Locator
	// FormerAddresses is the result of Locator.ListFormerAddresses.
	FormerAddresses []string
	// RetiredKeys are identity keys that may follow this validator.
	RetiredKeys []hexutil.Bytes

	Finalized       *watch.Value[*protocol.SealedPayload]
	QuorumCertified *watch.Value[protocol.CertifiedCheckpoint]
	// GetHeader returns the header of an executed block.
	GetHeader func(protocol.Height) (*types.Header, error)
	// GetProgress returns the executed height, and whether the node answers clients.
	GetProgress func() (height protocol.Height, isCurrent bool)
	// IsQuorumAhead reports whether q other validators have executed a block that this node lacks.
	IsQuorumAhead func() bool
	// Restore is nil unless this validator has had that permission since this epoch began.
	Restore *Restore
	// RetainedBlocks is the number of recent blocks that the node keeps, or 0 for all.
	RetainedBlocks uint64
	// ExternalArchive is set if the node keeps the external blocks whatever RetainedBlocks is.
	ExternalArchive bool
	// AllowedFollowers are the identity keys that the node serves while it is a validator.
	AllowedFollowers []hexutil.Bytes
	// ReportHistory returns the ranges of history that the node holds and lacks.
	ReportHistory func() pinapi.HistoryReport
	// FindIdentity returns the private half of identityKey, or nil if the node's key files lack it.
	FindIdentity func(identityKey []byte) ed25519.PrivateKey
	Logger       *slog.Logger
}

// memory is the part of a Service that outlasts its epoch.
type memory struct {
	// firstUnstartedEpoch, unless 0, had not started when this process did.
	firstUnstartedEpoch atomic.Uint32
	// lastSource is the address that last supplied an end.
	lastSource atomic.Pointer[string]
}

// Service runs in one epoch. Its methods are safe for concurrent use.
type Service struct {
	*memory
	*changePool
	config        Config
	endService    *p2p.Service
	noticeChannel *p2p.Channel
	longReplies   *rate.Limiter
	offeredEnds   *rate.Limiter
	// openExchanges has a key for the address of each open exchange of startExchanges.
	openExchanges sync.Map
	// backoffByAddress has a concurrency.Backoff for each address whose last exchange was unanswered.
	backoffByAddress sync.Map
	// isLaterEpochClaimed is set by an unauthenticated public request from a later epoch.
	isLaterEpochClaimed atomic.Bool
	// notices has an element for each validator's first claim that the epoch has ended.
	notices chan struct{}
	// probes has an element after a request for this node's signed status.
	probes chan struct{}
	// failure carries the first error in storing an end.
	failure chan error
	// conflict is the latest one, or nil.
	conflict watch.Value[*conflict]
	// lastDenial is nil until q validators have denied an end that does not contradict the log.
	lastDenial     atomic.Pointer[denial]
	denialWarnings rate.Sometimes
}

// New registers with config.Mesh, which must not run yet. previous is the service of an earlier epoch, or nil.
func New(config Config, previous *Service) *Service {
	validatorCount := config.Network.ValidatorSet.Size()
	s := &Service{memory: new(memory), changePool: newChangePool(config), config: config, notices: make(chan struct{}, validatorCount), failure: make(chan error, 1)}
	s.probes, s.denialWarnings.Interval = make(chan struct{}, 1), time.Minute
	s.longReplies = rate.NewLimiter(longRepliesPerSecond, longRepliesPerSecond)
	s.offeredEnds = rate.NewLimiter(offeredEndsPerSecond, offeredEndsPerSecond)
	if previous != nil {
		s.memory = previous.memory
	}
	s.endService = config.Mesh.OpenService(p2p.ServiceConfig{
		ID: p2p.ChannelEpochEnd, MaxReplyBytes: maxEndMessageBytes, IsOpenToFollowers: true, Serve: s.serveEnd,
	})
	firstNotices := make([]sync.Once, validatorCount)
	s.noticeChannel = config.Mesh.OpenChannel(p2p.ChannelConfig{
		ID: p2p.ChannelEpochEnd, IsHandledByFollowers: true,
		Handle: func(from quorum.ValidatorIndex, _ []byte) { firstNotices[from].Do(func() { s.notices <- struct{}{} }) },
	})
	config.Mesh.OpenPublicService(p2p.PublicService{GetMaxRequestBytes: s.getMaxRequestBytes, Serve: s.servePublic})
	return s
}

// Run returns nil once a later epoch is known.
func (s *Service) Run(ctx context.Context) error {
	var loops sync.WaitGroup
	defer loops.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, run := range []func(context.Context){s.assembleEnd, s.fetchEnd, s.discoverEpochs, s.offerEnds, s.confirmEpochIsOpen, s.confirmOpenEpochAfterProbe, s.resolveConflicts} {
		loops.Go(func() { run(ctx) })
	}
	if _, changed := s.config.Network.Epochs.Latest().Watch(); s.findEnd() == nil {
		select {
		case <-changed:
		case err := <-s.failure:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	s.noticeChannel.Broadcast(nil)
	for _, follower := range (p2p.Followers{Mesh: s.config.Mesh}).ListConnectedPeers() {
		s.noticeChannel.Send(follower, nil)
	}
	return nil
}

func (s *Service) reportFailure(err error) {
	select {
	case s.failure <- err:
	default:
	}
}

func (c Config) isValidator() bool { return int(c.Self) < c.Network.ValidatorSet.Size() }

func decodeMessage[Message any](encoding []byte) (message Message, err error) {
	if err := rlp.DecodeBytes(encoding, &message); err != nil {
		return message, errkind.Invalidf("decode %T: %w", message, err)
	}
	return message, nil
}
