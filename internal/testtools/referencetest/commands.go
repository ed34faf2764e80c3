package referencetest

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// FormatCommands returns a Markdown section for each descendant of root, with the texts that --help prints.
func FormatCommands(root *cobra.Command) string {
	var page strings.Builder
	writeSubcommandTable(&page, root)
	for _, command := range listSubcommands(root) {
		writeCommand(&page, command, "##")
	}
	return page.String()
}

func listSubcommands(command *cobra.Command) []*cobra.Command {
	return slices.DeleteFunc(slices.Clone(command.Commands()), func(child *cobra.Command) bool { return !child.IsAvailableCommand() })
}

func writeCommand(page *strings.Builder, command *cobra.Command, headingPrefix string) {
	// This call adds the inherited flags to command, so it must precede UseLine, which appends "[flags]" if there are any.
	hasInheritedFlags := command.HasAvailableInheritedFlags()
	description := strings.TrimSpace(cmp.Or(command.Long, command.Short+"."))
	fmt.Fprintf(page, "\n%s %s\n\n%s\n\n```\n%s\n```\n", headingPrefix, command.CommandPath(), description, command.UseLine())
	if command.Example != "" {
		fmt.Fprintf(page, "\nExample:\n\n```sh\n%s\n```\n", strings.ReplaceAll(strings.TrimSpace(command.Example), "\n  ", "\n"))
	}
	writeFlagTable(page, "Flag", command.LocalNonPersistentFlags())
	writeFlagTable(page, "Flag, also of each subcommand", command.PersistentFlags())
	if hasInheritedFlags {
		fmt.Fprintf(page, "\nIt also takes the flags of %s.\n", formatCommandLink(command.Parent()))
	}
	writeSubcommandTable(page, command)
	for _, child := range listSubcommands(command) {
		writeCommand(page, child, headingPrefix+"#")
	}
}

func formatCommandLink(command *cobra.Command) string {
	return fmt.Sprintf("[`%s`](#%s)", command.CommandPath(), strings.ReplaceAll(command.CommandPath(), " ", "-"))
}

func writeSubcommandTable(page *strings.Builder, command *cobra.Command) {
	if !command.HasAvailableSubCommands() {
		return
	}
	page.WriteString("\n| Command | Description |\n|---|---|\n")
	for _, child := range listSubcommands(command) {
		fmt.Fprintf(page, "| %s | %s |\n", formatCommandLink(child), formatCell(child.Short))
	}
}

func writeFlagTable(page *strings.Builder, title string, flags *pflag.FlagSet) {
	if !flags.HasAvailableFlags() {
		return
	}
	fmt.Fprintf(page, "\n| %s | Default | Description |\n|---|---|---|\n", title)
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Hidden {
			return
		}
		valueName, usage := pflag.UnquoteUsage(flag)
		defaultValue := ""
		// Like --help, omit a zero value: it often stands for a default that usage describes.
		if !slices.Contains([]string{"", "0", "0s", "false", "[]"}, flag.DefValue) {
			defaultValue = "`" + flag.DefValue + "`"
		}
		fmt.Fprintf(page, "| `%s` | %s | %s |\n", strings.TrimSpace("--"+flag.Name+" "+valueName), defaultValue, formatCell(usage))
	})
}
