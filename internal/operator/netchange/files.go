package netchange

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/operator/setup"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

const fileFormatVersion = 1

type changeFile struct {
	FormatVersion uint32      `json:"format_version"`
	GenesisHash   common.Hash `json:"genesis_hash"`
	protocol.NetworkChange
}

type signatureFile struct {
	FormatVersion uint32 `json:"format_version"`
	Signature
}

// createFile replaces no file, because a mistyped path may name a key.
func createFile(path string, content any) error {
	if err := setup.CheckAbsent(path); err != nil {
		return err
	}
	return configfile.WriteJSON(path, content, 0o644)
}

// readFile decodes the file that command wrote into target, which holds formatVersion.
func readFile(path, command string, target any, formatVersion *uint32) error {
	if err := configfile.ReadJSON(path, target); err != nil {
		return errkind.Invalidf("%w (expected a file of `pinchain network %s`)", err, command)
	}
	if *formatVersion != fileFormatVersion {
		return errkind.Invalidf("%s: format_version is %d, expected %d", path, *formatVersion, fileFormatVersion)
	}
	return nil
}

// WriteChangeFile creates the file at path.
func (o *Operator) WriteChangeFile(path string, change *protocol.NetworkChange) error {
	return createFile(path, changeFile{fileFormatVersion, o.Network.GenesisHash, *change})
}

// ReadChangeFile returns a change that is valid after the current epoch, or was after an earlier one.
func (o *Operator) ReadChangeFile(path string) (*protocol.NetworkChange, error) {
	var file changeFile
	if err := readFile(path, "propose", &file, &file.FormatVersion); err != nil {
		return nil, err
	}
	if file.GenesisHash != o.Network.GenesisHash {
		return nil, errkind.Invalidf("%s: genesis_hash is %s, but this network's is %s", path, file.GenesisHash, o.Network.GenesisHash)
	}
	previous := o.Network.Epochs.List()[min(file.Epoch-1, o.Network.Epoch())]
	if err := previous.CheckChange(&file.NetworkChange); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &file.NetworkChange, nil
}

// WriteSignatureFile creates the file at path.
func WriteSignatureFile(path string, signature Signature) error {
	return createFile(path, signatureFile{fileFormatVersion, signature})
}

// ReadSignatureFiles returns the unverified signature in each file.
func ReadSignatureFiles(paths []string) (signatures []Signature, err error) {
	for _, path := range paths {
		var file signatureFile
		if err := readFile(path, "sign", &file, &file.FormatVersion); err != nil {
			return nil, err
		}
		signatures = append(signatures, file.Signature)
	}
	return signatures, nil
}

// ReadValidatorFile returns the validator in a file of `pinchain init` or CreateNextKey.
func (o *Operator) ReadValidatorFile(path string) (protocol.NamedValidator, error) {
	file, err := setup.ReadValidatorFile(path)
	if expected := o.Network.External.Network; err == nil && file.ExternalNetwork != expected {
		err = errkind.Invalidf("%s: external_network is %q, but this network's is %q", path, file.ExternalNetwork, expected)
	}
	return protocol.NamedValidator{Name: file.Name, Address: file.Address, Validator: file.Validator}, err
}

// CreateNextKey writes a new key file beside the node's, and at path its validator file, with the validator's current
// name and address. The node uses the key once a change names it.
func (o *Operator) CreateNextKey(path string) (keyPath string, file *setup.ValidatorFile, err error) {
	signer, err := o.loadSigner()
	if err == nil {
		err = setup.CheckAbsent(path)
	}
	if err != nil {
		return "", nil, err
	}
	keyPath, keys, err := node.GenerateNextKeyFile(o.config, o.Network)
	if err != nil {
		return "", nil, err
	}
	self := o.Validators[signer.Index()]
	file, err = setup.WriteValidatorFile(path, self.Name, self.Address, o.Network.External.Network, keys)
	return keyPath, file, err
}
