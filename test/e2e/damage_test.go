package e2e

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/big"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/protocol"
)

var (
	damageSeed       = flag.Uint64("damage-seed", 1, "seed of TestNodeWithAnyDamagedFileRepairsItselfOrStops")
	damageRoundCount = flag.Int("damage-rounds", 1, "number of times for which that test damages each store")
)

// damagedStores has the directories of a validator, with every file except those of the continuity record.
var damagedStores = []string{
	"derived/chain/state", "derived/chain/blocks", "data/payloads", "data/consensus", "data/checkpoints", "data/external", "derived/index", "data/anchor",
}

const (
	contractBalance = 1000
	// contractBytes of contractsPerBatch contracts fill the first write-ahead log of each database.
	contractBytes     = 8192
	contractsPerBatch = 40
)

// damageTest damages the files of one validator, which must never contradict the executed creations.
type damageTest struct {
	*syncNetwork
	random    *rand.Rand
	index     int
	creations []*types.Transaction
	// isSoleValidator also means that the node prunes.
	isSoleValidator bool
}

// deployContracts creates funded contracts, whose code is also in a log of their receipt.
func (d *damageTest) deployContracts() {
	entry := d.Validators[d.index].Client
	for range contractsPerBatch {
		initCode := common.FromHex("61200080600d5f39805fa05ff3" + "0000000000000000")
		for len(initCode) < contractBytes {
			initCode = binary.BigEndian.AppendUint64(initCode, d.random.Uint64())
		}
		transaction := types.MustSignNewTx(transferKey, entry.Verifier().Signer(), &types.DynamicFeeTx{
			Nonce: d.nonce, Gas: 2_500_000, GasFeeCap: big.NewInt(10 * params.GWei), Value: big.NewInt(contractBalance), Data: initCode,
		})
		d.nonce++
		d.waitUntil(d.index, func(pinapi.NodeStatus) bool {
			return !isRetryableOrFatal(d.t, entry.SendTransaction(d.t.Context(), transaction))
		})
		d.creations = append(d.creations, transaction)
	}
	d.sendTransfer(d.index) // Its receipt shows that the earlier nonces have executed.
}

func isRetryableOrFatal(t *testing.T, err error) bool {
	if !client.IsRetryable(err) {
		require.NoError(t, err)
	}
	return err != nil
}

// checkAnswers fails the test for a wrong answer about creation, and returns an error for a refusal.
func (d *damageTest) checkAnswers(ctx context.Context, creation *types.Transaction) error {
	entry := d.Validators[d.index].Client
	balance, err := entry.BalanceAt(ctx, crypto.CreateAddress(crypto.PubkeyToAddress(transferKey.PublicKey), creation.Nonce()), nil)
	if err != nil {
		return err
	}
	require.EqualValues(d.t, contractBalance, balance.Int64(), "the balance of the contract with nonce %d", creation.Nonce())
	if d.isSoleValidator {
		return nil
	}
	receipt, err := entry.TransactionReceipt(ctx, creation.Hash())
	require.NotErrorIs(d.t, err, ethereum.NotFound, "the receipt for nonce %d", creation.Nonce())
	if err == nil {
		require.Equal(d.t, types.ReceiptStatusSuccessful, receipt.Status)
	}
	return err
}

// waitForRepairOrStop reports whether the validator answers and votes again. It asks for the contracts
// since the last start, which were in the write-ahead logs, and for one of each earlier batch.
func (d *damageTest) waitForRepairOrStop() bool {
	ctx, cancel := context.WithTimeout(d.t.Context(), waitTimeout)
	defer cancel()
	var unchecked []*types.Transaction
	for index, creation := range d.creations {
		if index%contractsPerBatch == 0 || index >= len(d.creations)-2*contractsPerBatch {
			unchecked = append(unchecked, creation)
		}
	}
	validator := d.Validators[d.index]
	var needsOperator bool
	err := validator.Process.WaitReady(ctx, func(ctx context.Context) error {
		status, err := validator.Client.GetStatus(ctx)
		if needsOperator = d.isSoleValidator && status.Sync.Voting == pinapi.VotingLostVotes; err != nil || needsOperator {
			return err
		}
		for ; len(unchecked) > 0; unchecked = unchecked[1:] {
			if err := d.checkAnswers(ctx, unchecked[0]); err != nil {
				return err
			}
		}
		if status.Syncing || status.Sync.Voting != pinapi.VotingActive {
			return fmt.Errorf("the status is %+v", status)
		}
		return nil
	})
	select {
	case <-validator.Process.Exited():
		require.ErrorContains(d.t, validator.Process.ExitError(), "exit status 1")
		return false
	default:
		require.NoError(d.t, err)
		return !needsOperator
	}
}

// readFiles omits a file that the running node deletes meanwhile.
func readFiles(t *testing.T, directory string) (paths []string, contents map[string][]byte) {
	contents = make(map[string][]byte)
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if contents[path], err = os.ReadFile(path); err == nil {
				paths = append(paths, path)
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}))
	return paths, contents
}

