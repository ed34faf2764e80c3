package observer

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/peers/peerstest"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const (
	testSpentWindow = 100
	// testTimeout only ends a test that hangs.
	testTimeout = 2 * time.Minute
)

// harness runs one observer with a real index against fake peers.
type harness struct {
	*Observer
	t     *testing.T
	chain *bitcointest.Chain
	// base is the genesis pin and the initial tip of the peers. It has mature coinbases.
	base       *bitcointest.Block
	fakePeers  []*peerstest.Peer
	filesystem *vfs.MemFS
	// nextConfig is the configuration of the next startObserver.
	nextConfig   Config
	stopObserver func()
}

func newHarness(t *testing.T, peerCount int) *harness {
	t.Parallel()
	return buildHarness(t, peerCount, peerstest.StartPeer)
}

// runOnLink calls test under a fake clock, with peers that share a link of bitsPerSecond.
func runOnLink(t *testing.T, peerCount, bitsPerSecond int, test func(*harness, *peerstest.Link)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		link := peerstest.NewLink(bitsPerSecond)
		h := buildHarness(t, peerCount, link.StartPeer)
		h.nextConfig.Dial = link.Dial
		test(h, link)
	})
}

func buildHarness(t *testing.T, peerCount int, startPeer func(testing.TB, *bitcointest.Chain, *bitcointest.Block) *peerstest.Peer) *harness {
	chain := bitcointest.NewChain(testSpentWindow)
	h := &harness{t: t, chain: chain, base: chain.MineEmptyBlocks(chain.Genesis, 110), filesystem: vfs.NewCrashableMem()}
	h.nextConfig = Config{
		Params:         chain.Params,
		Directory:      "/external",
		IndexDirectory: t.TempDir(),
		Name:           "validator-3",
		SpentWindow:    testSpentWindow,
		GenesisPin:     h.base.Ref,
		Logger:         slog.New(slog.NewTextHandler(t.Output(), nil)),
		FetchFromValidators: func(context.Context, chainhash.Hash) ([]byte, error) {
			return nil, errkind.ErrUnavailable
		},
	}
	for range peerCount {
		peer := startPeer(t, chain, h.base)
		h.fakePeers = append(h.fakePeers, peer)
		h.nextConfig.Peers = append(h.nextConfig.Peers, peer.Address())
	}
	return h
}

// enableValidatorSource makes the other validators hold every mined block.
func (h *harness) enableValidatorSource() {
	h.nextConfig.FetchFromValidators = func(_ context.Context, hash chainhash.Hash) ([]byte, error) {
		return bitcointest.EncodeBlock(h.chain.GetBlock(hash).MsgBlock), nil
	}
}

func (h *harness) startObserver() {
	h.nextConfig.Filesystem = h.filesystem
	if h.nextConfig.GetDiskUsage == nil {
		h.nextConfig.GetDiskUsage = func(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{AvailBytes: minFreeBytesWithUndoFiles}, nil }
	}
	observer, err := Open(h.nextConfig)
	require.NoError(h.t, err)
	ctx, cancel := context.WithCancel(h.t.Context())
	result := make(chan error, 1)
	go func() { result <- observer.Run(ctx) }()
	h.Observer, h.stopObserver = observer, sync.OnceFunc(func() {
		cancel()
		require.NoError(h.t, <-result)
		require.NoError(h.t, observer.Close())
	})
	h.t.Cleanup(h.stopObserver)
}

// crashObserver stops the observer and drops the unsynced writes of its block store.
func (h *harness) crashObserver() {
	h.filesystem = h.filesystem.CrashClone(vfs.CrashCloneCfg{})
	h.stopObserver()
}

func (h *harness) waitUntil(description string, condition func() bool) {
	h.t.Helper()
	require.Eventually(h.t, condition, testTimeout, 2*time.Millisecond, description)
}

func (h *harness) waitForTip(expected *bitcointest.Block) {
	h.t.Helper()
	h.waitUntil("the tip is "+expected.Ref.String(), func() bool { return h.Tip().Load().Hash() == expected.Ref.Hash })
}

// advanceTip moves every peer to tip and waits for the observer to follow.
func (h *harness) advanceTip(tip *bitcointest.Block) {
	h.t.Helper()
	for _, peer := range h.fakePeers {
		peer.SetTip(tip)
	}
	h.waitForTip(tip)
}

func (h *harness) holdsBody(block *bitcointest.Block) bool {
	_, err := h.GetRawBlock(block.Ref.Hash)
	return err == nil
}

// requireView compares WaitView with the naive view, on every output of the chain of pin.
func (h *harness) requireView(pin *bitcointest.Block) {
	h.t.Helper()
	ctx, cancel := context.WithTimeout(h.t.Context(), testTimeout)
	defer cancel()
	view, err := h.WaitView(ctx, pin.Ref.Hash)
	require.NoError(h.t, err)
	defer view.Release()
	reference := h.chain.NewView(pin)
	for _, block := range pin.ListBlocksAbove(0) {
		for _, transaction := range block.Transactions {
			outpoint := bitcointest.GetOutpoint(transaction, 0)
			expected, err := reference.GetOutput(outpoint)
			require.NoError(h.t, err)
			actual, err := view.GetOutput(outpoint)
			require.NoError(h.t, err)
			require.Equal(h.t, expected, actual)
		}
	}
}

// minePaymentBlocks mines count blocks on parent, each of which spends an older output.
func (h *harness) minePaymentBlocks(parent *bitcointest.Block, count int) *bitcointest.Block {
	for range count {
		parent = h.chain.MineBlock(parent, h.chain.NewPayment(parent, bitcointest.NewOutput(1000)))
	}
	return parent
}
