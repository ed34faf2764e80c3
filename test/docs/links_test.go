// Package docs checks that the links between the repository's Markdown files, and the references to them in other files, resolve,
// and that the tests which those files name exist.
package docs

import (
	"bytes"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

var (
	// These are the directories of .gitignore that can hold Markdown or source files, and that of git.
	skippedDirectories = regexp.MustCompile(`(^|/)node_modules$|^(\.git|bin|devnet|dist|sdk/dist)$`)
	sourceExtensions   = []string{".go", ".js", ".service", ".sh", ".sol", ".toml", ".ts", ".tsx", ".yml"}
	// A source file names a page by its path from the repository's root.
	pageReference = regexp.MustCompile(`(?:^|[^\w/]|\.\./)((?:docs|journal)/[\w/.-]+\.md(?:#[\w-]+)?)`)
	// GitHub deletes these characters from a heading to form its anchor.
	anchorPunctuation = regexp.MustCompile(`[^\pL\pN_ -]`)
)

// document has the outgoing links and the heading anchors of one file.
type document struct {
	path string
	// baseDirectory is the directory against which links resolve.
	baseDirectory string
	links         []string
	anchors       []string
}

func parseMarkdown(filePath string, content []byte) (document, error) {
	parsed := document{path: filePath, baseDirectory: path.Dir(filePath)}
	root := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(content))
	err := ast.Walk(root, func(node ast.Node, isEntering bool) (ast.WalkStatus, error) {
		if !isEntering {
			return ast.WalkContinue, nil
		}
		switch node := node.(type) {
		case *ast.Link:
			parsed.links = append(parsed.links, string(node.Destination))
		case *ast.Image:
			parsed.links = append(parsed.links, string(node.Destination))
		case *ast.Heading:
			parsed.addAnchor(getPlainText(node, content))
		}
		return ast.WalkContinue, nil
	})
	return parsed, err
}

func getPlainText(node ast.Node, content []byte) string {
	if leaf, isText := node.(*ast.Text); isText {
		return string(leaf.Value(content))
	}
	var plain strings.Builder
	for child := node.FirstChild(); child != nil; child = child.NextSibling() {
		plain.WriteString(getPlainText(child, content))
	}
	return plain.String()
}

// addAnchor adds the anchor that GitHub gives to heading. A repeated heading gets a numeric suffix.
func (d *document) addAnchor(heading string) {
	base := strings.ReplaceAll(anchorPunctuation.ReplaceAllString(strings.ToLower(heading), ""), " ", "-")
	anchor := base
	for suffix := 1; slices.Contains(d.anchors, anchor); suffix++ {
		anchor = fmt.Sprintf("%s-%d", base, suffix)
	}
	d.anchors = append(d.anchors, anchor)
}

func parseSource(filePath string, content []byte) document {
	parsed := document{path: filePath, baseDirectory: "."}
	for line := range bytes.Lines(content) {
		if !bytes.Contains(line, []byte(".md")) { // This is much faster than pageReference.
			continue
		}
		for _, match := range pageReference.FindAllSubmatch(line, -1) {
			parsed.links = append(parsed.links, string(match[1]))
		}
	}
	return parsed
}

// visitFiles calls visit for every Markdown and source file of repository.
func visitFiles(repository fs.FS, visit func(filePath string, content []byte) error) error {
	return fs.WalkDir(repository, ".", func(filePath string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && skippedDirectories.MatchString(filePath) {
			return fs.SkipDir
		}
		if suffix := path.Ext(filePath); !entry.Type().IsRegular() || (suffix != ".md" && !slices.Contains(sourceExtensions, suffix)) {
			return nil
		}
		content, err := fs.ReadFile(repository, filePath)
		if err != nil {
			return err
		}
		return visit(filePath, content)
	})
}

// readDocuments parses every Markdown and source file of repository, and returns them by path.
func readDocuments(repository fs.FS) (map[string]document, error) {
	documents := map[string]document{}
	err := visitFiles(repository, func(filePath string, content []byte) (err error) {
		if path.Ext(filePath) == ".md" {
			documents[filePath], err = parseMarkdown(filePath, content)
		} else {
			documents[filePath] = parseSource(filePath, content)
		}
		return err
	})
	return documents, err
}

// findBrokenLinks returns a sorted description of each relative link whose file or heading does not exist.
func findBrokenLinks(repository fs.FS, documents map[string]document) []string {
	var problems []string
	for _, source := range documents {
		for _, link := range source.links {
			if problem := checkLink(repository, documents, source, link); problem != "" {
				problems = append(problems, fmt.Sprintf("%s: %s: %s", source.path, link, problem))
			}
		}
	}
	slices.Sort(problems)
	return slices.Compact(problems)
}

// checkLink returns why link does not resolve from source, or an empty string.
func checkLink(repository fs.FS, documents map[string]document, source document, link string) string {
	target, err := url.Parse(link)
	if err != nil {
		return "invalid URL"
	}
	if target.IsAbs() {
		return ""
	}
	targetPath := source.path
	if target.Path != "" {
		targetPath = path.Join(source.baseDirectory, target.Path)
	}
	if _, err := fs.Stat(repository, targetPath); err != nil {
		return "no such file"
	}
	if target.Fragment != "" && !slices.Contains(documents[targetPath].anchors, target.Fragment) {
		return "no such heading"
	}
	return ""
}

func TestEveryLinkResolves(t *testing.T) {
	repository := os.DirFS("../..")
	documents, err := readDocuments(repository)
	require.NoError(t, err)
	require.NotEmpty(t, documents["README.md"].links)
	require.NotEmpty(t, documents["deploy/alerts.yml"].links)
	for _, problem := range findBrokenLinks(repository, documents) {
		t.Error(problem)
	}
}

func TestBrokenLinksAreReported(t *testing.T) {
	// The concatenation hides these references from TestEveryLinkResolves.
	const guide = "docs/" + "guide.md"
	repository := fstest.MapFS{
		guide: {Data: []byte("# `pin_` methods, *v2*\n## Limits\n## Limits\n```\n# Comment\n[code](absent.md)\n```\n" +
			"[a](#pin_-methods-v2) [b](#limits-1) [c](../deploy) [d](https://example.com/absent) [e](#limits-2) [f](../../README.md)\n")},
		"README.md":                {Data: []byte("| A |\n|---|\n| [a](" + guide + "#comment) |\n\n![b](absent.png) [c][name]\n\n[name]: absent.md\n")},
		"deploy/alerts.yml":        {Data: []byte("runbook: " + guide + "#limits\nrunbook: " + guide + "#restart\n")},
		"deploy/main.go":           {Data: []byte("// See docs/" + "absent.md.\n")},
		"node_modules/a/README.md": {Data: []byte("[a](absent.md)")},
	}
	documents, err := readDocuments(repository)
	require.NoError(t, err)
	require.Equal(t, []string{
		"README.md: absent.md: no such file",
		"README.md: absent.png: no such file",
		"README.md: " + guide + "#comment: no such heading",
		"deploy/alerts.yml: " + guide + "#restart: no such heading",
		"deploy/main.go: docs/" + "absent.md: no such file",
		guide + ": #limits-2: no such heading",
		guide + ": ../../README.md: no such file",
	}, findBrokenLinks(repository, documents))
}
