package state

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/node/execution/abiword"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// genesisRunRecords is the number of records that are sorted and imported together: about 40 MB.
	genesisRunRecords = 1 << 18
	maxConcurrentRuns = 4
)

// AccountSource calls visit once for each address of a genesis state.
type AccountSource func(visit func(protocol.Account) error) error

// ImportGenesis replaces the content of config.Directory with the state of accounts, and returns its
// root. The state is durable on return; after a crash the caller imports again. Memory use is
// proportional to the storage of the largest account, and independent of the account count.
func ImportGenesis(config Config, accounts AccountSource) (root common.Hash, err error) {
	if err := config.FS.RemoveAll(config.Directory); err != nil {
		return common.Hash{}, err
	}
	importer, err := OpenImporter(config)
	if err != nil {
		return common.Hash{}, err
	}
	defer func() { err = errors.Join(err, importer.Close()) }()

	writer := &genesisWriter{importer: importer}
	writer.runs.SetLimit(maxConcurrentRuns)
	if err = accounts(writer.addAccount); err == nil {
		writer.startRun()
	}
	if err := cmp.Or(err, writer.runs.Wait()); err != nil {
		return common.Hash{}, err
	}
	return importer.Commit(0)
}

// genesisWriter converts accounts to sorted runs of records.
type genesisWriter struct {
	importer *Importer
	pending  []Record
	runs     errgroup.Group
}

func (w *genesisWriter) addAccount(account protocol.Account) error {
	if len(account.Code) > 0 {
		w.addWord(kindCode, account.Address, common.Hash{}, crypto.Keccak256Hash(account.Code), account.Code)
	} else if account.Nonce == 0 && len(account.Storage) > 0 {
		// A contract could be created at such an account, and Overlay.Finalise assumes that it has no storage.
		return fmt.Errorf("genesis account %s has storage, but neither code nor a nonce", account.Address)
	}
	if account.Balance != nil {
		w.addWord(kindBalance, account.Address, common.Hash{}, account.Balance.Bytes32(), nil)
	}
	w.addWord(kindNonce, account.Address, common.Hash{}, abiword.FromUint(account.Nonce), nil)

	slots, compareSlots := account.Storage, func(a, b protocol.StorageSlot) int { return a.Key.Cmp(b.Key) }
	if !slices.IsSortedFunc(slots, compareSlots) {
		slots = slices.Clone(slots)
		slices.SortFunc(slots, compareSlots)
	}
	for index, slot := range slots {
		if index > 0 && slot.Key == slots[index-1].Key {
			return fmt.Errorf("genesis account %s lists storage key %s twice", account.Address, slot.Key)
		}
		w.addWord(kindStorage, account.Address, slot.Key, slot.Value, nil)
	}
	return nil
}

func (w *genesisWriter) addWord(kind wordKind, address common.Address, slot, value common.Hash, code []byte) {
	if value == (common.Hash{}) {
		return
	}
	var key wordKey
	key.setFields(kind, &address, &slot)
	if w.pending = append(w.pending, encodeRecord(&key, &value, code)); len(w.pending) == genesisRunRecords {
		w.startRun()
	}
}

func (w *genesisWriter) startRun() {
	records := w.pending
	w.pending = make([]Record, 0, len(records))
	w.runs.Go(func() error {
		slices.SortFunc(records, func(a, b Record) int { return bytes.Compare(a.Key, b.Key) })
		return w.importer.AddRecords(context.Background(), records)
	})
}
