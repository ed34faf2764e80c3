package p2p

import "github.com/pinchain/pinchain/internal/protocol/quorum"

// SendFunc has the contract of Channel.Send.
type SendFunc func(to quorum.ValidatorIndex, message []byte) bool

// Hooks lets a test program intercept the traffic of its own mesh. The zero value changes nothing.
type Hooks struct {
	// WrapChannel runs in OpenChannel. It may replace config.Handle, and returns the function that
	// Channel.Send calls in place of send.
	WrapChannel func(config *ChannelConfig, send SendFunc) SendFunc
	// WrapService runs in OpenService. It may replace config.Serve.
	WrapService func(config *ServiceConfig)
}
