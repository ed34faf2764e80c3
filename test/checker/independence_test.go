package checker

import (
	"bytes"
	"encoding/json"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const modulePrefix = "github.com/pinchain/pinchain/"

var (
	checkerPackage = regexp.MustCompile(`^internal/testtools/bench/(record|monitor|check)\b`)
	// publicPackage matches the packages through which any user reads the chain.
	publicPackage = regexp.MustCompile(`^(client|client/pinapi)$`)
	// supportPackage matches the contract bindings, the client's imports, and the test genesis.
	supportPackage = regexp.MustCompile(`^(contracts|internal/(platform/(concurrency|watch|configfile|errkind|httptransport|keccak|rlpencode|statefile|durablefs)|bitcoin|` +
		`protocol|protocol/(listtrie|protocoltest|quorum)|protocol/receiptproof))$`)
)

// sharedDeclarations lists every function, constant and variable of a support package that the checker
// uses. Those packages also hold the node's rules, such as the quorum size, the successor rule and the
// output ID. The checker must implement each rule itself, or it would repeat the node's bugs.
var sharedDeclarations = []string{
	"internal/bitcoin.FromDisplayOrder",
	"internal/bitcoin.ToDisplayOrder",
	"internal/platform/concurrency.Sleep",
	"internal/platform/errkind.ErrUnavailable",
	"internal/platform/errkind.Invalidf",
	"internal/protocol.LoadNetwork",
	"internal/protocol.MustEncodeRLP",
}

// listedPackage is a part of the output of `go list -json`.
type listedPackage struct {
	ImportPath, Dir, Export string
	GoFiles                 []string
}

// listCheckerPackages returns the checker's packages and all their dependencies, by import path.
func listCheckerPackages(t *testing.T, flag string) map[string]listedPackage {
	command := exec.CommandContext(t.Context(), "go", "list", "-deps", "-json=ImportPath,Dir,Export,GoFiles", flag, "./record/...", "./monitor/...", "./check/...")
	command.Dir = "../../internal/testtools/bench"
	output, err := command.Output()
	require.NoError(t, err)
	packages := make(map[string]listedPackage)
	for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); {
		var listed listedPackage
		require.NoError(t, decoder.Decode(&listed))
		packages[listed.ImportPath] = listed
	}
	require.Contains(t, packages, modulePrefix+"internal/testtools/bench/check/loanmodel")
	return packages
}

func TestCheckerImportsNoNodeLogic(t *testing.T) {
	for path := range listCheckerPackages(t, "-test") {
		if path, isInModule := strings.CutPrefix(path, modulePrefix); isInModule {
			isAllowed := checkerPackage.MatchString(path) || publicPackage.MatchString(path) || supportPackage.MatchString(path)
			require.True(t, isAllowed, "the checker must not depend on %s", path)
		}
	}
}

func TestCheckerCallsNoProtocolRule(t *testing.T) {
	packages, isUsed := listCheckerPackages(t, "-export"), make(map[string]bool)
	for path, listed := range packages {
		if !checkerPackage.MatchString(strings.TrimPrefix(path, modulePrefix)) {
			continue
		}
		for _, object := range resolveIdentifiers(t, listed, packages) {
			if name, isShared := getSharedName(object); isShared {
				isUsed[name] = true
			}
		}
	}
	require.ElementsMatch(t, sharedDeclarations, slices.Sorted(maps.Keys(isUsed)))
}

// resolveIdentifiers type-checks the non-test files of listed, and returns the object of each identifier.
func resolveIdentifiers(t *testing.T, listed listedPackage, packages map[string]listedPackage) map[*ast.Ident]types.Object {
	fileSet, info := token.NewFileSet(), &types.Info{Uses: make(map[*ast.Ident]types.Object)}
	var files []*ast.File
	for _, name := range listed.GoFiles {
		file, err := parser.ParseFile(fileSet, filepath.Join(listed.Dir, name), nil, 0)
		require.NoError(t, err)
		files = append(files, file)
	}
	openExport := func(path string) (io.ReadCloser, error) { return os.Open(packages[path].Export) }
	config := types.Config{Importer: importer.ForCompiler(fileSet, "gc", openExport)}
	_, err := config.Check(listed.ImportPath, fileSet, files, info)
	require.NoError(t, err)
	return info.Uses
}

// getSharedName reports false for types and fields, which carry data but no rule, and for objects
// outside the support packages.
func getSharedName(object types.Object) (name string, isShared bool) {
	_, isType := object.(*types.TypeName)
	variable, isVariable := object.(*types.Var)
	if isType || isVariable && variable.IsField() || object.Pkg() == nil {
		return "", false
	}
	path := strings.TrimPrefix(object.Pkg().Path(), modulePrefix)
	return path + "." + object.Name(), supportPackage.MatchString(path)
}
