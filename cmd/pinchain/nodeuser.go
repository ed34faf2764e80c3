package main

import (
	"fmt"
	"os"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/node"
)

func init() { recoverCommand.PersistentPreRunE = requireNodeUser }

// requireNodeUser precedes each command that writes a file for the node in --config. The node could not read or
// replace a file of another user, such as root.
func requireNodeUser(command *cobra.Command, _ []string) error {
	configFlag := command.Flags().Lookup("config")
	if configFlag == nil {
		return nil
	}
	config, err := node.LoadConfig(configFlag.Value.String())
	if err != nil {
		return fmt.Errorf("--config: %w", err)
	}
	return checkNodeUser(config, os.Geteuid())
}

// checkNodeUser takes the node's user from the lock file that it creates or, before its first start, from its private key file.
func checkNodeUser(config node.Config, userID int) error {
	for _, path := range []string{config.JoinDataDirectory("LOCK"), config.KeyFile} {
		info, err := os.Stat(path)
		if err != nil {
			continue
		}
		if ownerID := int(info.Sys().(*syscall.Stat_t).Uid); ownerID != userID {
			return fmt.Errorf("nothing is written: %s belongs to user %d, and a node of that user may be unable to use files of user %d: "+
				"run the command as the node's user, for example with `sudo -u '#%[2]d'`", path, ownerID, userID)
		}
		break
	}
	return nil
}
