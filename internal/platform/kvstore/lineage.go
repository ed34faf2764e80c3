package kvstore

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pinchain/pinchain/internal/platform/durablefs"
)

// Two copies of a database that have run separately use the same file names for different content. If one is copied
// over the other, Pebble may replay the logs of one on the tables of the other.
//
// So each Open replaces the file LINEAGE-RANDOM by one with a new name, which lists the earlier names. A directory with
// several such files is usable only if one of them lists the others: the files of the others are then obsolete.
const (
	lineagePrefix = "LINEAGE-"
	// maxLineageLength bounds the listed names. An older copy counts as another database.
	maxLineageLength = 1024
	maxLineageBytes  = 64 * maxLineageLength
)

// ErrMixedCopies is no errkind.ErrCorrupt, because a repair would merge the records of two histories.
var ErrMixedCopies = errors.New("the directory has files of two different databases, as after a backup was copied over it: " +
	"move the node's directories aside, and restore the backup into empty ones")

func listLineageFiles(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasPrefix(name, lineagePrefix) })
}

// readLineage returns the name of the latest lineage file among names, followed by those that it lists.
func readLineage(filesystem vfs.FS, directory string, names []string) ([]string, error) {
	fileNames := listLineageFiles(names)
	for _, name := range fileNames {
		var content bytes.Buffer
		if _, err := copyPrefix(&content, filesystem, filesystem.PathJoin(directory, name), maxLineageBytes); err != nil {
			return nil, err
		}
		lineage := append([]string{name}, strings.Fields(content.String())...)
		if !slices.ContainsFunc(fileNames, func(other string) bool { return !slices.Contains(lineage, other) }) {
			return lineage, nil
		}
	}
	if len(fileNames) > 0 {
		return nil, fmt.Errorf("%w (it has %s)", ErrMixedCopies, strings.Join(fileNames, ", "))
	}
	return nil, nil
}

// extendLineage requires Pebble's lock on directory.
func extendLineage(filesystem vfs.FS, directory string) error {
	names, err := filesystem.List(directory)
	if err != nil {
		return err
	}
	lineage, err := readLineage(filesystem, directory, names)
	if err != nil {
		return err
	}
	content := strings.Join(lineage[:min(len(lineage), maxLineageLength)], "\n")
	path, temporaryPath := filesystem.PathJoin(directory, lineagePrefix+rand.Text()), filesystem.PathJoin(directory, "lineage.tmp")
	if err := durablefs.ReplaceFile(filesystem, path, temporaryPath, []byte(content)); err != nil {
		return err
	}
	if err := durablefs.SyncDirectory(filesystem, directory); err != nil {
		return err
	}
	for _, name := range listLineageFiles(names) {
		err = errors.Join(err, filesystem.Remove(filesystem.PathJoin(directory, name)))
	}
	return errors.Join(err, durablefs.SyncDirectory(filesystem, directory))
}
