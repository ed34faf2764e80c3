package execution

import (
	"context"

	"github.com/ethereum/go-ethereum/core"
)

// Each of these is about 10 ms: of the slowest precompile, and of signature recovery.
const (
	longPrecompileGas      = 250_000
	longAuthorizationCount = 200
)

type longWorkHookKey struct{}

// WithLongWorkHook makes each simulation under the returned context call hook before long work that cannot be
// interrupted, such as a large precompile call. hook may cancel ctx to prevent it.
func WithLongWorkHook(ctx context.Context, hook func()) context.Context {
	return context.WithValue(ctx, longWorkHookKey{}, hook)
}

// announceLongWork makes m call the hook of WithLongWorkHook, if ctx has one, before the long work of message.
func (m *machine) announceLongWork(ctx context.Context, message *core.Message) {
	hook, hasHook := ctx.Value(longWorkHookKey{}).(func())
	if !hasHook {
		return
	}
	if len(message.SetCodeAuthorizations) >= longAuthorizationCount {
		hook()
	}
	m.Meter.ObservePrecompileCall = func(gas uint64) {
		if gas >= longPrecompileGas {
			if hook(); ctx.Err() != nil {
				m.Meter.Cancel()
			}
		}
	}
}
