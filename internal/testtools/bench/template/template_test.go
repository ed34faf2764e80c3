package template

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCopySharesOnlyImmutableFilesAndDetectsTheirModification(t *testing.T) {
	template, target := &Template{directory: t.TempDir()}, t.TempDir()
	source := filepath.Join(template.directory, derivedName)
	require.NoError(t, os.Mkdir(source, 0o700))
	modes := map[string]os.FileMode{"1.sst": 0o600, "shard": 0o400, "MANIFEST": 0o600}
	for name, mode := range modes {
		require.NoError(t, os.WriteFile(filepath.Join(source, name), []byte(name), mode))
	}
	template.CompletedAt = time.Now()
	require.NoError(t, template.copyTree(derivedName, target))
	for name := range modes {
		sourceInfo, sourceErr := os.Stat(filepath.Join(source, name))
		targetInfo, targetErr := os.Stat(filepath.Join(target, name))
		require.NoError(t, errors.Join(sourceErr, targetErr))
		require.Equal(t, sourceInfo.Size(), targetInfo.Size())
		require.Equal(t, name != "MANIFEST", os.SameFile(sourceInfo, targetInfo), name)
	}

	require.NoError(t, os.Chtimes(filepath.Join(target, "1.sst"), time.Time{}, template.CompletedAt.Add(time.Minute)))
	require.ErrorContains(t, template.copyTree(derivedName, t.TempDir()), "changed after the template was built")
}
