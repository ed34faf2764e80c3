package state

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/node/execution/abiword"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

// modelSlotCount exceeds the capacity of the smallest cache.
const modelSlotCount = 800

var contract = common.Address{0xc0}

// model is a state with one contract.
type model struct {
	code    string
	storage map[uint64]uint64
}

// deriveSlot gives runs of 8 consecutive slots.
func deriveSlot(index uint64) common.Hash { return abiword.FromUint(index/8<<16 | index%8) }

func newModel(slotCount uint64) model {
	initial := model{code: "genesis", storage: make(map[uint64]uint64)}
	for index := range slotCount {
		initial.storage[index] = index
	}
	return initial
}

func newSource(account protocol.Account) AccountSource {
	return func(visit func(protocol.Account) error) error { return visit(account) }
}

func newConfig(fs vfs.FS) Config {
	return Config{FS: fs, Directory: "/state", Logger: slog.New(slog.DiscardHandler)}
}

func (m model) buildSource() AccountSource {
	account := protocol.Account{Address: contract, Nonce: 1, Code: []byte(m.code)}
	for index, value := range m.storage {
		account.Storage = append(account.Storage, protocol.StorageSlot{Key: deriveSlot(index), Value: abiword.FromUint(value)})
	}
	return newSource(account)
}

func (m model) importState(t require.TestingT, config Config) common.Hash {
	root, err := ImportGenesis(config, m.buildSource())
	require.NoError(t, err)
	return root
}

func (m model) openDatabase(t require.TestingT, config Config) *Database {
	m.importState(t, config)
	database, err := Open(config, 0)
	require.NoError(t, err)
	return database
}

// executeBlock applies the same random writes and deletions to m and parent.
func (m model) executeBlock(parent *Snapshot, random *rand.Rand) (model, *Snapshot) {
	transition := parent.BeginTransition()
	overlay := transition.NewOverlay()
	m.storage = maps.Clone(m.storage)
	for range 2 {
		for range random.IntN(30) {
			index, value := random.Uint64N(1+random.Uint64N(modelSlotCount)), random.Uint64N(3)
			overlay.SetState(contract, deriveSlot(index), abiword.FromUint(value))
			m.storage[index] = value
		}
		if random.IntN(4) == 0 {
			m.code = fmt.Sprint(random.Uint64() | 1<<63)[:random.IntN(3)]
			overlay.SetCode(contract, []byte(m.code), 0)
		}
		transition.ApplyEffects(extractEffects(overlay))
	}
	return m, transition.Commit()
}

func extractEffects(overlay *Overlay) *Effects {
	effects := new(Effects)
	overlay.ExtractEffects(effects)
	return effects
}

// extendChain finalizes blockCount blocks, and appends their models.
func extendChain(t require.TestingT, database *Database, models []model, blockCount int) []model {
	for range blockCount {
		next, snapshot := models[len(models)-1].executeBlock(database.GetHead(), rand.New(rand.NewPCG(uint64(len(models)), 0)))
		require.NoError(t, database.FinalizeSnapshot(snapshot))
		models = append(models, next)
	}
	return models
}

var errWrongValue = errors.New("a read returned a wrong value and no error")

// compareSnapshot returns errWrongValue or the error of a read.
func (m model) compareSnapshot(snapshot *Snapshot) error {
	overlay := snapshot.newReader().newOverlay() // Unlike NewOverlay, it fills the cache.
	isEqual := string(overlay.GetCode(contract)) == m.code
	var firstRun [8]common.Hash
	overlay.ReadSlots(contract, deriveSlot(0), firstRun[:])
	for index, value := range firstRun {
		isEqual = isEqual && value == abiword.FromUint(m.storage[uint64(index)])
	}
	for index := range uint64(modelSlotCount) {
		isEqual = isEqual && overlay.GetState(contract, deriveSlot(index)) == abiword.FromUint(m.storage[index])
	}
	if err := overlay.CheckReads(); err != nil || isEqual {
		return err
	}
	return fmt.Errorf("height %d: %w", snapshot.Height(), errWrongValue)
}

