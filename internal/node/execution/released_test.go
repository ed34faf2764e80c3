package execution_test

import (
	"bytes"
	"fmt"
	"math/big"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/protocol"
)

// releasedChain executes a fixed workload under one rules version, and records the hash of each block.
type releasedChain struct {
	*executiontest.Harness
	version uint32
	lines   []string
}

// signCall uses the account's nonce in the head's state, so a block may have one call of each account.
func (c *releasedChain) signCall(t *testing.T, accountIndex int, recipient *common.Address, gasLimit uint64, data []byte) []byte {
	account := c.Accounts[accountIndex]
	nonce, err := c.GetHeadState().GetNonce(account.Address)
	require.NoError(t, err)
	return c.SignTransaction(account, &types.DynamicFeeTx{
		Nonce: nonce, Gas: gasLimit, GasFeeCap: big.NewInt(1000 * params.GWei), To: recipient, Data: data, Value: big.NewInt(int64(accountIndex % 2)),
	})
}

func (c *releasedChain) executeBlock(name string, elapsed protocol.Timestamp, pin *bitcointest.Block, transactions ...[]byte) {
	parent := c.GetHeadPayload()
	payload := c.NewPayload(parent, pin, transactions...)
	payload.RulesVersion, payload.Timestamp = c.version, parent.Timestamp+elapsed
	payload.IsSaturated = c.version >= protocol.MinWindowRulesVersion && payload.Height%2 == 0
	c.lines = append(c.lines, fmt.Sprintf("version %d, %s: %s", c.version, name, c.ExecutePayload(payload.Seal()).Hash()))
}

// executeWorkload has a block for each behavior in which the versions differ. The packages system and meter test two more: the archive
// of hashes, which needs 8,191 blocks, and the limit of the surcharge.
func (c *releasedChain) executeWorkload(t *testing.T) {
	const hour = 3_600_000
	runCode := func(accountIndex int, gasLimit uint64, code *program.Program) []byte {
		return c.signCall(t, accountIndex, nil, gasLimit, code.Bytes())
	}
	repeatCode := func(count int, appendCode func(code *program.Program, index int)) *program.Program {
		code := program.New()
		for index := range count {
			appendCode(code, index)
		}
		return code
	}
	tip := c.External.Genesis
	for index := range 3 {
		tip = c.External.MineEmptyBlocks(tip, 8)
		c.executeBlock(fmt.Sprint("pin after stall ", index), 5*hour, tip)
	}
	tip = c.External.MineCustomBlock(tip, func(block *wire.MsgBlock) {
		block.Header.Timestamp = time.UnixMilli(int64(c.GetHeadPayload().Timestamp))
	})
	c.executeBlock("pin with one recent header", 1000, tip)
	var queries [][]byte
	for index, query := range [][]byte{binding.PackGetSpentWindow(), binding.PackGetPinCaughtUpAt(3600), binding.PackGetBalance(common.Hash{1}, 1), packCoinbaseQuery(tip)} {
		queries = append(queries, c.signCall(t, 2*index, &queryLogger, 500_000, query), c.signCall(t, 2*index+1, new(system.Address), 500_000, query))
	}
	c.executeBlock("queries with and without value", 1000, nil, queries...)

	c.executeBlock("hashes", 1000, nil, runCode(0, 1_000_000, repeatCode(200, func(code *program.Program, index int) { code.Push(index).Op(vm.PUSH0, vm.KECCAK256, vm.POP) })))
	c.executeBlock("call data", 1000, nil, c.signCall(t, 0, &topicLogger, 1_000_000, bytes.Repeat([]byte{1}, 20_000)))
	c.executeBlock("cold slots", 1000, nil, runCode(0, 2_000_000, repeatCode(200, func(code *program.Program, index int) { code.Push(index).Op(vm.SLOAD, vm.POP) })))
	c.executeBlock("cold accounts", 1000, nil, runCode(0, 2_000_000, repeatCode(200, func(code *program.Program, index int) { code.Push(1000+index).Op(vm.BALANCE, vm.POP) })))
	// The multiplications have more work than gas, and the stores have less.
	surcharged := repeatCode(120, func(code *program.Program, _ int) { code.StaticCall(nil, 0x0c, 0, 160, 0, 0).Op(vm.POP) })
	for index := range 150 {
		surcharged.Sstore(index, 1)
	}
	c.executeBlock("precompiles and stores", 1000, nil, runCode(0, 16_000_000, surcharged))

	signForAll := func(recipient common.Address, gasLimit uint64) (transactions [][]byte) {
		for index := range c.Accounts {
			transactions = append(transactions, c.signCall(t, index, &recipient, gasLimit, nil))
		}
		return transactions
	}
	c.executeBlock("conflicts with high gas limits", 1000, nil, signForAll(counter, 10_000_000)...)
	var payments [][]byte
	for index := range 8 {
		payments = append(payments, c.signCall(t, 2*index+1, &c.Accounts[(2*index+3)%16].Address, 10_000_000, nil))
	}
	c.executeBlock("dependent payments beside code", 1000, nil, append(payments, c.signCall(t, 0, &infiniteLoop, 2_000_000, nil), c.signCall(t, 2, &infiniteLoop, 2_000_000, nil))...)
	for index, elapsed := range []protocol.Timestamp{100, 100, 100, 10_000, 100} {
		c.executeBlock(fmt.Sprint("costly block ", index), elapsed, nil, signForAll(infiniteLoop, 2_000_000)...)
	}
	for index := range 4 {
		c.executeBlock(fmt.Sprint("busy block with room ", index), 100, nil, signForAll(infiniteLoop, 1_000_000)[:12]...)
	}
	invalid := c.signCall(t, 1, &counter, 1000, nil)
	c.executeBlock("many skipped entries", 1000, nil, append(slices.Repeat([][]byte{invalid}, 1100), c.signCall(t, 0, &counter, 100_000, nil))...)
	c.executeBlock("empty block", 1000, nil)
}

// Stored blocks must replay unchanged. The file has the hashes that this test computed in the source of release 0.2.0.
// After a change of the workload or of the test genesis, compute them there again, and never with the current code.
func TestReleasedRulesGiveTheBlocksOfTheRelease(t *testing.T) {
	t.Parallel()
	var actual []string
	for version := uint32(1); version <= 4; version++ {
		chain := releasedChain{version: version, Harness: executiontest.NewHarness(t, addContracts, func(genesis *protocol.Genesis) {
			genesis.InitialRulesVersion = max(version, protocol.RulesVersion)
		})}
		chain.executeWorkload(t)
		actual = append(actual, chain.lines...)
	}
	expected, err := os.ReadFile("testdata/released-blocks.txt")
	require.NoError(t, err)
	require.Equal(t, string(expected), strings.Join(actual, "\n")+"\n")
}
