package node

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/pinchain/pinchain/internal/node/external/observer"
	"github.com/pinchain/pinchain/internal/protocol"
)

// StateConfig configures the EVM state.
type StateConfig struct {
	History HistorySpan `toml:"history" comment:"How long a block's state serves calls and traces: a duration such as '24h', or 'all'. Beyond 1,024 blocks it costs disk space and write time."`
}

// HistorySpan is a duration or FullHistory.
type HistorySpan struct{ time.Duration }

// FullHistory keeps the state of every block.
var FullHistory = HistorySpan{math.MaxInt64}

const fullHistoryText = "all"

// MarshalText inverts UnmarshalText.
func (s HistorySpan) MarshalText() ([]byte, error) {
	if s == FullHistory {
		return []byte(fullHistoryText), nil
	}
	return []byte(s.String()), nil
}

// UnmarshalText decodes "all" or the syntax of time.ParseDuration.
func (s *HistorySpan) UnmarshalText(text []byte) error {
	value := strings.ToLower(strings.TrimSpace(string(text)))
	switch duration, err := time.ParseDuration(value); {
	case value == fullHistoryText:
		*s = FullHistory
	case err != nil || duration <= 0:
		return fmt.Errorf("state.history is %q, expected %q or a positive duration such as \"90m\" or \"720h\"", text, fullHistoryText)
	default:
		*s = HistorySpan{duration}
	}
	return nil
}

// countHistoryBlocks returns the number of states to keep while the block at height is the latest. It covers state.history at the
// block interval of each epoch in that span, and at that of the latest one alone, so that a history index starts with the epoch
// that will need it. A state is not served without its block.
func (c Config) countHistoryBlocks(epochs *protocol.Epochs, height protocol.Height) uint64 {
	span := c.State.History.Duration
	count := max(uint64(span/c.GetBlockInterval(epochs.GetByHeight(height))), c.countBlocksInSpan(epochs, height, span))
	if retention := c.BuildRetention(epochs); retention != nil {
		return min(count, retention(height))
	}
	return count
}

func (v *validator) getHistory() observer.History { return observer.History{Observer: v.observer} }
