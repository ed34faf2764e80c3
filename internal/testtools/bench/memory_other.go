//go:build !linux

package bench

import (
	"errors"
	"os"
)

func dropCachedPages(*os.File) error { return errors.ErrUnsupported }
