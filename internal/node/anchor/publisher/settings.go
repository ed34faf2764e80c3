package publisher

import (
	"fmt"
	"time"

	"github.com/btcsuite/btcd/btcutil/v2"

	"github.com/pinchain/pinchain/internal/platform/configfile"
)

// Settings are the operator's choices. All validators should use the same IntervalBlocks and
// BackupDelay; a difference costs duplicate anchors or latency, never safety.
type Settings struct {
	// IntervalBlocks is the number of external blocks for each anchor.
	IntervalBlocks uint32 `toml:"interval_blocks" comment:"The number of external blocks between two anchors. Use one value on all validators."`
	// BackupDelay is the least time between the turns of consecutive publishers within an interval.
	BackupDelay configfile.Duration `toml:"backup_delay" comment:"The least time before the next validator publishes a missing anchor; slow external blocks raise it. Use one value on all validators."`
	// MinFeeRate is the lowest fee rate of an anchor, in satoshis per virtual byte.
	MinFeeRate int64 `toml:"min_fee_rate" comment:"The lowest fee rate of an anchor, in satoshis per virtual byte."`
	// MaxFee caps the fee of an anchor, including all its replacements, in satoshis.
	MaxFee int64 `toml:"max_fee" comment:"The highest fee of one anchor, in satoshis."`
}

// DefaultSettings returns the settings that journal/decisions/lag-and-anchoring.md measures.
func DefaultSettings() Settings {
	return Settings{
		IntervalBlocks: 1,
		BackupDelay:    configfile.Duration{Duration: 250 * time.Millisecond},
		MinFeeRate:     2,
		MaxFee:         50_000,
	}
}

// Validate returns an error that names the first setting out of range.
func (s Settings) Validate() error {
	switch {
	case s.IntervalBlocks < 1:
		return fmt.Errorf("interval_blocks is %d, expected at least 1", s.IntervalBlocks)
	case s.BackupDelay.Duration <= 0 || s.BackupDelay.Duration > time.Hour:
		return fmt.Errorf("backup_delay is %s, expected above 0s and at most 1h", s.BackupDelay)
	case s.MaxFee < 1 || s.MaxFee > btcutil.SatoshiPerBitcoin:
		return fmt.Errorf("max_fee is %d, expected 1..%d", s.MaxFee, int64(btcutil.SatoshiPerBitcoin))
	case s.MinFeeRate < 1 || s.MinFeeRate > s.MaxFee/maxVirtualBytes:
		return fmt.Errorf("min_fee_rate is %d, expected at least 1 and at most max_fee/%d = %d", s.MinFeeRate, maxVirtualBytes, s.MaxFee/maxVirtualBytes)
	}
	return nil
}
