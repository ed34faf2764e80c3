package client

import (
	"context"

	"github.com/pinchain/pinchain/client/pinapi"
)

// GetEpoch returns the validators, limits and rules version with which the node runs. It does not verify them.
func (c *Client) GetEpoch(ctx context.Context) (pinapi.Epoch, error) {
	return callMethod[pinapi.Epoch](ctx, c, "pin_getEpoch")
}
