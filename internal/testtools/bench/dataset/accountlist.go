package dataset

import "github.com/pinchain/pinchain/internal/lend"

// accountBatchLength accounts can be listed within the gas limit of one call.
const accountBatchLength = 256

// listBorrowers appends the borrowers in [firstIndex, endIndex) to the contract's account list. That
// list is one array, so one machine writes all of it, and each shard discards the writes of its part.
func (d *Dataset) listBorrowers(machine *machine, firstIndex, endIndex int) {
	endIndex = min(endIndex, len(d.Positions))
	for index := firstIndex; index < endIndex; index += accountBatchLength {
		input := lendBinding.PackAddAccounts(d.Addresses[index:min(index+accountBatchLength, endIndex)])
		machine.runCall(d.Addresses[d.OperatorIndex()], lend.Call{To: &d.Deployment.Lend, Data: input})
	}
}
