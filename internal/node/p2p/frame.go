package p2p

import (
	"bufio"
	"encoding/binary"
	"io"

	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const (
	frameHeaderBytes = 10
	// MaxFrameBytes bounds every body, including one that is skipped. It exceeds the largest payload,
	// and the largest block of the default genesis.
	MaxFrameBytes = 256 << 20
	// A body's buffer starts with at most maxInitialBodyBytes, and grows by bodyGrowthFactor each time it is full.
	maxInitialBodyBytes = 128 << 10
	bodyGrowthFactor    = 4
)

type frameKind uint8

const (
	frameKeepalive frameKind = iota
	frameMessage
	frameRequest
	frameReply
	// frameFailure answers a request with an error text.
	frameFailure
	// frameBusy answers a request that exceeded a limit. It has no body.
	frameBusy
	// frameOffer and frameHandover have an epoch as their request id, and no body.
	frameOffer
	frameHandover
	frameKindCount
)

// frameHeader precedes each body on a link:
//
//	| kind, 1 | channel id, 1 | request id, 4 big-endian | body length, 4 big-endian |
type frameHeader struct {
	kind      frameKind
	channel   ChannelID
	requestID uint32
	bodyBytes uint32
}

type frame struct {
	frameHeader
	body []byte
}

func newFrame(kind frameKind, channel ChannelID, requestID uint32, body []byte) frame {
	return frame{frameHeader{kind, channel, requestID, uint32(len(body))}, body}
}

func writeFrame(writer *bufio.Writer, f frame) error {
	header := append(writer.AvailableBuffer(), byte(f.kind), byte(f.channel))
	header = binary.BigEndian.AppendUint32(header, f.requestID)
	if _, err := writer.Write(binary.BigEndian.AppendUint32(header, f.bodyBytes)); err != nil {
		return err
	}
	_, err := writer.Write(f.body)
	return err
}

func readFrameHeader(reader io.Reader) (frameHeader, error) {
	var encoding [frameHeaderBytes]byte
	if _, err := io.ReadFull(reader, encoding[:]); err != nil {
		return frameHeader{}, err
	}
	header := frameHeader{
		kind:      frameKind(encoding[0]),
		channel:   ChannelID(encoding[1]),
		requestID: binary.BigEndian.Uint32(encoding[2:]),
		bodyBytes: binary.BigEndian.Uint32(encoding[6:]),
	}
	if header.kind >= frameKindCount {
		return frameHeader{}, errkind.Invalidf("unknown frame kind %d", header.kind)
	}
	return header, header.checkLength(MaxFrameBytes)
}

func (h frameHeader) checkLength(maxBytes int) error {
	if int64(h.bodyBytes) > int64(maxBytes) {
		return errkind.Invalidf("frame on channel %d has %d bytes, expected at most %d", h.channel, h.bodyBytes, maxBytes)
	}
	return nil
}

// readBody allocates in proportion to the bytes that arrive, not to the declared length.
func (h frameHeader) readBody(reader io.Reader, maxBytes int) ([]byte, error) {
	if err := h.checkLength(maxBytes); err != nil {
		return nil, err
	}
	return readBytes(reader, int(h.bodyBytes))
}

// readBytes receives a prefix before it allocates byteCount bytes. It copies at most a third of them.
func readBytes(reader io.Reader, byteCount int) (body []byte, err error) {
	var prefix []byte
	if byteCount > maxInitialBodyBytes {
		if prefix, err = readBytes(reader, byteCount/bodyGrowthFactor); err != nil {
			return nil, err
		}
	}
	body = make([]byte, byteCount)
	_, err = io.ReadFull(reader, body[copy(body, prefix):])
	return body, err
}

func (h frameHeader) skipBody(reader io.Reader) error {
	_, err := io.CopyN(io.Discard, reader, int64(h.bodyBytes))
	return err
}
