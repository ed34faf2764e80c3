package execution

import (
	"context"

	"github.com/ethereum/go-ethereum/core"

	"github.com/pinchain/pinchain/internal/platform/longwork"
)

// Each of these is about 10 ms: of the slowest precompile, and of signature recovery.
const (
	longPrecompileGas      = 250_000
	longAuthorizationCount = 200
)

// announceLongWork makes m call longwork.Declare before the long work of message, such as a large precompile call.
func (m *machine) announceLongWork(ctx context.Context, message *core.Message) error {
	m.Meter.ObservePrecompileCall = func(gas uint64) {
		if gas >= longPrecompileGas && longwork.Declare(ctx) != nil {
			m.Meter.Cancel()
		}
	}
	if len(message.SetCodeAuthorizations) >= longAuthorizationCount {
		return longwork.Declare(ctx)
	}
	return ctx.Err()
}
