package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/protocol"
)

func TestPruningNodeReportsTooFewArchives(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		peerRetainedBlocks []uint64
		havePeersGap       bool
		hasFewArchives     bool
	}{
		"two archives":           {[]uint64{0, 0, 512}, false, false},
		"one archive":            {[]uint64{0, 512, 512}, false, true},
		"archives that lack one": {[]uint64{0, 0, 0}, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.ExtendSource(20)
			h.CopyPayloads(20)
			for height := range protocol.Height(20) {
				payload, err := h.joiner.config.Payloads.GetPayload(height + 1)
				require.NoError(t, err)
				_, err = h.joiner.config.Chain.Execute(t.Context(), payload)
				require.NoError(t, err)
			}
			h.joiner.config.Retention = gaps.RetainBlocks(10)
			for index, server := range h.servers {
				server.config.Retention = gaps.RetainBlocks(test.peerRetainedBlocks[index])
			}
			if test.havePeersGap {
				require.NoError(t, h.servers[0].config.Payloads.PrunePayloads(1))
			}
			h.cluster.Start()
			h.joiner.checkArchives(t.Context())
			require.Equal(t, test.hasFewArchives, h.joiner.getStatus().HasFewArchives)
		})
	}
}
