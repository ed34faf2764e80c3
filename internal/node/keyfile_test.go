package node

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof/prooftest"
)

func TestOnlyGeneratedKeysAreUnused(t *testing.T) {
	network := protocoltest.NewFixture(t, 1).Network
	config := Config{KeyFile: filepath.Join(t.TempDir(), "key.json"), GenesisFile: prooftest.WriteGenesis(t, network)}
	config.Follower.Upstream, config.Validators.PeerAddresses = []string{"validator-0"}, []string{"127.0.0.1:1"}
	isUnused := func(keys protocol.ValidatorKeys) bool {
		maySkip, err := config.LocateContinuity(keys).MaySkipPermission(false)
		require.NoError(t, err)
		return maySkip
	}
	follower := &validator{config: config, logger: slog.New(slog.DiscardHandler)}
	require.NoError(t, follower.loadIdentity())
	require.True(t, isUnused(follower.keyring.original))

	_, replacementKeys, err := GenerateNextKeyFile(config, network)
	require.NoError(t, err)
	require.True(t, isUnused(replacementKeys))

	restoredKeys, err := WriteKeyFile(config.KeyFile, [32]byte{1})
	require.NoError(t, err)
	require.False(t, isUnused(restoredKeys))
}
