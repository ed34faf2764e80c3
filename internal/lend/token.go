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
	allowance, err := c.getAllowance(ctx, spender)
	return err == nil && allowance.Cmp(amount) < 0
}

func (c *Client) getAllowance(ctx context.Context, spender common.Address) (*big.Int, error) {
	return readContract(ctx, c.node, c.Deployment.Token, tokenBinding.PackAllowance(c.getCaller(), spender), tokenBinding.UnpackAllowance)
}

// setAllowance first clears the allowance of spender if the token refuses to replace it, as Tether's does.
func (c *Client) setAllowance(ctx context.Context, spender common.Address, amount *big.Int) error {
	_, err := c.sendToToken(ctx, tokenBinding.PackApprove(spender, amount))
	if IsRevert(err, "") {
		if allowance, readErr := c.getAllowance(ctx, spender); readErr == nil && allowance.Sign() > 0 {
			if _, err = c.sendToToken(ctx, tokenBinding.PackApprove(spender, common.Big0)); err == nil {
				_, err = c.sendToToken(ctx, tokenBinding.PackApprove(spender, amount))
			}
		}
	}
	if err != nil {
		return fmt.Errorf("approve %s: %w", FormatAmount(amount), err)
	}
	return nil
}
