package node

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin/peers"
)

func TestPackagesUserAgentAndChangelogHaveTheReleaseVersion(t *testing.T) {
	require.Equal(t, Version, peers.UserAgentVersion)
	for _, path := range []string{"../../contracts/package.json", "../../sdk/package.json"} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		var manifest struct{ Version string }
		require.NoError(t, json.Unmarshal(content, &manifest))
		require.Equal(t, Version, manifest.Version, path)
	}
	changelog, err := os.ReadFile("../../CHANGELOG.md")
	require.NoError(t, err)
	require.Contains(t, string(changelog), "\n## "+Version+"\n")
}
