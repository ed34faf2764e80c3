package lend

import (
	"bytes"
	"context"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pinchain/pinchain/contracts"
)

const selectorBytes = 4

// Operation is a call that its sender has scheduled, and may send between ReadyAt and ExpiresAt.
type Operation struct{ contracts.Operation }

// GetID returns the argument of Client.CancelOperation.
func (o Operation) GetID() common.Hash {
	return crypto.Keccak256Hash(common.LeftPadBytes(o.Sender[:], wordBytes), crypto.Keccak256(o.Input))
}

// GetFunctionName is empty for a function that this program's version of the contract lacks.
func (o Operation) GetFunctionName() string {
	contractABI := lendBinding.GetABI()
	if method, err := contractABI.MethodById(o.Input); err == nil {
		return method.RawName
	}
	return ""
}

// GetTimelock returns the delay in seconds. It needs FixedPaymentVersion.
func (r *Reader) GetTimelock(ctx context.Context) (uint32, error) {
	return readContract(ctx, r.node, r.Deployment.Lend, lendBinding.PackGetTimelock(), lendBinding.UnpackGetTimelock)
}

// ListOperations returns the operations that are neither executed nor canceled, including expired ones.
func (r *Reader) ListOperations(ctx context.Context) (operations []Operation, _ error) {
	records, err := readAddedView(ctx, r, lendBinding.PackListOperations(), lendBinding.UnpackListOperations, nil)
	for _, record := range records {
		operations = append(operations, Operation{record})
	}
	return operations, err
}

// FindScheduledOperation returns nil unless receipt only scheduled an operation. The same call executes it from ReadyAt on.
func (r *Reader) FindScheduledOperation(receipt *types.Receipt) *contracts.DolmenLendOperationScheduled {
	for _, log := range receipt.Logs {
		if event, err := lendBinding.UnpackOperationScheduledEvent(log); err == nil && log.Address == r.Deployment.Lend {
			return event
		}
	}
	return nil
}

// FindAddressArgument returns the first argument of a call of functionName, which must be an address.
func (o Operation) FindAddressArgument(functionName string) (address common.Address, isFound bool) {
	if o.GetFunctionName() != functionName || len(o.Input) < selectorBytes+wordBytes {
		return address, false
	}
	return common.BytesToAddress(o.Input[selectorBytes : selectorBytes+wordBytes]), true
}

// listScheduledAddresses returns the results of FindAddressArgument for the operations of the account of c. It skips
// an operation that has expired, or that a disabled timelock would never delete: either may name outdated code.
// packInput must reproduce the whole input.
func (c *Client) listScheduledAddresses(ctx context.Context, functionName string, packInput func(common.Address) []byte) (addresses []common.Address, _ error) {
	operations, err := c.NewVerifiedReader().ListOperations(ctx)
	if err != nil || len(operations) == 0 {
		return nil, err
	}
	if delay, err := c.NewVerifiedReader().GetTimelock(ctx); err != nil || delay == 0 {
		return nil, err
	}
	head, err := c.node.HeaderByNumber(ctx, nil)
	if err != nil {
		return nil, err
	}
	for _, operation := range operations {
		address, isFound := operation.FindAddressArgument(functionName)
		if isFound && operation.Sender == c.getCaller() && head.Time < operation.ExpiresAt.Uint64() && bytes.Equal(operation.Input, packInput(address)) {
			addresses = append(addresses, address)
		}
	}
	return addresses, nil
}

// SetTimelock needs RoleAdmin, and waits for the current delay.
func (c *Client) SetTimelock(ctx context.Context, seconds uint32) (*types.Receipt, error) {
	return c.sendToVersion4(ctx, lendBinding.PackSetTimelock(seconds))
}

// CancelOperation needs the operation's sender, RoleAdmin or RoleGuardian.
func (c *Client) CancelOperation(ctx context.Context, id common.Hash) (*types.Receipt, error) {
	if err := c.CheckVersion4(ctx); err != nil {
		return nil, err
	}
	// sendToLend would answer the refusal of an unknown id by scheduling this call.
	return c.sendOrPropose(ctx, Call{To: &c.Deployment.Lend, Data: lendBinding.PackCancelOperation(id)})
}
