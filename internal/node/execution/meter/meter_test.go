package meter_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/node/execution/meter"
	"github.com/pinchain/pinchain/internal/protocol"
)

func getBalance(t *testing.T, h *executiontest.Harness, address common.Address) *big.Int {
	balance, err := h.GetHeadState().GetBalance(address)
	require.NoError(t, err)
	return balance.ToBig()
}

// executePaidCall requires that the sender pays, and the coinbase receives, for exactly the gas in the receipt.
func executePaidCall(t *testing.T, h *executiontest.Harness, recipient *common.Address, gasLimit uint64, input []byte) *types.Receipt {
	sender := h.Accounts[0]
	senderBefore, coinbaseBefore := getBalance(t, h, sender.Address), getBalance(t, h, common.Address{})
	block := h.ExecuteBlock(nil, h.SignTransaction(sender, &types.DynamicFeeTx{
		Nonce: sender.Nonce, Gas: gasLimit, GasFeeCap: big.NewInt(executiontest.GasFeeCap), GasTipCap: big.NewInt(tip), To: recipient, Data: input, Value: common.Big1,
	}))
	sender.Nonce++
	require.Empty(t, block.Skipped)
	receipt := block.Receipts[0]
	require.Equal(t, receipt.GasUsed*(block.BaseFee().Uint64()+tip)+receipt.Status, senderBefore.Sub(senderBefore, getBalance(t, h, sender.Address)).Uint64())
	require.Equal(t, coinbaseBefore.Uint64()+receipt.GasUsed*tip, getBalance(t, h, common.Address{}).Uint64())
	return receipt
}

func TestTransactionPaysForItsWorkAndFailsIfThatExceedsItsGasLimit(t *testing.T) {
	t.Parallel()
	const callCount = 8
	multiplication := newBLSMultiplicationLoop(t).input
	code := program.New().Sstore(0, 1).Op(vm.PUSH0, vm.PUSH0, vm.LOG0).Mstore(multiplication, 0)
	for range callCount {
		code.StaticCall(nil, getPrecompileAddress(t, "BLS12_G1MSM"), 0, len(multiplication), 0, 0)
	}
	const ethereumGas = 100_000 + callCount*params.Bls12381G1MulGas // an upper bound
	for name, isCreation := range map[string]bool{"call": false, "creation": true} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, workload{code: code.Bytes()}, 1)
			call, contract := ethereum.CallMsg{From: h.Accounts[0].Address, To: &target, Value: common.Big1}, target
			if isCreation {
				call.To, call.Data, contract = nil, code.Bytes(), crypto.CreateAddress(call.From, 0)
			}
			estimate, err := h.GetHeadState().EstimateGas(t.Context(), call)
			require.NoError(t, err)
			require.Greater(t, estimate, 2*ethereumGas)
			call.Gas = ethereumGas
			_, err = h.GetHeadState().Call(t.Context(), call)
			require.ErrorIs(t, err, meter.ErrOutOfWork)

			// The first limit ends the run, and the second fails it afterwards.
			for _, gasLimit := range []uint64{ethereumGas, estimate - 1} {
				receipt := executePaidCall(t, h, call.To, gasLimit, call.Data)
				require.Equal(t, []any{types.ReceiptStatusFailed, gasLimit, 0}, []any{receipt.Status, receipt.GasUsed, len(receipt.Logs)})
				stored, err := h.GetHeadState().GetStorage(contract, common.Hash{})
				require.NoError(t, err)
				require.Zero(t, stored)
			}
			receipt := executePaidCall(t, h, call.To, estimate, call.Data)
			require.Equal(t, []any{types.ReceiptStatusSuccessful, estimate, 1}, []any{receipt.Status, receipt.GasUsed, len(receipt.Logs)})
			require.InEpsilon(t, estimate, executePaidCall(t, h, call.To, params.MaxTxGas, call.Data).GasUsed, 0.01)
		})
	}
	t.Run("revert", func(t *testing.T) {
		h := newHarness(t, workload{code: program.New().Append(code.Bytes()).Op(vm.PUSH0, vm.PUSH0, vm.REVERT).Bytes()}, 1)
		require.Equal(t, ethereumGas, executePaidCall(t, h, &target, ethereumGas, nil).GasUsed)
		require.InDelta(t, 3*ethereumGas, executePaidCall(t, h, &target, params.MaxTxGas, nil).GasUsed, float64(ethereumGas))
	})
}

