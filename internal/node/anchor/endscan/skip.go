package endscan

import (
	"errors"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pinchain/pinchain/internal/platform/durablefs"
)

const (
	// SkipCommand is the command that calls RequestSkip.
	SkipCommand = "pinchain recover skip-end-scan"
	// SkipValidity is the time in which a node must read a request, so that one in a restored backup permits nothing.
	SkipValidity = 10 * time.Minute

	skipFileName = "skip-end-scan"
)

// skipRequest is an operator's statement that the node's validators are the current ones.
type skipRequest struct{ UnixMilliseconds uint64 }

// RequestSkip lets the node whose Config.Directory is directory answer once without a scan to a recent tip. The node may be running.
func RequestSkip(filesystem vfs.FS, directory string) error {
	if err := durablefs.CreateDirectory(filesystem, directory, 0o700); err != nil {
		return err
	}
	return locateFile[skipRequest](Config{FS: filesystem, Directory: directory}, skipFileName).Write(skipRequest{uint64(time.Now().UnixMilli())})
}

// consumeSkipRequest durably deletes the stored request, and reports whether there was a valid one.
func consumeSkipRequest(config Config) (bool, error) {
	path := locateFile[skipRequest](config, skipFileName).Path
	if _, err := config.FS.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	request, err := loadRecord[skipRequest](config, skipFileName)
	if err != nil {
		return false, err
	}
	if err := errors.Join(config.FS.Remove(path), durablefs.SyncDirectory(config.FS, config.Directory)); err != nil {
		return false, err
	}
	requestTime := time.UnixMilli(int64(request.UnixMilliseconds))
	if time.Since(requestTime).Abs() > SkipValidity {
		config.Logger.Warn("ignoring an expired request to skip the scan for end anchors", "requested_at", requestTime, "validity", SkipValidity)
		return false, nil
	}
	config.Logger.Warn("answering without a scan to a recent external tip, at the operator's request")
	return true, nil
}
