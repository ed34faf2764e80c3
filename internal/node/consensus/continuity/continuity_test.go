package continuity

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// testNode has a key directory, a data directory, and the mark of each epoch's store.
type testNode struct {
	t                           *testing.T
	keyDirectory, dataDirectory string
	marks                       map[quorum.Epoch]Mark
	// usesHardLinks makes backups and restores link the files instead of copying them.
	usesHardLinks bool
}

// newTestNode returns a node that has written its store of epoch 0.
func newTestNode(t *testing.T) *testNode {
	n := &testNode{t: t, keyDirectory: t.TempDir(), dataDirectory: t.TempDir(), marks: make(map[quorum.Epoch]Mark)}
	n.commitWrites(0, false, false)
	return n
}

func (n *testNode) locateFiles() Files {
	return Locate(filepath.Join(n.keyDirectory, "key.json"), n.dataDirectory, make([]byte, keyNameBytes))
}

func (n *testNode) openTracker(epoch quorum.Epoch) *Tracker {
	tracker, err := Open(n.locateFiles(), epoch, n.marks[epoch])
	require.NoError(n.t, err)
	return tracker
}

func (n *testNode) isProven(epoch quorum.Epoch) bool {
	return n.openTracker(epoch).GetLossCause() == nil
}

// commitWrites runs the node once, with one write for each element of hasLostVotes.
func (n *testNode) commitWrites(epoch quorum.Epoch, hasLostVotes ...bool) {
	tracker := n.openTracker(epoch)
	for _, isLost := range hasLostVotes {
		require.NoError(n.t, tracker.Commit(isLost, func(mark Mark) error {
			n.marks[epoch] = mark
			return nil
		}))
	}
}

func (n *testNode) copyFiles(sourceDirectory, targetDirectory string) {
	flags := "-a"
	if n.usesHardLinks {
		flags = "-alf"
	}
	output, err := exec.Command("cp", flags, sourceDirectory+"/.", targetDirectory).CombinedOutput()
	require.NoError(n.t, err, "%s", output)
}

// createBackup returns the function that restores both directories and the mark of epoch 0, in place or after a deletion.
func (n *testNode) createBackup() (restoreBackup func(isInPlace bool)) {
	backups, mark := map[string]string{n.keyDirectory: n.t.TempDir(), n.dataDirectory: n.t.TempDir()}, n.marks[0]
	for directory, backup := range backups {
		n.copyFiles(directory, backup)
	}
	return func(isInPlace bool) {
		for directory, backup := range backups {
			if !isInPlace {
				require.NoError(n.t, os.RemoveAll(directory))
			}
			n.copyFiles(backup, directory)
		}
		n.marks[0] = mark
	}
}

func TestProofSurvivesRestartsMovesAndChangesOfMode(t *testing.T) {
	n := newTestNode(t)
	require.True(t, n.isProven(0))
	for _, directory := range []*string{&n.keyDirectory, &n.dataDirectory} {
		require.NoError(t, exec.Command("chmod", "-R", "g+r", *directory).Run())
		target := filepath.Join(t.TempDir(), "moved")
		require.NoError(t, os.Rename(*directory, target))
		*directory = target
	}
	require.True(t, n.isProven(0))
	n.keyDirectory = t.TempDir() // As on a tmpfs after a reboot.
	require.True(t, n.isProven(0))
	require.True(t, n.isProven(1))
}

func TestNoRestoreIsProven(t *testing.T) {
	for name, restore := range map[string]func(n *testNode, restoreBackup func(bool), oldMark Mark){
		"after a deletion": func(_ *testNode, restoreBackup func(bool), _ Mark) { restoreBackup(false) },
		"in place":         func(_ *testNode, restoreBackup func(bool), _ Mark) { restoreBackup(true) },
		"in place, deleting newer files": func(n *testNode, restoreBackup func(bool), _ Mark) {
			require.NoError(t, n.locateFiles().deleteRecords())
			restoreBackup(true)
		},
		"only the store":          func(n *testNode, _ func(bool), oldMark Mark) { n.marks[0] = oldMark },
		"an empty store":          func(n *testNode, _ func(bool), _ Mark) { n.marks[0] = Mark{} },
		"another node's store":    func(n *testNode, _ func(bool), _ Mark) { n.marks[0] = Mark{RecordID: "other", WriteCount: 100} },
		"an empty data directory": func(n *testNode, _ func(bool), _ Mark) { n.dataDirectory = t.TempDir() },
	} {
		t.Run(name, func(t *testing.T) {
			// The backup is taken between two writes of one run.
			n := newTestNode(t)
			tracker := n.openTracker(0)
			storeMark := func(mark Mark) error {
				n.marks[0] = mark
				return nil
			}
			require.NoError(t, tracker.Commit(false, storeMark))
			restoreBackup, oldMark := n.createBackup(), n.marks[0]
			require.NoError(t, tracker.Commit(false, storeMark))

			restore(n, restoreBackup, oldMark)
			require.False(t, n.isProven(0))
			n.commitWrites(0, true, true, true)
			require.False(t, n.isProven(0))
			n.commitWrites(0, false)
			require.True(t, n.isProven(0))
		})
	}
}

