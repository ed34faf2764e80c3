package blockstore

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const headerFrameBytes = wire.MaxBlockHeaderPayload + frameOverheadBytes

// headerLog is an append-only file of fixed-size frames, so a damaged frame hides no other.
type headerLog struct {
	appends groupCommit

	// mutex serializes writes and syncs, as vfs.File requires.
	mutex sync.Mutex
	file  vfs.File
	// size excludes a torn last frame, which the next append overwrites.
	size int64
}

func openHeaderLog(filesystem vfs.FS, path string) (*headerLog, error) {
	file, err := filesystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &headerLog{file: file, size: info.Size() - info.Size()%headerFrameBytes}, nil
}

func (l *headerLog) sync() error {
	return l.appends.commit(func() error {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return l.file.Sync()
	})
}

// AppendHeaders appends headers to the header log.
func (s *Store) AppendHeaders(headers []wire.BlockHeader) error {
	frames := make([]byte, 0, len(headers)*headerFrameBytes)
	var encoded bytes.Buffer
	for i := range headers {
		encoded.Reset()
		if err := headers[i].Serialize(&encoded); err != nil {
			return err
		}
		frames = appendFrame(frames, encoded.Bytes())
	}
	log := s.headers
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if _, err := log.file.WriteAt(frames, log.size); err != nil {
		return fmt.Errorf("append %d headers: %w", len(headers), err)
	}
	log.size += int64(len(frames))
	log.appends.recordWrite()
	return nil
}

// ReadHeaders returns the intact headers in append order, and the number of damaged ones.
func (s *Store) ReadHeaders() (headers []wire.BlockHeader, damagedCount int, err error) {
	log := s.headers
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return readHeaderFrames(log.file, log.size)
}

// readHeaderFrames decodes the complete frames in the first size bytes of file.
func readHeaderFrames(file io.ReaderAt, size int64) (headers []wire.BlockHeader, damagedCount int, err error) {
	reader := bufio.NewReader(io.NewSectionReader(file, 0, size))
	frame := make([]byte, headerFrameBytes)
	for index := range size / headerFrameBytes {
		header, err := readHeader(reader, frame)
		switch {
		case errors.Is(err, errkind.ErrCorrupt):
			damagedCount++
		case err != nil:
			return nil, 0, fmt.Errorf("read header log entry %d: %w", index, err)
		default:
			headers = append(headers, header)
		}
	}
	return headers, damagedCount, nil
}

func readHeader(reader io.Reader, frame []byte) (header wire.BlockHeader, err error) {
	if _, err := io.ReadFull(reader, frame); err != nil {
		return header, err
	}
	payload, err := decodeFrame(frame)
	if err != nil {
		return header, err
	}
	err = header.Deserialize(bytes.NewReader(payload))
	return header, err
}
