package supervisor

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/platform/configfile"
)

func TestConfigFileHasOnlyChangedKeysAndOverrides(t *testing.T) {
	validator := &Validator{Config: node.DefaultConfig(), ConfigPath: filepath.Join(t.TempDir(), "node.toml")}
	validator.Config.Name, validator.Config.RPC.ListenAddress = "first", "127.0.0.1:1"
	validator.Overrides = map[string]any{"rpc": map[string]any{"older_key": true}}
	require.NoError(t, validator.writeConfig())
	var document map[string]any
	require.NoError(t, configfile.ReadTOML(validator.ConfigPath, &document))
	require.Equal(t, map[string]any{"name": "first", "rpc": map[string]any{"listen_address": "127.0.0.1:1", "older_key": true}}, document)
}

func TestLaterOverrideWinsAndSharedTablesStayUnchanged(t *testing.T) {
	shared := map[string]any{"sync": map[string]any{"route": "replay", "retained_blocks": 0}}
	var validator Validator
	validator.SetOverrides(shared, map[string]any{"sync": map[string]any{"retained_blocks": 512}})
	require.Equal(t, map[string]any{"sync": map[string]any{"route": "replay", "retained_blocks": 512}}, validator.Overrides)
	require.Equal(t, map[string]any{"sync": map[string]any{"route": "replay", "retained_blocks": 0}}, shared)
}