func TestReturnToAnEarlierDataDirectoryIsNotProven(t *testing.T) {
	n := newTestNode(t)
	other := &testNode{t: t, keyDirectory: n.keyDirectory, dataDirectory: t.TempDir(), marks: make(map[quorum.Epoch]Mark)}
	other.commitWrites(0, true)
	require.True(t, n.isProven(0), "the other directory has not voted")
	other.commitWrites(0, false)
	require.False(t, n.isProven(0))
}

func TestCrashAroundTheStoreWriteKeepsTheProof(t *testing.T) {
	errCrash := errors.New("crash")
	for _, isStored := range []bool{false, true} {
		for _, hasPermission := range []bool{false, true} {
			n := newTestNode(t)
			if hasPermission {
				require.NoError(t, n.locateFiles().Permit(0))
			}
			require.ErrorIs(t, n.openTracker(0).Commit(false, func(mark Mark) error {
				if isStored {
					n.marks[0] = mark
				}
				return errCrash
			}), errCrash)
			require.True(t, n.isProven(0))
		}
	}
}

func TestProofCoversOnlyLaterEpochsWithoutAStore(t *testing.T) {
	n := newTestNode(t)
	n.commitWrites(1, false)
	require.False(t, n.isProven(0))
	require.True(t, n.isProven(2))
	delete(n.marks, 1)
	require.False(t, n.isProven(1))
}

func TestCertifiedLossWithdrawsTheProof(t *testing.T) {
	n := newTestNode(t)
	n.commitWrites(0, true)
	require.False(t, n.isProven(0))
	require.False(t, n.isProven(1))
}

func TestPermissionCoversNoEarlierEpochAndNoBackup(t *testing.T) {
	for _, isInPlace := range []bool{false, true} {
		n := newTestNode(t)
		n.marks[0] = Mark{}
		require.NoError(t, n.locateFiles().Permit(1))
		require.False(t, n.isProven(0))
		require.NoError(t, n.locateFiles().Permit(0, 3))
		require.Equal(t, []quorum.ValidatorIndex{3}, n.openTracker(0).ListAbsentPeers())
		require.True(t, n.openTracker(0).HasPermission())
		require.True(t, n.openTracker(1).HasPermission(), "the census may reveal a later epoch")
		require.Empty(t, n.openTracker(1).ListAbsentPeers())
		restoreBackup := n.createBackup()
		n.commitWrites(0, false)
		require.False(t, n.openTracker(0).HasPermission())
		restoreBackup(isInPlace)
		require.False(t, n.isProven(0))
	}
}

func TestKeyIsUnusedOnlyInItsOriginalDirectoryUntilItVotes(t *testing.T) {
	for _, isInPlace := range []bool{false, true} {
		n := &testNode{t: t, keyDirectory: t.TempDir(), dataDirectory: t.TempDir(), marks: make(map[quorum.Epoch]Mark)}
		maySkipPermission := func(hasLegacyStore bool) bool {
			maySkip, err := n.locateFiles().MaySkipPermission(hasLegacyStore)
			require.NoError(t, err)
			return maySkip
		}
		require.False(t, maySkipPermission(false))
		require.True(t, maySkipPermission(true))
		require.NoError(t, n.locateFiles().MarkKeyUnused())
		require.True(t, maySkipPermission(false))

		restoreBackup := n.createBackup()
		n.commitWrites(0, false)
		require.False(t, maySkipPermission(true))
		restoreBackup(isInPlace)
		require.False(t, maySkipPermission(false))
	}
}

func TestBackupOfHardLinksKeepsTheProofAndItsRestoreLosesIt(t *testing.T) {
	for _, isInPlace := range []bool{false, true} {
		n := newTestNode(t)
		n.usesHardLinks = true
		restoreBackup := n.createBackup()
		require.True(t, n.isProven(0))
		n.commitWrites(0, false)
		require.NoError(t, n.locateFiles().deleteRecords())
		restoreBackup(isInPlace)
		require.False(t, n.isProven(0))
	}
}

func TestUsedKeyIsNotUnusedAfterARestoreOfHardLinks(t *testing.T) {
	for _, isInPlace := range []bool{false, true} {
		n := &testNode{t: t, keyDirectory: t.TempDir(), dataDirectory: t.TempDir(), marks: make(map[quorum.Epoch]Mark), usesHardLinks: true}
		require.NoError(t, n.locateFiles().MarkKeyUnused())
		restoreBackup := n.createBackup()
		n.commitWrites(0, false)
		restoreBackup(isInPlace)
		maySkip, err := n.locateFiles().MaySkipPermission(false)
		require.NoError(t, err)
		require.False(t, maySkip)
	}
}
