package simplex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

func TestSegmentEndsWithTheArchiveIfTheLastPayloadRepeats(t *testing.T) {
	expected := newHarness(t, 4).buildSegment(3)
	archive := Archive{
		ReadEntry: func(height protocol.Height) (ArchiveEntry, error) {
			if height > 3 {
				return ArchiveEntry{}, errkind.ErrUnavailable
			}
			return expected.ListArchiveEntries()[height-1], nil
		},
		ReadPayload: func(height protocol.Height) ([]byte, error) { return expected.Payloads[min(height, 3)-1], nil },
	}
	segment, err := archive.ReadSegment(&SegmentRequest{FirstHeight: 1, BlockCount: maxSegmentBlocks})
	require.NoError(t, err)
	require.Equal(t, expected, segment)
}
