// Command pinbench runs load and fault scenarios against a Pinchain network, and checks its promises.
package main

import (
	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/platform/process"
)

func main() { process.RunCommand(newRootCommand()) }

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:     "pinbench",
		Version: node.DescribeBuild(),
		Short:   "Measure a Pinchain network under load and faults, and check its promises",
	}
	root.AddCommand(subcommands...)
	return root
}

// subcommands is filled by the init function of each subcommand's file.
var subcommands []*cobra.Command
