package powsim

import (
	"cmp"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/powsim/traffic"
)

const (
	minBlockInterval = 10 * time.Millisecond
	maxBlockInterval = 24 * time.Hour
	maxDeliveryDelay = 10 * time.Minute
)

// Settings are the parameters of a cluster that can change while it runs.
type Settings struct {
	// BlockInterval is the mean time between blocks of all nodes together. 0 selects the default.
	BlockInterval time.Duration `json:"block_interval_ns"`
	// TransactionsPerBlock is the number of background transactions in a block, up to 4,000.
	// Submitted transactions displace them at the block weight limit.
	TransactionsPerBlock int `json:"transactions_per_block"`
	// DeliveryDelay is the time from a node's change of tip to its announcement to observers.
	DeliveryDelay time.Duration `json:"delivery_delay_ns"`
	// ForkRate is the approximate fraction of blocks for which another node mines a sibling.
	ForkRate float64 `json:"fork_rate"`
	// MiningPaused stops the Poisson timer. A Controller can still mine.
	MiningPaused bool `json:"mining_paused"`
	// AnchorPolicy defaults to MineAnchors.
	AnchorPolicy AnchorPolicy    `json:"anchor_policy"`
	Traffic      traffic.Profile `json:"traffic"`
}

// AnchorPolicy is the miners' treatment of submitted transactions that have an OP_RETURN output.
type AnchorPolicy string

const (
	// MineAnchors treats them like any other transaction.
	MineAnchors AnchorPolicy = "mine"
	// DelayAnchors keeps them in the mempool.
	DelayAnchors AnchorPolicy = "delay"
	// EvictAnchors removes them from the mempool at every new tip, without a message.
	EvictAnchors AnchorPolicy = "evict"
)

// DefaultSettings returns 2-second blocks with light traffic and occasional forks.
func DefaultSettings() Settings {
	return Settings{
		BlockInterval: 2 * time.Second, TransactionsPerBlock: 100, ForkRate: 0.02, AnchorPolicy: MineAnchors,
		Traffic: traffic.Profile{Shapes: traffic.Mixed, SpendAge: traffic.Mixed},
	}
}

// Normalize fills in the defaults and checks all ranges.
func (s *Settings) Normalize() error {
	s.BlockInterval = cmp.Or(s.BlockInterval, DefaultSettings().BlockInterval)
	s.AnchorPolicy = cmp.Or(s.AnchorPolicy, MineAnchors)
	if policies := []AnchorPolicy{MineAnchors, DelayAnchors, EvictAnchors}; !slices.Contains(policies, s.AnchorPolicy) {
		return errkind.Invalidf("anchor policy is %q, expected one of %q", s.AnchorPolicy, policies)
	}
	return cmp.Or(
		s.Traffic.Normalize(),
		checkRange("block interval", s.BlockInterval, minBlockInterval, maxBlockInterval),
		checkRange("transactions per block", s.TransactionsPerBlock, 0, traffic.MaxTransactionsPerBlock),
		checkRange("delivery delay", s.DeliveryDelay, 0, maxDeliveryDelay),
		checkRange("fork rate", s.ForkRate, 0, 1),
	)
}

func checkRange[T cmp.Ordered](name string, value, low, high T) error {
	if value >= low && value <= high {
		return nil
	}
	return errkind.Invalidf("%s is %v, expected %v..%v", name, value, low, high)
}
