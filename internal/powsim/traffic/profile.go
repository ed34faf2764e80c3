package traffic

import (
	"cmp"
	"maps"
	"slices"

	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// Mixed is the default of Profile.Shapes and Profile.SpendAge.
const Mixed = "mixed"

// Profile describes background transactions. An empty name selects Mixed.
type Profile struct {
	// Shapes is a key of shapeSets.
	Shapes string `json:"transaction_shapes" toml:"transaction_shapes"`
	// SpendAge is a key of queueSets.
	SpendAge string `json:"spend_age" toml:"spend_age"`
	// AddressReuse is the fraction of transactions whose first output pays a shared address.
	AddressReuse float64 `json:"address_reuse" toml:"address_reuse"`
}

type shape struct{ inputCount, outputCount int }

// The shapes of a set are drawn uniformly. Each is followed by its reverse, so the unspent set keeps
// its size. Mixed averages 2 inputs and 2 outputs. No inputCount exceeds minOutputCount.
var shapeSets = map[string][]shape{
	Mixed:         {{1, 1}, {1, 1}, {1, 2}, {1, 2}, {1, 2}, {1, 2}, {2, 2}, {2, 2}, {2, 2}, {1, 3}, {1, 3}, {2, 3}, {2, 3}, {2, 3}, {1, maxOutputCount}},
	"narrow":      {{1, 1}},
	"wide":        {{1, maxOutputCount}},
	extremeShapes: {},
}

// queueSets lists the queues over which inputs and outputs rotate. Seeder makes queues 0 and 1 long.
var queueSets = map[string][]int{Mixed: {0, 1, 2, 3}, "old": {0, 1}, "recent": {2, 3}}

// Normalize fills in the defaults, and returns errkind.ErrInvalid for a value out of range.
func (p *Profile) Normalize() error {
	p.Shapes, p.SpendAge = cmp.Or(p.Shapes, Mixed), cmp.Or(p.SpendAge, Mixed)
	switch {
	case shapeSets[p.Shapes] == nil:
		return errkind.Invalidf("transaction shapes is %q, expected one of %q", p.Shapes, slices.Sorted(maps.Keys(shapeSets)))
	case queueSets[p.SpendAge] == nil:
		return errkind.Invalidf("spend age is %q, expected one of %q", p.SpendAge, slices.Sorted(maps.Keys(queueSets)))
	case p.AddressReuse >= 0 && p.AddressReuse <= 1:
		return nil
	}
	return errkind.Invalidf("address reuse is %v, expected 0..1", p.AddressReuse)
}
