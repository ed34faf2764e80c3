package dataset

import (
	"crypto/ecdsa"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/protocol"
)

// The service accounts have gas but no tokens. They are those of the custodian, the hostile wallets and the liars.
const (
	HostileWalletCount = 256
	// LiarAccountName names the key file of the account that pays for a liar's transactions. A devnet has it too.
	LiarAccountName = "3"
)

// CheckServiceAccounts returns an error if the genesis does not fund the service accounts.
func (d *Dataset) CheckServiceAccounts() error {
	if !d.HasServiceAccounts {
		return fmt.Errorf("%s holds a dataset of release 0.1.0, which funds no custodian or hostile wallet: choose another --dir", d.directory)
	}
	return nil
}

// DeriveHostileKey returns the key of the hostile wallet at index.
func (d *Dataset) DeriveHostileKey(index int) *ecdsa.PrivateKey {
	return crypto.ToECDSAUnsafe(d.deriveSecret("hostile", index))
}

// DeriveFollowerSeed returns the seed of the key file of the follower with nodeIndex.
func (d *Dataset) DeriveFollowerSeed(nodeIndex int) [32]byte {
	return [32]byte(d.deriveSecret("follower", nodeIndex))
}

// createServiceAccounts also writes the key files that other processes read.
func (d *Dataset) createServiceAccounts() (accounts []protocol.Account, err error) {
	addAccount := func(key *ecdsa.PrivateKey) {
		accounts = append(accounts, protocol.Account{Address: crypto.PubkeyToAddress(key.PublicKey), Balance: accountBalance})
	}
	for index := range HostileWalletCount {
		addAccount(d.DeriveHostileKey(index))
	}
	paths := []string{d.directory.CustodianKeyPath(), d.directory.AccountKeyPath(LiarAccountName)}
	for index, secret := range [][]byte{d.DeriveCustodianKey().Serialize(), d.deriveSecret("liar", 0)} {
		addAccount(crypto.ToECDSAUnsafe(secret))
		if err := os.MkdirAll(filepath.Dir(paths[index]), 0o700); err != nil {
			return nil, err
		}
		if err := configfile.Write(paths[index], hex.AppendEncode(nil, secret), 0o600); err != nil {
			return nil, err
		}
	}
	d.HasServiceAccounts = true
	return accounts, nil
}
