package state

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	importCacheBytes = 256 << 20
	importBatchBytes = 1 << 20
)

// AccountSource calls visit once for each address of a genesis state.
type AccountSource func(visit func(protocol.Account) error) error

// ImportGenesis replaces the content of directory with the state of accounts, and returns its
// root. The state is durable on return; after a crash the caller imports again. Memory use is
// proportional to the storage of the largest account, and independent of the account count.
func ImportGenesis(directory string, accounts AccountSource) (root common.Hash, err error) {
	if err := os.RemoveAll(directory); err != nil {
		return common.Hash{}, err
	}
	database, err := Open(directory, importCacheBytes)
	if err != nil {
		return common.Hash{}, err
	}
	defer func() { err = errors.Join(err, database.Close()) }()

	writer := genesisWriter{disk: database.disk, batch: database.disk.NewBatch()}
	defer writer.batch.Close()
	if err := accounts(writer.writeAccount); err != nil {
		return common.Hash{}, err
	}
	if root, err = writer.writeAccountTrie(); err != nil {
		return common.Hash{}, err
	}
	if err := database.tries.AdoptSyncedState(root); err != nil {
		return common.Hash{}, err
	}
	_, err = database.Sync()
	return root, err
}

// genesisWriter writes pathdb's flat state and trie nodes directly, as snap sync does.
type genesisWriter struct {
	disk  ethdb.KeyValueStore
	batch ethdb.Batch
}

// writeAccount writes everything of account but its node in the account trie.
func (w genesisWriter) writeAccount(account protocol.Account) error {
	addressHash, codeHash := crypto.Keccak256Hash(account.Address[:]), types.EmptyCodeHash
	if len(account.Code) > 0 {
		codeHash = crypto.Keccak256Hash(account.Code)
		rawdb.WriteCode(w.batch, codeHash, account.Code)
	} else if account.Nonce == 0 && len(account.Storage) > 0 {
		// A transaction could delete such an account, and go-ethereum cannot commit a storage wipe.
		return fmt.Errorf("genesis account %s has storage, but neither code nor a nonce", account.Address)
	}
	storageRoot, err := w.writeStorage(addressHash, account.Storage)
	if err != nil {
		return fmt.Errorf("genesis account %s: %w", account.Address, err)
	}
	rawdb.WriteAccountSnapshot(w.batch, addressHash, types.SlimAccountRLP(types.StateAccount{
		Nonce: account.Nonce, Balance: account.Balance, Root: storageRoot, CodeHash: codeHash[:],
	}))
	return w.flushBatch(importBatchBytes)
}

// writeStorage writes the flat slots and the storage trie of one account, and returns the trie's root.
func (w genesisWriter) writeStorage(addressHash common.Hash, slots []protocol.StorageSlot) (common.Hash, error) {
	if len(slots) == 0 {
		return types.EmptyRootHash, nil
	}
	hashedSlots := make([]protocol.StorageSlot, len(slots))
	for index := range slots {
		hashedSlots[index] = protocol.StorageSlot{Key: crypto.Keccak256Hash(slots[index].Key[:]), Value: slots[index].Value}
	}
	slices.SortFunc(hashedSlots, func(a, b protocol.StorageSlot) int { return a.Key.Cmp(b.Key) })

	storageTrie := trie.NewStackTrie(func(path []byte, _ common.Hash, node []byte) {
		rawdb.WriteStorageTrieNode(w.batch, addressHash, path, node)
	})
	for index, slot := range hashedSlots {
		if index > 0 && slot.Key == hashedSlots[index-1].Key {
			return common.Hash{}, fmt.Errorf("storage lists the key with Keccak-256 hash %s twice", slot.Key)
		}
		if slot.Value == (common.Hash{}) {
			continue
		}
		value := protocol.MustEncodeRLP(common.TrimLeftZeroes(slot.Value[:]))
		rawdb.WriteStorageSnapshot(w.batch, addressHash, slot.Key, value)
		if err := errors.Join(storageTrie.Update(slot.Key[:], value), w.flushBatch(importBatchBytes)); err != nil {
			return common.Hash{}, err
		}
	}
	return storageTrie.Hash(), nil
}

// writeAccountTrie builds the account trie from the flat accounts, which Pebble has sorted.
func (w genesisWriter) writeAccountTrie() (common.Hash, error) {
	if err := w.flushBatch(0); err != nil {
		return common.Hash{}, err
	}
	accountTrie := trie.NewStackTrie(func(path []byte, _ common.Hash, node []byte) {
		rawdb.WriteAccountTrieNode(w.batch, path, node)
	})
	iterator := w.disk.NewIterator(rawdb.SnapshotAccountPrefix, nil)
	defer iterator.Release()
	for iterator.Next() {
		account, err := types.FullAccountRLP(iterator.Value())
		if err != nil {
			return common.Hash{}, err
		}
		addressHash := iterator.Key()[len(rawdb.SnapshotAccountPrefix):]
		if err := errors.Join(accountTrie.Update(addressHash, account), w.flushBatch(importBatchBytes)); err != nil {
			return common.Hash{}, err
		}
	}
	root := accountTrie.Hash()
	return root, errors.Join(iterator.Error(), w.flushBatch(0))
}

// flushBatch writes the batch if it holds at least thresholdBytes.
func (w genesisWriter) flushBatch(thresholdBytes int) error {
	if w.batch.ValueSize() < thresholdBytes {
		return nil
	}
	defer w.batch.Reset()
	return w.batch.Write()
}
