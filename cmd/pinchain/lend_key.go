package main

import (
	"fmt"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/keystore"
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

func newSignPSBTCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "sign-psbt KEY_FILE",
		Short: "Sign the base64 PSBT on standard input with a key of the deposits",
		Args:  checkArguments,
		RunE: func(command *cobra.Command, args []string) error {
			key, err := loadCustodianKey(args[0])
			if err != nil {
				return err
			}
			packet, err := keystore.ReadPSBT(command.InOrStdin())
			if err != nil {
				return err
			}
			if packet, err = keystore.NewMemoryStore(key).SignPSBT(command.Context(), packet); err != nil {
				return err
			}
			text, err := packet.B64Encode()
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), text)
			return err
		},
	}
}

func loadCustodianKey(path string) (*btcec.PrivateKey, error) {
	loaded, err := lend.LoadKey(path)
	if err != nil {
		return nil, err
	}
	key, _ := btcec.PrivKeyFromBytes(crypto.FromECDSA(loaded))
	return key, nil
}
