// Package errkind defines the kinds of failure that callers must tell apart.
//
// An error that wraps none of these is a local I/O failure. Bugs panic.
package errkind

import (
	"errors"
	"fmt"
)

var (
	// ErrInvalid marks input that every honest node rejects, now and later.
	ErrInvalid = errors.New("invalid")
	// ErrUnavailable marks an operation that needs data this node does not hold yet.
	// The caller may retry, and must not cache the result.
	ErrUnavailable = errors.New("not available yet")
	// ErrNotRetained marks a read that this node cannot answer, now or later, because it is too far in the past.
	ErrNotRetained = errors.New("not retained by this node")
	// ErrCorrupt marks local data that failed a checksum or an invariant.
	ErrCorrupt = errors.New("corrupt local data")
	// ErrIrreplaceable accompanies ErrCorrupt if the node cannot recompute the data.
	ErrIrreplaceable = errors.New("the node cannot recompute this data")
)

// Invalidf returns a formatted error that wraps ErrInvalid.
func Invalidf(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrInvalid, fmt.Errorf(format, args...))
}

// Unavailablef returns a formatted error that wraps ErrUnavailable.
func Unavailablef(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrUnavailable, fmt.Errorf(format, args...))
}

// NotRetainedf returns a formatted error that wraps ErrNotRetained.
func NotRetainedf(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrNotRetained, fmt.Errorf(format, args...))
}

// Corruptf returns a formatted error that wraps ErrCorrupt.
func Corruptf(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrCorrupt, fmt.Errorf(format, args...))
}

// MarkIrreplaceable adds ErrIrreplaceable to an error that wraps ErrCorrupt, and returns any other unchanged.
func MarkIrreplaceable(err error) error {
	if !errors.Is(err, ErrCorrupt) || errors.Is(err, ErrIrreplaceable) {
		return err
	}
	return fmt.Errorf("%w (%w)", err, ErrIrreplaceable)
}
