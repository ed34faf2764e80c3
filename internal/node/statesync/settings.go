package statesync

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pinchain/pinchain/internal/node/statesync/history"
	"github.com/pinchain/pinchain/internal/platform/configfile"
)

// Route is a way to catch up.
type Route string

// The values of Settings.Route.
const (
	RouteAuto     Route = "auto"
	RouteReplay   Route = "replay"
	RouteSnapshot Route = "snapshot"
)

// Settings is the [sync] table of a node's configuration.
type Settings struct {
	Route             Route        `toml:"route"                comment:"How a node that is behind catches up. 'replay' executes every missed block, 'snapshot' downloads a recent state, and 'auto' selects the faster one."`
	ServeMiBPerSecond uint16       `toml:"serve_mib_per_second" comment:"Upload limit for snapshots, to all peers together. Backfill gets a quarter of it."`
	RetainedBlocks    RetainedSpan `toml:"retained_blocks"      comment:"The recent blocks to keep: a number of at least 512, or a duration such as '24h', which follows the block interval. The node deletes older blocks, receipts and payloads. 0 keeps all, which pinchain replay needs."`
	// ColdDirectory takes nine tenths of the history off the fast disk. It is off by default because it
	// needs a second disk; set it on a node that keeps all history. See journal/decisions/history-storage.md.
	ColdDirectory string              `toml:"cold_directory" comment:"Move old payloads and receipts to files in this existing directory. Empty moves none."`
	ColdAfter     configfile.Duration `toml:"cold_after"     comment:"The age at which payloads and receipts move to cold_directory."`
}

// RetainedSpan is a number of blocks or a duration. At most one field is set, and the zero value keeps all blocks.
type RetainedSpan struct {
	Count    uint64
	Duration time.Duration
}

// MarshalText inverts UnmarshalText.
func (s RetainedSpan) MarshalText() ([]byte, error) {
	if s.Duration > 0 {
		return []byte(s.Duration.String()), nil
	}
	return strconv.AppendUint(nil, s.Count, 10), nil
}

// MarshalTOML writes a count as an integer, and a duration as a string.
func (s RetainedSpan) MarshalTOML() ([]byte, error) {
	text, err := s.MarshalText()
	if s.Duration > 0 {
		text = fmt.Appendf(nil, "'%s'", text)
	}
	return text, err
}

// UnmarshalText decodes a TOML integer or the syntax of time.ParseDuration.
func (s *RetainedSpan) UnmarshalText(text []byte) error {
	value := strings.ToLower(strings.TrimSpace(string(text)))
	if count, err := strconv.ParseInt(value, 0, 64); err == nil && count >= 0 {
		*s = RetainedSpan{Count: uint64(count)}
	} else if duration, err := time.ParseDuration(value); err == nil && duration > 0 {
		*s = RetainedSpan{Duration: duration}
	} else {
		return fmt.Errorf("sync.retained_blocks is %q, expected a number of blocks or a positive duration such as \"24h\"", text)
	}
	return nil
}

// DefaultSettings lets two validators fill a link of 1 Gbit/s.
func DefaultSettings() Settings {
	return Settings{Route: RouteAuto, ServeMiBPerSecond: 56, ColdAfter: configfile.Duration{Duration: 24 * time.Hour}}
}

// Validate names the first invalid value.
func (s Settings) Validate() error {
	switch routes := []Route{RouteAuto, RouteReplay, RouteSnapshot}; {
	case !slices.Contains(routes, s.Route):
		return fmt.Errorf("sync.route is %q, expected one of %q", s.Route, routes)
	case s.ServeMiBPerSecond == 0:
		return errors.New("sync.serve_mib_per_second is 0, expected at least 1")
	case s.RetainedBlocks.Count > 0 && s.RetainedBlocks.Count < history.MinRetainedBlocks:
		return fmt.Errorf("sync.retained_blocks is %d, expected 0 or at least %d", s.RetainedBlocks.Count, history.MinRetainedBlocks)
	case s.ColdAfter.Duration < 0:
		return fmt.Errorf("sync.cold_after is %s, expected a duration that is not negative", s.ColdAfter)
	}
	return nil
}
