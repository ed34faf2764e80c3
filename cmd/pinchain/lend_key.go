package main

import (
	"fmt"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/lend"
)

func newCreateKeyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "create-key FILE",
		Short: "Write a new account or custodian key, and print its address and public key",
		Args:  checkArguments,
		RunE: func(command *cobra.Command, args []string) error {
			key, err := lend.CreateKey(args[0])
			if err != nil {
				return err
			}
			table := newTable(command)
			fmt.Fprintf(table, "address:\t%s\n", crypto.PubkeyToAddress(key.PublicKey))
			fmt.Fprintf(table, "public key:\t%x\n", crypto.CompressPubkey(&key.PublicKey))
			return table.Flush()
		},
	}
}
