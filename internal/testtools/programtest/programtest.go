// Package programtest builds the programs once for a package of tests that run them.
package programtest

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
)

// RunWithPrograms is the body of a TestMain. It sets *directory to a temporary directory with the programs of cmd/.
func RunWithPrograms(m *testing.M, directory *string) {
	var err error
	if *directory, err = os.MkdirTemp("", "pinchain-programs-"); err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(*directory) }()
	if output, err := exec.Command("go", "build", "-o", *directory, "github.com/pinchain/pinchain/cmd/...").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("go build: %v\n%s", err, output))
	}
	m.Run()
}
