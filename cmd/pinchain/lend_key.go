package main

import (
	"fmt"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/keystore"
)

func (s *lendSession) newCreateKeyVerb() *cobra.Command {
	return &cobra.Command{
		Use:   "create-key FILE",
		Short: "Write a new account or custodian key, and print its address and public key",
		Args:  checkArguments,
		RunE: func(_ *cobra.Command, args []string) error {
			key, err := lend.CreateKey(args[0])
			if err != nil {
				return err
			}
			address, publicKey := crypto.PubkeyToAddress(key.PublicKey).Hex(), fmt.Sprintf("%x", crypto.CompressPubkey(&key.PublicKey))
			s.printResult(fmt.Sprintf("address:     %s\npublic key:  %s\n", address, publicKey), jsonObject{"address": address, "public_key": publicKey})
			return nil
		},
	}
}

func (s *lendSession) newSignPSBTVerb() *cobra.Command {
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
			s.printValue("psbt", text)
			return nil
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
