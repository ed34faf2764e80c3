// Package protocoltest builds networks with known validator keys for tests.
package protocoltest

import (
	"testing"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// Fixture is a network with the private keys of all its validators.
type Fixture struct {
	Network *protocol.Network
	Keys    []protocol.ValidatorKeys
	Signers []*quorum.Signer
}

// NewFixture returns a network pinned at the regtest genesis block, after applying edits to its genesis.
func NewFixture(t testing.TB, validatorCount int, edits ...func(*protocol.Genesis)) *Fixture {
	t.Helper()
	keys := DeriveKeys(0, validatorCount)
	var validators []protocol.Validator
	for _, key := range keys {
		validators = append(validators, key.Validator())
	}
	header := chaincfg.RegressionNetParams.GenesisBlock.Header
	pin := bitcoin.BlockRef{Hash: header.BlockHash(), Work: blockchain.CalcWork(header.Bits)}
	genesis := protocol.NewGenesis(1337, 1_700_000_000_000, bitcoin.Regtest, pin, validators)
	for _, edit := range edits {
		edit(genesis)
	}
	network, err := protocol.NewNetwork(genesis)
	require.NoError(t, err)
	return NewEpochFixture(t, network, keys)
}

// SignCertificate returns the certificate of the first signerCount validators for statement.
func (f *Fixture) SignCertificate(statement quorum.Statement, signerCount int) quorum.Certificate {
	tally := quorum.NewAggregator(f.Network.ValidatorSet).NewTally(statement)
	for _, signer := range f.Signers[:signerCount] {
		tally.AddVote(signer.Index(), signer.Sign(statement))
	}
	certificate, _ := tally.Certify(signerCount)
	return certificate
}
