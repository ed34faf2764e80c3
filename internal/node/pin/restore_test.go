package pin

import (
	"log/slog"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
)

// fakeObserver receives peerHeaders on a Prefetch.
type fakeObserver struct {
	tip           watch.Value[*headertree.Node]
	tree          *headertree.Tree
	peerHeaders   []wire.BlockHeader
	prefetchCount int
}

func (o *fakeObserver) Headers() *headertree.Tree { return o.tree }

func (o *fakeObserver) Tip() *watch.Value[*headertree.Node] { return &o.tip }

func (o *fakeObserver) AddUnsyncedHeaders(headers []wire.BlockHeader) error {
	return o.AddCertifiedHeaders(headers)
}

func (o *fakeObserver) AddCertifiedHeaders(headers []wire.BlockHeader) error {
	_, err := o.tree.AddHeaders(headers)
	return err
}

// Prefetch delivers nothing, as for a branch that exceeds the observer's limit on detached headers.
func (*fakeObserver) Prefetch(chainhash.Hash, ...wire.BlockHeader) {}

func (o *fakeObserver) FetchAncestors(chainhash.Hash) {
	o.prefetchCount++
	_ = o.AddCertifiedHeaders(o.peerHeaders)
}

func TestRestoreHeadersNeedsPeersOnlyForPrunedPayloads(t *testing.T) {
	c, oldTip := newPinnedCluster(t, 4)
	payloads := []*protocol.SealedPayload{c.finalized}
	replacement := c.mineBlocks(oldTip.Ancestor(10), 20)
	for _, tip := range []*headertree.Node{c.mineBlocks(oldTip, 5), replacement, replacement} {
		c.setTips(0, tip)
		c.finalizeBlock(0)
		payloads = append(payloads, c.finalized)
	}
	require.EqualValues(t, 1, c.finalized.Pin.ReorgCount)
	var finalized watch.Value[*protocol.SealedPayload]
	finalized.Store(c.finalized)

	for prunedCount := range 2 {
		observer := &fakeObserver{tree: headertree.New(c.Network.ExternalParams), peerHeaders: c.chain.GetBlock(oldTip.Hash()).ListHeadersAbove(0)}
		service := &Service{config: Config{Observer: observer, Finalized: &finalized, Logger: slog.New(slog.DiscardHandler)}}
		require.NoError(t, service.RestoreHeaders(t.Context(), func(height protocol.Height) (*protocol.SealedPayload, error) {
			if int(height) <= prunedCount {
				return nil, errkind.ErrUnavailable
			}
			return payloads[height-1], nil
		}))
		require.Equal(t, prunedCount, observer.prefetchCount)
		for _, payload := range payloads {
			require.NotNil(t, observer.tree.Get(payload.Pin.Hash), "pin of payload %d", payload.Height)
		}
	}
}

func TestRestoreHeadersFetchesAndChecksTheGenesisPin(t *testing.T) {
	c, pin := newPinnedCluster(t, 4)
	genesis := *c.Network.GenesisPayload()
	genesis.Pin.BlockRef = pin.Ref()
	var finalized watch.Value[*protocol.SealedPayload]
	finalized.Store(&genesis)
	observer := &fakeObserver{tree: headertree.New(c.Network.ExternalParams), peerHeaders: c.chain.GetBlock(pin.Hash()).ListHeadersAbove(0)}
	service := &Service{config: Config{Observer: observer, Finalized: &finalized, Logger: slog.New(slog.DiscardHandler)}}
	require.NoError(t, service.RestoreHeaders(t.Context(), nil))
	genesis.Pin.Height++
	require.ErrorContains(t, service.RestoreHeaders(t.Context(), nil), "the genesis file gives its pin height")
}
