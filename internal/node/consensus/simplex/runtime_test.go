package simplex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

func TestQueuedSegmentsAreDeliveredInOneCall(t *testing.T) {
	c := newTestCluster(t, 4)
	engine, chain, deliveryCount := c.openEngine(0), c.validators[0].chain, 0
	defer engine.Close()
	chain.beforeDelivery = func() error { deliveryCount++; return nil }
	r, finalization := newRuntime(engine), newHarness(t, 4).buildSegment(1).Finalization
	var parent []byte
	for height := range protocol.Height(maxDeliveries) {
		payload, err := chain.BuildPayload(t.Context(), parent)
		require.NoError(t, err)
		r.deliveries <- &Segment{Headers: []Header{{Parent: BlockRef{Height: height}}}, Payloads: [][]byte{payload}, Finalization: finalization}
		parent = payload
	}
	require.NoError(t, r.deliverSegment(t.Context(), <-r.deliveries))
	require.Len(t, chain.delivered.Load(), maxDeliveries)
	require.Len(t, r.completions, maxDeliveries)
	require.Equal(t, 1, deliveryCount)
}

func TestFinalizedPayloadIsObservedBeforeItsSyncs(t *testing.T) {
	c := newTestCluster(t, 4)
	engine, chain := c.openEngine(0), c.validators[0].chain
	defer engine.Close()
	payload, err := chain.BuildPayload(t.Context(), nil)
	require.NoError(t, err)
	var observed []byte
	engine.config.ObserveFinalized = func(finalized []byte) {
		observed = finalized
		_, err := engine.store.readArchiveEntry(1)
		require.ErrorIs(t, err, errkind.ErrUnavailable)
	}
	segment := &Segment{Headers: []Header{{}}, Payloads: [][]byte{payload}, Finalization: newHarness(t, 4).buildSegment(1).Finalization}
	require.NoError(t, newRuntime(engine).deliverSegment(t.Context(), segment))
	require.Equal(t, payload, observed)
}
