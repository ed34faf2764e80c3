package custodian

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/lend/finality"
)

// Release 0.1.0 wrote the file after one paid release, one open release and one shallow deposit.
func TestStateFileOfTheFirstReleaseOpensWhole(t *testing.T) {
	content, err := os.ReadFile("testdata/release-0.1.0/state")
	require.NoError(t, err)
	decoded := newState()
	require.NoError(t, finality.DecodeState(content, decoded, stateFormatVersion))
	require.Len(t, decoded.Payouts, 2)
	for index, p := range decoded.Payouts {
		require.Equal(t, payeeScript, p.PayeeScript)
		require.EqualValues(t, coin, p.PayeeValue)
		require.Equal(t, index == 0, decoded.PaymentHeights[p.OutputID] > 0)
	}
	require.Len(t, decoded.Deposits, 1)
	require.Len(t, decoded.Anchors.Accepted, 2)
	require.Equal(t, decoded.Deposits[0].Height+3, decoded.Cursor.Height)
}
