package payloadlog

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pinchain/pinchain/internal/node/coldstore"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/payloadfile"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/kvstore"
	"github.com/pinchain/pinchain/internal/protocol"
)

// locationTag starts a value that is | locationTag | payloadfile.Location, big-endian |. A payload is an RLP list, so it starts with 0xc0 or more.
const locationTag = 0

func encodeLocation(location payloadfile.Location) []byte {
	value, _ := binary.Append([]byte{locationTag}, binary.BigEndian, location) // A fixed-size value cannot fail.
	return value
}

func decodeLocation(value []byte) (location payloadfile.Location, isLocation bool) {
	if len(value) != 1+binary.Size(location) || value[0] != locationTag {
		return location, false
	}
	_, err := binary.Decode(value[1:], binary.BigEndian, &location)
	return location, err == nil
}

// getLinkHeights returns the heights that can refer to a link. Its number is the first of them.
func getLinkHeights(number payloadfile.FileNumber) gaps.Range {
	return gaps.Range{First: protocol.Height(number), Last: gaps.AlignRange(protocol.Height(number), coldstore.FileBlocks).Last}
}

// fileLink is a name in the log's directory for the file of the consensus store at sourcePath.
type fileLink struct {
	number     payloadfile.FileNumber
	sourcePath string
}

// Catalog receives the payloads that the consensus store has written to files. Append links those instead of writing them again.
func (l *Log) Catalog() *payloadfile.Catalog { return &l.catalog }

// buildValue returns the value for a payload above the last one. The caller holds appendMutex.
func (l *Log) buildValue(payload *protocol.SealedPayload) []byte {
	source, found := l.catalog.TakeCopy(payload.Encoding)
	if !found {
		return payload.Encoding
	}
	if heights := getLinkHeights(l.lastLink.number); l.lastLink.sourcePath != source.Path || payload.Height > heights.Last {
		// No record refers to this number yet, although a crash may have left a link with it.
		number := payloadfile.FileNumber(payload.Height)
		if err := l.files.LinkFile(source, number); err != nil {
			l.linkFailureLog.Do(func() {
				l.logger.Warn("writing a payload again, because the hard link to the consensus store's file failed", "height", payload.Height, "error", err)
			})
			return payload.Encoding
		}
		l.lastLink = fileLink{number, source.Path}
	}
	source.Location.File = l.lastLink.number
	return encodeLocation(source.Location)
}

// resolveValue returns the payload encoding for which value stands.
func resolveValue(files payloadfile.Directory, value []byte) ([]byte, error) {
	if location, isLocation := decodeLocation(value); isLocation {
		return files.ReadPayload(location)
	}
	return value, nil
}

// findEncoding returns the payload at height, unless it is pruned or has moved to a cold file.
func (l *Log) findEncoding(height protocol.Height) (encoding []byte, found bool, err error) {
	l.removalMutex.RLock()
	defer l.removalMutex.RUnlock()
	value, found, err := kvstore.Get(l.db, encodeKey(height))
	if !found {
		return nil, false, err
	}
	if encoding, err = resolveValue(l.files, value); errors.Is(err, errkind.ErrCorrupt) {
		kvstore.ReportCorruption(l.files.FS, err)
	}
	return encoding, err == nil, err
}

// removeUnusedLinks removes the links with numbers up to limit, which is below the last height, to which no record refers.
func (l *Log) removeUnusedLinks(limit protocol.Height) error {
	numbers, err := l.files.ListFiles()
	if err != nil {
		return err
	}
	for _, number := range numbers {
		if protocol.Height(number) > limit {
			break
		}
		if err := l.removeLinkIfUnused(number); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) removeLinkIfUnused(number payloadfile.FileNumber) error {
	if isUnused, err := l.retireLink(number); err != nil || !isUnused {
		return err
	}
	// A power loss must not restore the records, and a reader may have found one before its deletion.
	if err := l.db.LogData(nil, pebble.Sync); err != nil {
		return err
	}
	l.removalMutex.Lock()
	defer l.removalMutex.Unlock()
	return l.files.RemoveFile(number)
}

// retireLink reports whether no record refers to the link with number. If so, no later one will.
func (l *Log) retireLink(number payloadfile.FileNumber) (isUnused bool, err error) {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	heights := getLinkHeights(number)
	iterator, err := l.db.NewIter(&pebble.IterOptions{LowerBound: encodeKey(heights.First), UpperBound: encodeKey(heights.Last + 1)})
	if err != nil {
		return false, err
	}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		if location, isLocation := decodeLocation(iterator.Value()); isLocation && location.File == number {
			return false, iterator.Close()
		}
	}
	if err := iterator.Close(); err != nil {
		return false, kvstore.ClassifyError(err)
	}
	if l.lastLink.number == number {
		l.lastLink = fileLink{}
	}
	return true, nil
}
