package configfile

import (
	"strings"
	"time"
)

// Duration is a time.Duration that files spell with a unit, such as "250ms" or "2s".
type Duration struct {
	time.Duration
}

// MarshalText encodes d in the syntax of time.ParseDuration.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText decodes the syntax of time.ParseDuration.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = time.ParseDuration(strings.TrimSpace(string(text)))
	return err
}
