package lend

import (
	"context"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
)

// checkToken returns an error unless token answers like an ERC-20 token with TokenDecimals. The contract counts base
// units and never reads the decimals, but every program that parses or prints an amount or a price assumes them.
func checkToken(ctx context.Context, node Node, token common.Address) error {
	reader := NewReader(node, Deployment{Token: token}).NewSnapshot()
	decimals, err := readContract(ctx, reader.node, token, tokenBinding.PackDecimals(), tokenBinding.UnpackDecimals)
	if err != nil {
		return fmt.Errorf("read decimals() of the ERC-20 token %s: %w", token, err)
	}
	if decimals != TokenDecimals {
		return fmt.Errorf("the token %s has %d decimals, expected %d", token, decimals, TokenDecimals)
	}
	if _, err := reader.GetBalance(ctx, token); err != nil {
		return fmt.Errorf("read balanceOf() of the ERC-20 token %s: %w", token, err)
	}
	return nil
}

// isAllowanceMissing reports whether err may come from an allowance of spender below amount. Only some tokens name that cause.
func (c *Client) isAllowanceMissing(ctx context.Context, err error, spender common.Address, amount *big.Int) bool {
	if IsRevert(err, "ERC20InsufficientAllowance") {
		return true
	}
	if !IsRevert(err, "", "SafeERC20FailedOperation") {
		return false
	}
	owner := c.sender.address
	if c.Proposal != nil {
		owner = c.Proposal.Sender
	}
	allowance, err := readContract(ctx, c.node, c.Deployment.Token, tokenBinding.PackAllowance(owner, spender), tokenBinding.UnpackAllowance)
	return err == nil && allowance.Cmp(amount) < 0
}
