package main

import (
	"text/tabwriter"

	"github.com/spf13/cobra"
)

// newTable returns a writer that aligns tab-separated columns on the output of command.
func newTable(command *cobra.Command) *tabwriter.Writer {
	return tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}
