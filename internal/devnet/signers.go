package devnet

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/platform/process"
)

// The deposits of a devnet that is created with a custodian need 2 of 3 signers, or 3 of 4 cold keys.
const (
	signerThreshold, signerCount = 2, 3
	coldThreshold, coldKeyCount  = 3, 4
	// signerDailyLimit is in coins.
	signerDailyLimit = "1000000"
)

// createKeySet keeps the key files of an interrupted start.
func createKeySet(directory layout.Directory) (lend.KeySet, error) {
	signerKeys, signerErr := createKeys(signerCount, directory.SignerKeyPath)
	coldKeys, coldErr := createKeys(coldKeyCount, directory.ColdKeyPath)
	return lend.KeySet{Signers: lend.Quorum{Threshold: signerThreshold, Keys: signerKeys}, Cold: lend.Quorum{Threshold: coldThreshold, Keys: coldKeys}}, errors.Join(signerErr, coldErr)
}

func createKeys(count int, getPath func(index int) string) (publicKeys []*btcec.PublicKey, _ error) {
	for index := range count {
		key, err := lend.LoadKey(getPath(index))
		if errors.Is(err, os.ErrNotExist) {
			key, err = createKeyFile(getPath(index))
		}
		if err != nil {
			return nil, err
		}
		_, publicKey := btcec.PrivKeyFromBytes(crypto.FromECDSA(key))
		publicKeys = append(publicKeys, publicKey)
	}
	return publicKeys, nil
}

// startSigners starts none if the devnet's deposits have a single key.
func (n *LendingNetwork) startSigners(executable string) error {
	if _, err := os.Stat(n.Directory.SignerKeyPath(0)); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	addresses, err := process.ReserveAddresses(signerCount)
	if err != nil {
		return err
	}
	for index, address := range addresses {
		directory := n.Directory.SignerDirectory(index)
		child, err := process.Start(process.Spec{Name: filepath.Base(directory), LogPath: filepath.Join(directory, "signer.log"), Command: []string{
			executable, "signer", "--dir", string(n.Directory), "--data-dir", directory, "--key-file", n.Directory.SignerKeyPath(index),
			"--listen", address, "--daily-limit", signerDailyLimit,
		}})
		if err != nil {
			return fmt.Errorf("start signer %d: %w", index, err)
		}
		n.Signers, n.SignerURLs = append(n.Signers, child), append(n.SignerURLs, "http://"+address)
	}
	return n.Directory.WriteSignerURLs(n.SignerURLs)
}
