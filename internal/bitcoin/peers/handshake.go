package peers

import (
	"fmt"

	"github.com/btcsuite/btcd/wire/v2"
)

// CompleteHandshake reads until the other side has sent its version and its verack, and acknowledges that version.
// The dialing side sends its own version before the call, and the accepting side in handleVersion.
func CompleteHandshake(readMessage func() (any, error), writeMessage func(wire.Message) error, handleVersion func(*wire.MsgVersion) error) error {
	for hasVersion, hasVerAck := false, false; !hasVersion || !hasVerAck; {
		message, err := readMessage()
		if err != nil {
			return err
		}
		switch message := message.(type) {
		case *wire.MsgVersion:
			if hasVersion {
				continue // Bitcoin Core ignores a repeated version too.
			}
			if message.ProtocolVersion < int32(wire.SendHeadersVersion) {
				return fmt.Errorf("peer has protocol version %d, expected at least %d", message.ProtocolVersion, wire.SendHeadersVersion)
			}
			if err := handleVersion(message); err != nil {
				return err
			}
			if err := writeMessage(wire.NewMsgVerAck()); err != nil {
				return err
			}
			hasVersion = true
		case *wire.MsgVerAck:
			hasVerAck = true
		}
	}
	return nil
}
