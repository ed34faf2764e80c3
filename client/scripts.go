package client

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client/pinapi"
)

// GetBalance sums the unspent outputs of script that have minConfirmations at the pin of a recent block.
// script is an address of the external network, or the SHA-256 of an output script in hex with 0x.
func (c *Client) GetBalance(ctx context.Context, script string, minConfirmations uint32, block pinapi.BlockID) (pinapi.BalanceAtPin, error) {
	return callMethod[pinapi.BalanceAtPin](ctx, c, "pin_getBalance", script, minConfirmations, block)
}

// ListOutputs returns up to count unspent outputs of script, which is as in GetBalance, oldest first. count is from 1 to
// pinapi.MaxListedOutputs. cursor is nil for the first page, and then the NextCursor of the previous one.
func (c *Client) ListOutputs(ctx context.Context, script string, cursor *common.Hash, count uint64, block pinapi.BlockID) (pinapi.OutputPage, error) {
	return callMethod[pinapi.OutputPage](ctx, c, "pin_listOutputs", script, cursor, count, block)
}

// GetSpender returns the input that spent outputID within the spent window of the pin of a recent block.
func (c *Client) GetSpender(ctx context.Context, outputID common.Hash, block pinapi.BlockID) (pinapi.SpenderAtPin, error) {
	return callMethod[pinapi.SpenderAtPin](ctx, c, "pin_getSpender", outputID, block)
}
