package lend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
)

// ErrNoGas means that an account may be unable to pay for the largest transaction.
var ErrNoGas = errors.New("no gas")

// CheckGasBalance returns an error that wraps ErrNoGas unless the account of c covers the highest gas limit at twice the base fee.
func (c *Client) CheckGasBalance(ctx context.Context) error {
	header, err := c.node.HeaderByNumber(ctx, nil)
	if err != nil {
		return err
	}
	// Node has only calls, so creation code returns the balance.
	code := slices.Concat([]byte{byte(vm.PUSH20)}, c.Address().Bytes(),
		[]byte{byte(vm.BALANCE), byte(vm.PUSH0), byte(vm.MSTORE), byte(vm.PUSH1), wordBytes, byte(vm.PUSH0), byte(vm.RETURN)})
	word, err := c.node.CallContract(ctx, ethereum.CallMsg{Data: code}, nil)
	if err != nil {
		return err
	}
	balance, minBalance := common.BytesToHash(word).Big(), new(big.Int).Mul(cmp.Or(header.BaseFee, common.Big0), new(big.Int).SetUint64(2*params.MaxTxGas))
	if balance.Cmp(minBalance) < 0 {
		return fmt.Errorf("%w: account %s has %s, expected at least %s", ErrNoGas, c.Address(), FormatWei(balance), FormatWei(minBalance))
	}
	return nil
}
