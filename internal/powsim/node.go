package powsim

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/powsim/blockfile"
	"github.com/pinchain/pinchain/internal/powsim/ledger"
)

// node is one simulator process.
type node struct {
	index     int
	nodeCount int
	logger    *slog.Logger
	archive   *archive
	// failure holds the first local failure, which stops the node.
	failure watch.Value[error]
	// controlLock has capacity 1. While a Controller holds it, the node mines only on request.
	controlLock chan struct{}
	// sessions maps each inbound *session to its peerIdentity.
	sessions sync.Map

	// mutex guards the fields below. The watched values are read without it.
	mutex sync.Mutex
	chain *chain
	// tipSequence counts changes of tip; deliveredSequence is its value for visibility.deliveredTip.
	tipSequence, deliveredSequence uint64
	settings                       watch.Value[Settings]
	visibility                     watch.Value[visibility]
	// updates signals the end of every call to updateState.
	updates watch.Value[struct{}]
}

// RunNode runs the node at index of the cluster that StartCluster configured in directory.
// It returns nil when ctx ends, and an error on a local failure.
func RunNode(ctx context.Context, directory string, index int, logger *slog.Logger) error {
	manifest, err := readClusterManifest(directory)
	if err != nil {
		return err
	}
	if err := checkRange("node index", index, 0, len(manifest.PeerAddresses)-1); err != nil {
		return err
	}
	nodeDirectory := getNodeDirectory(directory, index)
	lock, err := process.LockDirectory(nodeDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	random := rand.New(rand.NewPCG(manifest.Seed, uint64(index)))
	backgroundDirectory := filepath.Join(directory, backgroundDirectoryName)
	if err := os.MkdirAll(backgroundDirectory, 0o750); err != nil {
		return err
	}
	chain, err := openChain(manifest, nodeDirectory, backgroundDirectory, random.Uint64())
	if err != nil {
		return err
	}
	defer chain.Close()
	mempoolPath := filepath.Join(nodeDirectory, mempoolFileName)
	if err := restoreMempool(mempoolPath, chain.ledger); err != nil {
		return err
	}

	n := &node{
		index:       index,
		nodeCount:   len(manifest.PeerAddresses),
		logger:      logger,
		archive:     chain.archive,
		controlLock: make(chan struct{}, 1),
		chain:       chain,
	}
	n.settings.Store(manifest.Settings)
	n.visibility.Store(visibility{self: peerIdentity{isNode: true, nodeIndex: index}, tip: chain.tip, deliveredTip: chain.tip})
	err = n.run(ctx, manifest, random)
	return cmp.Or(err, n.updateState(func() error { return saveMempool(mempoolPath, chain.ledger) }))
}

func (n *node) run(ctx context.Context, manifest clusterManifest, random *rand.Rand) error {
	peerListener, err := net.Listen("tcp", manifest.PeerAddresses[n.index])
	if err != nil {
		return err
	}
	defer peerListener.Close()
	controlListener, err := net.Listen("tcp", manifest.ControlAddresses[n.index])
	if err != nil {
		return err
	}
	n.logger.Info("simulator node started", "tip", n.chain.tip.Ref(), "peer_address", peerListener.Addr(), "control_address", controlListener.Addr())

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return n.servePeers(ctx, peerListener) })
	group.Go(func() error { return n.serveControl(ctx, controlListener) })
	group.Go(func() error { n.runMiner(ctx, random); return nil })
	for index, address := range manifest.PeerAddresses {
		if index != n.index {
			group.Go(func() error { n.maintainLink(ctx, address); return nil })
		}
	}
	group.Go(func() error {
		failure, _ := n.failure.WaitUntil(ctx, func(err error) bool { return err != nil })
		return failure
	})
	return group.Wait()
}

// recordFailure stops the node if err is a local failure, and returns err.
func (n *node) recordFailure(err error) error {
	if err != nil && !errors.Is(err, errkind.ErrInvalid) && !errors.Is(err, errkind.ErrUnavailable) {
		n.failure.Store(err)
	}
	return err
}

// updateState runs change under the mutex, and only then shows the resulting tip to peers.
func (n *node) updateState(change func() error) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err := n.failure.Load(); err != nil {
		return err // The chain may be half updated.
	}
	if err := change(); err != nil {
		return n.recordFailure(err)
	}
	if n.chain.tip != n.visibility.Load().tip {
		if n.settings.Load().AnchorPolicy == EvictAnchors {
			n.chain.ledger.EvictPending(ledger.Anchors)
		}
		n.publishTip()
	}
	n.updates.Store(struct{}{})
	return nil
}

// updateVisibility requires the mutex.
func (n *node) updateVisibility(change func(*visibility)) {
	next := n.visibility.Load()
	change(&next)
	n.visibility.Store(next)
}

// publishTip shows the tip to nodes now, and to observers after the delivery delay. It requires the mutex.
func (n *node) publishTip() {
	n.tipSequence++
	tip, sequence := n.chain.tip, n.tipSequence
	n.updateVisibility(func(v *visibility) { v.tip = tip })
	deliverTip := func() {
		if sequence > n.deliveredSequence { // Timers can fire out of order.
			n.deliveredSequence = sequence
			n.updateVisibility(func(v *visibility) { v.deliveredTip = tip })
		}
	}
	delay := n.settings.Load().DeliveryDelay
	if delay == 0 {
		deliverTip()
		return
	}
	time.AfterFunc(delay, func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		deliverTip()
	})
}

// takeSnapshot requires the mutex.
func (n *node) takeSnapshot() *snapshot {
	return &snapshot{n.chain.tip, n.archive.live.CountBlocks()}
}

// runMiner mines this node's share of the network's Poisson process.
func (n *node) runMiner(ctx context.Context, random *rand.Rand) {
	for start := time.Now(); ; {
		settings, changed := n.settings.Watch()
		delay := time.Duration(random.ExpFloat64() * float64(n.nodeCount) * float64(settings.BlockInterval))
		select {
		case <-ctx.Done():
			return
		case <-changed:
			start = time.Now() // The distribution is memoryless, so a new draw adds no bias.
		case start = <-time.After(time.Until(start.Add(delay))):
			_ = n.updateState(n.mineUnlessPaused) // Any error is a recorded failure.
		}
	}
}

// mineUnlessPaused also skips the block while timestamps are too far ahead. It requires the mutex.
func (n *node) mineUnlessPaused() error {
	settings := n.settings.Load()
	if settings.MiningPaused || len(n.controlLock) > 0 {
		return nil
	}
	if err := n.chain.extendTip(settings); !errors.Is(err, errkind.ErrUnavailable) {
		return err
	}
	return nil
}

// acceptBlock adds another node's block. At the fork rate this node first mines a sibling, as if
// it had found one while the block was in transit.
func (n *node) acceptBlock(header wire.BlockHeader, record blockfile.Record) error {
	return n.updateState(func() error {
		if n.archive.tree.Get(header.BlockHash()) != nil {
			return nil
		}
		if header.PrevBlock == n.chain.tip.Hash() && n.chain.random.Float64()*float64(n.nodeCount-1) < n.settings.Load().ForkRate {
			if err := n.mineUnlessPaused(); err != nil {
				return err
			}
		}
		return n.chain.acceptBlock(header, record)
	})
}

func (n *node) submitTransaction(message *wire.MsgTx) error {
	return n.updateState(func() error { return n.chain.ledger.Submit(btcutil.NewTx(message)) })
}

func (n *node) getPendingTransaction(txid chainhash.Hash) *wire.MsgTx {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.chain.ledger.GetPending(txid)
}
