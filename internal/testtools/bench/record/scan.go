package record

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/rlp"
	"github.com/klauspost/compress/s2"

	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// batchBytes is the size of the frames that one goroutine decodes.
const batchBytes = 256 << 10

// Visitor receives the entries of one type.
type Visitor struct {
	kind kind
	// decode runs concurrently for different entries. The functions that it returns run in the order of the entries.
	decode func(encoding []byte) (visit func() error)
}

type entryPointer[Value any] interface {
	*Value
	Entry
}

// Collect returns a Visitor that appends to entries.
func Collect[Value any, Pointer entryPointer[Value]](entries *[]Pointer) Visitor {
	return Visit(func(entry Pointer) error {
		*entries = append(*entries, entry)
		return nil
	})
}

// Visit returns a Visitor that calls visit, which may retain its argument.
func Visit[Value any, Pointer entryPointer[Value]](visit func(Pointer) error) Visitor {
	return VisitConverted(func(entry Pointer) (Pointer, error) { return entry, nil }, visit)
}

// VisitConverted is Visit for the results of convert, which runs concurrently with visit and with itself, ahead of the visited entry.
func VisitConverted[Value, Result any, Pointer entryPointer[Value]](convert func(Pointer) (Result, error), visit func(Result) error) Visitor {
	return Visitor{Pointer(nil).getKind(), func(encoding []byte) func() error {
		entry := new(Value)
		if err := rlp.DecodeBytes(encoding, entry); err != nil {
			return func() error { return errkind.Invalidf("malformed entry: %w", err) }
		}
		result, err := convert(entry)
		if err != nil {
			return func() error { return err }
		}
		return func() error { return visit(result) }
	}}
}

// Scan streams the files at paths through visitors, in order, until one fails. It decodes only the
// entries that have a visitor, on all cores.
func Scan(paths []string, visitors ...Visitor) error {
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		if err := errors.Join(scanFrames(s2.NewReader(bufio.NewReader(file)), visitors), file.Close()); err != nil {
			return fmt.Errorf("record %s: %w", path, err)
		}
	}
	return nil
}

type frame struct {
	kind     kind
	encoding []byte
}

// batch is consecutive frames. Its visits are set once isDecoded is closed.
type batch struct {
	frames    []frame
	visits    []func() error
	isDecoded chan struct{}
}

func (b *batch) decodeFrames(visitors []Visitor) {
	defer close(b.isDecoded)
	for _, frame := range b.frames {
		for _, visitor := range visitors {
			if visitor.kind == frame.kind {
				b.visits = append(b.visits, visitor.decode(frame.encoding))
			}
		}
	}
}

// scanFrames visits the entries before a read error, and then returns that error. No goroutine outlives it.
func scanFrames(stream io.Reader, visitors []Visitor) error {
	if err := readSignature(stream); err != nil {
		return err
	}
	var (
		group     sync.WaitGroup
		readError error
	)
	batches, isStopped := make(chan *batch, 2*runtime.GOMAXPROCS(0)), make(chan struct{})
	defer group.Wait()
	defer close(isStopped)
	group.Go(func() {
		defer close(batches)
		for isLast := false; !isLast; {
			next := &batch{isDecoded: make(chan struct{})}
			next.frames, isLast, readError = readFrames(stream, visitors)
			select {
			case batches <- next:
				group.Go(func() { next.decodeFrames(visitors) })
			case <-isStopped:
				return
			}
		}
	})
	for next := range batches {
		<-next.isDecoded
		for _, visit := range next.visits {
			if err := visit(); err != nil {
				return err
			}
		}
	}
	return readError
}

func readSignature(stream io.Reader) error {
	buffer := make([]byte, len(signature))
	if _, err := io.ReadFull(stream, buffer); err != nil {
		return describeReadError(err)
	}
	if string(buffer) != signature {
		return errkind.Invalidf("the signature is %q, expected %q", buffer, signature)
	}
	return nil
}

// readFrames returns the next frames that have a visitor, about batchBytes of them, also with an error. An error implies isLast.
func readFrames(stream io.Reader, visitors []Visitor) (frames []frame, isLast bool, _ error) {
	var header [frameHeaderBytes]byte
	for totalBytes := 0; totalBytes < batchBytes; {
		if _, err := io.ReadFull(stream, header[:]); err != nil {
			return frames, true, describeReadError(err)
		}
		entryKind, length := kind(header[0]), int(binary.BigEndian.Uint32(header[1:]))
		if err := checkEntryLength(length); err != nil || entryKind == kindEnd {
			return frames, true, err
		}
		if !slices.ContainsFunc(visitors, func(visitor Visitor) bool { return visitor.kind == entryKind }) {
			if _, err := io.CopyN(io.Discard, stream, int64(length)); err != nil {
				return frames, true, describeReadError(err)
			}
			continue
		}
		encoding := make([]byte, length)
		if _, err := io.ReadFull(stream, encoding); err != nil {
			return frames, true, describeReadError(err)
		}
		frames, totalBytes = append(frames, frame{entryKind, encoding}), totalBytes+frameHeaderBytes+length
	}
	return frames, false, nil
}

func describeReadError(err error) error {
	return fmt.Errorf("the file is truncated, corrupt or not a record: %w", err)
}
