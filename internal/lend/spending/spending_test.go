package spending

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

const limit = 100

// openLedger returns a ledger whose monotonic clock follows now, and whose system clock is systemOffset ahead of it.
func openLedger(t require.TestingT, directory string, now *time.Time, systemOffset *time.Duration) *Ledger {
	ledger, err := OpenLedger(directory, limit)
	require.NoError(t, err)
	startTime := *now
	ledger.readClocks = func() (time.Time, time.Duration) { return now.Add(*systemOffset), now.Sub(startTime) }
	return ledger
}

func TestLedgerAgreesWithANaiveSumAcrossRestarts(t *testing.T) {
	propertytest.Check(t, func(r *rapid.T) {
		directory, now := t.TempDir(), time.Unix(1e9, 0)
		ledger := openLedger(r, directory, &now, new(time.Duration))
		var accepted []charge
		for range 8 {
			now = now.Add(time.Duration(rapid.IntRange(0, 13).Draw(r, "hours")) * time.Hour)
			if rapid.Bool().Draw(r, "restarts") {
				ledger = openLedger(r, directory, &now, new(time.Duration))
			}
			ledger.SetChainTime(now)
			txid, value := chainhash.Hash{rapid.ByteMax(3).Draw(r, "txid")}, rapid.Uint64Max(limit+1).Draw(r, "value")
			account := common.Address{txid[0] % 2}
			var total, charged, ofOthers uint64
			for _, c := range accepted {
				if c.unixTime < now.Add(-Window).Unix() {
					continue
				}
				if total += c.value; c.txid == txid {
					charged += c.value
				} else if c.account != account {
					ofOthers += c.value
				}
			}
			require.Equal(r, total, ledger.SumCharges())
			if increase := value - min(value, charged); increase > 0 && total+increase+(limit-ofOthers)/reserveDivisor > limit {
				require.ErrorIs(r, ledger.Charge(account, txid, value), ErrLimitExceeded)
			} else {
				require.NoError(r, ledger.Charge(account, txid, value))
				accepted = append(accepted, charge{unixTime: now.Unix(), txid: txid, value: increase, account: account})
			}
		}
	})
}

func TestOneAccountCannotUseUpTheLimit(t *testing.T) {
	ledger, err := OpenLedger(t.TempDir(), limit)
	require.NoError(t, err)
	for value := range uint64(limit) {
		_ = ledger.Charge(common.Address{1}, chainhash.Hash{byte(value)}, limit-value)
	}
	require.NoError(t, ledger.Charge(common.Address{2}, chainhash.Hash{limit}, 9))
}

func TestNoStepOfTheSystemClockChangesWhenAChargeExpires(t *testing.T) {
	for _, step := range []time.Duration{-3 * Window, 3 * Window} {
		directory, now, systemOffset := t.TempDir(), time.Unix(1e9, 0), time.Duration(0)
		ledger := openLedger(t, directory, &now, &systemOffset)
		ledger.SetChainTime(now)
		require.NoError(t, ledger.Charge(common.Address{}, chainhash.Hash{1}, 30))
		systemOffset = step
		require.NoError(t, ledger.Charge(common.Address{}, chainhash.Hash{2}, 40))
		ledger = openLedger(t, directory, &now, &systemOffset)
		now = now.Add(Window)
		ledger.SetChainTime(now)
		require.EqualValues(t, 70, ledger.SumCharges())
		now = now.Add(time.Second)
		require.Zero(t, ledger.SumCharges())
	}
}

func TestEveryTruncatedZeroedOrAlteredFileIsRefused(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, fileName)
	ledger, err := OpenLedger(directory, limit)
	require.NoError(t, err)
	for index := range byte(3) {
		require.NoError(t, ledger.Charge(common.Address{index}, chainhash.Hash{index}, 10))
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for offset := range content {
		altered := slices.Clone(content)
		altered[offset] ^= 1
		for _, damaged := range [][]byte{content[:offset], slices.Concat(content[:offset], make([]byte, len(content)-offset)), altered} {
			_, err := decodeCharges(damaged)
			require.Error(t, err, "%q", damaged)
		}
	}
	// A power loss can leave any bytes after the confirmed ones.
	charges, err := decodeCharges(append(content, 0, '\n', '7'))
	require.NoError(t, err)
	require.Len(t, charges, 3)

	require.NoError(t, os.WriteFile(path, make([]byte, len(content)), 0o600))
	_, err = OpenLedger(directory, limit)
	require.ErrorIs(t, err, errkind.ErrCorrupt)
}

func TestFileWithoutAHeaderLosesOnlyAPartialLastLine(t *testing.T) {
	directory, line := t.TempDir(), fmt.Appendf(nil, "1000000000 %s 50\n", chainhash.Hash{1})
	require.NoError(t, os.WriteFile(filepath.Join(directory, fileName), slices.Concat(line, line[:20]), 0o600))
	for _, expectedTotal := range []uint64{50, 80} {
		ledger, err := OpenLedger(directory, limit)
		require.NoError(t, err)
		require.Equal(t, expectedTotal, ledger.SumCharges())
		require.NoError(t, ledger.Charge(common.Address{1}, chainhash.Hash{2}, 30))
	}
	for _, tail := range [][]byte{append(line[:20:20], '\n'), make([]byte, len(line))} {
		_, err := decodeCharges(slices.Concat(line, tail))
		require.Error(t, err)
	}
}

func FuzzDecodeCharges(f *testing.F) {
	f.Add(encodeCharges(charge{value: 1}))
	f.Add(append((&ledgerFile{length: 1}).encodeHeader(), '\n'))
	f.Fuzz(func(t *testing.T, content []byte) {
		if charges, err := decodeCharges(content); err == nil {
			require.NotEmpty(t, charges)
			require.LessOrEqual(t, len(charges), bytes.Count(content, []byte("\n")))
		}
	})
}
