package protocol

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// Network describes one epoch: a validated genesis with the values derived from it, in which each later
// epoch replaces Validators, ValidatorSet and Limits. It is immutable, but its Epochs grows.
type Network struct {
	Genesis
	// GenesisHash is the SHA-256 of the RLP of Genesis, so it ignores how the file is formatted.
	GenesisHash    common.Hash
	ValidatorSet   *quorum.Set
	ExternalParams *chaincfg.Params
	// Epochs is shared by all epochs that derive from one result of NewNetwork or CopyGenesisEpoch.
	Epochs *Epochs
	// PreviousEnd proves the end of the previous epoch, at ParentCheckpoint. Both are zero in epoch 0.
	PreviousEnd      *EpochEnd
	ParentCheckpoint CertifiedCheckpoint

	// parent is the last payload of the previous epoch, or nil.
	parent *SealedPayload
	// directory is the base of AccountFile.Name.
	directory string
}

// NewNetwork validates genesis. An account file is resolved against the working directory.
func NewNetwork(genesis *Genesis) (*Network, error) {
	if err := genesis.validate(); err != nil {
		return nil, err
	}
	params, err := genesis.External.Network.Params()
	if err != nil {
		return nil, err
	}
	hash := sha256.Sum256(MustEncodeRLP(genesis))
	set, err := quorum.NewSet(hash, 0, listMembers(genesis.Validators))
	if err != nil {
		return nil, err
	}
	network := Network{Genesis: *genesis, GenesisHash: hash, ValidatorSet: set, ExternalParams: params}
	return network.CopyGenesisEpoch(), nil
}

// LoadNetwork reads and validates the genesis file at path.
func LoadNetwork(path string) (*Network, error) {
	var genesis Genesis
	if err := configfile.ReadJSON(path, &genesis); err != nil {
		return nil, err
	}
	network, err := NewNetwork(&genesis)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	network.directory = filepath.Dir(path)
	return network, nil
}

// GenesisPayload returns the parent of the payload at height 1.
func (n *Network) GenesisPayload() *SealedPayload {
	set := n.getGenesisEpoch().ValidatorSet
	return &SealedPayload{Hash: n.GenesisHash, Payload: Payload{PayloadHeader: PayloadHeader{
		RulesVersion:       max(n.InitialRulesVersion, GenesisRulesVersion),
		Epoch:              set.Epoch(),
		NextValidatorsHash: set.Hash(),
		Timestamp:          n.Timestamp,
		Pin:                Pin{BlockRef: n.External.Pin()},
	}}}
}

// NewChild returns a payload that follows p at timestamp, with the same pin and no content.
// The child of a payload with a change is the first one of the next epoch.
func (p *SealedPayload) NewChild(timestamp Timestamp) *Payload {
	header := p.PayloadHeader
	header.Height, header.ParentHash, header.Timestamp = p.Height+1, p.Hash, timestamp
	header.RulesVersion = max(p.RulesVersion, RulesVersion)
	if p.Change != nil {
		header.Epoch, header.RulesVersion = p.Change.Epoch, p.Change.RulesVersion
		if header.RulesVersion >= MinWindowRulesVersion { // An epoch starts only after q validators have executed p.
			header.AcknowledgedHeight = p.Height
		}
	}
	return &Payload{PayloadHeader: header}
}

// MaxPayloadBytes bounds the encoding of a valid payload.
func (n *Network) MaxPayloadBytes() int {
	const (
		itemPrefixBytes = 5    // the longest RLP prefix of a transaction or header
		fixedFieldBytes = 4096 // header, certificates and anchor claim
	)
	return int(n.Limits.TransactionBytes+(itemPrefixBytes+SenderHintBytes)*n.Limits.TransactionCount) +
		MaxProofHeaders*(len(RawHeader{})+itemPrefixBytes) + fixedFieldBytes
}
