package anchoring

import (
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/anchor"
	"github.com/pinchain/pinchain/internal/node/anchor/publisher"
	"github.com/pinchain/pinchain/internal/node/anchor/tracker"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/node/external/observer"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/anchorscript"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
)

const waitTimeout, pollInterval = time.Minute, 5 * time.Millisecond

// channelObserver is an Observer that is safe for concurrent use.
type channelObserver struct {
	*bitcointest.Chain
	headers      *headertree.Tree
	tip          watch.Value[*headertree.Node]
	transactions chan *wire.MsgTx
	rejections   chan observer.Rejection
}

var _ Observer = (*observer.Observer)(nil)

func (o *channelObserver) Headers() *headertree.Tree             { return o.headers }
func (o *channelObserver) Tip() *watch.Value[*headertree.Node]   { return &o.tip }
func (o *channelObserver) GetMinFeeRate() int64                  { return 0 }
func (o *channelObserver) Rejections() <-chan observer.Rejection { return o.rejections }

func (o *channelObserver) FilterBlock(hash chainhash.Hash, _ func([]byte) bool) (*wire.MsgBlock, error) {
	return o.Chain.GetBlock(hash).MsgBlock, nil
}

func (o *channelObserver) BroadcastTransaction(transaction *wire.MsgTx) error {
	o.transactions <- transaction
	return nil
}

func (o *channelObserver) setTip(t *testing.T, tip *bitcointest.Block) {
	_, err := o.headers.AddHeaders(tip.ListHeadersAbove(0))
	require.NoError(t, err)
	o.tip.Store(o.headers.Get(tip.Ref.Hash))
}

