package node

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/node/external/observer"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const viewRetentionInterval = time.Second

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

// countHistoryBlocks returns the number of states to keep. A state is not served without its block.
func (c Config) countHistoryBlocks(blockInterval time.Duration) uint64 {
	count := uint64(c.State.History.Duration / blockInterval)
	if c.Sync.RetainedBlocks > 0 {
		return min(count, c.Sync.RetainedBlocks)
	}
	return count
}

func (v *validator) getHistory() observer.History { return observer.History{Observer: v.observer} }

// retainViews keeps the external views at the pins of all served states.
func (v *validator) retainViews(ctx context.Context) error {
	var reorgs []system.Reorg
	for concurrency.Sleep(ctx, viewRetentionInterval) {
		var added []system.Reorg
		oldestPin, err := v.chain.GetOldestStatePin()
		if err == nil {
			added, err = v.chain.ListReorgs(v.chain.Head().Load(), uint64(len(reorgs)))
		}
		if errors.Is(err, errkind.ErrUnavailable) || errors.Is(err, execution.ErrStatePruned) {
			continue // The block was pruned or replaced meanwhile.
		} else if err != nil {
			return err
		}
		reorgs = append(reorgs, added...)
		laterReorgs := reorgs[min(oldestPin.ReorgCount, uint64(len(reorgs))):]
		v.getHistory().RetainViews(computeRetainedHeight(oldestPin.Height, laterReorgs, v.network.External.SpentWindow))
		for _, reorg := range laterReorgs {
			v.getHistory().RestoreOrphanedView(reorg.OldPinHash)
		}
	}
	return nil
}

// computeRetainedHeight returns the argument of RetainViews. The index drops a branch that forks more than spentWindow below it.
func computeRetainedHeight(oldestPinHeight bitcoin.Height, laterReorgs []system.Reorg, spentWindow uint32) bitcoin.Height {
	height := oldestPinHeight
	for _, reorg := range laterReorgs {
		height = min(height, reorg.ForkHeight+bitcoin.Height(spentWindow))
	}
	return height
}
