package execution_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/testtools/crashtest"
)

// extendChain executes blockCount blocks. Each increments the counter and moves the pin by one
// block, so local and external heights stay equal.
func extendChain(h *executiontest.Harness, blockCount int) (payloads []*protocol.SealedPayload) {
	for range blockCount {
		parent := h.GetHeadPayload()
		payload := h.NewPayload(parent, h.External.MineBlock(h.External.GetBlock(parent.Pin.Hash)), h.SignCall(h.Accounts[0], &counter, nil)).Seal()
		h.ExecutePayload(payload)
		payloads = append(payloads, payload)
	}
	return payloads
}

// copyStore copies one store of a running chain, as a crash at this moment would leave it.
func copyStore(t *testing.T, h *executiontest.Harness, name, targetDirectory string) {
	require.NoError(t, os.CopyFS(filepath.Join(targetDirectory, name), os.DirFS(filepath.Join(h.Config.Directory, name))))
}

func TestCleanCloseKeepsBlocksAndRecentStates(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	for _, blockCount := range []int{0, 3, execution.RecentStateCount} {
		extendChain(h, blockCount)
		head := h.Chain.Head().Load()
		h.Chain.Speculate(h.NewPayload(h.GetHeadPayload(), nil).Seal())
		h.Reopen()
		requireEqualBlocks(t, head, h.Chain.Head().Load())
	}
	const oldestHeight = 3 + 1
	state, err := h.Chain.GetState(oldestHeight)
	require.NoError(t, err)
	nonce, err := state.GetNonce(h.Accounts[0].Address)
	require.NoError(t, err)
	require.EqualValues(t, oldestHeight, nonce)
}

// The two stores lose their unsynced writes independently, so either may be ahead.
func TestCrashRewindsWithinBoundAndNotBelowDurablePin(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name                   string
		height                 int
		olderStore, newerStore string
	}{
		{"before the first flush", 20, "state", "blocks"},
		{"block store ahead", 230, "state", "blocks"},
		{"state ahead", 230, "blocks", "state"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			const unsyncedCount = 20
			crashDirectory, h := t.TempDir(), newHarness(t)
			payloads := extendChain(h, test.height)
			durableHeight := int(h.External.GetBlock(h.Chain.DurablePin()).Ref.Height)
			require.GreaterOrEqual(t, durableHeight, test.height-execution.MaxRewindBlocks)
			copyStore(t, h, test.olderStore, crashDirectory)
			payloads = append(payloads, extendChain(h, unsyncedCount)...)
			copyStore(t, h, test.newerStore, crashDirectory)

			expected := h.Chain.Head().Load()
			h.Config.Directory = crashDirectory
			h.Reopen()
			recoveredHeight := int(h.Chain.Head().Load().Height())
			require.GreaterOrEqual(t, recoveredHeight, durableHeight)
			_, found, err := h.Chain.GetTransactionLocation(expected.Transactions()[0].Hash())
			require.NoError(t, err)
			require.False(t, found)
			for _, payload := range payloads[recoveredHeight:] {
				h.ExecutePayload(payload)
			}
			requireEqualBlocks(t, expected, h.Chain.Head().Load())
		})
	}
}

func TestStoresThatDoNotFitAreReportedAndKept(t *testing.T) {
	t.Parallel()
	oldDirectory, h := t.TempDir(), newHarness(t)
	extendChain(h, 2)
	h.Reopen()
	for _, name := range []string{"blocks", "state"} {
		copyStore(t, h, name, oldDirectory)
	}
	extendChain(h, execution.MaxRewindBlocks+1)
	expected := h.Chain.Head().Load()
	h.CloseChain()
	for _, name := range []string{"blocks", "state"} {
		path, movedPath := filepath.Join(h.Config.Directory, name), filepath.Join(t.TempDir(), name)
		require.NoError(t, os.Rename(path, movedPath))
		_, err := execution.Open(h.Config)
		require.ErrorIs(t, err, errkind.ErrCorrupt, "missing %s", name)
		require.NoDirExists(t, path)

		require.NoError(t, os.Rename(filepath.Join(oldDirectory, name), path))
		_, err = execution.Open(h.Config)
		require.ErrorIs(t, err, errkind.ErrCorrupt, "old %s", name)
		require.NoError(t, errors.Join(os.RemoveAll(path), os.Rename(movedPath, path)))

		chain, err := execution.Open(h.Config)
		require.NoError(t, err)
		requireEqualBlocks(t, expected, chain.Head().Load())
		require.NoError(t, chain.Close())
	}
}

// A step is a height at which the chain was closed.
func TestDiskFaults(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	payloads := extendChain(h, 6)
	resumeChain := func(fs vfs.FS, lastHeight int, inspect func(chain *execution.Chain, initialHeight int) error) (err error) {
		config := h.Config
		config.FS, config.Directory = fs, "/chain"
		chain, err := execution.Open(config)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, chain.Close()) }()
		initialHeight := int(chain.Head().Load().Height())
		for _, payload := range payloads[initialHeight:lastHeight] {
			if _, err := chain.Execute(t.Context(), payload); err != nil {
				return err
			}
		}
		return inspect(chain, initialHeight)
	}
	crashtest.Run(t, crashtest.Subject{
		MaxCaseCount: 100,
		Write: func(fs vfs.FS, confirm func(step int)) error {
			for _, height := range []int{2, 4} {
				if err := resumeChain(fs, height, func(*execution.Chain, int) error { return nil }); err != nil {
					return err
				}
				confirm(height)
			}
			return nil
		},
		Verify: func(t *testing.T, fs vfs.FS, confirmedStep int) error {
			return resumeChain(fs, len(payloads), func(chain *execution.Chain, initialHeight int) error {
				require.GreaterOrEqual(t, initialHeight, confirmedStep)
				for _, payload := range payloads {
					actual, err := chain.GetBlock(payload.Height)
					if err != nil {
						return err
					}
					expected, err := h.Chain.GetBlock(payload.Height)
					require.NoError(t, err)
					requireEqualBlocks(t, expected, actual)
				}
				return nil
			})
		},
	})
}

func TestOpenRefusesUnusableDirectory(t *testing.T) {
	h := newHarness(t)
	_, err := execution.Open(h.Config)
	require.ErrorContains(t, err, "lock")
	h.CloseChain()

	otherNetwork := h.Config
	otherNetwork.Network = protocoltest.NewFixture(t, 1).Network
	_, err = execution.Open(otherNetwork)
	require.ErrorContains(t, err, "genesis hash")

	require.NoError(t, os.RemoveAll(filepath.Join(h.Config.Directory, "state")))
	_, err = execution.Open(h.Config)
	require.ErrorIs(t, err, errkind.ErrCorrupt)
}

func TestGenesisCannotListSystemAccount(t *testing.T) {
	config := newHarness(t).Config
	config.Directory = t.TempDir()
	config.Network = protocoltest.NewFixture(t, 1, func(genesis *protocol.Genesis) {
		genesis.Accounts = []protocol.Account{{Address: system.Address}}
	}).Network
	_, err := execution.Open(config)
	require.ErrorContains(t, err, "reserves")
}
