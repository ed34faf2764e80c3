package peers

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"strings"
	"unicode"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const (
	// maxRejectBytes bounds a reject message, and maxReasonBytes the text that is kept from it.
	maxRejectBytes = 4096
	maxReasonBytes = 256
	// userAgentOffset is the length of the fixed fields that start a version message.
	userAgentOffset = 80
	inventoryBytes  = 4 + chainhash.HashSize
)

// messageHeader precedes each payload:
//
//	| network, 4 | command, 12 | payload length, 4 | checksum, 4 |
type messageHeader struct {
	command  string
	length   int
	checksum [4]byte
}

// encodedBlock is the payload of a block message.
type encodedBlock []byte

// messageType describes a message that a session handles.
type messageType struct {
	newMessage func() wire.Message
	// Unless elementBytes is 0, the payload has a count and that many elements at listOffset.
	// btcd allocates for a count before it reads the elements, so the count is checked first.
	listOffset, elementBytes int
}

// messageTypes omits block, which is not decoded here. All other commands are skipped.
var messageTypes = map[string]messageType{
	wire.CmdVersion:   {func() wire.Message { return new(wire.MsgVersion) }, userAgentOffset, 1},
	wire.CmdHeaders:   {func() wire.Message { return new(wire.MsgHeaders) }, 0, wire.MaxBlockHeaderPayload + 1},
	wire.CmdInv:       {func() wire.Message { return new(wire.MsgInv) }, 0, inventoryBytes},
	wire.CmdGetData:   {func() wire.Message { return new(wire.MsgGetData) }, 0, inventoryBytes},
	wire.CmdNotFound:  {func() wire.Message { return new(wire.MsgNotFound) }, 0, inventoryBytes},
	wire.CmdReject:    {newMessage: func() wire.Message { return new(boundedReject) }},
	wire.CmdVerAck:    {newMessage: func() wire.Message { return new(wire.MsgVerAck) }},
	wire.CmdPing:      {newMessage: func() wire.Message { return new(wire.MsgPing) }},
	wire.CmdPong:      {newMessage: func() wire.Message { return new(wire.MsgPong) }},
	wire.CmdFeeFilter: {newMessage: func() wire.Message { return new(wire.MsgFeeFilter) }},
}

func readMessageHeader(reader io.Reader, network wire.BitcoinNet) (messageHeader, error) {
	var raw [wire.MessageHeaderSize]byte
	if _, err := io.ReadFull(reader, raw[:]); err != nil {
		return messageHeader{}, err
	}
	if actual := wire.BitcoinNet(binary.LittleEndian.Uint32(raw[:])); actual != network {
		return messageHeader{}, errkind.Invalidf("message is for network %s, expected %s", actual, network)
	}
	command, length := string(bytes.TrimRight(raw[4:16], "\x00")), binary.LittleEndian.Uint32(raw[16:])
	if length > wire.MaxProtocolMessageLength {
		return messageHeader{}, errkind.Invalidf("%q message has %d bytes, limit %d", command, length, wire.MaxProtocolMessageLength)
	}
	return messageHeader{command: command, length: int(length), checksum: [4]byte(raw[20:])}, nil
}

// readPayload returns the message that header starts, or nil if its command is not in messageTypes.
func readPayload(reader io.Reader, header messageHeader) (wire.Message, error) {
	kind, isHandled := messageTypes[header.command]
	if !isHandled {
		_, err := io.CopyN(io.Discard, reader, int64(header.length))
		return nil, err
	}
	message := kind.newMessage()
	if limit := message.MaxPayloadLength(wire.ProtocolVersion); header.length > int(limit) {
		return nil, errkind.Invalidf("%s message has %d bytes, limit %d", header.command, header.length, limit)
	}
	payload, err := io.ReadAll(io.LimitReader(reader, int64(header.length)))
	switch {
	case err != nil:
		return nil, err
	case len(payload) < header.length:
		return nil, io.ErrUnexpectedEOF
	case [4]byte(chainhash.DoubleHashB(payload)) != header.checksum:
		return nil, errkind.Invalidf("%s message has a wrong checksum", header.command)
	case !kind.containsList(payload):
		return nil, errkind.Invalidf("%s message of %d bytes declares a longer list", header.command, header.length)
	}
	if err := message.BtcDecode(bytes.NewBuffer(payload), wire.ProtocolVersion, wire.BaseEncoding); err != nil {
		return nil, errkind.Invalidf("decode %s message: %w", header.command, err)
	}
	return message, nil
}

// containsList reports whether payload has all elements that it declares.
func (t messageType) containsList(payload []byte) bool {
	rest := bytes.NewBuffer(payload[min(len(payload), t.listOffset):])
	_, isComplete := readList(rest, t.elementBytes)
	return t.elementBytes == 0 || isComplete
}

// readList returns the elements that follow a variable-length count, without copying them.
func readList(payload *bytes.Buffer, elementBytes int) (elements []byte, isComplete bool) {
	count, err := wire.ReadVarInt(payload, wire.ProtocolVersion)
	if err != nil || count > uint64(payload.Len()) || int(count)*elementBytes > payload.Len() {
		return nil, false
	}
	return payload.Next(int(count) * elementBytes), true
}

// boundedReject is a BIP 61 reject message whose Reason is short and printable.
type boundedReject struct{ wire.MsgReject }

func (*boundedReject) MaxPayloadLength(uint32) uint32 { return maxRejectBytes }

// BtcDecode reads from a *bytes.Buffer: | length | command | code, 1 | length | reason | hash, 0 or 32 |
func (m *boundedReject) BtcDecode(reader io.Reader, _ uint32, _ wire.MessageEncoding) error {
	payload := reader.(*bytes.Buffer)
	command, hasCommand := readList(payload, 1)
	code := payload.Next(1)
	reason, hasReason := readList(payload, 1)
	if !hasCommand || !hasReason {
		return io.ErrUnexpectedEOF
	}
	m.Cmd, m.Code = string(command), wire.RejectCode(code[0])
	m.Reason = strings.Map(func(character rune) rune {
		if character > unicode.MaxASCII || !unicode.IsPrint(character) {
			return '?'
		}
		return character
	}, fmt.Sprintf("%.*s", maxReasonBytes, reason))
	copy(m.Hash[:], payload.Bytes())
	return nil
}
