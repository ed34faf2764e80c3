package precompile

import (
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/execution/abiword"
)

// The gas of these queries is also their work. It covers the measured worst case; see journal/decisions/script-index.md.
const (
	balanceGas = 6000
	spenderGas = 1000
	// listedOutputGas pays for a search past any number of spent outputs. A page needs one more, for its next cursor.
	listedOutputGas = 50_000
)

const (
	// maxListedOutputs is also the limit of pin_listOutputs.
	maxListedOutputs = 100
	// pageRequestBytes is the arguments of listOutputs, which end with the count.
	pageRequestBytes = 3 * abiword.Size
)

// scriptMethodsBySelector has the methods that Contract.EnableScriptMethods adds.
var scriptMethodsBySelector = indexMethods([]*method{
	{"getBalance(bytes32,uint32)", staticTuple, 2 * abiword.Size, balanceGas, withScriptView((*Contract).getBalance)},
	{"listOutputs(bytes32,bytes32,uint8)", pageRequest, pageRequestBytes, listedOutputGas, withScriptView((*Contract).listOutputs)},
	{"getSpender(bytes32)", staticTuple, abiword.Size, spenderGas, withScriptView((*Contract).getSpender)},
})

// EnableScriptMethods adds getBalance, listOutputs and getSpender. Below rules version 4, their selectors are malformed input.
func (c *Contract) EnableScriptMethods() { c.hasScriptMethods = true }

func withScriptView(answer func(*Contract, bitcoin.ScriptView, []byte) ([]byte, error)) func(*Contract, []byte) ([]byte, error) {
	return func(c *Contract, arguments []byte) ([]byte, error) {
		view, err := bitcoin.ConvertToScriptView(c.view)
		if err != nil {
			return nil, err
		}
		return answer(c, view, arguments)
	}
}

func (c *Contract) getBalance(view bitcoin.ScriptView, arguments []byte) ([]byte, error) {
	minConfirmations, isValid := parseUint[uint32](arguments[abiword.Size:])
	if !isValid {
		return nil, errMalformedInput
	}
	c.queryCount++
	balance, err := view.GetBalance([32]byte(arguments), minConfirmations)
	return c.encodeTuple(abiword.FromUint(balance.Value), abiword.FromUint(balance.OutputCount)), err
}

// listOutputs returns
//
//	| offset = 64 | next cursor | output count | IExternalChain.ListedOutput, 7 words each |
func (c *Contract) listOutputs(view bitcoin.ScriptView, arguments []byte) ([]byte, error) {
	count, isValid := parseUint[uint8](arguments[2*abiword.Size:])
	if !isValid {
		return nil, errMalformedInput
	}
	if count == 0 || count > maxListedOutputs {
		return nil, errPageLength
	}
	c.queryCount++
	page, err := view.ListOutputs([32]byte(arguments), bitcoin.OutputCursor(arguments[abiword.Size:]), int(count))
	c.encodeTuple(abiword.FromUint[uint8](2*abiword.Size), page.NextCursor, abiword.FromUint(uint64(len(page.Outputs))))
	for _, output := range page.Outputs {
		c.result = abiword.AppendWords(c.result, output.ID, bitcoin.ToDisplayOrder(output.Outpoint.Hash), abiword.FromUint(output.Outpoint.Index),
			abiword.FromUint(output.Value), abiword.FromUint(output.Height), abiword.FromUint(output.Confirmations), abiword.FromBool(output.Coinbase))
	}
	return c.result, err
}

func (c *Contract) getSpender(view bitcoin.ScriptView, id []byte) ([]byte, error) {
	c.queryCount++
	spender, err := view.GetSpender(bitcoin.OutputID(id))
	return c.encodeTuple(abiword.FromUint(spender.Status), bitcoin.ToDisplayOrder(spender.Txid), abiword.FromUint(spender.InputIndex),
		abiword.FromUint(spender.Height), abiword.FromUint(spender.Confirmations)), err
}
