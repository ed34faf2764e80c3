package rpc

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/execution/system"
)

func TestStateOverridesApplyToOneCall(t *testing.T) {
	node := startNode(t)
	register := node.deployRegister()
	node.commitBlock(node.signCall(0, register, encodeSet(7)))
	call := jsonObject{"to": register, "data": "0x00000000"}
	returnWord := func(code *program.Program) []byte { return code.Push(0).Op(vm.MSTORE).Return(0, 32).Bytes() }
	type slots = map[common.Hash]common.Hash
	for _, test := range []struct {
		override ethereum.OverrideAccount
		expected common.Hash
	}{
		{ethereum.OverrideAccount{StateDiff: slots{{}: encodeWord(8)}}, encodeWord(8)},
		{ethereum.OverrideAccount{StateDiff: slots{{1}: encodeWord(8)}}, encodeWord(7)},
		{ethereum.OverrideAccount{State: slots{{}: encodeWord(8)}}, encodeWord(8)},
		{ethereum.OverrideAccount{State: slots{}}, encodeWord(0)},
		{ethereum.OverrideAccount{Balance: big.NewInt(9), Code: returnWord(program.New().Op(vm.SELFBALANCE))}, encodeWord(9)},
		{
			ethereum.OverrideAccount{Nonce: 5, Code: returnWord(program.New().Push(0).Push(0).Push(0).Op(vm.CREATE))},
			common.BytesToHash(crypto.CreateAddress(*register, 5).Bytes()),
		},
		{ethereum.OverrideAccount{}, encodeWord(7)},
	} {
		result := mustSucceed(node.callMethod("eth_call", call, "latest", jsonObject{register.Hex(): test.override}))(t)
		require.Equal(t, test.expected.Hex(), result, "%+v", test.override)
	}
	for expectedMessage, override := range map[string]jsonObject{
		`both "state" and "stateDiff"`: {"state": slots{}, "stateDiff": slots{}},
		"movePrecompileToAddress":      {"movePrecompileToAddress": register},
	} {
		requireCode(t, pinapi.CodeInvalidParams, expectedMessage, getError(node.callMethod("eth_call", call, "latest", jsonObject{register.Hex(): override})))
	}
	precompileOverride := jsonObject{system.Address.Hex(): jsonObject{"code": "0x00"}}
	requireCode(t, codeRefused, "precompile", getError(node.callMethod("eth_call", call, "latest", precompileOverride)))
}

func TestGasEstimateUsesTheOverriddenBalance(t *testing.T) {
	node, sender := startNode(t), common.Address{0xee}
	transfer := jsonObject{"from": sender, "to": common.Address{0xaa}, "value": "0x1", "gasPrice": "0xffffffff"}
	requireCode(t, codeRefused, "insufficient funds", getError(node.callMethod("eth_estimateGas", transfer)))
	overrides := jsonObject{sender.Hex(): jsonObject{"balance": "0xffffffffffffffff"}}
	require.Equal(t, "0x5208", mustSucceed(node.callMethod("eth_estimateGas", transfer, "latest", overrides))(t))
}

func TestAccessListOmitsWarmAddressesAndReportsARevert(t *testing.T) {
	node := startNode(t)
	register := node.deployRegister()
	initCode := program.New().StaticCall(nil, *register, 0, 4, 0, 0).StaticCall(nil, system.Address, 0, 0, 0, 0).StaticCall(nil, 2, 0, 0, 0, 0)
	for _, expectedError := range []string{"", "execution reverted"} {
		var result accessListJSON
		require.NoError(t, node.client.Client.Client().Call(&result, "eth_createAccessList", jsonObject{"data": hexutil.Bytes(initCode.Bytes())}))
		require.Equal(t, types.AccessList{{Address: *register, StorageKeys: []common.Hash{{}}}}, result.AccessList)
		require.Equal(t, expectedError, result.Error)
		require.NotZero(t, result.GasUsed)
		initCode.Push(0).Push(0).Op(vm.REVERT)
	}
}