// findRecordEnd returns the last end of a chunk of a Pebble log or manifest up to maxOffset, within the first block.
func findRecordEnd(content []byte, headerBytes, maxOffset int) (end int) {
	const lengthOffset, blockBytes = 4, 32 << 10
	for end+headerBytes <= len(content) {
		next := end + headerBytes + int(binary.LittleEndian.Uint16(content[end+lengthOffset:]))
		if next > min(maxOffset, blockBytes-headerBytes) {
			break
		}
		end = next
	}
	return end
}

// damageFile takes a write-ahead log in half of the cases, because those have the latest records. It replaces
// the file, to which another store may have a hard link.
func (d *damageTest) damageFile(directory string, olderContents map[string][]byte) (path string) {
	paths, contents := readFiles(d.t, directory)
	if logs := slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return filepath.Ext(path) != ".log" }); d.random.IntN(2) == 0 && len(logs) > 0 {
		paths = logs
	}
	// Each case draws equally many numbers, although the files vary between runs.
	path = paths[int(d.random.Float64()*float64(len(paths)))]
	content, older := contents[path], olderContents[path]
	require.NoError(d.t, os.Remove(path))
	switch length, kind := int(d.random.Float64()*float64(len(content))), d.random.IntN(4); {
	case kind == 0:
		d.t.Logf("deleting %s", path)
		return path
	case kind == 1:
		content = content[:length]
	case kind == 2 && !bytes.Equal(content, older):
		content = older
	default:
		const manifestHeaderBytes, logHeaderBytes = 7, 11
		headerBytes := logHeaderBytes
		if strings.Contains(path, "MANIFEST") {
			headerBytes = manifestHeaderBytes
		}
		content = content[:findRecordEnd(content, headerBytes, length)]
	}
	d.t.Logf("replacing the %d bytes of %s by %d", len(contents[path]), path, len(content))
	require.NoError(d.t, os.WriteFile(path, content, 0o600))
	return path
}

func (d *damageTest) runRound(store string) {
	directory := d.getPath(d.index, store)
	d.deployContracts()
	_, olderContents := readFiles(d.t, directory)
	d.deployContracts()
	if d.random.IntN(2) == 0 {
		process.Stop(d.Validators[d.index].Process)
	}
	d.killValidator(d.index)
	intactDirectory := d.t.TempDir()
	copyFiles(d.t, directory, intactDirectory)
	path := d.damageFile(directory, olderContents)
	d.startValidator(d.index)
	switch isRunning := d.waitForRepairOrStop(); {
	case !isRunning:
		d.killValidator(d.index)
		log := strings.TrimSpace(d.readLog(d.index))
		d.t.Log("the node stopped: ", log[strings.LastIndexByte(log, '\n')+1:])
		// The other stores must not have suffered.
		require.NoError(d.t, os.RemoveAll(directory))
		copyFiles(d.t, intactDirectory, directory)
	case d.isSoleValidator && filepath.Ext(path) == ".payloads":
		// It has not read that payload yet, and would stop in a later round.
		d.killValidator(d.index)
		require.NoError(d.t, os.Rename(filepath.Join(intactDirectory, filepath.Base(path)), path))
	default:
		return
	}
	d.startValidator(d.index)
	require.True(d.t, d.waitForRepairOrStop(), "the node stopped with its intact store")
}

// The sole validator has pruned, so its stores are the only copy.
func TestNodeWithAnyDamagedFileRepairsItselfOrStops(t *testing.T) {
	for name, validatorCount := range map[string]int{"validator with peers": 4, "sole validator": 1} {
		t.Run(name, func(t *testing.T) {
			runInParallel(t)
			t.Logf("replay: go test ./test/e2e -run AnyDamagedFile -damage-seed %d -damage-rounds %d", *damageSeed, *damageRoundCount)
			d := &damageTest{random: rand.New(rand.NewPCG(*damageSeed, uint64(validatorCount))), index: validatorCount - 1, isSoleValidator: validatorCount == 1}
			fundAccount := func(genesis *protocol.Genesis) { genesis.Accounts[0].Balance.Lsh(genesis.Accounts[0].Balance, 20) }
			if d.isSoleValidator {
				d.syncNetwork = startSyncNetwork(t, 1, 1000, func(config *node.Config) { config.Sync.RetainedBlocks.Count = 512 }, setBlockInterval(10*time.Millisecond), fundAccount)
				d.waitForPrunedPayloads(0)
			} else {
				d.syncNetwork = startSyncNetwork(t, validatorCount, 1000, func(*node.Config) {}, setBlockInterval(50*time.Millisecond), fundAccount)
			}
			for range *damageRoundCount {
				for _, store := range damagedStores {
					d.runRound(store)
				}
			}
			d.sendTransfer(d.index)
			d.killValidator(d.index)
			require.NoError(t, os.Truncate(d.getPath(d.index, "node.log"), 0)) // The network's cleanup rejects the errors of the repairs.
		})
	}
}
