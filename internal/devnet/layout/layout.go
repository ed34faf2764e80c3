// Package layout names the files in a devnet directory, for the devnet and the commands that use one.
package layout

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// DefaultDirectory is the default of each --dir flag that names a devnet.
	DefaultDirectory = "devnet"
	// OperatorAccount names the account that deploys and operates Dolmen Lend. The other accounts
	// are named "0", "1" and so on.
	OperatorAccount = "operator"

	endpointsFormatVersion = 1
)

// Directory is the root of a devnet.
type Directory string

func (d Directory) joinPath(elements ...string) string {
	return filepath.Join(string(d), filepath.Join(elements...))
}

// GenesisPath returns the path of the genesis file.
func (d Directory) GenesisPath() string { return d.joinPath("genesis.json") }

// LendPath returns the path of the Dolmen Lend deployment record.
func (d Directory) LendPath() string { return d.joinPath(protocol.LendFileName) }

// AccountKeyPath returns the path of the hex private key of the named account.
func (d Directory) AccountKeyPath(name string) string { return d.joinPath("accounts", name+".key") }

// CustodianKeyPath returns the path of the hex private key of the custodian. Without signers, it controls Dolmen Lend's deposits.
func (d Directory) CustodianKeyPath() string { return d.joinPath("custodian.key") }

// SponsorKeyPath returns the path of the hex private key with which the portal pays for first claims.
func (d Directory) SponsorKeyPath() string { return d.joinPath("sponsor.key") }

// PortalLogPath returns the path of the portal's log.
func (d Directory) PortalLogPath() string { return d.joinPath("portal.log") }

// CustodianDirectory returns the directory of the custodian's state and log.
func (d Directory) CustodianDirectory() string { return d.joinPath("custodian") }

// SignerDirectory returns the directory of the key, the state and the log of the signer at index.
func (d Directory) SignerDirectory(index int) string {
	return d.joinPath(fmt.Sprintf("signer-%d", index))
}

// SignerKeyPath returns the path of the hex private key of the signer at index.
func (d Directory) SignerKeyPath(index int) string {
	return filepath.Join(d.SignerDirectory(index), "signer.key")
}

// ColdKeyPath returns the path of the hex cold key at index.
func (d Directory) ColdKeyPath(index int) string {
	return d.joinPath("cold-keys", fmt.Sprintf("%d.key", index))
}

func (d Directory) signerURLsPath() string { return d.joinPath("signer-urls.txt") }

// WriteSignerURLs records the signers of the devnet's last start.
func (d Directory) WriteSignerURLs(urls []string) error {
	return configfile.Write(d.signerURLsPath(), []byte(strings.Join(urls, "\n")+"\n"), 0o644)
}

// ReadSignerURLs returns what WriteSignerURLs recorded, if anything.
func (d Directory) ReadSignerURLs() ([]string, error) {
	content, err := os.ReadFile(d.signerURLsPath())
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	return strings.Fields(string(content)), err
}

// RegisteredAccountsPath returns the path of the list of the funded accounts, for commands that do not ask the contract.
func (d Directory) RegisteredAccountsPath() string { return d.joinPath("registered-accounts.txt") }

// HistoryDirectory returns the directory of the simulator's seeded history.
func (d Directory) HistoryDirectory() string { return d.joinPath("history") }

// SimulatorDirectory returns the directory of the simulator's nodes.
func (d Directory) SimulatorDirectory() string { return d.joinPath("simulator") }

// ValidatorDirectory returns the directory of the validator at index.
func (d Directory) ValidatorDirectory(index int) string { return d.joinPath(ValidatorName(index)) }

func (d Directory) endpointsPath() string { return d.joinPath("endpoints.json") }

// ValidatorName returns the name by which the simulator knows the observer of a validator.
func ValidatorName(index int) string { return protocol.FormatValidatorName(index) }

// Endpoints holds the addresses of a devnet's last start.
type Endpoints struct {
	FormatVersion uint32 `json:"format_version"`
	// RPCURLs has at least one element, and is in the order of the validators.
	RPCURLs []string `json:"rpc_urls"`
	// ExternalPeers has the host:port of each node of the external chain.
	ExternalPeers []string `json:"external_peers"`
}

// WriteEndpoints records the fields of Endpoints.
func (d Directory) WriteEndpoints(rpcURLs, externalPeers []string) error {
	return configfile.WriteJSON(d.endpointsPath(), Endpoints{endpointsFormatVersion, rpcURLs, externalPeers}, 0o644)
}

// ReadEndpoints returns what WriteEndpoints recorded.
func (d Directory) ReadEndpoints() (endpoints Endpoints, err error) {
	if err := configfile.ReadJSON(d.endpointsPath(), &endpoints); err != nil {
		return Endpoints{}, fmt.Errorf("no devnet found in %q (start one with `pinchain devnet`, or set --dir): %w", d, err)
	}
	if endpoints.FormatVersion != endpointsFormatVersion || len(endpoints.RPCURLs) == 0 {
		return Endpoints{}, fmt.Errorf("%s: expected format_version %d and at least one entry in rpc_urls", d.endpointsPath(), endpointsFormatVersion)
	}
	return endpoints, nil
}

// ReadRPCURLs returns Endpoints.RPCURLs.
func (d Directory) ReadRPCURLs() ([]string, error) {
	endpoints, err := d.ReadEndpoints()
	return endpoints.RPCURLs, err
}
