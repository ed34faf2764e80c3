//go:build !linux

package syncdelay

import (
	"errors"
	"fmt"
)

// StartProcess returns an error that wraps errors.ErrUnsupported.
func (*Delayer) StartProcess(func() error) error {
	return fmt.Errorf("a sync delay needs Linux: %w", errors.ErrUnsupported)
}
