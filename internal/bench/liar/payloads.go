package liar

import (
	"math"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/internal/execution"
	"github.com/pinchain/pinchain/internal/protocol"
)

// installCensorship omits every transaction.
func installCensorship(l *liar, told *counter) {
	l.proposer.addValidEdit(func(p *proposal) {
		if len(p.Transactions) > 0 {
			p.Transactions = nil
			told.countLie()
		}
	})
}

// installJunkPayloads fills each payload to a limit with transactions that execution must leave
// out: those of the parent again, then ones with random signatures.
func installJunkPayloads(l *liar, told *counter) {
	l.proposer.addValidEdit(func(p *proposal) {
		p.Transactions = append(p.Transactions, p.parent.Transactions...)
		limits := l.network.Limits
		var count, byteCount, gas uint64
		for ; count < limits.TransactionCount; count++ {
			if count == uint64(len(p.Transactions)) {
				p.Transactions = append(p.Transactions, l.buildJunkTransaction())
			}
			gasLimit, _ := execution.ReadGasLimit(p.Transactions[count]) // Each has passed this check before.
			byteCount, gas = byteCount+uint64(len(p.Transactions[count])), gas+gasLimit
			if byteCount > limits.TransactionBytes || gas > limits.Gas {
				break
			}
		}
		p.Transactions = p.Transactions[:count]
		told.countLie()
	})
}

// installInvalidPayloads breaks one validity rule in each payload.
func installInvalidPayloads(l *liar, told *counter) {
	edits := []func(*proposal){
		func(p *proposal) { p.RulesVersion++ },
		func(p *proposal) { p.encoding = slices.Concat(p.Seal().Encoding, []byte{0}) },
		func(p *proposal) { p.Transactions = [][]byte{[]byte("not a transaction")} },
		func(p *proposal) { p.Timestamp = p.parent.Timestamp },
		func(p *proposal) { p.Timestamp = math.MaxUint64 },
		func(p *proposal) { p.ParentHash = drawHash() },
		func(p *proposal) { p.Epoch++ },
	}
	l.proposer.addExclusiveEdit(func(p *proposal) {
		edits[told.selectVariant(uint64(len(edits)))](p)
		told.countLie()
	})
}

// buildJunkTransaction returns a transfer whose signature either is invalid or recovers an unfunded sender.
func (l *liar) buildJunkTransaction() []byte {
	random := drawHash()
	transaction := &types.DynamicFeeTx{
		ChainID: new(big.Int).SetUint64(l.network.ChainID), Gas: params.TxGas, GasFeeCap: big.NewInt(params.Ether), To: new(common.Address),
		R: new(big.Int).SetBytes(random[:]), S: new(big.Int).SetBytes(random[1:]),
	}
	return append([]byte{types.DynamicFeeTxType}, protocol.MustEncodeRLP(transaction)...)
}
