package lend

import (
	"context"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

// loanTokenName distinguishes the token that a deployment creates from an existing one.
const loanTokenName = "Dolmen Dollar"

// MintTokens issues loan tokens to recipient. It needs RoleTreasurer, and waits for the timelock. If the contract does
// not own the token, as below SingleKeySafeVersion, it needs the token's owner instead.
func (c *Client) MintTokens(ctx context.Context, recipient common.Address, amount *big.Int) (*types.Receipt, error) {
	if owner, err := c.NewSnapshot().getTokenOwner(ctx); err != nil {
		return nil, err
	} else if owner == c.Deployment.Lend {
		return c.sendToLend(ctx, lendBinding.PackMintTokens(recipient, amount))
	}
	return c.sendToToken(ctx, tokenBinding.PackMint(recipient, amount))
}

// TransferTokenOwnership irrevocably gives the token to the contract. It needs the token's owner.
func (c *Client) TransferTokenOwnership(ctx context.Context) (*types.Receipt, error) {
	if issuer, err := c.NewVerifiedReader().findTokenIssuer(ctx); err != nil {
		return nil, err
	} else if issuer == (common.Address{}) {
		return nil, fmt.Errorf("the token %s was not created by `pinchain lend deploy`, or no account owns it any more", c.Deployment.Token)
	}
	return c.sendToToken(ctx, tokenBinding.PackTransferOwnership(c.Deployment.Lend))
}

// CheckTokenOwner returns an error if an account could still mint without the timelock after UpgradeContract by c.
func (c *Client) CheckTokenOwner(ctx context.Context) error {
	issuer, err := c.NewVerifiedReader().findTokenIssuer(ctx)
	if err == nil && issuer != (common.Address{}) && issuer != c.getCaller() {
		return fmt.Errorf("account %s owns the token, and could mint without the timelock: it must first run `pinchain lend transfer-token-ownership`", issuer)
	}
	return err
}

// getTokenOwner returns the zero address for a token without an owner.
func (r *Reader) getTokenOwner(ctx context.Context) (common.Address, error) {
	owner, err := readContract(ctx, r.node, r.Deployment.Token, tokenBinding.PackOwner(), tokenBinding.UnpackOwner)
	if r.isViewMissing(err) {
		return common.Address{}, nil
	}
	return owner, err
}

// findTokenIssuer returns the account that can mint without any timelock, if a deployment has created the token.
// Otherwise it returns the zero address.
func (r *Reader) findTokenIssuer(ctx context.Context) (issuer common.Address, _ error) {
	owner, err := r.getTokenOwner(ctx)
	if err != nil || owner == issuer || owner == r.Deployment.Lend {
		return issuer, err
	}
	name, err := readContract(ctx, r.node, r.Deployment.Token, tokenBinding.PackName(), tokenBinding.UnpackName)
	if r.isViewMissing(err) || (err == nil && name != loanTokenName) {
		return issuer, nil
	}
	return owner, err
}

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
