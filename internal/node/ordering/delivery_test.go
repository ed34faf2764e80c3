package ordering

import (
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/payloadlog"
)

func TestPayloadsOfOneDeliveryShareOneSync(t *testing.T) {
	runForEachRulesVersion(t, func(t *testing.T, rulesVersion uint32) {
		const payloadCount = 50
		application, _ := newApplication(t, rulesVersion, 0)
		var syncCount atomic.Int64
		log, err := payloadlog.Open(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
				syncCount.Add(1)
			}
			return nil
		})), "payloads", "", application.Network, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		defer log.Close()
		application.Log = log

		chain := [][]byte{nil}
		for index := range payloadCount {
			payload, err := application.BuildPayload(t.Context(), chain[index])
			require.NoError(t, err)
			chain = append(chain, payload)
		}
		syncCount.Store(0)
		require.NoError(t, application.DeliverPayload(t.Context(), chain[1:]...))
		require.EqualValues(t, payloadCount, log.Last().Load().Height)
		require.EqualValues(t, 1, syncCount.Load())
	})
}
