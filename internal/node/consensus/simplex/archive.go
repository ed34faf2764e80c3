package simplex

import (
	"errors"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// A served segment ends with the payload that reaches targetSegmentBytes or maxSegmentBlocks.
	targetSegmentBytes = 2 << 20
	maxSegmentBlocks   = 512
)

// ArchiveEntry is what the engine keeps of a finalized block. The application keeps the payload.
type ArchiveEntry struct {
	Header Header
	// Finalization is nil if the finalization of a descendant covers the block.
	Finalization *Certificate `rlp:"nil"`
}

// ListArchiveEntries returns an entry for each header of s.
func (s *Segment) ListArchiveEntries() []ArchiveEntry {
	entries := make([]ArchiveEntry, len(s.Headers))
	for index, header := range s.Headers {
		entries[index].Header = header
	}
	entries[len(entries)-1].Finalization = s.Finalization
	return entries
}

// Archive reads finalized blocks. For a height that is not stored, both functions return an error
// that wraps errkind.ErrUnavailable.
type Archive struct {
	ReadEntry   func(protocol.Height) (ArchiveEntry, error)
	ReadPayload func(protocol.Height) ([]byte, error)
}

// FinalizedBlock is a block with its own finalization.
type FinalizedBlock struct {
	Block        *Block
	Finalization *Certificate
}

// ReadFinalizedBlock returns nil if the block at height, or a finalization of that very block, is not stored.
func (a Archive) ReadFinalizedBlock(height protocol.Height) (*FinalizedBlock, error) {
	entry, err := a.ReadEntry(height)
	var payload []byte
	if err == nil && entry.Finalization != nil {
		if payload, err = a.ReadPayload(height); err == nil {
			return &FinalizedBlock{&Block{Header: entry.Header, Payload: payload}, entry.Finalization}, nil
		}
	}
	if errors.Is(err, errkind.ErrUnavailable) {
		return nil, nil
	}
	return nil, err
}

// ReadSegment answers request with at least one payload, or fails.
func (a Archive) ReadSegment(request *SegmentRequest) (*Segment, error) {
	// A request for backfilled blocks fails before it reads payloads, because no rate limit charges a failure.
	if _, err := a.ReadEntry(request.FirstHeight); err != nil {
		return nil, err
	}
	segment := &Segment{}
	for byteCount := 0; uint64(len(segment.Payloads)) < request.BlockCount && byteCount < targetSegmentBytes; {
		payload, err := a.ReadPayload(request.FirstHeight + protocol.Height(len(segment.Payloads)))
		if errors.Is(err, errkind.ErrUnavailable) && len(segment.Payloads) > 0 {
			break
		}
		if err != nil {
			return nil, err
		}
		segment.Payloads = append(segment.Payloads, payload)
		byteCount += len(payload)
	}
	for len(segment.Headers) < len(segment.Payloads) || segment.Finalization == nil {
		if len(segment.Headers) == maxSegmentHeaders {
			return nil, errkind.Unavailablef("no finalization within %d blocks of height %d", maxSegmentHeaders, request.FirstHeight)
		}
		entry, err := a.ReadEntry(request.FirstHeight + protocol.Height(len(segment.Headers)))
		// The application may have more payloads: it repeats the last one of an epoch without end.
		if errors.Is(err, errkind.ErrUnavailable) && segment.Finalization != nil {
			segment.Payloads = segment.Payloads[:len(segment.Headers)]
			break
		}
		if err != nil {
			return nil, err
		}
		segment.Headers, segment.Finalization = append(segment.Headers, entry.Header), entry.Finalization
	}
	return segment, nil
}
