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
