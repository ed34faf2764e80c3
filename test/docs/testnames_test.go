package docs

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

var (
	testDeclaration = regexp.MustCompile(`(?m)^func ((?:Test|Fuzz|Benchmark)\w+)\(`)
	// The journal strikes out the name of a test that no longer exists.
	testReference = regexp.MustCompile("(~~`)?\\b((?:Test|Fuzz|Benchmark)[A-Z]\\w*)")
)

// findWrongTestNames returns a sorted description of each name in a Markdown file that is struck out although a Go test has it,
// or is not although none has.
func findWrongTestNames(repository fs.FS) ([]string, error) {
	isDeclared, markdownByPath := map[string]bool{}, map[string]string{}
	err := visitFiles(repository, func(filePath string, content []byte) error {
		if strings.HasSuffix(filePath, "_test.go") {
			for _, match := range testDeclaration.FindAllSubmatch(content, -1) {
				isDeclared[string(match[1])] = true
			}
		} else if strings.HasSuffix(filePath, ".md") {
			markdownByPath[filePath] = string(content)
		}
		return nil
	})
	problems := map[string]bool{}
	for filePath, markdown := range markdownByPath {
		for _, match := range testReference.FindAllStringSubmatch(markdown, -1) {
			switch name, isStruckOut := match[2], match[1] != ""; {
			case isStruckOut && isDeclared[name]:
				problems[fmt.Sprintf("%s: %s is struck out, but exists", filePath, name)] = true
			case !isStruckOut && !isDeclared[name]:
				problems[fmt.Sprintf("%s: %s does not exist: name its successor, or write ~~`%[2]s`~~", filePath, name)] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(problems)), err
}

func TestEveryNamedTestExists(t *testing.T) {
	problems, err := findWrongTestNames(os.DirFS("../.."))
	require.NoError(t, err)
	for _, problem := range problems {
		t.Error(problem)
	}
}

func TestWrongTestNamesAreReported(t *testing.T) {
	problems, err := findWrongTestNames(fstest.MapFS{
		"pool/pool_test.go": {Data: []byte("func TestKept(t *testing.T) {}\nfunc FuzzKept(f *testing.F) {}\n// func TestComment(\n")},
		"bug.md":            {Data: []byte("Tests: `TestKept/case`, ~~`TestOld`~~, ~~`FuzzKept`~~, `TestKep` and `go test -run TestComment`.\n")},
	})
	require.NoError(t, err)
	require.Equal(t, []string{
		"bug.md: FuzzKept is struck out, but exists",
		"bug.md: TestComment does not exist: name its successor, or write ~~`TestComment`~~",
		"bug.md: TestKep does not exist: name its successor, or write ~~`TestKep`~~",
	}, problems)
}
