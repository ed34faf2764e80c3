package peers

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"
)

func TestHeaderMayBeExactlyTwoHoursAhead(t *testing.T) {
	now := time.Unix(1_700_000_000, 0)
	headers := []*wire.BlockHeader{{Timestamp: now.Add(2 * time.Hour)}, {Timestamp: now.Add(2*time.Hour + time.Second)}, {Timestamp: now}}
	require.Len(t, dropFutureHeaders(headers, now), 1)
}
