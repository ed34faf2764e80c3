package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const votingPermissionHelp = `
A validator that cannot prove that its consensus store is current waits for the replies of others that can.
This command makes it vote without them, once every other validator has started and it has their latest blocks.
So the validators can start in any order. With --absent it does not wait for the named ones.
Run it as the node's user, while the node is stopped. The permission lasts until that wait ends.
No copy or backup of it is valid.`

func init() {
	recoverCommand.AddCommand(
		newVotingPermissionCommand("start-new-chain", "Let a validator without blocks vote for a new chain",
			"Use it only if the network has no block, or to discard all of its blocks.",
			func(validator node.StoppedValidator) error {
				if validator.Height > 0 {
					return fmt.Errorf("the chain of this node has %d blocks: use `pinchain recover resume-from-backup` to continue it", validator.Height)
				}
				return nil
			}),
		newVotingPermissionCommand("resume-from-backup", "Let a validator vote from a restored or moved data directory",
			"Use it only if too few validators have a current disk. Blocks after the newest backup are lost, with their receipts.",
			func(validator node.StoppedValidator) error {
				switch {
				case validator.HasBlocks:
					return nil
				case validator.Height == 0:
					return errors.New("data_directory has no block: restore a backup first, or use `pinchain recover start-new-chain` to discard the chain")
				}
				return fmt.Errorf("data_directory has no block, although epoch %d began after block %d: mount its disk, restore a backup, "+
					"or let the node fetch the chain from its peers first", validator.Network.Epoch(), validator.Height)
			}),
	)
}

func newVotingPermissionCommand(name, summary, warning string, checkData func(node.StoppedValidator) error) *cobra.Command {
	var (
		configPath  string
		absentNames []string
	)
	command := &cobra.Command{
		Use:   name,
		Short: summary,
		Long:  summary + ".\n" + warning + "\n" + votingPermissionHelp,
		Args:  checkArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := node.LoadConfig(configPath)
			if err != nil {
				return err
			}
			var height protocol.Height
			epoch, err := node.PermitVoting(config, config.NewLogger(command.ErrOrStderr()), func(validator node.StoppedValidator) ([]quorum.ValidatorIndex, error) {
				height = validator.Height
				if err := checkData(validator); err != nil {
					return nil, err
				}
				absentPeers, err := validator.FindValidators(absentNames)
				if err != nil {
					return nil, fmt.Errorf("--absent: %w", err)
				}
				if err := validator.PrepareResumption(); err != nil {
					return nil, err
				}
				return absentPeers, validator.QuarantinePeers(absentPeers)
			})
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "The validator will vote in epoch %d from %s, which ends at block %d. Start the node.\n"+
				"It waits until every validator that --absent does not name has started.\n", epoch, config.DataDirectory, height)
			return err
		},
	}
	command.Flags().StringVar(&configPath, "config", "node.toml", "configuration file")
	command.Flags().StringSliceVar(&absentNames, "absent", nil, "names of validators that will not start; any block that only they hold is lost")
	return command
}
