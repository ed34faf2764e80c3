package service_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/lend/service"
)

func TestPagesShowTheResultOfTheLastRound(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	requirePage := func(path string, expectedStatus int, expectedText string) {
		response, err := http.Get("http://" + listener.Addr().String() + path)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, expectedStatus, response.StatusCode)
		require.Contains(t, string(body), expectedText)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	roundCount := 0
	service.Loop{MetricPrefix: "test_", RoundTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler), RunRound: func(context.Context) (service.Report, error) {
		switch roundCount++; roundCount {
		case 1:
			requirePage("/healthz", http.StatusServiceUnavailable, "starting")
			return service.Report{}, errors.New("first\nsecond")
		case 2:
			requirePage("/healthz", http.StatusServiceUnavailable, "the last round failed: first; second")
			requirePage("/metrics", http.StatusOK, "test_problems 1")
		default:
			requirePage("/healthz", http.StatusOK, "healthy")
			requirePage("/metrics", http.StatusOK, "test_rounds_total counter\ntest_rounds_total 2")
			cancel()
		}
		return service.Report{Metrics: []service.Metric{{Name: "rounds_total", Value: float64(roundCount)}}}, nil
	}}.Run(ctx, listener)
	require.Equal(t, 3, roundCount)
}

// idleListener accepts no connection.
type idleListener chan struct{}

func (l idleListener) Accept() (net.Conn, error) { <-l; return nil, net.ErrClosed }

func (l idleListener) Close() error { close(l); return nil }

func (idleListener) Addr() net.Addr { return new(net.TCPAddr) }

func TestRoundThatHangsIsAProblemBeforeItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		log := make(lineWriter, 8)
		service.Loop{RoundTimeout: time.Hour, Logger: slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelWarn})), RunRound: func(ctx context.Context) (service.Report, error) {
			<-ctx.Done()
			return service.Report{}, nil
		}}.Run(ctx, make(idleListener))
		require.Len(t, log, 1)
		require.Contains(t, <-log, "the current round has run for over 1m0s")
	})
}

type lineWriter chan string

func (w lineWriter) Write(line []byte) (int, error) { w <- string(line); return len(line), nil }
