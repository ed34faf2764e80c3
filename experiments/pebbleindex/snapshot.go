package pebbleindex

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
)

type snapshot struct {
	store  *Store
	reader *pebble.Snapshot
}

// ReadOutputs seeks one iterator in ascending order, so that it reuses open tables and blocks.
func (s *snapshot) ReadOutputs(ids []bitcoin.OutputID, visit func(int, []recordstore.Version)) error {
	order := make([]int, len(ids))
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(a, b int) int { return bytes.Compare(ids[a][:], ids[b][:]) })
	return s.runLookups(func(cursor *cursor) error {
		for _, index := range order {
			if !cursor.seekPrefix(ids[index][:]) {
				// The next seek would clear the error.
				if err := cursor.iterator.Error(); err != nil {
					return err
				}
				continue
			}
			versions, err := cursor.readVersions()
			if err != nil {
				return err
			}
			visit(index, versions)
		}
		return nil
	})
}

// ScanRange uses the Bloom filters if ids is within one transaction.
func (s *snapshot) ScanRange(ids recordstore.IDRange, visit func([]recordstore.Version) bool) error {
	return s.runLookups(func(cursor *cursor) error {
		key := append(append(cursor.seekKey[:0], recordTag), ids.First[:]...)
		if recordstore.TxidPrefix(ids.First[:]) == recordstore.TxidPrefix(ids.Last[:]) {
			cursor.iterator.SeekPrefixGE(key)
		} else {
			cursor.iterator.SeekGE(key)
		}
		for cursor.iterator.Valid() {
			versions, err := cursor.readVersions()
			if err != nil || recordstore.CompareIDs(&versions[0].ID, &ids.Last) > 0 || !visit(versions) {
				return err
			}
		}
		return nil
	})
}

func (s *snapshot) runLookups(read func(*cursor) error) error {
	// Recent and absent outputs are not in the last level, so its filters are worth reading.
	return s.store.runCursor(s.reader, &pebble.IterOptions{UseL6Filters: true}, read)
}

func (s *snapshot) Release() {
	if err := errors.Join(s.reader.Close(), s.store.releaseReference()); err != nil {
		s.store.config.Logger.Error("closing the output index failed", "error", err)
	}
}

// cursor reads versions grouped by output.
type cursor struct {
	iterator *pebble.Iterator
	seekKey  [outputKeyBytes]byte
	versions []recordstore.Version
}

// runCursor calls read with a new cursor, and returns the error of read or of the iterator.
func (s *Store) runCursor(reader pebble.Reader, options *pebble.IterOptions, read func(*cursor) error) error {
	iterator, err := reader.NewIter(options)
	if err == nil {
		err = cmp.Or(read(&cursor{iterator: iterator}), iterator.Error(), iterator.Close())
	}
	if err != nil {
		return fmt.Errorf("read output records: %w", s.classifyError(err))
	}
	return nil
}

// seekPrefix moves to the first version whose id starts with idPrefix, and reports whether there
// is one. idPrefix holds at least a txid prefix; iteration ends with that transaction.
func (c *cursor) seekPrefix(idPrefix []byte) bool {
	key := append(append(c.seekKey[:0], recordTag), idPrefix...)
	return c.iterator.SeekPrefixGE(key) && bytes.HasPrefix(c.iterator.Key(), key)
}

// readVersions returns the versions of the output at the iterator, and moves past them.
func (c *cursor) readVersions() ([]recordstore.Version, error) {
	c.versions = c.versions[:0]
	for {
		value, err := c.iterator.ValueAndErr()
		if err != nil {
			return nil, err
		}
		version, err := decodeVersion(c.iterator.Key(), value)
		if err != nil {
			return nil, err
		}
		c.versions = append(c.versions, version)
		if !c.iterator.Next() || !bytes.HasPrefix(c.iterator.Key()[1:], version.ID[:]) {
			return c.versions, c.iterator.Error()
		}
	}
}
