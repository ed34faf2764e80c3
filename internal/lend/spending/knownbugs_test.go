package spending

import (
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

// Each account leaves only a tenth of what the earlier ones have left, and anyone can have several accounts.
func TestSeveralAccountsCannotUseUpTheLimit(t *testing.T) {
	const accountCount = 3
	ledger, err := OpenLedger(t.TempDir(), limit)
	require.NoError(t, err)
	for index := range byte(accountCount) {
		for value := range uint64(limit) {
			_ = ledger.Charge(common.Address{index}, chainhash.Hash{index, byte(value)}, limit-value)
		}
	}
	err = ledger.Charge(common.Address{accountCount}, chainhash.Hash{accountCount}, 1)
	knownbug.ExpectFailure(t, "all accounts have used", func(t testing.TB) { require.NoError(t, err) })
}
