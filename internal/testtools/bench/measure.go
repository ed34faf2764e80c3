package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/pinchain/pinchain/internal/testtools/bench/report"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
	"github.com/pinchain/pinchain/internal/testtools/bench/supervisor"
)

const usageInterval = 500 * time.Millisecond

// measureProcesses samples the local validators and this process, from the warm-up until ctx ends.
func (h *host) measureProcesses(ctx context.Context) {
	self := report.Process{Name: "pinbench/" + h.name}
	processes := make([]report.Process, len(h.validators))
	for index, validator := range h.validators {
		processes[index] = report.Process{Name: validator.Spec.Name, IsValidator: true, InitialDiskBytes: validator.MeasureDiskBytes()}
	}
	addSample := func(process *report.Process, pid int) {
		if usage, err := supervisor.ReadUsage(pid); err == nil { // A stopped validator has no samples.
			process.Samples = append(process.Samples, usage)
		}
	}
	for offset := -h.scenario.WarmUp.Duration; h.clock.WaitUntil(ctx, offset); offset = h.clock.GetOffset() + usageInterval {
		addSample(&self, os.Getpid())
		for index, validator := range h.validators {
			addSample(&processes[index], validator.Process().PID())
		}
	}
	for index, validator := range h.validators {
		processes[index].FinalDiskBytes = validator.MeasureDiskBytes()
	}
	h.addMeasurement(report.Measurement{Processes: append(processes, self)})
}

// saveProfiles profiles the windows in order, each from the end of the previous one at the earliest.
func (h *host) saveProfiles(ctx context.Context, validator *supervisor.Validator) {
	address := validator.Config.ProfileAddress
	for _, window := range h.scenario.Windows {
		if !h.Profile || address == "" || !h.clock.WaitUntil(ctx, window.From.Duration) {
			return
		}
		if err := h.saveProfile(ctx, address, window); err != nil {
			h.Logger.Warn("no CPU profile", "window", window.Name, "error", err)
		}
	}
}

func (h *host) saveProfile(ctx context.Context, address string, window scenario.Window) error {
	duration := (window.To.Duration - h.clock.GetOffset()).Round(time.Second)
	if duration <= 0 {
		return errors.New("the window ended during an earlier profile")
	}
	ctx, cancel := context.WithTimeout(ctx, duration+h.scenario.Drain.Duration)
	defer cancel()
	url := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%.0f", address, duration.Seconds())
	return downloadFile(ctx, url, h.joinPath(window.Name+".pprof"))
}
