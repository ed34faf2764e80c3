package execution_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/protocol"
)

func TestPrecompileKeepsNoNativeTokensFromRulesVersion3(t *testing.T) {
	// The query costs more than the stipend of a call with value. The code logs whether the last call succeeded.
	query := contracts.NewIExternalChain().PackIsUnspentBatch(make([][32]byte, 10))
	code := program.New().Mstore(query, 0).
		Call(nil, system.Address, 1, 0, len(query), 0, 0).
		Call(uint256.NewInt(0), system.Address, 1, 0, len(query), 0, 0).
		StaticCall(nil, system.Address, 0, len(query), 0, 0).Push(0).Push(0).Op(vm.LOG1).Bytes()
	for version, expectedBalance := range map[uint32]uint64{2: 3, 3: 0} {
		h := executiontest.NewHarness(t, func(genesis *protocol.Genesis) { genesis.InitialRulesVersion = version })
		signCall := func(senderIndex int, recipient *common.Address, data []byte) []byte {
			return h.SignTransaction(h.Accounts[senderIndex], newTransfer(func(transaction *types.DynamicFeeTx) {
				transaction.To, transaction.Data, transaction.Value, transaction.Gas = recipient, data, common.Big2, 500_000
			}))
		}
		receipts := h.ExecuteBlock(nil, signCall(0, new(system.Address), query), signCall(1, nil, code)).Receipts
		require.Equal(t, common.Hash{31: 1}, receipts[1].Logs[0].Topics[0])
		balance, err := h.GetHeadState().GetBalance(system.Address)
		require.NoError(t, err)
		require.Equal(t, expectedBalance, balance.Uint64(), "rules version %d", version)
	}
}
