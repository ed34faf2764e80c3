package execution

import (
	"math/big"

	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"
)

// buildMessage equals core.TransactionToMessage, with a third of its allocations.
func (t *Transaction) buildMessage(signer types.Signer, baseFee *big.Int) (*core.Message, error) {
	allocated := new(struct {
		message                      core.Message
		value, price, feeCap, tipCap uint256.Int
	})
	value, price, feeCap, tipCap := &allocated.value, &allocated.price, &allocated.feeCap, &allocated.tipCap
	if value.SetFromBig(t.Value()) || feeCap.SetFromBig(t.GasFeeCap()) || tipCap.SetFromBig(t.GasTipCap()) || price.SetFromBig(baseFee) {
		return core.TransactionToMessage(t.Transaction, signer, baseFee) // It names the value that overflows.
	}
	if _, isOverflow := price.AddOverflow(price, tipCap); isOverflow || price.Gt(feeCap) {
		*price = *feeCap
	}
	allocated.message = core.Message{
		From: t.Sender, To: t.To(), Nonce: t.Nonce(), Value: value, GasLimit: t.Gas(), GasPrice: price, GasFeeCap: feeCap, GasTipCap: tipCap,
		Data: t.Data(), AccessList: t.AccessList(), SetCodeAuthorizations: t.SetCodeAuthorizations(),
	}
	return &allocated.message, nil
}