func TestTransactionAfterOneThatTheMeterStoppedRunsToItsEnd(t *testing.T) {
	t.Parallel()
	loop := newBLSMultiplicationLoop(t)
	helperCode := program.New().Push(3).Op(vm.JUMP, vm.JUMPDEST, vm.PUSH0, vm.PUSH0, vm.LOG0).Bytes()
	for version := uint32(protocol.RulesVersion); version <= protocol.CurrentRulesVersion; version++ {
		for gasLimit, code := range map[uint64][]byte{600_000: loop.code, 6_000_000: newHashSequence()} {
			h := executiontest.NewHarness(t, func(genesis *protocol.Genesis) {
				genesis.InitialRulesVersion = version
				genesis.Accounts = append(genesis.Accounts, protocol.Account{Address: target, Code: code}, protocol.Account{Address: helper, Nonce: 1, Code: helperCode})
			})
			h.Config.ThreadCount = 1
			h.Reopen()
			block := h.ExecuteBlock(nil, signCall(h, 0, target, gasLimit, loop.input), signCall(h, 1, helper, 30_000, nil))
			require.Equal(t, version, block.Payload.RulesVersion)
			require.Equal(t, types.ReceiptStatusFailed, block.Receipts[0].Status, "version %d, gas limit %d", version, gasLimit)
			require.Len(t, block.Receipts, 2, "version %d, gas limit %d", version, gasLimit)
			require.Len(t, block.Receipts[1].Logs, 1, "version %d, gas limit %d", version, gasLimit)
		}
	}
}

func TestCodeWithoutJumpsStopsAtTheMaximumSurcharge(t *testing.T) {
	t.Parallel()
	h := executiontest.NewHarness(t, func(genesis *protocol.Genesis) {
		genesis.InitialRulesVersion, genesis.Accounts = 2, append(genesis.Accounts, protocol.Account{Address: target, Code: newHashSequence()})
	})
	block := h.ExecuteBlock(nil, signCall(h, 0, target, params.MaxTxGas, nil))
	require.Equal(t, types.ReceiptStatusFailed, block.Receipts[0].Status)
	require.InEpsilon(t, int64(params.MaxTxGas)+protocol.GetCurrentRules().Rates.MaxSurcharge, block.Works[0].Total, 0.001)
}

const hashedBytes = 32768

func newHashSequence() []byte {
	return bytes.Repeat(program.New().Push(hashedBytes).Op(vm.PUSH0, vm.KECCAK256, vm.POP).Bytes(), 2700)
}

func TestCodeWithoutJumpsStopsOnceItsHashesReachTheGasLimit(t *testing.T) {
	t.Parallel()
	const gas, blockCount = int64(params.Keccak256Gas + params.Keccak256WordGas*hashedBytes/32), 1 + hashedBytes/136
	for version, hashWork := range map[uint32]int64{4: gas + 10*blockCount, 5: 85 * blockCount} {
		h := newSurveyHarness(t, version, []workload{{code: newHashSequence()}})
		block := h.ExecuteBlock(nil, signCall(h, 0, getWorkloadAddress(0), params.MaxTxGas, nil))
		require.Equal(t, types.ReceiptStatusFailed, block.Receipts[0].Status)
		hashCount := int64(params.MaxTxGas) / hashWork
		require.InEpsilon(t, int64(params.MaxTxGas)+hashCount*(hashWork-gas), block.Works[0].Total, 0.001, "rules version %d", version)
	}
}

// undiscountedVersion is the last rules version in which the work of a long loop of simple opcodes equals its gas.
const undiscountedVersion = 3

func TestFrameThatCannotPayForAColdReadDoesNotLowerTheWork(t *testing.T) {
	t.Parallel()
	for _, w := range listOpcodeWorkloads() {
		if strings.HasSuffix(w.name, "/unpaid") {
			const gasLimit = 900_000
			h := newSurveyHarness(t, undiscountedVersion, []workload{w})
			block := h.ExecuteBlock(nil, signCall(h, 0, getWorkloadAddress(0), gasLimit, w.input))
			require.Greater(t, block.Works[0].Total, int64(gasLimit-loopReserveGas), w.name)
		}
	}
}

