package cometbft

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/cometbft/cometbft/libs/log"
	"golang.org/x/time/rate"
)

const (
	// haltMessage is the only report of a panic that has ended CometBFT's state machine.
	haltMessage = "CONSENSUS FAILURE!!!"
	// A faulty peer can cause an error for every message, so warnings above this rate become debug records.
	warningInterval = 30 * time.Second
	warningBurst    = 10
)

// logBridge adapts CometBFT's logger to slog, one level lower: it logs several info records for
// each block, and errors for routine events such as a disconnect. Its debug records are dropped.
type logBridge struct {
	// ctx ends when the engine starts to stop, after which errors are expected.
	ctx            context.Context
	logger         *slog.Logger
	fail           context.CancelCauseFunc
	warningLimiter *rate.Limiter
	// fields stay unformatted, because CometBFT calls With in every consensus step.
	fields []any
}

func newLogBridge(ctx context.Context, logger *slog.Logger, fail context.CancelCauseFunc) logBridge {
	return logBridge{ctx: ctx, logger: logger, fail: fail, warningLimiter: rate.NewLimiter(rate.Every(warningInterval), warningBurst)}
}

func (b logBridge) With(fields ...any) log.Logger {
	b.fields = slices.Concat(b.fields, fields)
	return b
}

func (logBridge) Debug(string, ...any) {}

func (b logBridge) Info(message string, fields ...any) {
	b.writeRecord(slog.LevelDebug, message, fields)
}

func (b logBridge) Warn(message string, fields ...any) {
	level := slog.LevelDebug
	if b.ctx.Err() == nil && b.warningLimiter.Allow() {
		level = slog.LevelWarn
	}
	b.writeRecord(level, message, fields)
}

func (b logBridge) Error(message string, fields ...any) {
	if message == haltMessage {
		b.fail(fmt.Errorf("CometBFT halted: %v", fields))
	}
	b.Warn(message, fields...)
}

func (b logBridge) writeRecord(level slog.Level, message string, fields []any) {
	if !b.logger.Enabled(b.ctx, level) {
		return
	}
	// The values are live objects that only their String methods may read.
	texts := slices.Concat(b.fields, fields)
	for index, field := range texts {
		texts[index] = fmt.Sprint(field)
	}
	b.logger.Log(b.ctx, level, message, texts...)
}
