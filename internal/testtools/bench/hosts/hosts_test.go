package hosts

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/testtools/bench/scenario/scenariotest"
)

const validFile = `
coordinator = "control.example:9000"
generators = ["control.example:9004"]
validators = [" First.example:9000 ", "127.0.0.1:9000"]
`

func TestValidatorListensOnEveryInterfaceUnlessOnLoopback(t *testing.T) {
	file, err := ReadFile(scenariotest.WriteFile(t, validFile))
	require.NoError(t, err)
	for name, expected := range map[string][]string{
		"validator-0": {"0.0.0.0:9001", "127.0.0.1:9001"},
		"validator-1": {"first.example:9001", "127.0.0.1:9001"},
		"generator-0": {"first.example:9001", "127.0.0.1:9001"},
	} {
		role, err := file.FindRole(name)
		require.NoError(t, err)
		require.Equal(t, expected, file.BuildTopology(role).RPCAddresses)
		require.Equal(t, []string{"first.example:9002", "127.0.0.1:9002"}, file.BuildTopology(role).MeshAddresses)
	}
	_, err = file.FindRole("validator-2")
	require.ErrorContains(t, err, "validator-0..1")
}

func TestReadFileNamesTheInvalidEntry(t *testing.T) {
	for replacement, expectedError := range map[string]string{
		`"control.example:9003"`:  "coordinator and generator-0 both use control.example:9003",
		`"control.example"`:       `invalid address "control.example"`,
		`"control.example:65535"`: "a port in 1..",
		``:                        "are all required",
	} {
		_, err := ReadFile(scenariotest.WriteFile(t, strings.Replace(validFile, `"control.example:9004"`, replacement, 1)))
		require.ErrorContains(t, err, expectedError)
	}
}
