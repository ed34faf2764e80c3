package loanmodel

import (
	"math/big"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/testtools/bench/check/chainmodel"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

func FuzzDecodeCall(f *testing.F) {
	sender := common.Address{4}
	book := &record.LoanBook{
		Lend: common.Address{1}, Token: common.Address{2}, Probe: common.Address{3}, Price: big.NewInt(1), PoolBalance: big.NewInt(1),
		Accounts: []record.Account{{Address: sender, TokenBalance: 9, HasApproved: true, Principal: 5}},
	}
	for contract, functions := range map[common.Address]functionTable{book.Lend: lendFunctions, book.Token: tokenFunctions, book.Probe: probeFunctions} {
		for selector := range functions {
			f.Add(contract[0], append(selector[:], make([]byte, 6*wordBytes)...))
			f.Add(contract[0], append(selector[:], common.MaxHash[:]...))
		}
	}
	f.Fuzz(func(t *testing.T, addressByte byte, input []byte) {
		if call, _ := DecodeCall(book, types.NewTx(&types.LegacyTx{To: &common.Address{addressByte}, Data: input})); call != nil {
			outcome := New(book, 1, 0, &chainmodel.Model{}).Execute(sender, call)
			takesList := strings.Contains(call.Signature, "[]") || strings.HasPrefix(call.Signature, "announcePayments(")
			if outcome.Revert != nil || !takesList {
				require.Equal(t, outcome.Revert == nil, len(outcome.Logs) > 0)
			}
		}
	})
}
