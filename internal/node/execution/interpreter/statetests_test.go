package interpreter_test

import (
	"encoding/json"
	"io/fs"
	"math/big"
	"os"
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
)

const stateTestsVariable = "PINCHAIN_STATE_TESTS"

// stateTest has the inputs of one of Ethereum's GeneralStateTests. Their results are those of earlier forks.
type stateTest struct {
	Env struct {
		CurrentCoinbase                                  common.Address
		CurrentRandom                                    common.Hash
		CurrentBaseFee                                   *math.HexOrDecimal256
		CurrentGasLimit, CurrentNumber, CurrentTimestamp math.HexOrDecimal64
	}
	Pre  types.GenesisAlloc
	Post struct {
		Prague []struct{ TxBytes hexutil.Bytes }
	}
}

// listCases returns each transaction under each rules version. One above the cap on the gas limit runs with that cap, and as an
// unmetered simulation with its own limit, which can reach the limit on the call depth.
func (s *stateTest) listCases() (cases []*testCase, transactionCount int) {
	header := &types.Header{
		Coinbase: s.Env.CurrentCoinbase, MixDigest: s.Env.CurrentRandom, BaseFee: (*big.Int)(s.Env.CurrentBaseFee), Difficulty: new(big.Int),
		GasLimit: uint64(s.Env.CurrentGasLimit), Number: new(big.Int).SetUint64(uint64(s.Env.CurrentNumber)), Time: uint64(s.Env.CurrentTimestamp),
	}
	for _, variant := range s.Post.Prague {
		transaction := new(types.Transaction)
		if transaction.UnmarshalBinary(variant.TxBytes) != nil {
			continue
		}
		message, err := core.TransactionToMessage(transaction, types.LatestSigner(params.MergedTestChainConfig), header.BaseFee)
		if err != nil {
			continue
		}
		transactionCount++
		message.BlobHashes, message.BlobGasFeeCap = nil, nil // Pinchain has no blobs.
		if message.GasLimit > params.MaxTxGas {
			cases = append(cases, &testCase{s.Pre, header, *message, protocol.GenesisRulesVersion, true})
			message.GasLimit = params.MaxTxGas
		}
		for index := range protocol.GetMaxRulesVersion() {
			cases = append(cases, &testCase{s.Pre, header, *message, index + 1, false})
		}
	}
	return cases, transactionCount
}

func TestEthereumStateTestsMatchGoEthereum(t *testing.T) {
	t.Parallel()
	directory := os.Getenv(stateTestsVariable)
	if directory == "" {
		t.Skipf("set %s to the GeneralStateTests directory of ethereum/tests", stateTestsVariable)
	}
	h, fileCount := newHarness(t), 0
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".json" {
			return err
		}
		fileCount++
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			var testByName map[string]*stateTest
			require.NoError(t, json.Unmarshal(content, &testByName))
			for _, test := range testByName {
				cases, transactionCount := test.listCases()
				for _, c := range cases {
					h.requireEqualRuns(t, c)
				}
				t.Logf("%d of %d transactions decoded, %d cases", transactionCount, len(test.Post.Prague), len(cases))
			}
		})
		return nil
	}))
	require.NotZero(t, fileCount, "%s has no JSON file", directory)
}
