package scriptindex

import (
	"encoding/binary"
	"sort"
)

// iterator is a position in a table. It reads only verified pages. A copy is independent.
type iterator struct {
	table     *table
	pageIndex int
	// entry is the one at the position, unless isAtEnd. preceding sums all entries before it.
	entry     entry
	preceding totals
	isAtEnd   bool
	// remainingBytes holds the remainingCount entries of the page that follow entry.
	remainingBytes []byte
	remainingCount int
}

// openTable moves to the first entry of source whose key is at least target.
func (i *iterator) openTable(source *table, target *key) error {
	*i = iterator{table: source, isAtEnd: source.countPages() == 0}
	if i.isAtEnd {
		return nil
	}
	if err := i.loadPage(i.findPage(target, source.countPages())); err != nil {
		return err
	}
	return i.scanTo(target)
}

// findPage returns the last page from the current one to endPage, exclusive, that starts below target, or else the current one.
// It reads unverified keys. A page that is too high then fails its checksum, and scanTo passes one that is too low.
func (i *iterator) findPage(target *key, endPage int) int {
	return i.pageIndex + sort.Search(endPage-i.pageIndex-1, func(offset int) bool {
		return compareKeys(i.table.getFirstKey(i.pageIndex+1+offset), target) >= 0
	})
}

// seekForward moves to the first entry from the position on whose key is at least target, in a time logarithmic in the distance.
func (i *iterator) seekForward(target *key) error {
	if !i.isBelow(target) {
		return nil
	}
	distance := 1
	for i.pageIndex+distance < i.table.countPages() && compareKeys(i.table.getFirstKey(i.pageIndex+distance), target) < 0 {
		distance *= 4
	}
	if pageIndex := i.findPage(target, min(i.pageIndex+distance, i.table.countPages())); pageIndex != i.pageIndex {
		if err := i.loadPage(pageIndex); err != nil {
			return err
		}
	}
	return i.scanTo(target)
}

func (i *iterator) isBelow(target *key) bool {
	return !i.isAtEnd && compareKeys(&i.entry.key, target) < 0
}

func (i *iterator) scanTo(target *key) (err error) {
	for err == nil && i.isBelow(target) {
		err = i.skipEntry()
	}
	return err
}

func (i *iterator) loadPage(pageIndex int) error {
	page, err := i.table.readPage(pageIndex)
	if err != nil {
		return err
	}
	i.pageIndex, i.remainingCount = pageIndex, int(binary.LittleEndian.Uint16(page[entryCountOffset:]))
	i.preceding = totals{binary.LittleEndian.Uint64(page[totalsOffset:]), binary.LittleEndian.Uint64(page[totalsOffset+8:])}
	i.entry.key = key(page[firstKeyOffset:])
	i.decodeValue(page[pageHeaderBytes], page[pageHeaderBytes+1:])
	return nil
}

// skipEntry moves to the next entry. The iterator must not be at the end.
func (i *iterator) skipEntry() error {
	i.preceding.addEntry(&i.entry)
	if i.remainingCount == 0 {
		if i.isAtEnd = i.pageIndex+1 == i.table.countPages(); i.isAtEnd {
			return nil
		}
		return i.loadPage(i.pageIndex + 1)
	}
	flags, data, decoded := i.remainingBytes[0], i.remainingBytes[1:], &i.entry.key
	if flags&flagNewTag != 0 {
		*(*tag)(decoded[:]), data = tag(data), data[heightOffset:]
	}
	height, length := binary.Uvarint(data)
	binary.BigEndian.PutUint32(decoded[heightOffset:], uint32(height))
	const txidBytes = voutOffset - txidOffset
	*(*[txidBytes]byte)(decoded[txidOffset:]), data = [txidBytes]byte(data[length:]), data[length+txidBytes:]
	vout, length := binary.Uvarint(data)
	binary.BigEndian.PutUint32(decoded[voutOffset:], uint32(vout))
	*(*[4]byte)(decoded[txidTailOffset:]) = [4]byte(data[length:])
	i.decodeValue(flags, data[length+4:])
	return nil
}

func (i *iterator) decodeValue(flags byte, data []byte) {
	value, length := binary.Uvarint(data)
	i.entry.value, i.entry.sign = value, 1-2*int64(flags&flagRemoval)
	i.remainingBytes = data[length:]
	i.remainingCount--
}
