package main

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/superfinality"
	"github.com/pinchain/pinchain/internal/audit/replay"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

func TestOutputFlagReplacesOnlyItsOwnOutput(t *testing.T) {
	directory, network := t.TempDir(), protocoltest.NewFixture(t, 1).Network
	getPath := func(name string) string { return filepath.Join(directory, name) }
	_, err := node.WriteKeyFile(getPath("key.json"), [32]byte{1})
	require.NoError(t, err)
	require.NoError(t, configfile.WriteJSON(getPath("genesis.json"), network.Genesis, 0o600))
	require.NoError(t, configfile.WriteTOML(getPath("node.toml"), node.DefaultConfig(), 0o600))
	require.NoError(t, configfile.WriteJSON(getPath("--report"), replay.Result{}, 0o600))
	require.NoError(t, os.WriteFile(getPath("--export"), append([]byte{1}, protocol.MustEncodeRLP(&superfinality.Proof{})...), 0o600))
	require.NoError(t, os.WriteFile(getPath("--export-checkpoint"), protocol.EncodeTrustedCheckpoint(network.Epochs.List()), 0o600))
	require.NoError(t, os.WriteFile(getPath("empty"), nil, 0o600))
	verifyArguments := []string{"--genesis", getPath("genesis.json"), "--rpc", "unknown://scheme"}
	for flag, test := range map[string]struct {
		newCommand func() *cobra.Command
		arguments  []string
	}{
		"--report":            {newReplayCommand, []string{"--config", getPath("missing.toml")}},
		"--export":            {newVerifyCommand, append([]string{"transaction", network.GenesisHash.Hex()}, verifyArguments...)},
		"--export-checkpoint": {newVerifyCommand, verifyArguments},
	} {
		for _, name := range []string{"key.json", "genesis.json", "node.toml", ".", "--report", "--export", "--export-checkpoint", "empty", "new"} {
			command := test.newCommand()
			command.SetArgs(slices.Concat(test.arguments, []string{flag, getPath(name)}))
			command.SetOut(io.Discard)
			command.SetErr(io.Discard)
			err := command.ExecuteContext(t.Context())
			require.Error(t, err, "there is no node")
			if slices.Contains([]string{flag, "empty", "new"}, name) {
				require.NotContains(t, err.Error(), "already exists", flag)
			} else {
				require.ErrorContains(t, err, flag+": "+getPath(name)+" already exists")
			}
		}
	}
}
