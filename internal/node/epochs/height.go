package epochs

import (
	"context"
	"slices"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// FetchCurrentHeight returns a height that is at least that of an honest, current validator at the time of the call.
// It needs the signed statuses of f+1 current validators, but no link to them.
func (s *Service) FetchCurrentHeight(ctx context.Context) (protocol.Height, error) {
	var validators []protocol.NamedValidator
	for index, address := range s.config.Addresses {
		validators = append(validators, protocol.NamedValidator{Address: address, Validator: s.config.Network.Validators[index]})
	}
	var heights []protocol.Height
	for _, status := range s.probeAll(ctx, validators) {
		if status.Err == nil && status.IsCurrent {
			heights = append(heights, status.Height)
		}
	}
	minCount := s.config.Network.ValidatorSet.WeakQuorum()
	if len(heights) < minCount {
		return 0, errkind.Unavailablef("%d validators state that they are current, expected at least %d", len(heights), minCount)
	}
	slices.Sort(heights)
	return heights[minCount-1], nil
}
