package main

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// logWatcher calls cancel when a write contains expected.
type logWatcher struct {
	expected string
	cancel   func()
}

func (w logWatcher) Write(text []byte) (int, error) {
	if strings.Contains(string(text), w.expected) {
		w.cancel()
	}
	return len(text), nil
}

// runServiceUntil stops the service once it logs expected.
func (f *lendFixture) runServiceUntil(commandLine, expected string) {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	command := newLendCommand(func(context.Context, []string, string) (lendNode, error) { return f, nil })
	command.SetErr(logWatcher{expected, cancel})
	command.SetArgs(append([]string{"--dir", string(f.directory)}, strings.Fields(commandLine)...))
	require.NoError(f.t, command.ExecuteContext(ctx))
	require.ErrorIs(f.t, ctx.Err(), context.Canceled)
}

func TestServicesClearAPositionAfterAFallOfThePrice(t *testing.T) {
	f := newLendFixture(t)
	f.creditDeposit()
	f.requireOutput("borrow 32000", "Borrowed")
	f.requireOutput("mint 40000", "receipt verified")
	source := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, `{"price": "35000"}`) }))
	defer source.Close()
	f.requireError("price-feed --source ticker", "--source number 1: expected an http or https URL")
	f.requireError("price-feed --deviation 0.5 --source "+source.URL, "could be a fraction or a percentage")
	f.requireError("liquidator --interval 0s "+lendPayeeAddress, "--interval is 0s")
	f.requireError("liquidator x", "invalid regtest address")

	f.runServiceUntil("price-feed --source "+source.URL+"#price", "reported a price")
	f.runServiceUntil("liquidator "+lendPayeeAddress, "seized=1")
	f.requireOutput("position", "collateral: 0 coin debt: 0 DUSD")
	f.requireOutput("payouts", "payee: "+lendPayeeAddress+" 0.96 coin")
}
