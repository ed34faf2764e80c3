package publisher

import (
	"encoding/binary"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	announcementFormatVersion = 1
	announcementHeaderBytes   = 1 + 4
	// MaxAnnouncementBytes bounds an encoded Announcement.
	MaxAnnouncementBytes = announcementHeaderBytes + protocol.MaxAnchorScriptBytes
)

// Announcement tells the other validators that its sender has published an anchor. Backups then
// skip their turn, and trackers verify Script ahead of junk. The transport authenticates the sender.
type Announcement struct {
	// TipHeight is the height of the sender's external tip when it signed the anchor.
	TipHeight bitcoin.Height
	Script    []byte
}

// Encode returns the wire format:
//
//	| version, 1 | tip height, 4 big-endian | script |
func (a Announcement) Encode() []byte {
	return append(binary.BigEndian.AppendUint32([]byte{announcementFormatVersion}, uint32(a.TipHeight)), a.Script...)
}

// DecodeAnnouncement parses message, which it retains. Every error wraps errkind.ErrInvalid.
func DecodeAnnouncement(message []byte) (Announcement, error) {
	if len(message) <= announcementHeaderBytes || len(message) > MaxAnnouncementBytes {
		return Announcement{}, errkind.Invalidf("anchor announcement has %d bytes, expected %d..%d", len(message), announcementHeaderBytes+1, MaxAnnouncementBytes)
	}
	if message[0] != announcementFormatVersion {
		return Announcement{}, errkind.Invalidf("anchor announcement has version %d, expected %d", message[0], announcementFormatVersion)
	}
	return Announcement{
		TipHeight: bitcoin.Height(binary.BigEndian.Uint32(message[1:])),
		Script:    message[announcementHeaderBytes:],
	}, nil
}
