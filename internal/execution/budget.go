package execution

import (
	"errors"
	"math/big"

	"github.com/ethereum/go-ethereum/consensus/misc/eip1559"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/internal/protocol"
)

// ErrBudgetExhausted is the reason for skipping the entries that follow the end of a block's work budget.
var ErrBudgetExhausted = errors.New("the work budget of the block is exhausted")

// isDeferral reports whether the reason for a skip depends on where a leader ordered the transaction.
func isDeferral(reason error) bool {
	return errors.Is(reason, ErrBudgetExhausted) || errors.Is(reason, ErrSkipLimitReached) ||
		errors.Is(reason, core.ErrNonceTooHigh) || errors.Is(reason, core.ErrFeeCapTooLow) || errors.Is(reason, core.ErrGasLimitReached)
}

// ComputeNextBaseFee returns the base fee of a child of parent that has the given rules.
func ComputeNextBaseFee(rules *protocol.Rules, parent *Header) *big.Int {
	if !rules.IsMetered {
		return eip1559.CalcBaseFee(&params.ChainConfig{LondonBlock: new(big.Int)}, parent.Header)
	}
	return rules.ComputeNextBaseFee(parent.BaseFee, parent.GetWorkReport())
}
