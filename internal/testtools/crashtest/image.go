package crashtest

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// The percentage of unsynced 4 KiB blocks and directory entries that an image keeps.
const (
	keepNone = 0
	keepHalf = 50
	keepAll  = 100
)

// image is the content of a disk after a crash. It is never modified.
type image struct {
	name          string
	files         *vfs.MemFS
	confirmedStep int
}

func (i image) cloneFiles() *vfs.MemFS { return i.files.CrashClone(vfs.CrashCloneCfg{}) }

// recorder takes images at a uniform sample of a disk's write points.
type recorder struct {
	disk *disk

	mutex           sync.Mutex
	writePointCount int
	reservoir       [][]image
}

func newRecorder(files *vfs.MemFS, maxPointCount int) *recorder {
	r, random := &recorder{reservoir: make([][]image, maxPointCount)}, newRandom()
	r.disk = newDisk(files, func(operation errorfs.Op) error {
		if !isWrite(operation) {
			return nil
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		name := fmt.Sprintf("write point %d (%s)", r.writePointCount, files.PathBase(operation.Path))
		index := r.writePointCount
		if r.writePointCount++; index >= maxPointCount {
			index = random.IntN(r.writePointCount)
		}
		if index < maxPointCount {
			r.reservoir[index] = []image{r.disk.takeImage(name, keepNone), r.disk.takeImage(name, keepHalf), r.disk.takeImage(name, keepAll)}
		}
		return nil
	})
	return r
}

func (r *recorder) listImages() []image {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Concat(r.reservoir...)
}

func listNonEmptyFiles(t *testing.T, files *vfs.MemFS, directory string) (paths []string) {
	names, err := files.List(directory)
	require.NoError(t, err)
	slices.Sort(names)
	for _, name := range names {
		path := files.PathJoin(directory, name)
		info, err := files.Stat(path)
		require.NoError(t, err)
		if info.IsDir() {
			paths = append(paths, listNonEmptyFiles(t, files, path)...)
		} else if info.Size() > 0 {
			paths = append(paths, path)
		}
	}
	return paths
}

// getContent returns the buffer of the file at path, not a copy.
func getContent(t *testing.T, files *vfs.MemFS, path string) []byte {
	content, err := files.UnsafeGetFileDataBuffer(path)
	require.NoError(t, err)
	return content
}
