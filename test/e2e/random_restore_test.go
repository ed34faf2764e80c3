package e2e

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/operator/netchange"
	"github.com/pinchain/pinchain/internal/powsim"
)

var restoreSeed = flag.Uint64("restore-seed", 0, "seed of TestNetworkRestoredFromRandomBackupsKeepsEveryReceipt, which 0 skips")

const (
	restoredValidatorCount = 4
	pruningIndex           = restoredValidatorCount - 1
	prunedBlockCount       = 512
	randomBackupCount      = 6
	// censusAdviceDelay is how long the operators let a validator report a newer backup before they follow its advice.
	censusAdviceDelay = 45 * time.Second
)

var (
	backupNames            = []string{"data", "derived", "key.json.epochs"}
	newestValidatorPattern = regexp.MustCompile(`newest_validator=validator-(\d)`)
)

type randomBackup struct {
	description, directory string
	// receiptCount is the number of the test's receipts that the node had shown.
	receiptCount int
}

type restoreTest struct {
	*epochNetwork
	random   *rand.Rand
	follower runningFollower
}

// takeBackup copies a follower, or a validator that is current, paused or recovering from a restart.
func (r *restoreTest) takeBackup() randomBackup {
	index, kind := r.random.IntN(restoredValidatorCount), []string{"follower", "current", "paused", "recovering"}[r.random.IntN(4)]
	r.receipts = append(r.receipts, r.sendTransfer(index))
	backup := randomBackup{fmt.Sprintf("%s node after receipt %d at validator %d, in epoch %d", kind, len(r.receipts), index, r.epoch), "", len(r.receipts)}
	switch kind {
	case "follower":
		waitForStatus(r.t, r.follower.Client, func(status pinapi.NodeStatus) bool {
			return status.CertifiedHeight >= r.receipts[len(r.receipts)-1].BlockNumber.Uint64()
		})
		r.follower.process.Kill()
		backup.directory = r.t.TempDir()
		copyFiles(r.t, filepath.Dir(r.follower.configPath), backup.directory)
		r.follower.process = startNodeProcess(r.t, r.follower.configPath)
		return backup
	case "paused":
		r.Validators[index].Process.Signal(syscall.SIGSTOP)
		r.waitForBlocks((index+1)%restoredValidatorCount, 100)
	case "recovering":
		r.killValidator(index)
		r.waitForBlocks((index+1)%restoredValidatorCount, 100)
		r.startValidator(index)
		r.waitUntil(index, func(pinapi.NodeStatus) bool { return true })
		time.Sleep(time.Duration(r.random.IntN(500)) * time.Millisecond)
	}
	backup.directory = r.createBackup(index)
	r.startValidator(index)
	r.waitUntil(index, func(status pinapi.NodeStatus) bool {
		return isCurrent(status) && status.Sync.Voting == pinapi.VotingActive
	})
	return backup
}

// restoreValidator reports whether the command accepts backup. A refusal must name the next step.
func (r *restoreTest) restoreValidator(index int, backup randomBackup) bool {
	r.killValidator(index, append(backupNames, "node.log")...)
	for _, name := range backupNames {
		if _, err := os.Stat(filepath.Join(backup.directory, name)); err == nil {
			copyFiles(r.t, filepath.Join(backup.directory, name), r.getPath(index, name))
		}
	}
	output, err := newCommand("pinchain", r.listRecoverArguments(index, "resume-from-backup")...).CombinedOutput()
	r.t.Logf("validator %d gets the backup of the %s: %v", index, backup.description, err)
	if err != nil {
		require.Regexp(r.t, "restore .*backup", string(output))
	}
	return err == nil
}

