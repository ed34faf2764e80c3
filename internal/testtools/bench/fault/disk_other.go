//go:build !linux

package fault

import "errors"

func forbidFileWrites(int) error { return errors.New(`kind "full_disk" needs Linux`) }
