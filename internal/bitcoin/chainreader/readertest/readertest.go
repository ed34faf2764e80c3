// Package readertest connects a chainreader.Reader to a test chain, over the peer protocol.
package readertest

import (
	"log/slog"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/chainreader"
	"github.com/pinchain/pinchain/internal/bitcoin/peers/peerstest"
)

// waitTimeout only ends a stuck test.
const waitTimeout = time.Minute

// Fixture is a Reader with one peer.
type Fixture struct {
	*chainreader.Reader
	Peer *peerstest.Peer
	t    testing.TB
}

// StartReader returns a Fixture that has the headers up to tip.
func StartReader(t testing.TB, chain *bitcointest.Chain, tip *bitcointest.Block) *Fixture {
	t.Helper()
	peer := peerstest.StartPeer(t, chain, tip)
	started, err := chainreader.Start(chainreader.Config{Params: chain.Params, Peers: []string{peer.Address()}, Name: "test", Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(started.Stop)
	f := &Fixture{Reader: started, Peer: peer, t: t}
	f.waitForTip(tip)
	return f
}

// SetTip switches the peer to tip, and waits until the reader has its headers.
func (f *Fixture) SetTip(tip *bitcointest.Block) {
	f.t.Helper()
	f.Peer.SetTip(tip)
	f.waitForTip(tip)
}

func (f *Fixture) waitForTip(tip *bitcointest.Block) {
	f.t.Helper()
	require.Eventually(f.t, func() bool {
		best, err := f.WaitForHeaders(f.t.Context())
		return err == nil && best.Hash() == tip.Ref.Hash
	}, waitTimeout, time.Millisecond)
}

// TakeTransactions returns every transaction that was broadcast since the last call.
func (f *Fixture) TakeTransactions() []*wire.MsgTx {
	f.t.Helper()
	// The peer handles the messages of a connection in order, so a round trip flushes them.
	tip, err := f.WaitForHeaders(f.t.Context())
	require.NoError(f.t, err)
	_, err = f.FetchBlock(f.t.Context(), tip)
	require.NoError(f.t, err)
	return f.Peer.TakeTransactions()
}
