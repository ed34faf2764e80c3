package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/node/inventory"
	"github.com/pinchain/pinchain/internal/operator/netchange"
)

func init() {
	var rangesText string
	command := newNetworkCommand("give-up-history", "Make a node stop waiting for history that no other node holds",
		func(command *cobra.Command, operator *netchange.Operator, _ []string) error {
			ranges, err := inventory.ParseRanges(rangesText)
			if err != nil {
				return fmt.Errorf("--ranges: %w", err)
			}
			givenUp, err := operator.GiveUpHistory(command.Context(), ranges)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Gave up %s. The node still fetches it if a peer ever has it.\n", givenUp)
			return nil
		})
	command.Example = "  pinchain recover give-up-history --ranges payloads:1-1024,receipts:1-1024,branches:2"
	command.Flags().StringVar(&rangesText, "ranges", "", "the missing ranges to give up, as pinchain status prints them; without it, the command lists them")
	recoverCommand.AddCommand(command)
}
