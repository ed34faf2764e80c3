package cometbft

import (
	"fmt"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p/conn"
	"github.com/cometbft/cometbft/types"

	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// votingPower is above 1 because CometBFT skips block sync on a validator that holds a third of
	// the total, rounded down. With power 1 that would include one of four.
	votingPower = 10
	// transactionPrefixBytes bounds the protobuf tag and length that precede the payload.
	transactionPrefixBytes = 16
	// chainIDHashBytes is the part of the genesis hash that fits types.MaxChainIDLen.
	chainIDHashBytes = 20
)

// newConsensusConfig returns the tuning that journal/decisions/consensus-engine.md measures.
func newConsensusConfig(directory string) *cmtconfig.ConsensusConfig {
	config := cmtconfig.DefaultConsensusConfig()
	config.RootDir = directory
	config.WalPath = "wal/wal"
	config.TimeoutPropose = 700 * time.Millisecond
	config.TimeoutPrevote = 200 * time.Millisecond
	config.TimeoutPrecommit = 200 * time.Millisecond
	config.TimeoutCommit = 0
	config.PeerGossipSleepDuration = 10 * time.Millisecond
	return config
}

// newConnectionConfig returns the tuning that journal/decisions/consensus-engine.md measures.
func newConnectionConfig() conn.MConnConfig {
	config := conn.DefaultMConnConfig()
	config.FlushThrottle = 5 * time.Millisecond
	config.SendRate = 100_000_000
	config.RecvRate = 100_000_000
	config.MaxPacketMsgPayloadSize = 16 << 10
	// By default a dead connection lasts 105 s, and its replacement is refused as a duplicate.
	config.PingInterval = 10 * time.Second
	config.PongTimeout = 8 * time.Second
	return config
}

// newGenesisDoc lists the validators in index order.
func newGenesisDoc(network *protocol.Network) (*types.GenesisDoc, error) {
	params := types.DefaultConsensusParams()
	params.Block.MaxBytes = int64(network.MaxPayloadBytes()) + transactionPrefixBytes +
		types.MaxOverheadForBlock + types.MaxHeaderBytes + types.MaxCommitBytes(len(network.Validators))
	params.Evidence.MaxBytes = 0 // Nothing acts on evidence, so a block may carry none.
	genesis := &types.GenesisDoc{
		GenesisTime:     time.UnixMilli(int64(network.Timestamp)).UTC(),
		ChainID:         fmt.Sprintf("pinchain-%x", network.GenesisHash[:chainIDHashBytes]),
		ConsensusParams: params,
	}
	for _, validator := range network.Validators {
		genesis.Validators = append(genesis.Validators, types.GenesisValidator{PubKey: ed25519.PubKey(validator.IdentityKey), Power: votingPower})
	}
	return genesis, genesis.ValidateAndComplete()
}
