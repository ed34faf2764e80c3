// Command pinchain runs a Pinchain validator and the tools around it.
package main

import (
	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/platform/process"
)

func main() { process.RunCommand(newRootCommand()) }

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:     "pinchain",
		Version: node.DescribeBuild(),
		Short:   "A validator network whose contracts read an external proof-of-work chain",
	}
	root.AddCommand(subcommands...)
	return root
}

// subcommands is filled by the init function of each subcommand's file.
var subcommands []*cobra.Command