func TestSurveyCoversEveryOpcodeAndPrecompile(t *testing.T) {
	t.Parallel()
	var covered []string
	for _, w := range listAllWorkloads(t) {
		covered = append(covered, strings.Split(w.name, "/")[0])
	}
	for value, operation := range instructionSet {
		if operation.HasCost() {
			require.Contains(t, covered, vm.OpCode(value).String())
		}
	}
	for address, contract := range vm.PrecompiledContractsOsaka {
		require.Contains(t, covered, contract.Name())
		require.GreaterOrEqual(t, protocol.GetCurrentRules().Rates.PrecompilePercent[address], int64(100), contract.Name())
	}
}

func getWorkloadAddress(index int) common.Address {
	return common.Address{0xb1, byte(index), byte(index >> 8)}
}

// newSurveyHarness returns a chain that has the contracts of all workloads.
func newSurveyHarness(t *testing.T, rulesVersion uint32, workloads []workload) *executiontest.Harness {
	return executiontest.NewHarness(t, func(genesis *protocol.Genesis) {
		genesis.InitialRulesVersion = rulesVersion
		for index, w := range workloads {
			ownHelper := common.Address{0xb2, byte(index), byte(index >> 8)}
			genesis.Accounts = append(genesis.Accounts,
				protocol.Account{Address: getWorkloadAddress(index), Code: bytes.ReplaceAll(w.code, helper[:], ownHelper[:]), Balance: uint256.NewInt(params.Ether)},
				protocol.Account{Address: ownHelper, Nonce: 1, Code: w.helperCode})
		}
	})
}

// If a change alters the digest of a released version, stored blocks no longer replay, and the change needs a new rules version.
// The digest of versions 2 and 3 is that of release dc017e0, which ran on go-ethereum's interpreter.
func TestWorkOfEveryOperationIsStable(t *testing.T) {
	t.Parallel()
	const releasedDigest = "fe5f13c43c7533cf67acb2d5c25b0b256abf179a2c6c4262a1a1bd29afc7d319"
	workloads := append(listOpcodeWorkloads(), listPrecompileWorkloads(t)...)
	for version, expected := range map[uint32]string{
		2: releasedDigest,
		3: releasedDigest,
		4: "b8b5c5dde92422456e73a9f676db20361e21539511bc8da1f79d6c3a1e753ca6",
		5: "08bddf769fe9ee00644d215ad0263414ac5f9a97069d69075edb70bf7331e13c",
	} {
		h, digest := newSurveyHarness(t, version, workloads), sha256.New()
		for index, w := range workloads {
			gasLimit := loopReserveGas + 40*uint64(len(w.input))
			block := h.ExecuteBlock(nil, signCall(h, 0, getWorkloadAddress(index), gasLimit, w.input))
			fmt.Fprintln(digest, w.name, block.Works[0], block.Receipts[0].Status)
		}
		require.Equal(t, expected, common.Bytes2Hex(digest.Sum(nil)), "rules version %d", version)
	}
}

// A workload that fails early would make the survey time nothing.
func TestTierWorkloadsUseTheirGas(t *testing.T) {
	t.Parallel()
	const gasLimit = 1_500_000
	workloads := listTierWorkloads()
	h := newSurveyHarness(t, protocol.CurrentRulesVersion, workloads)
	for index, w := range workloads {
		receipt := h.ExecuteBlock(nil, signCall(h, 0, getWorkloadAddress(index), gasLimit, w.input)).Receipts[0]
		require.Equal(t, types.ReceiptStatusSuccessful, receipt.Status, w.name)
		require.Greater(t, receipt.GasUsed, uint64(gasLimit-2*loopReserveGas), w.name)
		require.Less(t, receipt.GasUsed, uint64(gasLimit*15/16), "%s has a frame that used all its gas", w.name)
	}
}

