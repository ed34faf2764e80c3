package supervisor

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/testtools/bench/dataset"
)

// registeredCount accounts are registered with the custodian on each side of the last position. So it
// claims the surpluses of liquidations, and competes with the load for live deposits.
const registeredCount = 100

// Custodian is the Service of `pinchain custodian`.
type Custodian struct {
	Service
	DataDirectory string
}

// NewCustodian writes the accounts file of a custodian that uses all of rpcURLs and externalPeers.
func NewCustodian(program Program, data *dataset.Dataset, directory layout.Directory, rpcURLs, externalPeers []string) (*Custodian, error) {
	c := &Custodian{DataDirectory: directory.CustodianDirectory()}
	c.Spec = process.Spec{Name: "custodian", LogPath: filepath.Join(string(directory), "custodian.log"), Command: []string{
		program.Path, "custodian", "--genesis", data.Directory().GenesisPath(), "--deployment", data.Directory().LendPath(),
		"--key-file", data.Directory().CustodianKeyPath(), "--accounts", directory.RegisteredAccountsPath(), "--data-dir", c.DataDirectory,
		"--rpc", strings.Join(rpcURLs, ","), "--external-peer", strings.Join(externalPeers, ","),
	}}
	var accounts []byte
	for _, address := range data.Addresses[max(0, len(data.Positions)-registeredCount):min(len(data.Positions)+registeredCount, len(data.Addresses))] {
		accounts = fmt.Appendln(accounts, address)
	}
	return c, os.WriteFile(directory.RegisteredAccountsPath(), accounts, 0o600)
}
