package costtest

import (
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	instrumentedVariable = "PINCHAIN_COUNTS_STEPS"
	stepImport           = `; import costtest "github.com/pinchain/pinchain/internal/testtools/costtest"`
)

var stepCount atomic.Int64

// AddStep is called by the code that RunInstrumented compiles.
func AddStep() { stepCount.Add(1) }

// CountSteps returns the number of function calls and loop iterations of the instrumented code during operation.
// A loop of the standard library counts through the function that it calls.
func CountSteps(operation func()) int {
	startCount := stepCount.Load()
	operation()
	return int(stepCount.Load() - startCount)
}

// RunInstrumented runs test, the body of the top-level test t, in a new build of its package. In that build the packages
// in and below directory count their steps, so a test can bound their work on a machine of any speed.
func RunInstrumented(t *testing.T, directory string, test func()) {
	if os.Getenv(instrumentedVariable) != "" {
		test()
		return
	}
	directory, err := filepath.Abs(directory)
	require.NoError(t, err)
	outputDirectory, replacements := t.TempDir(), make(map[string]string)
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") || strings.HasSuffix(filepath.Dir(path), "test") {
			return err
		}
		replacements[path] = filepath.Join(outputDirectory, fmt.Sprintf("%d.go", len(replacements)))
		return os.WriteFile(replacements[path], instrumentFile(t, path), 0o600)
	}))
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath := filepath.Join(outputDirectory, "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))

	command := exec.CommandContext(t.Context(), "go", "test", "-v", "-vet=off", "-count=1", "-overlay", overlayPath, "-run", "^"+t.Name()+"$")
	command.Env = append(os.Environ(), instrumentedVariable+"=1")
	output, err := command.CombinedOutput()
	t.Log(string(output))
	require.NoError(t, err)
}

// instrumentFile returns the source at path with a call of AddStep at the start of each function and loop body.
func instrumentFile(t *testing.T, path string) []byte {
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, path, source, 0)
	require.NoError(t, err)
	var offsets []int
	for node := range ast.Preorder(file) {
		var body *ast.BlockStmt
		switch node := node.(type) {
		case *ast.FuncDecl:
			body = node.Body
		case *ast.FuncLit:
			body = node.Body
		case *ast.ForStmt:
			body = node.Body
		case *ast.RangeStmt:
			body = node.Body
		}
		if body != nil {
			offsets = append(offsets, files.Position(body.Lbrace).Offset+1)
		}
	}
	if len(offsets) == 0 {
		return source
	}
	slices.Sort(offsets)
	for _, offset := range slices.Backward(offsets) {
		source = slices.Insert(source, offset, []byte("costtest.AddStep();")...)
	}
	return slices.Insert(source, files.Position(file.Name.End()).Offset, []byte(stepImport)...)
}
