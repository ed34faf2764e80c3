package node

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/pinchain/pinchain/internal/node/epochs"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/protocol"
)

const peerFileFormatVersion = 1

// Peer locates one validator. It is outside the genesis hash, so a validator can move.
type Peer struct {
	Name        string        `json:"name"`
	Address     string        `json:"address"`
	IdentityKey hexutil.Bytes `json:"identity_key"`
}

type peerFile struct {
	FormatVersion uint32 `json:"format_version"`
	Validators    []Peer `json:"validators"`
}

// GetPeerFilePath returns the path of the peer file that belongs to the genesis file at genesisPath.
func GetPeerFilePath(genesisPath string) string {
	return filepath.Join(filepath.Dir(genesisPath), "peers.json")
}

// WritePeerFile stores peers at path.
func WritePeerFile(path string, peers []Peer) error {
	return configfile.WriteJSON(path, peerFile{peerFileFormatVersion, peers}, 0o644)
}

// readPeerFile returns the entry of each of validators, in their order.
func readPeerFile(path string, validators []protocol.Validator) ([]Peer, error) {
	var file peerFile
	if err := configfile.ReadJSON(path, &file); err != nil {
		return nil, err
	}
	if file.FormatVersion != peerFileFormatVersion {
		return nil, fmt.Errorf("%s: format_version is %d, expected %d", path, file.FormatVersion, peerFileFormatVersion)
	}
	peers := make([]Peer, len(validators))
	for index, validator := range validators {
		entryIndex := slices.IndexFunc(file.Validators, func(peer Peer) bool { return bytes.Equal(peer.IdentityKey, validator.IdentityKey) })
		if entryIndex < 0 {
			return nil, fmt.Errorf("%s has no entry for genesis validator %d, whose identity_key is %s", path, index, validator.IdentityKey)
		}
		peers[index] = file.Validators[entryIndex]
		if err := CheckAddress(fmt.Sprintf("the address of %q", peers[index].Name), peers[index].Address); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return peers, nil
}

// loadLocator reads the genesis validators' names and addresses from the peer file, unless the configuration lists addresses.
func (c Config) loadLocator(network *protocol.Network) (locator epochs.Locator, err error) {
	roster := &locator.Genesis
	peers, err := readPeerFile(GetPeerFilePath(c.GenesisFile), network.Validators)
	for _, peer := range peers {
		roster.Names, roster.PublishedAddresses = append(roster.Names, peer.Name), append(roster.PublishedAddresses, peer.Address)
	}
	count := len(c.Validators.PeerAddresses)
	if count == 0 {
		if err != nil {
			return locator, fmt.Errorf("validators.peer_addresses is empty, so the node needs the peer file of `pinchain genesis`: %w", err)
		}
		roster.Addresses = roster.PublishedAddresses
		return locator, nil
	}
	// The peer file is now optional. It only tells whether the first change moves a validator.
	if count != len(network.Validators) {
		return locator, fmt.Errorf("validators.peer_addresses has %d entries, expected %d", count, len(network.Validators))
	}
	roster.Names, roster.Addresses, locator.OverridesChanges = nil, c.Validators.PeerAddresses, true
	for index := range network.Validators {
		roster.Names = append(roster.Names, protocol.FormatValidatorName(index))
	}
	return locator, nil
}

// CanDetectMove reports whether the node can tell that a change in the epoch of network moves a validator.
func (c Config) CanDetectMove(network *protocol.Network) bool {
	if network.Epoch() > 0 || len(c.Validators.PeerAddresses) == 0 {
		return true
	}
	_, err := readPeerFile(GetPeerFilePath(c.GenesisFile), network.Validators)
	return err == nil
}
