package devnet

import (
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/platform/configfile"
)

func TestResumedValidatorKeepsItsMeshAddressIfThatIsFree(t *testing.T) {
	directory := layout.Directory(t.TempDir())
	previous := NewTopology(make([]string, 2*PortsPerValidator), nil)
	for index := range previous.MeshAddresses {
		listener, err := net.Listen("tcp", "127.0.0.77:0")
		require.NoError(t, err)
		defer listener.Close()
		previous.MeshAddresses[index] = listener.Addr().String()
		if index == 0 {
			require.NoError(t, listener.Close())
		}
		_, configPath := NewValidatorSpec("", directory, index)
		require.NoError(t, os.MkdirAll(directory.ValidatorDirectory(index), 0o700))
		require.NoError(t, configfile.WriteTOML(configPath, previous.ConfigureValidator(index), 0o600))
	}

	topology, err := ReserveTopology(2, nil)
	require.NoError(t, err)
	expected := []string{previous.MeshAddresses[0], topology.MeshAddresses[1]}
	topology.reuseMeshAddresses(directory)
	require.Equal(t, expected, topology.MeshAddresses)
}
