// Package template keeps the files of a validator that has indexed a dataset's history and imported
// its genesis, so that a run starts from copies instead of repeating that work.
//
// A template holds nothing that depends on the validator's identity.
package template

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/testtools/bench/dataset"
	"github.com/pinchain/pinchain/internal/testtools/bench/supervisor"
)

const (
	formatVersion = 1
	// The manifest is written last.
	manifestName = "template.json"
	// externalName is the part of a node's data directory that holds the external blocks.
	externalName = "external"
	derivedName  = "derived"
)

// Template is a complete template directory.
type Template struct {
	FormatVersion int `json:"format_version"`
	// CompletedAt is later than the modification time of every file.
	CompletedAt time.Time `json:"completed_at"`

	directory string
}

// Config names a template, and the binaries that can build it.
type Config struct {
	// Dataset may have only its history until DatasetComplete is closed.
	Dataset             *dataset.Dataset
	DatasetComplete     <-chan struct{}
	Name                string
	Node                supervisor.Program
	SimulatorExecutable string
	Logger              *slog.Logger
	// NodeOverrides is supervisor.Validator.Overrides. Its table "cache" decides whether the output index gets filters,
	// and its table "sync" whether the template keeps the bodies of the history.
	NodeOverrides map[string]any
	// IsBeforeAbsence omits the last Dataset.Config.AbsenceBlockCount external blocks.
	IsBeforeAbsence bool
	// Base, unless nil, is the template with IsBeforeAbsence. A build continues from its files.
	Base *Template
}

// Open returns the template of config, after building it if there is none.
func Open(ctx context.Context, config Config) (*Template, error) {
	t := &Template{directory: filepath.Join(string(config.Dataset.Directory()), "templates", config.Name)}
	manifestPath := filepath.Join(t.directory, manifestName)
	err := configfile.ReadJSON(manifestPath, t)
	if err == nil && t.FormatVersion != formatVersion {
		err = fmt.Errorf("%s: format_version is %d, expected %d", manifestPath, t.FormatVersion, formatVersion)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return t, err
	}
	if err := t.buildFiles(ctx, config); err != nil {
		return nil, fmt.Errorf("build the template %s: %w", t.directory, err)
	}
	t.FormatVersion, t.CompletedAt = formatVersion, time.Now()
	return t, configfile.WriteJSON(manifestPath, t, 0o644)
}

// CopyTo fills the empty data and derived directories of config.
func (t *Template) CopyTo(config node.Config) error {
	if err := t.copyTree(externalName, filepath.Join(config.DataDirectory, externalName)); err != nil {
		return err
	}
	return t.copyTree(derivedName, config.DerivedDirectory)
}

// Remove deletes t. Its hard links would otherwise keep the files that a validator replaces on disk.
func (t *Template) Remove() error {
	if err := os.Remove(filepath.Join(t.directory, manifestName)); err != nil {
		return err
	}
	return os.RemoveAll(t.directory)
}

func (t *Template) copyTree(name, targetRoot string) error {
	sourceRoot := filepath.Join(t.directory, name)
	return filepath.Walk(sourceRoot, func(source string, info fs.FileInfo, err error) error {
		target := filepath.Join(targetRoot, source[len(sourceRoot):])
		switch {
		case err != nil:
			return err
		case info.IsDir():
			return os.MkdirAll(target, 0o700)
		case info.ModTime().After(t.CompletedAt):
			return fmt.Errorf("%s changed after the template was built: delete %s", source, t.directory)
		case isImmutable(source, info):
			if err := os.Link(source, target); !errors.Is(err, syscall.EXDEV) {
				return err
			}
		}
		return copyFile(source, target, info.Mode())
	})
}

// isImmutable recognizes Pebble's tables, external block bodies and read-only files.
func isImmutable(path string, info fs.FileInfo) bool {
	return slices.Contains([]string{".sst", ".blob", ".table", ".layer", ".spenders"}, filepath.Ext(path)) || filepath.Base(filepath.Dir(path)) == "bodies" || info.Mode()&0o222 == 0
}

func copyFile(sourcePath, targetPath string, mode fs.FileMode) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(targetPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}
