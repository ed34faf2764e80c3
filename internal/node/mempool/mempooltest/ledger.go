// Package mempooltest models execution for tests of many pools in one goroutine. A transaction has no
// signature and runs no code: it uses a nonce and a given amount of work, under the real budget rule.
package mempooltest

import (
	"cmp"
	"math/big"
	"sort"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// BaseFee is that of the genesis block, in wei, and of every block unless Ledger.HasFeeMarket.
const BaseFee = params.GWei

// A funded sender always has 2^balanceBits wei.
const balanceBits = 128

// Transaction describes a transaction. FeeCap and GasLimit have sufficient defaults.
type Transaction struct {
	Sender, Callee, Nonce uint64
	Tip, FeeCap           int64
	GasLimit              uint64
	DataBytes             int
	Work                  protocol.Work
	// TimePercent is the CPU time of each unit of Work, relative to the usual one. Zero means 100.
	TimePercent int64
	// ValuePercent is the share of the balance that the sender transfers to itself.
	ValuePercent uint64
}

// GetAddress returns the address of Transaction.Sender or Transaction.Callee.
func GetAddress(index uint64) common.Address {
	return common.BigToAddress(new(big.Int).SetUint64(index + 1<<32))
}

type nonceUpdate struct {
	height protocol.Height
	nonce  uint64
}

type derivedBlock struct {
	*execution.Block
	parent  *derivedBlock
	nonces  map[common.Address]uint64
	gasUsed uint64
	baseFee int64
	// load is the result of MeasureLoad.
	load protocol.Work
}

// Ledger derives each block once for all nodes.
type Ledger struct {
	// IsUnfunded marks the senders whose balance is zero. All others can afford anything.
	IsUnfunded map[common.Address]bool
	// Rules decide the budget, and with HasFeeMarket also the base fee. Both may change until the first block is derived.
	Rules        *protocol.Rules
	HasFeeMarket bool
	// ExecuteEntries, unless nil, replaces the rule that a block executes the two lists of its payload. It is called once
	// for each payload, after its call for the parent.
	ExecuteEntries func(*BlockBuilder)

	network      *protocol.Network
	signer       types.Signer
	transactions map[string]*execution.Transaction
	specs        map[*execution.Transaction]Transaction
	// blocks is keyed by payload hash.
	blocks map[common.Hash]*derivedBlock
	// finalized is indexed by height, and nonceUpdates covers its blocks.
	finalized    []*derivedBlock
	nonceUpdates map[common.Address][]nonceUpdate
	locations    map[common.Hash]execution.TransactionLocation
}

// NewLedger returns a ledger at the genesis of network.
func NewLedger(network *protocol.Network) *Ledger {
	l := &Ledger{
		IsUnfunded: make(map[common.Address]bool), network: network, Rules: network.GetCapacity(0).Rules, signer: types.LatestSigner(execution.NewChainConfig(network)),
		transactions: make(map[string]*execution.Transaction), specs: make(map[*execution.Transaction]Transaction),
		nonceUpdates: make(map[common.Address][]nonceUpdate), locations: make(map[common.Hash]execution.TransactionLocation),
	}
	payload := network.GenesisPayload()
	genesis := &derivedBlock{Block: &execution.Block{Payload: payload.PayloadHeader}, baseFee: BaseFee}
	l.sealBlock(genesis, payload, protocol.WorkReport{}, nil)
	l.blocks, l.finalized = map[common.Hash]*derivedBlock{payload.Hash: genesis}, []*derivedBlock{genesis}
	return l
}

// fixedSenderSigner fills the sender cache of a transaction.
type fixedSenderSigner struct {
	types.Signer
	sender common.Address
}

func (s fixedSenderSigner) Sender(*types.Transaction) (common.Address, error) { return s.sender, nil }

// NewTransaction returns the encoding of a transaction that differs from all earlier ones.
func (l *Ledger) NewTransaction(spec Transaction) []byte {
	transaction := &execution.Transaction{Sender: GetAddress(spec.Sender), Transaction: types.NewTx(&types.DynamicFeeTx{
		ChainID: l.signer.ChainID(), Nonce: spec.Nonce, To: new(GetAddress(spec.Callee)), Gas: cmp.Or(spec.GasLimit, 500_000), Data: make([]byte, spec.DataBytes),
		GasTipCap: big.NewInt(spec.Tip), GasFeeCap: big.NewInt(cmp.Or(spec.FeeCap, params.Ether)), R: big.NewInt(int64(len(l.transactions))),
		Value: new(big.Int).Lsh(new(big.Int).SetUint64(spec.ValuePercent<<32/100), balanceBits-32),
	})}
	// Neither call fails for a transaction of this type.
	_, _ = types.Sender(fixedSenderSigner{l.signer, transaction.Sender}, transaction.Transaction)
	transaction.Raw, _ = transaction.MarshalBinary()
	l.transactions[string(transaction.Raw)], l.specs[transaction] = transaction, spec
	return transaction.Raw
}

// DecodeTransaction accepts only the results of NewTransaction.
func (l *Ledger) DecodeTransaction(raw []byte) (*execution.Transaction, error) {
	if transaction := l.transactions[string(raw)]; transaction != nil {
		return transaction, nil
	}
	return nil, errkind.ErrInvalid
}

// DecodeReceived implements mempool.Environment, likewise.
func (l *Ledger) DecodeReceived(encodings [][]byte, _ []byte) (transactions []*execution.Transaction) {
	for _, raw := range encodings {
		transactions = append(transactions, l.transactions[string(raw)])
	}
	return transactions
}

// DeriveBlock returns the block of payload, or nil if that of its parent has not been derived.
func (l *Ledger) DeriveBlock(payload *protocol.SealedPayload) *execution.Block {
	if l.blocks[payload.Hash] == nil {
		parent := l.blocks[payload.ParentHash]
		if parent == nil {
			return nil
		}
		l.blocks[payload.Hash] = l.applyPayload(parent, payload)
	}
	return l.blocks[payload.Hash].Block
}

// MeasureLoad returns the work of the block of payload with its skipped entries, weighted by Transaction.TimePercent.
// It is zero if the block of the parent has not been derived.
func (l *Ledger) MeasureLoad(payload *protocol.SealedPayload) protocol.Work {
	if l.DeriveBlock(payload) == nil {
		return protocol.Work{}
	}
	return l.blocks[payload.Hash].load
}

func (l *Ledger) applyPayload(parent *derivedBlock, payload *protocol.SealedPayload) *derivedBlock {
	block := &derivedBlock{Block: &execution.Block{Payload: payload.PayloadHeader}, parent: parent, nonces: make(map[common.Address]uint64)}
	block.Payload.RulesVersion, block.baseFee = l.Rules.Version, BaseFee
	capacity := protocol.NewCapacity(l.Rules, l.network.Epochs.GetByHeight(payload.Height).Limits, 0)
	if l.HasFeeMarket {
		block.baseFee = execution.ComputeNextBaseFee(capacity, parent.ExtractHeader()).Int64()
	}
	meter := capacity.BeginPayload(parent.GetBalance(), &payload.Payload)
	builder := &BlockBuilder{Payload: payload, Meter: meter, BaseFee: block.baseFee, ledger: l, block: block}
	if l.ExecuteEntries != nil {
		l.ExecuteEntries(builder)
	} else {
		builder.executeLists()
	}
	balance := meter.BuildBalance()
	block.Window, block.TipLead, block.Surplus = balance.Window, balance.TipLead, balance.Surplus
	l.sealBlock(block, payload, meter.BuildReport(), builder.included)
	return block
}

func (l *Ledger) checkTransaction(block *derivedBlock, transaction *execution.Transaction) (isDeferred bool, err error) {
	if transaction == nil {
		return false, errkind.ErrInvalid
	}
	switch nonce := l.getNonce(block, transaction.Sender); {
	case transaction.Nonce() < nonce:
		return false, core.ErrNonceTooLow
	case transaction.Nonce() > nonce:
		return true, core.ErrNonceTooHigh
	case transaction.GasFeeCap().Int64() < block.baseFee:
		return true, core.ErrFeeCapTooLow
	case l.IsUnfunded[transaction.Sender]:
		return false, core.ErrInsufficientFunds
	case block.gasUsed+transaction.Gas() > l.network.Limits.Gas:
		return true, core.ErrGasLimitReached
	}
	return false, nil
}

func (l *Ledger) sealBlock(block *derivedBlock, payload *protocol.SealedPayload, report protocol.WorkReport, included []*types.Transaction) {
	block.Block.Block = types.NewBlockWithHeader(&types.Header{
		Number: new(big.Int).SetUint64(uint64(payload.Height)), Time: payload.Timestamp.Seconds(), MixDigest: payload.Hash, Difficulty: new(big.Int),
		GasLimit: l.network.Limits.Gas, GasUsed: block.gasUsed, BaseFee: big.NewInt(block.baseFee), RequestsHash: new(report.Encode()),
	}).WithBody(types.Body{Transactions: included})
}

func (l *Ledger) isFinalized(block *derivedBlock) bool {
	return int(block.Height()) < len(l.finalized) && l.finalized[block.Height()] == block
}

func (l *Ledger) getNonce(block *derivedBlock, address common.Address) uint64 {
	for ; !l.isFinalized(block); block = block.parent {
		if nonce, isUpdated := block.nonces[address]; isUpdated {
			return nonce
		}
	}
	updates := l.nonceUpdates[address]
	if count := sort.Search(len(updates), func(index int) bool { return updates[index].height > block.Height() }); count > 0 {
		return updates[count-1].nonce
	}
	return 0
}

func (l *Ledger) finalizeBlock(block *derivedBlock) {
	if int(block.Height()) != len(l.finalized) {
		return
	}
	l.finalized = append(l.finalized, block)
	for address, nonce := range block.nonces {
		l.nonceUpdates[address] = append(l.nonceUpdates[address], nonceUpdate{block.Height(), nonce})
	}
	for index, transaction := range block.Transactions() {
		l.locations[transaction.Hash()] = execution.TransactionLocation{Height: block.Height(), Index: uint(index)}
	}
}
