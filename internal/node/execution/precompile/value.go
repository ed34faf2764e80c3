package precompile

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/internal/node/execution/system"
)

const errNotPayable revertReason = "not payable"

// RejectValue makes each later call of c revert if it transfers native tokens, which nobody could withdraw.
// The EVM does not pass a call's value to a precompile, so c observes the transfer.
func (c *Contract) RejectValue() {
	transfer := c.evm.Context.Transfer
	c.evm.Context.Transfer = func(stateDB vm.StateDB, sender, recipient common.Address, value *uint256.Int, rules *params.Rules) {
		c.hasValue = recipient == system.Address && !value.IsZero()
		transfer(stateDB, sender, recipient, value, rules)
	}
	c.evm.StateDB = revertObserver{c.evm.StateDB, c}
}

// revertObserver clears Contract.hasValue, also after a call that had too little gas to reach Contract.Run.
type revertObserver struct {
	vm.StateDB
	contract *Contract
}

func (o revertObserver) RevertToSnapshot(id int) {
	o.contract.hasValue = false
	o.StateDB.RevertToSnapshot(id)
}
