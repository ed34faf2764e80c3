package coldstore

import (
	"archive/zip"
	"io"
	"sync"

	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/pinchain/pinchain/internal/protocol"
)

// cachedDirectoryCount bounds the parsed ZIP directories of a Store. Each takes about 250 KB.
const cachedDirectoryCount = 8

// zipDirectory is the parsed directory of a file. Its archive reads through ReaderAt, which each user sets to an open file.
type zipDirectory struct {
	io.ReaderAt
	// archive is nil if archiveErr is not.
	archive    *zip.Reader
	archiveErr error
	// frames is the result of scanFrames, once an entry has failed.
	frames []frameLocation
	// isFinal prevents a further scan. A cached directory must not scan, because the file may be that of another network by then.
	isFinal bool
}

// directoryCache maps a path to a zipDirectory that is not in use.
type directoryCache struct {
	mutex   sync.Mutex
	entries lru.BasicLRU[string, *zipDirectory]
}

// takeDirectory removes and returns the entry for path, or returns nil.
func (c *directoryCache) takeDirectory(path string) *zipDirectory {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	directory, _ := c.entries.Peek(path)
	c.entries.Remove(path)
	return directory
}

func (c *directoryCache) putDirectory(path string, directory *zipDirectory) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries.Add(path, directory)
}

// readRecord opens the file of height for each call, so it detects a deletion. If the file was replaced, the entry
// fails the checksum in the cached directory, and the directory is parsed again.
func (s *Store) readRecord(height protocol.Height) ([]byte, error) {
	checksums, err := s.readChecksums(height)
	if err != nil {
		return nil, err
	}
	path := s.getPath(getFileHeights(height))
	file, err := s.config.FS.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for directory := s.directories.takeDirectory(path); ; directory = nil {
		isCached := directory != nil
		if isCached {
			directory.ReaderAt = file
		} else if directory, err = s.parseDirectory(file); err != nil {
			return nil, err
		}
		record, err := checksums.readVerifiedRecord(directory, height)
		if err == nil {
			directory.isFinal = true
			s.directories.putDirectory(path, directory)
		}
		if err == nil || !isCached {
			return record, err
		}
	}
}