// waitForResumption follows the advice of each validator that keeps waiting for the blocks of a newer backup.
func (r *restoreTest) waitForResumption(restored []randomBackup) {
	adviceTime := time.Now().Add(censusAdviceDelay)
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollInterval) {
		var waitingIndexes []int
		for index := range restored {
			if status := r.waitUntil(index, func(pinapi.NodeStatus) bool { return true }); !isCurrent(status) {
				waitingIndexes = append(waitingIndexes, index)
			}
		}
		if len(waitingIndexes) == 0 {
			return
		}
		require.True(r.t, time.Now().Before(deadline), "validators %v have not resumed", waitingIndexes)
		if time.Now().Before(adviceTime) {
			continue
		}
		for _, index := range waitingIndexes {
			if matches := newestValidatorPattern.FindAllStringSubmatch(r.readLog(index), -1); len(matches) > 0 {
				newestIndex, _ := strconv.Atoi(matches[len(matches)-1][1])
				restored[index] = restored[newestIndex]
				require.True(r.t, r.restoreValidator(index, restored[index]))
				r.startValidator(index)
			}
		}
		adviceTime = time.Now().Add(censusAdviceDelay)
	}
}

// requireReceipts accepts a pruned receipt, because the nonce shows that its transaction has executed.
func (r *restoreTest) requireReceipts(index int, receipts []*types.Receipt) {
	entry := r.Validators[index].Client
	nonce, err := retryWhileSyncing(func() (uint64, error) {
		return entry.NonceAt(r.t.Context(), crypto.PubkeyToAddress(transferKey.PublicKey), nil)
	})
	require.NoError(r.t, err)
	require.GreaterOrEqual(r.t, nonce, uint64(len(receipts)), "nonce at validator %d", index)
	r.nonce = nonce
	for _, expected := range receipts {
		receipt, err := entry.TransactionReceipt(r.t.Context(), expected.TxHash)
		if !client.IsPruned(err) && !client.IsRetryable(err) {
			require.NoError(r.t, err, "receipt of block %d at validator %d", expected.BlockNumber, index)
			require.Equal(r.t, expected.BlockHash, receipt.BlockHash)
		}
	}
}

// It is TestRandomRestores of the consensus simulation on real stores, and with changes. The seed fixes the steps, but not their timing.
func TestNetworkRestoredFromRandomBackupsKeepsEveryReceipt(t *testing.T) {
	if *restoreSeed == 0 {
		t.Skip("it takes minutes: set -restore-seed")
	}
	runInParallel(t)
	configCount := 0
	r := &restoreTest{random: rand.New(rand.NewPCG(*restoreSeed, 0)), epochNetwork: &epochNetwork{syncNetwork: startSyncNetwork(t, restoredValidatorCount, 1000, func(config *node.Config) {
		if allowFollower(config); configCount == pruningIndex {
			config.Sync.RetainedBlocks.Count = prunedBlockCount
		}
		configCount++
	})}}
	require.NoError(t, r.Simulator.Controller().Configure(t.Context(), powsim.Settings{MiningPaused: true})) // So no discarded block has an anchor.
	r.follower = r.startFollower()
	var backups []randomBackup
	for range randomBackupCount {
		switch r.random.IntN(4) {
		case 0:
			r.waitForBlocks(0, 2*prunedBlockCount)
		case 1:
			require.NoError(t, r.signChange(netchange.Edits{}, restoredValidatorCount, 0, 1, 2)(t.Context()))
		}
		backups = append(backups, r.takeBackup())
	}

	r.follower.process.Kill()
	restored := make([]randomBackup, restoredValidatorCount)
	for index := range restored {
		r.killValidator(index)
	}
	for index := range restored {
		position := slices.IndexFunc(r.random.Perm(len(backups)), func(backupIndex int) bool {
			restored[index] = backups[backupIndex]
			return r.restoreValidator(index, restored[index])
		})
		require.NotEqual(t, -1, position, "the command has refused every backup")
	}
	receiptCount := slices.MaxFunc(restored, func(a, b randomBackup) int { return a.receiptCount - b.receiptCount }).receiptCount
	for _, index := range r.random.Perm(len(restored)) {
		r.startValidator(index)
		time.Sleep(time.Duration(r.random.IntN(4000)) * time.Millisecond)
	}
	r.waitForResumption(restored)
	for index := range restored {
		r.requireReceipts(index, r.receipts[:receiptCount])
		r.sendTransfer(index)
	}
}
