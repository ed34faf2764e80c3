package rpc

import (
	"context"
	"encoding/json"

	"github.com/pinchain/pinchain/client/pinapi"
)

// GetExternalHealth implements pin_getExternalHealth.
func (api pinAPI) GetExternalHealth(ctx context.Context) (json.RawMessage, error) {
	return api.server.serveStatus(ctx, func(context.Context) (any, error) {
		observed := api.server.config.Observer.GetStatus()
		return pinapi.ExternalHealth{
			BlockIntervalMs: api.server.config.Network.External.Network.BlockInterval().Milliseconds(),
			TipAgeMs:        observed.TipAge.Milliseconds(),
			PeerProblems:    observed.PeerProblems,
		}, nil
	})
}
