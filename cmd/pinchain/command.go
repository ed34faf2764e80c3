package main

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
)

// newTable returns a writer that aligns tab-separated columns on the output of command.
func newTable(command *cobra.Command) *tabwriter.Writer {
	return newTableWriter(command.OutOrStdout())
}

func newTableWriter(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

// checkArguments takes the argument count from command.Use: "[X]" is optional and "X..." repeats.
// For a command with subcommands, it reports the first argument as a mistyped subcommand.
func checkArguments(command *cobra.Command, args []string) error {
	if command.HasSubCommands() && len(args) > 0 {
		command.SuggestionsMinimumDistance = 2 // Cobra's default, which it sets only for the root command.
		hint := "see --help"
		if suggestions := command.SuggestionsFor(args[0]); len(suggestions) > 0 {
			hint = "did you mean " + strings.Join(suggestions, " or ") + "?"
		}
		return fmt.Errorf("unknown command %q for %q (%s)", args[0], command.CommandPath(), hint)
	}
	maxCount := strings.Count(command.Use, " ")
	if len(args) < maxCount-strings.Count(command.Use, "[") || (len(args) > maxCount && !strings.HasSuffix(command.Use, "...")) {
		return fmt.Errorf("wrong number of arguments (%d); usage: %s", len(args), command.UseLine())
	}
	return nil
}
