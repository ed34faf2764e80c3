package liar

import (
	"crypto/rand"
	"math"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// paddingEntryCount entries of the default byte limit are each below the size limit of a transaction.
	paddingEntryCount = 64
	// maxJunkFieldBytes bounds the size of a junk transaction without its data.
	maxJunkFieldBytes = 128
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

// installStaleAcknowledgements never raises the acknowledged height, which closes the window.
func installStaleAcknowledgements(l *liar, told *counter) {
	l.proposer.addValidEdit(func(p *proposal) {
		if p.Acknowledgement != nil {
			p.AcknowledgedHeight, p.Acknowledgement = p.parent.NewChild(p.Timestamp).AcknowledgedHeight, nil
			told.countLie()
		}
	})
}

// installCensoredSender omits the first transaction that it could propose in a term, and so blocks the later nonces of that sender.
func installCensoredSender(l *liar, told *counter) {
	var censored termTarget[string]
	l.proposer.addValidEdit(func(p *proposal) {
		if len(p.Transactions) == 0 {
			return
		}
		target := censored.selectTarget(l, string(p.Transactions[0]))
		if index := slices.IndexFunc(p.Transactions, func(raw []byte) bool { return string(raw) == target }); index >= 0 {
			p.Transactions = slices.Delete(p.Transactions, index, index+1)
			told.countLie()
		}
	})
}

// installJunkPayloads appends transactions that execution must leave out: those of the parent again,
// then ones with random signatures up to the limit on their count.
func installJunkPayloads(l *liar, told *counter) {
	l.proposer.addValidEdit(func(p *proposal) {
		p.Transactions = append(p.Transactions, p.parent.Transactions...)
		for uint64(len(p.Transactions)) < l.network.Limits.TransactionCount {
			p.Transactions = append(p.Transactions, l.buildJunkTransaction(0))
		}
		told.countLie()
	})
}

// installLeadingJunk puts so much junk before the transactions that the payload reaches its limits on count and bytes.
func installLeadingJunk(l *liar, told *counter) {
	l.proposer.addValidEdit(func(p *proposal) {
		p.Transactions = append(l.buildPadding(p, int(l.network.Limits.TransactionCount)-len(p.Transactions)), p.Transactions...)
		told.countLie()
	})
}

// installPaddedPayloads appends junk up to the byte limit, in entries so few that they use hardly any sender recovery.
func installPaddedPayloads(l *liar, told *counter) {
	l.proposer.addValidEdit(func(p *proposal) {
		p.Transactions = append(p.Transactions, l.buildPadding(p, paddingEntryCount)...)
		told.countLie()
	})
}

// buildPadding divides the bytes that p has left among entryCount junk transactions.
func (l *liar) buildPadding(p *proposal, entryCount int) (padding [][]byte) {
	remainingBytes := int(l.network.Limits.TransactionBytes)
	for _, raw := range p.Transactions {
		remainingBytes -= len(raw)
	}
	for entryCount = min(entryCount, remainingBytes/maxJunkFieldBytes); entryCount > 0; entryCount-- {
		junk := l.buildJunkTransaction(remainingBytes/entryCount - maxJunkFieldBytes)
		padding, remainingBytes = append(padding, junk), remainingBytes-len(junk)
	}
	return padding
}

// truncateTransactions drops the transactions that exceed the limits.
func (p *proposal) truncateTransactions() {
	var byteCount uint64
	for index, raw := range p.Transactions {
		if byteCount += uint64(len(raw)); byteCount > p.limits.TransactionBytes || uint64(index) == p.limits.TransactionCount {
			p.Transactions = p.Transactions[:index]
			return
		}
	}
}

// installInvalidPayloads breaks one validity rule in each term, because the voters judge only its first
// payload. The members of a group start with different rules.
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
	selectVariant := l.newTermSelector(told, len(edits))
	l.proposer.addExclusiveEdit(func(p *proposal) { edits[selectVariant()](p) })
}

// newTermSelector returns a function for one edit. In each term it counts one lie, and returns the next of variantCount variants.
func (l *liar) newTermSelector(told *counter, variantCount int) func() int {
	var lastTerm uint64
	return func() int {
		if term := l.engine.GetLeadership().Term; term != lastTerm {
			lastTerm = term
			told.countLie()
		}
		return (int(l.signer.Index()) + int(told.toldCount.Load())) % variantCount
	}
}

// buildJunkTransaction returns a transfer whose signature either is invalid or recovers an unfunded sender.
func (l *liar) buildJunkTransaction(dataBytes int) []byte {
	random, data := drawHash(), make([]byte, dataBytes)
	rand.Read(data) // Storage cannot compress it.
	transaction := &types.DynamicFeeTx{
		ChainID: new(big.Int).SetUint64(l.network.ChainID), Gas: params.TxGas + uint64(dataBytes)*params.TxTokenPerNonZeroByte*params.TxCostFloorPerToken,
		GasFeeCap: big.NewInt(params.Ether), To: new(common.Address), Data: data,
		R: new(big.Int).SetBytes(random[:]), S: new(big.Int).SetBytes(random[1:]),
	}
	return append([]byte{types.DynamicFeeTxType}, protocol.MustEncodeRLP(transaction)...)
}