func TestOpcodeCostsItsRateUnlessItsFrameHalts(t *testing.T) {
	t.Parallel()
	const repeatCount = 100
	// measureWork returns the work of a transaction whose inner frame gets a fixed amount of gas.
	measureWork := func(step *program.Program, lastOpcode vm.OpCode) int64 {
		helperCode := program.New().Op(vm.PUSH0, vm.PUSH0).Append(bytes.Repeat(step.Bytes(), repeatCount)).Op(lastOpcode)
		h := newHarness(t, workload{code: program.New().StaticCall(uint256.NewInt(10_000), helper, 0, 0, 0, 0).Bytes(), helperCode: helperCode.Bytes()}, 1)
		return h.ExecuteBlock(nil, signCall(h, 0, target, loopReserveGas, nil)).Works[0].Total
	}
	// These rates are in hundredths, so they are also the work of repeatCount opcodes.
	const stackRate, additionRate, productRate, productGas = 120, 140, 1800, 800
	addition, product := program.New().Op(vm.PUSH0, vm.ADD), program.New().Op(vm.PUSH0, vm.PUSH0, vm.MULMOD)
	for _, lastOpcode := range []vm.OpCode{vm.STOP, vm.REVERT} {
		emptyWork := measureWork(program.New(), lastOpcode)
		require.EqualValues(t, stackRate+additionRate, measureWork(addition, lastOpcode)-emptyWork, lastOpcode)
		require.EqualValues(t, 2*stackRate+productRate, measureWork(product, lastOpcode)-emptyWork, lastOpcode)
	}
	haltedWork := measureWork(program.New(), vm.INVALID)
	require.Equal(t, haltedWork, measureWork(addition, vm.INVALID))
	require.EqualValues(t, productRate-productGas, measureWork(product, vm.INVALID)-haltedWork)
}

func TestColdAccountsBeyondTheDiscountCostMore(t *testing.T) {
	t.Parallel()
	measureWork := func(accountCount int64) int64 {
		code := program.New()
		for index := range accountCount {
			code.Push(common.Address{0xee, byte(index)}).Op(vm.BALANCE).Op(slices.Repeat([]vm.OpCode{vm.DUP1}, 9)...) // 10 discounts sum to whole units
		}
		h := newHarness(t, workload{code: code.Bytes()}, 1)
		return h.ExecuteBlock(nil, signCall(h, 0, target, loopReserveGas, nil)).Works[0].Total
	}
	rates := protocol.GetCurrentRules().Rates
	below, at, above := measureWork(rates.DiscountedAccounts-1), measureWork(rates.DiscountedAccounts), measureWork(rates.DiscountedAccounts+1)
	require.Equal(t, at-below+rates.ExcessColdAccount, above-at)
}

func TestEstimateCoversTheCodeOfADelegatedSender(t *testing.T) {
	t.Parallel()
	code := program.New().Mstore(newBLSMultiplicationLoop(t).input, 0)
	code.StaticCall(nil, getPrecompileAddress(t, "BLS12_G1MSM"), 0, len(newBLSMultiplicationLoop(t).input), 0, 0)
	h := newHarness(t, workload{code: code.Append(make([]byte, protocol.GetCurrentRules().Rates.FreeCodeBytes)).Bytes()}, 1)
	sender := h.Accounts[0]
	h.DelegateAccount(sender, helper)
	estimate, err := h.GetHeadState().EstimateGas(t.Context(), ethereum.CallMsg{From: sender.Address, To: &target, Value: common.Big1})
	require.NoError(t, err)
	require.Equal(t, types.ReceiptStatusSuccessful, executePaidCall(t, h, &target, estimate, nil).Status)
}

func TestTransactionWithLessWorkThanGasSucceedsInAnyOrderOfOperations(t *testing.T) {
	t.Parallel()
	type loop struct {
		iterationCount int
		body           []byte
	}
	executeLoops := func(loops ...loop) (status uint64) {
		code := program.New()
		for _, next := range loops {
			_, start := code.Push(next.iterationCount).Jumpdest()
			code.Append(next.body).Push(1).Op(vm.SWAP1, vm.SUB, vm.DUP1).Push(start).Op(vm.JUMPI, vm.POP)
		}
		h := newSurveyHarness(t, undiscountedVersion, []workload{{code: code.Bytes()}})
		return executePaidCall(t, h, new(getWorkloadAddress(0)), params.MaxTxGas, nil).Status
	}
	hashes := loop{51_000, bytes.Repeat(program.New().Op(vm.PUSH0, vm.PUSH0, vm.KECCAK256, vm.POP).Bytes(), 4)}
	stores := loop{300, program.New().Op(vm.DUP1, vm.DUP1, vm.SSTORE).Bytes()}
	require.Equal(t, types.ReceiptStatusSuccessful, executeLoops(stores, hashes))
	require.Equal(t, types.ReceiptStatusSuccessful, executeLoops(hashes, stores), "status with the hashes first")
	require.Equal(t, types.ReceiptStatusFailed, executeLoops(hashes), "status with a final surcharge above the maximum")
}
