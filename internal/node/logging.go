package node

import (
	"fmt"
	"io"
	"log/slog"
	"runtime"
	"runtime/debug"
	"strings"
)

const (
	logFormatText = "text"
	logFormatJSON = "json"
)

// NewLogger returns a logger with the level and format of c.
func (c Config) NewLogger(output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: c.LogLevel}
	if strings.EqualFold(c.LogFormat, logFormatJSON) {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}

func (c Config) checkLogFormat() error {
	if !strings.EqualFold(c.LogFormat, logFormatText) && !strings.EqualFold(c.LogFormat, logFormatJSON) {
		return fmt.Errorf("log_format is %q, expected %q or %q", c.LogFormat, logFormatText, logFormatJSON)
	}
	return nil
}

// DescribeBuild returns Version with the commit, if the build recorded one, and the toolchain.
func DescribeBuild() string {
	details := fmt.Sprintf("%s %s/%s", runtime.Version(), runtime.GOOS, runtime.GOARCH)
	if build, isRecorded := debug.ReadBuildInfo(); isRecorded {
		for _, setting := range build.Settings {
			if setting.Key == "vcs.revision" {
				details = fmt.Sprintf("commit %.12s, %s", setting.Value, details)
			}
		}
	}
	return fmt.Sprintf("%s (%s)", Version, details)
}
