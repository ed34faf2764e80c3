package e2e

import (
	"crypto/rand"
	"math/big"
	"path/filepath"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/devnet"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/platform/process"
)

// sendBurst creates count contracts at once, each from about dataBytes of random code, and returns the verified receipts.
// Each constructor hashes its code, stores the hash, and logs it as a topic.
func (n *syncNetwork) sendBurst(index, count, dataBytes int) []*types.Receipt {
	constructor := []byte{
		byte(vm.CODESIZE), byte(vm.PUSH0), byte(vm.PUSH0), byte(vm.CODECOPY), byte(vm.CODESIZE), byte(vm.PUSH0), byte(vm.KECCAK256),
		byte(vm.DUP1), byte(vm.DUP1), byte(vm.SSTORE), byte(vm.PUSH0), byte(vm.PUSH0), byte(vm.LOG1), byte(vm.STOP),
	}
	n.waitUntil(index, isCurrent)
	entry, receipts := n.Validators[index].Client, make([]*types.Receipt, count)
	var senders errgroup.Group
	for offset := range count {
		code := make([]byte, len(constructor)+dataBytes+offset)
		_, _ = rand.Read(code[copy(code, constructor):]) // It never fails.
		transaction := types.MustSignNewTx(transferKey, entry.Verifier().Signer(), &types.DynamicFeeTx{
			Nonce: n.nonce, Gas: uint64(300_000 + 64*len(code)), GasFeeCap: big.NewInt(10 * params.GWei), Data: code,
		})
		n.nonce++
		senders.Go(func() (err error) {
			for receipts[offset], err = entry.SendTransactionVerified(n.t.Context(), transaction); client.IsRetryable(err); {
				time.Sleep(pollInterval)
				receipts[offset], err = entry.SendTransactionVerified(n.t.Context(), transaction)
			}
			return err
		})
	}
	require.NoError(n.t, senders.Wait())
	for _, receipt := range receipts {
		require.Len(n.t, receipt.Logs, 1)
	}
	return receipts
}

// A block's hash covers that of its parent, so equal last blocks imply equal chains.
func TestValidatorsWithAndWithoutVectorInstructionsAgreeOnEveryBlock(t *testing.T) {
	runInParallel(t)
	n := startSyncNetwork(t, 4, 1000, func(*node.Config) {}, setBlockInterval(200*time.Millisecond))
	for index, disabled := range []string{"cpu.avx512f=off", "cpu.avx2=off"} {
		n.killValidator(index)
		spec, _ := devnet.NewValidatorSpec(filepath.Join(binaryDirectory, "pinchain"), n.Directory, index)
		spec.Environment = append(spec.Environment, "GODEBUG="+disabled)
		var err error
		n.Validators[index].Process, err = process.Start(spec)
		require.NoError(t, err)
		n.waitUntil(index, isCurrent)
	}
	var last *types.Receipt
	for entryIndex := range 3 {
		receipts := n.sendBurst(entryIndex, 60, 100)
		last = receipts[len(receipts)-1]
	}
	for index, validator := range n.Validators {
		n.waitUntil(index, func(status pinapi.NodeStatus) bool {
			return !status.Syncing && status.CertifiedHeight >= last.BlockNumber.Uint64()
		})
		header, err := validator.Client.HeaderByNumber(t.Context(), last.BlockNumber)
		require.NoError(t, err)
		require.Equal(t, last.BlockHash, header.Hash(), "validator %d", index)
	}
}
