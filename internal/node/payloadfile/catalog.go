package payloadfile

import (
	"bytes"
	"slices"
	"sync"

	"github.com/pinchain/pinchain/internal/platform/durablefs"
)

// maxCatalogLength is the number of blocks that consensus can vote for before it delivers the first of them.
const maxCatalogLength = 64

// Copy is a durable payload in the directory of a Writer, which may remove the file at any time.
type Copy struct {
	Path     string
	Location Location
}

// LinkFile durably gives the file of source the name number in d. It replaces any file with that number.
func (d Directory) LinkFile(source Copy, number FileNumber) error {
	if err := d.RemoveFile(number); err != nil {
		return err
	}
	if err := d.FS.Link(source.Path, d.getPath(number)); err != nil {
		return err
	}
	return durablefs.SyncDirectory(d.FS, d.Path)
}

// Catalog lists the payloads that were appended last. The zero value is empty. It is safe for concurrent use.
type Catalog struct {
	mutex   sync.Mutex
	entries []catalogEntry
}

type catalogEntry struct {
	payload []byte
	Copy
}

func (c *Catalog) addCopy(payload []byte, added Copy) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries = append(slices.Delete(c.entries, 0, max(0, len(c.entries)+1-maxCatalogLength)), catalogEntry{payload, added})
}

// TakeCopy removes and returns the copy of payload. It also removes the older ones, which were probably not finalized.
func (c *Catalog) TakeCopy(payload []byte) (_ Copy, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.entries, func(entry catalogEntry) bool { return bytes.Equal(entry.payload, payload) })
	if index < 0 {
		return Copy{}, false
	}
	taken := c.entries[index].Copy
	c.entries = slices.Delete(c.entries, 0, index+1)
	return taken, true
}
