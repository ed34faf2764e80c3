package execution_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pinchain/pinchain/internal/node/execution/abiword"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/protocol"
)

// newDeviceReader returns a function that reads from the device. Evicting a table would not ensure that, because
// the kernel keeps the pages that are dirty or in use.
func newDeviceReader(t *testing.T) func() error {
	const byteCount = 256 << 10
	file, err := os.Create(filepath.Join(t.TempDir(), "uncached"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	_, err = file.Write(make([]byte, byteCount))
	require.NoError(t, errors.Join(err, file.Sync()))
	descriptor := int(file.Fd())
	return func() error {
		evictionErr := unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED)
		_, err := file.ReadAt(make([]byte, byteCount), 0)
		return errors.Join(evictionErr, err)
	}
}

// countDeviceBlocks asks the kernel itself, so that a defect in the node's own counter cannot skip a test.
func countDeviceBlocks(t *testing.T) int64 {
	var usage unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return usage.Inblock
}

// newSlowTableFS returns a file system on which a read of a state table causes a read of the device and takes 20 ms once
// isSlow is set, and the peak number of such reads.
func newSlowTableFS(t *testing.T, isSlow *atomic.Bool) (fileSystem vfs.FS, getPeakReadCount func() int) {
	readDevice := newDeviceReader(t)
	var (
		mutex                    sync.Mutex
		readCount, peakReadCount int
	)
	addReads := func(count int) int {
		mutex.Lock()
		defer mutex.Unlock()
		readCount += count
		peakReadCount = max(peakReadCount, readCount)
		return peakReadCount
	}
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isSlow.Load() && operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") {
			addReads(1)
			time.Sleep(20 * time.Millisecond)
			addReads(-1)
			_ = readDevice() // A compaction may outlast the test's file.
		}
		return nil
	})), func() int { return addReads(0) }
}

func TestStateReadsOverlapOnceTheyWaitForTheDisk(t *testing.T) {
	const slotCount, transactionCount = 20_000, 32
	slotLogger := common.Address{0xc3}
	addSlots := func(genesis *protocol.Genesis) {
		slots := make([]protocol.StorageSlot, slotCount)
		for index := range slots {
			key := abiword.FromUint(uint64(index))
			slots[index] = protocol.StorageSlot{Key: key, Value: crypto.Keccak256Hash(key[:])}
		}
		code := program.New().Op(vm.PUSH0, vm.CALLDATALOAD, vm.SLOAD, vm.PUSH0, vm.PUSH0, vm.LOG1).Bytes()
		genesis.Accounts = append(genesis.Accounts, protocol.Account{Address: slotLogger, Code: code, Storage: slots})
	}
	h, replica := executiontest.NewHarness(t, addSlots), executiontest.NewHarness(t, addSlots)
	var isSlow atomic.Bool
	fileSystem, getPeakReadCount := newSlowTableFS(t, &isSlow)
	replica.Config.FS, replica.Config.ThreadCount = fileSystem, 1
	replica.Reopen()
	replica.Chain.WaitForPreload()
	isSlow.Store(true)
	initialBlockCount := countDeviceBlocks(t)
	// The first block waits for the disk, the second observes that, and the third is prefetched.
	for height, count := range []int{16, 0, transactionCount} {
		payload := h.NewPayload(h.GetHeadPayload(), nil)
		for index := range count {
			slot := abiword.FromUint(uint64(slotCount - 1 - index*slotCount/(transactionCount+1) - height*100))
			payload.Transactions = append(payload.Transactions, h.SignCall(h.Accounts[0], &slotLogger, slot[:]))
		}
		requireEqualBlocks(t, h.ExecutePayload(payload.Seal()), replica.ExecutePayload(payload.Seal()))
	}
	if countDeviceBlocks(t) == initialBlockCount {
		t.Skip("the temporary directory is not on a device")
	}
	require.Greater(t, getPeakReadCount(), 4)
}
