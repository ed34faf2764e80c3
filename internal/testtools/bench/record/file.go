package record

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/ethereum/go-ethereum/rlp"
	"github.com/klauspost/compress/s2"

	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// A file is an S2 stream, which is compressed and checksummed. Its content is:
//
//	| signature | frame | frame | ... | end frame |
//	frame: | kind, 1 | length, 4 big-endian | RLP of the entry |
const (
	signature        = "pinbench record, format 2\n"
	frameHeaderBytes = 5
	// kindEnd marks the empty last frame, so that a truncated file cannot hide an acknowledgement.
	kindEnd kind = 0
	// maxEntryBytes fits a LoanBook of 10 million accounts and as many deposits.
	maxEntryBytes = 1 << 30
	// compressionConcurrency above 1 moves compression and file writes off the callers of Write.
	compressionConcurrency = 4
)

// Writer streams entries to one file. It is safe for concurrent use.
type Writer struct {
	file *os.File

	mutex  sync.Mutex
	stream *s2.Writer
	// err is the first failure. Later writes do nothing.
	err error
}

// Create creates or truncates the file at path.
func Create(path string) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	w := &Writer{file: file, stream: s2.NewWriter(file, s2.WriterConcurrency(compressionConcurrency))}
	w.writeBytes([]byte(signature))
	return w, nil
}

// Write appends entry, and does not retain it. Close reports a failure.
func (w *Writer) Write(entry Entry) {
	encoding, err := rlp.EncodeToBytes(entry)
	if err == nil {
		err = checkEntryLength(len(encoding))
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil {
		w.err = err
	}
	w.writeFrame(entry.getKind(), encoding)
}

// Close completes the file, and returns the first failure of any write.
func (w *Writer) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.writeFrame(kindEnd, nil)
	err := errors.Join(w.err, w.stream.Close(), w.file.Close())
	w.err = os.ErrClosed
	if err != nil {
		return fmt.Errorf("write record %s: %w", w.file.Name(), err)
	}
	return nil
}

func (w *Writer) writeFrame(entryKind kind, encoding []byte) {
	w.writeBytes(binary.BigEndian.AppendUint32([]byte{byte(entryKind)}, uint32(len(encoding))))
	w.writeBytes(encoding)
}

func (w *Writer) writeBytes(data []byte) {
	if w.err == nil {
		_, w.err = w.stream.Write(data)
	}
}

func checkEntryLength(length int) error {
	if length > maxEntryBytes {
		return errkind.Invalidf("an entry has %d bytes, the limit is %d", length, maxEntryBytes)
	}
	return nil
}
