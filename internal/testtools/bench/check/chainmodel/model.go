package chainmodel

import (
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client/pinapi"
)

// txidPrefixBytes is the part of a txid that an output ID contains.
const txidPrefixBytes = 28

// Status has the values of IExternalChain.Status.
type Status uint8

// The statuses of an output.
const (
	StatusAbsent Status = iota
	StatusUnspent
	StatusRecentlySpent
	StatusUnspendable
)

// Answer is the state of an output at a pin. It is zero for an absent output.
type Answer struct {
	Status                             Status
	IsCoinbase                         bool
	Height, Confirmations, SpentHeight uint32
	Value                              uint64
	ScriptHash                         common.Hash
}

type transaction struct {
	// txidSuffix has the bytes of the txid that an output ID omits.
	txidSuffix [4]byte
	// blocks has the blocks that contain the transaction, on all branches.
	blocks []*Block
	// outputs has the outputs that pass the filter, by ascending vout.
	outputs []Output
}

// Output is the history of an output on all branches. A nil *Output is absent at every pin.
type Output struct {
	transaction *transaction
	// firstCreator is transaction.blocks[0], so that a query of an output that no reorg has moved has one cache miss.
	firstCreator  *Block
	spends        []spend
	vout          uint32
	isCoinbase    bool
	isUnspendable bool
	value         uint64
	scriptHash    common.Hash
}

// GetOutpoint returns the outpoint of o, whose output ID is id.
func (o *Output) GetOutpoint(id common.Hash) pinapi.Outpoint {
	copy(id[txidPrefixBytes:], o.transaction.txidSuffix[:])
	return pinapi.Outpoint{Txid: id, Vout: o.vout}
}

// Model answers queries at the pin that SetPin selected.
type Model struct {
	spentWindow  uint32
	transactions map[common.Hash]*transaction
	// outputsByScript has the outputs of the scripts in the filter, in the order of IterateUnspentOutputs.
	outputsByScript map[common.Hash][]ScriptOutput
	// chain has the pin and its ancestors, by height.
	chain []*Block
}

// SetPin selects pin, which must be one of the pins of Load or an ancestor.
func (m *Model) SetPin(pin *Block) {
	length := int(pin.Height) + 1
	keptLength := min(length, len(m.chain))
	m.chain = append(m.chain[:keptLength], make([]*Block, length-keptLength)...)
	for block := pin; block != nil && m.chain[block.Height] != block; block = block.Parent {
		m.chain[block.Height] = block
	}
}

// GetPinnedHash returns the hash of the pin's ancestor at height.
func (m *Model) GetPinnedHash(height uint32) common.Hash { return m.chain[height].Hash }

// IsPinned reports whether the pin or its ancestor at height has hash.
func (m *Model) IsPinned(height uint32, hash common.Hash) bool {
	return int(height) < len(m.chain) && m.chain[height].Hash == hash
}

// GetPinHeight returns the height of the pin.
func (m *Model) GetPinHeight() uint32 { return uint32(len(m.chain) - 1) }

// HasHeaderBefore reports whether one of the last blockCount blocks up to the pin has a HeaderTime below limit.
func (m *Model) HasHeaderBefore(blockCount int, limit uint64) bool {
	return slices.ContainsFunc(m.chain[max(0, len(m.chain)-blockCount):], func(block *Block) bool { return block.HeaderTime < limit })
}

// FindOutput returns the output at outpoint, or nil if no loaded block creates it.
func (m *Model) FindOutput(outpoint pinapi.Outpoint) *Output {
	known := m.transactions[outpoint.Txid]
	if known == nil {
		return nil
	}
	index, found := sort.Find(len(known.outputs), func(index int) int { return int(outpoint.Vout) - int(known.outputs[index].vout) })
	if !found {
		return nil
	}
	return &known.outputs[index]
}

// GetAnswer returns the state of output at the pin.
func (m *Model) GetAnswer(output *Output) Answer {
	if output == nil {
		return Answer{}
	}
	creator := output.firstCreator
	if !m.hasAncestor(creator) {
		creator = m.findPinnedBlock(output.transaction.blocks)
	}
	if creator == nil {
		return Answer{}
	}
	pinHeight := m.GetPinHeight()
	answer := Answer{
		Status: StatusUnspent, IsCoinbase: output.isCoinbase, Height: creator.Height,
		Confirmations: pinHeight - creator.Height + 1, Value: output.value, ScriptHash: output.scriptHash,
	}
	var windowStart uint32
	switch spender := m.findPinnedSpend(output); {
	case output.isUnspendable:
		answer.Status, windowStart = StatusUnspendable, creator.Height
	case spender != nil:
		answer.Status, answer.SpentHeight, windowStart = StatusRecentlySpent, spender.block.Height, spender.block.Height
	default:
		return answer
	}
	if pinHeight-windowStart >= m.spentWindow {
		return Answer{}
	}
	return answer
}

// GetOutput returns the state of outpoint at the pin.
func (m *Model) GetOutput(outpoint pinapi.Outpoint) Answer {
	return m.GetAnswer(m.FindOutput(outpoint))
}

// GetConfirmations returns the confirmations of txid at the pin, or 0 if all its outputs are absent.
func (m *Model) GetConfirmations(txid common.Hash) uint32 {
	if known := m.transactions[txid]; known != nil {
		for index := range known.outputs {
			if answer := m.GetAnswer(&known.outputs[index]); answer.Status != StatusAbsent {
				return answer.Confirmations
			}
		}
	}
	return 0
}

// hasAncestor reports whether block is the pin or one of its ancestors.
func (m *Model) hasAncestor(block *Block) bool {
	return int(block.Height) < len(m.chain) && m.chain[block.Height] == block
}

// findPinnedBlock returns the one of blocks that is on the pinned chain, or nil.
func (m *Model) findPinnedBlock(blocks []*Block) *Block {
	for _, block := range blocks {
		if m.hasAncestor(block) {
			return block
		}
	}
	return nil
}
