package precompile_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/protocol"
)

func TestScriptQueriesNeedRulesVersion4AndCountTheirGasAsWork(t *testing.T) {
	const searchGas = 11 * 50_000
	for version, isEnabled := range map[uint32]bool{3: false, 4: true} {
		h := executiontest.NewHarness(t, func(genesis *protocol.Genesis) { genesis.InitialRulesVersion = version })
		block := h.ExecuteBlock(nil, h.SignCall(h.Accounts[0], new(system.Address), binding.PackListOutputs([32]byte{}, [32]byte{}, 10)))
		require.Equal(t, isEnabled, block.Receipts[0].Status == types.ReceiptStatusSuccessful)
		if isEnabled {
			require.InDelta(t, searchGas+10_000, block.GetWorkReport().Paid.Total, 10_000)
		}
	}
}