func TestStatesMatchModelAcrossSpeculationAndRestarts(t *testing.T) {
	t.Parallel()
	propertytest.Check(t, func(t *rapid.T) {
		config := newConfig(vfs.NewMem())
		models := []model{newModel(rapid.Uint64Max(modelSlotCount).Draw(t, "slot count"))}
		database := models[0].openDatabase(t, config)
		defer func() { require.NoError(t, database.Close()) }()
		drawHeight := func(t *rapid.T) protocol.Height {
			return protocol.Height(len(models) - 1 - rapid.IntRange(0, len(models)-1).Draw(t, "depth"))
		}
		t.Repeat(map[string]func(*rapid.T){
			"execute": func(t *rapid.T) {
				random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
				child, childSnapshot := models[len(models)-1].executeBlock(database.GetHead(), random)
				grandchild, grandchildSnapshot := child.executeBlock(childSnapshot, random)
				models = extendChain(t, database, models, rapid.IntRange(1, 3).Draw(t, "block count"))
				require.NoError(t, grandchild.compareSnapshot(grandchildSnapshot))
				require.ErrorContains(t, database.FinalizeSnapshot(childSnapshot), "not a child")
			},
			"restart": func(t *rapid.T) {
				height := drawHeight(t)
				config.CacheBytes = rapid.SampledFrom([]int64{0, 1 << 20}).Draw(t, "cache bytes")
				require.NoError(t, database.Close())
				var err error
				database, err = Open(config, height)
				require.NoError(t, err)
				models = models[:height+1]
				require.Equal(t, models[height].importState(t, newConfig(vfs.NewMem())), database.GetHead().ComputeRoot())
			},
			"read": func(t *rapid.T) {
				snapshot, err := database.GetSnapshot(drawHeight(t))
				require.NoError(t, err)
				require.NoError(t, models[snapshot.Height()].compareSnapshot(snapshot))
			},
		})
	})
}

func TestReadsDuringWritesAndEvictionsAreCorrect(t *testing.T) {
	t.Parallel()
	const blockCount = 300
	initial := []model{newModel(modelSlotCount)}
	reference, database := initial[0].openDatabase(t, newConfig(vfs.NewMem())), initial[0].openDatabase(t, newConfig(vfs.NewMem()))
	models := extendChain(t, reference, initial, blockCount)
	var readers errgroup.Group
	for _, depth := range []protocol.Height{0, 1, 10, 50} {
		readers.Go(func() error {
			for head := protocol.Height(0); head < blockCount; head = database.GetHead().Height() {
				snapshot, err := database.GetSnapshot(head - min(head, depth))
				if err == nil {
					err = models[snapshot.Height()].compareSnapshot(snapshot)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	extendChain(t, database, initial, blockCount)
	require.Equal(t, reference.GetHead().ComputeRoot(), database.GetHead().ComputeRoot())
	require.NoError(t, errors.Join(readers.Wait(), reference.Close(), database.Close()))
}

func TestGenesisImportReplacesEarlierContent(t *testing.T) {
	config := newConfig(vfs.NewMem())
	expected := newModel(3).importState(t, config)
	require.NotEqual(t, expected, newModel(4).importState(t, config))
	require.Equal(t, expected, newModel(3).importState(t, config))
}

func TestGenesisImportRefusesInvalidStorage(t *testing.T) {
	slot := protocol.StorageSlot{Value: common.MaxHash}
	_, err := ImportGenesis(newConfig(vfs.NewMem()), newSource(protocol.Account{Nonce: 1, Storage: []protocol.StorageSlot{slot, {}}}))
	require.ErrorContains(t, err, "twice")
	_, err = ImportGenesis(newConfig(vfs.NewMem()), newSource(protocol.Account{Storage: []protocol.StorageSlot{slot}}))
	require.ErrorContains(t, err, "neither code nor a nonce")
}
