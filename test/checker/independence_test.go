package checker

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const modulePrefix = "github.com/pinchain/pinchain/"

// allowedPackage matches the checker, the contract bindings, and the public client with its imports.
var allowedPackage = regexp.MustCompile(`^(internal/bench/(record|monitor|check)\b.*|contracts|client|client/pinapi|` +
	`internal/(concurrency|watch|configfile|errkind|external|protocol|protocol/(listtrie|protocoltest)|quorum|rpc/receiptproof))$`)

func TestCheckerImportsNoNodeLogic(t *testing.T) {
	command := exec.CommandContext(t.Context(), "go", "list", "-deps", "-test", "./record/...", "./monitor/...", "./check/...")
	command.Dir = "../../internal/bench"
	output, err := command.Output()
	require.NoError(t, err)
	require.Contains(t, string(output), "check/loanmodel")
	for path := range strings.SplitSeq(string(output), "\n") {
		if relativePath, isInModule := strings.CutPrefix(path, modulePrefix); isInModule {
			require.Regexp(t, allowedPackage, relativePath, "the checker must not depend on this package")
		}
	}
}