// startService starts cluster, and runs the service of validator 0 until the test ends.
func startService(t *testing.T, h *executiontest.Harness, feed Observer, cluster *p2ptest.Cluster, checkpoints *watch.Value[protocol.CertifiedCheckpoint]) *Service {
	service, err := New(Config{
		Network: h.Network, Key: h.Keys[0].Anchor, Settings: publisher.DefaultSettings(), FS: vfs.Default, Directory: t.TempDir(), ImportedCoins: new(ImportedCoins),
		Observer: feed, Mesh: cluster.Meshes[0], Chain: h.Chain, Checkpoints: checkpoints, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	cluster.Start()
	var group errgroup.Group
	group.Go(func() error { return service.Run(t.Context()) })
	t.Cleanup(func() { require.NoError(t, group.Wait()) })
	return service
}

// displacingObserver hides every anchor from the scan, as a block full of junk does with an unannounced one.
type displacingObserver struct{ *channelObserver }

func (displacingObserver) FilterBlock(chainhash.Hash, func([]byte) bool) (*wire.MsgBlock, error) {
	return &wire.MsgBlock{}, nil
}

func TestAnchorThatTheLiveChainDoesNotSupplyIsClaimed(t *testing.T) {
	for name, isReported := range map[string]bool{"on the other side of a split": false, "reported": true} {
		t.Run(name, func(t *testing.T) {
			h := executiontest.NewHarness(t)
			checkpoint := protocol.Checkpoint{Height: 1, BlockHash: h.ExecuteBlock(nil).Hash()}
			certified := protocol.CertifiedCheckpoint{Checkpoint: checkpoint, Certificate: h.SignCertificate(checkpoint.Statement(), 3)}
			script, fork := anchorscript.NewCodec(h.Network).EncodeScript(certified), h.External.MineEmptyBlocks(h.External.Genesis, 100)
			transaction := h.External.NewPayment(fork, wire.NewTxOut(0, script))
			pin := h.External.MineEmptyBlocks(h.External.MineBlock(fork, transaction), 5)
			expected := &protocol.AnchorClaim{Outpoint: bitcointest.GetOutpoint(transaction, 0), Script: script}
			h.ExecutePayload(h.NewPayload(h.GetHeadPayload(), pin).Seal())

			feed := &channelObserver{Chain: h.External, headers: headertree.New(h.Network.ExternalParams)}
			feed.setTip(t, pin)
			var source Observer = displacingObserver{feed}
			if !isReported {
				source = feed
				feed.setTip(t, h.External.MineEmptyBlocks(fork, 2))
			}
			cluster := p2ptest.NewCluster(t, h.Fixture)
			voter := Service{reportChannel: openChannel(cluster.Meshes[1], p2p.ChannelAnchorReport, maxReportBytes, nil)}
			service := startService(t, h, source, cluster, new(watch.Value[protocol.CertifiedCheckpoint]))
			if isReported {
				voter.SendReport(0, []byte("malformed"))
				voter.SendReport(0, protocol.MustEncodeRLP(expected))
			}
			require.Eventually(t, func() bool {
				h.ExecutePayload(h.NewPayload(h.GetHeadPayload(), pin).Seal())
				return service.GetBacklog().AvailableHeight == uint64(checkpoint.Height)
			}, waitTimeout, pollInterval)
			require.Equal(t, expected, service.SelectClaim(h.GetHeadPayload(), pin.Ref))
		})
	}
}

func TestServicePublishesAndClaimsWithRealExecutionAndMesh(t *testing.T) {
	h := executiontest.NewHarness(t)
	feed := &channelObserver{
		Chain: h.External, headers: headertree.New(h.Network.ExternalParams),
		transactions: make(chan *wire.MsgTx, 1), rejections: make(chan observer.Rejection, 1),
	}
	key := h.Keys[0].Anchor
	tip := h.External.MineEmptyBlocks(h.External.Genesis, 100)
	tip = h.External.MineBlock(tip, h.External.NewPayment(tip, wire.NewTxOut(fundingValue, publisher.WalletScript(key.PubKey()))))
	feed.setTip(t, tip)

	cluster, announcements := p2ptest.NewCluster(t, h.Fixture), make(chan []byte, len(h.Keys))
	for _, mesh := range cluster.Meshes[1:] {
		mesh.OpenChannel(p2p.ChannelConfig{
			ID: p2p.ChannelAnchor, MaxMessageBytes: publisher.MaxAnnouncementBytes,
			Handle: func(_ quorum.ValidatorIndex, message []byte) { announcements <- message },
		})
	}
	var checkpoints watch.Value[protocol.CertifiedCheckpoint]
	service := startService(t, h, feed, cluster, &checkpoints)

	checkpoint := protocol.Checkpoint{Height: 1, BlockHash: h.ExecuteBlock(nil).Hash()}
	checkpoints.Store(protocol.CertifiedCheckpoint{Checkpoint: checkpoint, Certificate: h.SignCertificate(checkpoint.Statement(), 3)})
	require.Eventually(t, func() bool { return len(feed.transactions) > 0 && len(announcements) > 0 }, waitTimeout, pollInterval)
	transaction := <-feed.transactions
	require.Equal(t, publisher.Announcement{TipHeight: 101, Script: transaction.TxOut[0].PkScript}.Encode(), <-announcements)
	feed.rejections <- observer.Rejection{Txid: transaction.TxHash(), Peer: "peer", Reason: "mempool full"}
	require.Eventually(t, func() bool { return service.GetStatus().Rejection != nil }, waitTimeout, pollInterval)

	pin := h.External.MineEmptyBlocks(h.External.MineBlock(tip, transaction), 5)
	feed.setTip(t, h.External.MineEmptyBlocks(pin, 3))
	parent := h.GetHeadPayload()
	require.Eventually(t, func() bool { return service.SelectClaim(parent, pin.Ref) != nil }, waitTimeout, pollInterval)
	payload := h.NewPayload(parent, pin)
	payload.AnchorClaim = service.SelectClaim(parent, pin.Ref)
	h.ExecutePayload(payload.Seal())
	require.NoError(t, h.GetHeadState().ReadRecords(func(records system.Records) {
		require.Equal(t, checkpoint.Height, anchor.GetSuperfinalHeight(records))
	}))
	require.Eventually(t, func() bool { return service.SelectClaim(parent, pin.Ref) == nil }, waitTimeout, pollInterval)
}

func TestAnnouncementFloodDisplacesOnlyItsSender(t *testing.T) {
	inbox := newInbox(2)
	require.NoError(t, inbox.addMessage(0, publisher.Announcement{TipHeight: 7, Script: []byte{1}}.Encode()))
	require.Error(t, inbox.addMessage(0, []byte("malformed")))
	for height := range bitcoin.Height(1000) {
		require.NoError(t, inbox.addMessage(1, publisher.Announcement{TipHeight: height, Script: []byte{1}}.Encode()))
	}
	heights := make([][]bitcoin.Height, 2)
	for range 2 {
		inbox.drainAnnouncements(func(from quorum.ValidatorIndex, announcement publisher.Announcement) {
			heights[from] = append(heights[from], announcement.TipHeight)
		})
	}
	require.Equal(t, []bitcoin.Height{7}, heights[0])
	require.Len(t, heights[1], tracker.MaxAnnouncedScripts)
	require.Contains(t, heights[1], bitcoin.Height(999))
}

// FuzzAnnouncement sends a message from one of 4 validators to the others, through to their state machines.
func FuzzAnnouncement(f *testing.F) {
	f.Add(publisher.Announcement{TipHeight: math.MaxUint32, Script: make([]byte, protocol.MaxAnchorScriptBytes)}.Encode())
	f.Add(publisher.Announcement{Script: make([]byte, 1<<20)}.Encode())
	f.Fuzz(func(t *testing.T, message []byte) {
		s := newSimulation(t, getSharedFixture(t, 4), scenario{validatorCount: 4, settings: publisher.DefaultSettings()})
		s.fundWallets(s.validators...)
		s.validators[0].fault = faultPaused
		s.mineBlocks(1)
		for _, v := range s.validators[1:] {
			require.NoError(t, costtest.Check(t, 0, func() error {
				_ = v.driver.inbox.addMessage(0, message) // FuzzDecodeAnnouncement checks the error.
				_, err := v.driver.runStep(s.now)
				return err
			}))
			require.Empty(t, v.log.String())
		}
		s.requireSuperfinalWithin(healthyLatency + 1)
	})
}
