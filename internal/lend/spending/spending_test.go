package spending

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

func TestLedgerAgreesWithANaiveSumAcrossRestarts(t *testing.T) {
	const limit = 100
	propertytest.Check(t, func(r *rapid.T) {
		directory, now := t.TempDir(), time.Unix(1e9, 0)
		ledger, err := OpenLedger(directory, limit)
		require.NoError(r, err)
		var accepted []charge
		for range 8 {
			if rapid.Bool().Draw(r, "restarts") {
				ledger, err = OpenLedger(directory, limit)
				require.NoError(r, err)
			}
			now = now.Add(time.Duration(rapid.IntRange(0, 13).Draw(r, "hours")) * time.Hour)
			txid, value := chainhash.Hash{rapid.ByteMax(3).Draw(r, "txid")}, rapid.Uint64Max(limit+1).Draw(r, "value")
			var total, charged uint64
			for _, c := range accepted {
				if c.unixTime >= now.Add(-Window).Unix() {
					if total += c.value; c.txid == txid {
						charged += c.value
					}
				}
			}
			require.Equal(r, total, ledger.SumCharges(now))
			if increase := value - min(value, charged); total+increase > limit {
				require.ErrorIs(r, ledger.Charge(now, txid, value), ErrLimitExceeded)
			} else {
				require.NoError(r, ledger.Charge(now, txid, value))
				accepted = append(accepted, charge{now.Unix(), txid, increase})
			}
		}
	})
}

func TestPartialLastLineIsDroppedAndADamagedLineIsRefused(t *testing.T) {
	directory, now := t.TempDir(), time.Unix(1e9, 0)
	line := encodeCharges(charge{now.Unix(), chainhash.Hash{1}, 70})
	require.NoError(t, os.WriteFile(filepath.Join(directory, fileName), append(line, line[:20]...), 0o600))
	for _, expectedTotal := range []uint64{70, 100} {
		ledger, err := OpenLedger(directory, 100)
		require.NoError(t, err)
		require.Equal(t, expectedTotal, ledger.SumCharges(now))
		require.NoError(t, ledger.Charge(now, chainhash.Hash{2}, 30))
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, fileName), append(line[:20:20], '\n'), 0o600))
	_, err := OpenLedger(directory, 100)
	require.ErrorIs(t, err, errkind.ErrCorrupt)
	require.ErrorContains(t, err, "spending:1: expected UNIX_TIME TXID SATOSHIS")
}
