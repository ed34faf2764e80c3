package inventory

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pinchain/pinchain/internal/platform/statefile"
)

// GivenUpFile holds the ranges that a node's operator has given up. The operator's command writes it, and the node only reads it.
type GivenUpFile struct{ file statefile.File[Ranges] }

// NewGivenUpFile locates the file of the node with dataDirectory.
func NewGivenUpFile(dataDirectory string) GivenUpFile {
	return GivenUpFile{statefile.File[Ranges]{FS: vfs.Default, Path: filepath.Join(dataDirectory, "given-up-history"), Version: 1}}
}

// ReadRanges returns no range if the file does not exist, or with an error.
func (f GivenUpFile) ReadRanges() (Ranges, error) {
	ranges, err := f.file.Read()
	if errors.Is(err, fs.ErrNotExist) {
		return Ranges{}, nil
	}
	return ranges, err
}

// WriteRanges durably replaces the content of the file.
func (f GivenUpFile) WriteRanges(ranges Ranges) error { return f.file.Write(ranges) }
