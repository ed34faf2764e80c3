package setup

import (
	"cmp"
	"fmt"
	"net"
	"regexp"
	"strings"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/anchor/publisher"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/protocol"
)

const validatorFileFormatVersion = 1

var namePattern = regexp.MustCompile(`^[\w.-]{1,32}$`)

// ValidatorFile is the public description of one validator.
type ValidatorFile struct {
	FormatVersion   uint32          `json:"format_version"`
	Name            string          `json:"name"`
	Address         string          `json:"address"`
	ExternalNetwork bitcoin.Network `json:"external_network"`
	// AnchorAddress is the external address whose coins pay for the validator's anchors.
	AnchorAddress string `json:"anchor_address"`
	protocol.Validator
}

// WriteValidatorFile stores the public half of keys at path.
func WriteValidatorFile(path, name, address string, network bitcoin.Network, keys protocol.ValidatorKeys) (*ValidatorFile, error) {
	params, err := network.Params()
	if err != nil {
		return nil, err
	}
	walletAddress, err := publisher.DeriveWalletAddress(keys.Anchor.PubKey(), params)
	if err != nil {
		return nil, err
	}
	file := &ValidatorFile{
		FormatVersion: validatorFileFormatVersion, Name: name, Address: address,
		ExternalNetwork: network, AnchorAddress: walletAddress.EncodeAddress(), Validator: keys.Validator(),
	}
	return file, configfile.WriteJSON(path, file, 0o644)
}

// ReadValidatorFile reads and validates the file at path.
func ReadValidatorFile(path string) (file ValidatorFile, err error) {
	if err := configfile.ReadJSON(path, &file); err != nil {
		return file, fmt.Errorf("%w (expected the %s of `pinchain init`)", err, ValidatorFileName)
	}
	if file.FormatVersion != validatorFileFormatVersion {
		return file, fmt.Errorf("%s: format_version is %d, expected %d", path, file.FormatVersion, validatorFileFormatVersion)
	}
	_, networkErr := file.ExternalNetwork.Params()
	if err := cmp.Or(checkName("name", file.Name), checkDialAddress("address", file.Address), networkErr, file.VerifyPossession()); err != nil {
		return file, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

// readValidatorFiles returns the files at paths, which must describe distinct validators of one
// external network.
func readValidatorFiles(paths []string) ([]ValidatorFile, error) {
	type field struct{ key, value string }
	pathByField := make(map[field]string)
	files := make([]ValidatorFile, len(paths))
	for index, path := range paths {
		file, err := ReadValidatorFile(path)
		if err != nil {
			return nil, err
		}
		files[index] = file
		if file.ExternalNetwork != files[0].ExternalNetwork {
			return nil, fmt.Errorf("%s has external_network %q, but %s has %q", path, file.ExternalNetwork, paths[0], files[0].ExternalNetwork)
		}
		for _, unique := range []field{{"identity_key", file.IdentityKey.String()}, {"name", file.Name}, {"address", file.Address}} {
			if firstPath, exists := pathByField[unique]; exists {
				return nil, fmt.Errorf("%s and %s have the same %s, %q", firstPath, path, unique.key, unique.value)
			}
			pathByField[unique] = path
		}
	}
	return files, nil
}

func checkName(key, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%s is %q, expected 1 to 32 ASCII letters, digits, '.', '_' or '-'", key, name)
	}
	return nil
}

// checkDialAddress is node.CheckAddress for an address that other machines connect to.
func checkDialAddress(key, address string) error {
	if err := node.CheckAddress(key, address); err != nil {
		return err
	}
	if host, port, _ := net.SplitHostPort(address); host == "" || net.ParseIP(host).IsUnspecified() || port == "0" {
		return fmt.Errorf("%s is %q, expected a specific host and port to connect to", key, address)
	}
	return nil
}

func checkExternalPeers(addresses []string) (err error) {
	for _, address := range addresses {
		err = cmp.Or(err, checkDialAddress("--external-peer", address))
	}
	return err
}

func isLoopback(host string) bool {
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}
