package state

import (
	"errors"
	"math/big"
	"os"
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/execution/abiword"
	"github.com/pinchain/pinchain/internal/protocol"
)

// listAccounts returns 500 accounts. Every 100th is a contract, whose first slot is zero.
func listAccounts() (accounts []protocol.Account) {
	for index := range uint64(500) {
		account := protocol.Account{Address: common.BigToAddress(big.NewInt(int64(index))), Balance: uint256.NewInt(index + 1), Nonce: index % 3}
		if index%100 == 0 {
			account.Code = []byte{1, byte(index)}
			for key := range index {
				account.Storage = append(account.Storage, protocol.StorageSlot{Key: abiword.FromUint(key), Value: abiword.FromUint(key * index)})
			}
		}
		accounts = append(accounts, account)
	}
	return accounts
}

func newSource(accounts ...protocol.Account) AccountSource {
	return func(visit func(protocol.Account) error) (err error) {
		for _, account := range accounts {
			err = errors.Join(err, visit(account))
		}
		return err
	}
}

func openImported(t *testing.T, directory string, accounts []protocol.Account) (*Database, common.Hash) {
	root, err := ImportGenesis(directory, newSource(accounts...))
	require.NoError(t, err)
	database, err := Open(directory, 0)
	require.NoError(t, err)
	return database, root
}

func TestImportMatchesGoEthereumGenesisAfterInterruptedImport(t *testing.T) {
	directory, accounts := t.TempDir(), listAccounts()
	errInterrupted := errors.New("interrupted")
	_, err := ImportGenesis(directory, func(visit func(protocol.Account) error) error {
		return errors.Join(visit(protocol.Account{Address: common.MaxAddress, Code: make([]byte, importBatchBytes)}), errInterrupted)
	})
	require.ErrorIs(t, err, errInterrupted)

	database, root := openImported(t, directory, accounts)
	defer database.Close()
	require.True(t, database.tries.SnapshotCompleted(), "reads must use the flat state")
	require.NoError(t, database.tries.VerifyState(root))
	transition, err := database.BeginTransition(Version{Root: root})
	require.NoError(t, err)
	defer transition.Release()

	// Modifying every account and slot makes the commit read every stored trie node.
	stateDB, expected := transition.StateDB(), types.GenesisAlloc{}
	for _, account := range accounts {
		require.Equal(t, account.Nonce, stateDB.GetNonce(account.Address))
		require.Equal(t, []byte(account.Code), stateDB.GetCode(account.Address))
		stateDB.SetNonce(account.Address, 9, 0)
		storage := make(map[common.Hash]common.Hash)
		for _, slot := range account.Storage {
			require.Equal(t, slot.Value, stateDB.SetState(account.Address, slot.Key, common.MaxHash))
			storage[slot.Key] = common.MaxHash
		}
		expected[account.Address] = types.Account{Nonce: 9, Balance: account.Balance.ToBig(), Code: account.Code, Storage: storage}
	}
	root, err = transition.Commit(params.Rules{})
	require.NoError(t, err)
	require.Equal(t, (&core.Genesis{Config: params.TestChainConfig, Alloc: expected}).ToBlock().Root(), root)
}

func TestImportRefusesInvalidStorage(t *testing.T) {
	slot := protocol.StorageSlot{Value: common.MaxHash}
	_, err := ImportGenesis(t.TempDir(), newSource(protocol.Account{Nonce: 1, Storage: []protocol.StorageSlot{slot, {}}}))
	require.ErrorContains(t, err, "twice")
	_, err = ImportGenesis(t.TempDir(), newSource(protocol.Account{Storage: []protocol.StorageSlot{slot}}))
	require.ErrorContains(t, err, "neither code nor a nonce")
}

type failingStore struct{ ethdb.KeyValueStore }

var errDiskRead = errors.New("input/output error")

func (failingStore) Get([]byte) ([]byte, error) { return nil, errDiskRead }

func TestFailedDiskReadIsNotAnAbsentAccount(t *testing.T) {
	accounts := listAccounts()[:2]
	database, root := openImported(t, t.TempDir(), accounts)
	defer database.Close()
	snapshot, err := database.OpenSnapshot(Version{Root: root})
	require.NoError(t, err)

	// The second read succeeds from pathdb's cache, which now holds the account as absent.
	for _, store := range []ethdb.KeyValueStore{failingStore{database.disk.KeyValueStore}, database.disk.KeyValueStore} {
		database.disk.KeyValueStore = store
		overlay, err := snapshot.NewOverlay()
		require.NoError(t, err)
		overlay.StateDB().GetBalance(accounts[1].Address)
		require.ErrorIs(t, overlay.CheckReads(), errDiskRead)
	}
}

func TestFlippedBitsAreReportedAsCorruption(t *testing.T) {
	directory := t.TempDir()
	database, _ := openImported(t, directory, listAccounts())
	require.NoError(t, database.disk.Compact(nil, nil))
	require.NoError(t, database.Close())

	paths, err := filepath.Glob(filepath.Join(directory, "pebble", "*.sst"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		content[100] ^= 1 // in the first data block, which holds the root node
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	_, err = Open(directory, 0)
	require.ErrorIs(t, err, errkind.ErrCorrupt)
}
