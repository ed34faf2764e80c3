package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/operator/calibration"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/protocol"
)

func init() { subcommands = append(subcommands, newCalibrateCommand()) }

func newCalibrateCommand() *cobra.Command {
	var options calibration.Options
	command := &cobra.Command{
		Use:   "calibrate",
		Short: "Measure the work rates that this machine sustains; run it while the machine is idle",
		Args:  checkArguments,
		RunE:  func(command *cobra.Command, _ []string) error { return runCalibrate(command, options) },
	}
	command.Flags().StringVar(&options.Directory, "dir", ".", "directory for temporary files, on the disk of the node's derived_directory")
	command.Flags().DurationVar(&options.Duration, "duration", 2*time.Second, "execution time of each workload")
	return command
}

func runCalibrate(command *cobra.Command, options calibration.Options) error {
	measurements, err := calibration.MeasureWorkloads(command.Context(), options)
	if err != nil {
		return err
	}
	table := newTable(command)
	fmt.Fprintf(table, "Rules version %d, %d cores. Rates are work for each millisecond.\n\nWorkload\tLimit\tMeasured\n", protocol.CurrentRulesVersion, process.CountCores())
	for _, measurement := range measurements {
		fmt.Fprintf(table, "%s\t--%s\t%d\n", measurement.Workload, measurement.Component, measurement.Rate)
	}
	fmt.Fprint(table, "\nLimit\tThis machine sustains\tDefault\n")
	for _, component := range []calibration.Component{calibration.Total, calibration.Serial, calibration.Bytes} {
		fmt.Fprintf(table, "--%s\t%d\t%d\n", component, calibration.ComputeSustainedRate(measurements, component), component.SelectFrom(protocol.GetCurrentRules().WorkPerMillisecond))
	}
	fmt.Fprintln(table, "\nGive `pinchain genesis` or `pinchain network propose` the rates that a quorum of the validators sustains.")
	return table.Flush()
}
