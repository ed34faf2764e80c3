package e2e

import (
	"context"
	"math/big"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/devnet"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/operator/netchange"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/protocol"
)

// epochNetwork is a syncNetwork whose nodes join and leave the validator set. A node keeps its index in Validators.
type epochNetwork struct {
	*syncNetwork
	epoch    uint32
	receipts []*types.Receipt
	// waiver has the history that a validator may lack and still be ready.
	waiver netchange.Waiver
}

func (n *epochNetwork) loadConfig(index int) node.Config {
	config, err := node.LoadConfig(n.getPath(index, "node.toml"))
	require.NoError(n.t, err)
	return config
}

func (n *epochNetwork) describeNode(index int, keys protocol.ValidatorKeys) protocol.NamedValidator {
	return protocol.NamedValidator{Name: protocol.FormatValidatorName(index), Address: n.loadConfig(index).Validators.ListenAddress, Validator: keys.Validator()}
}

// startJoiners starts count nodes with new keys, which know only the genesis validators and seedAddresses.
func (n *epochNetwork) startJoiners(count int, seedAddresses ...string) (joiners []protocol.NamedValidator) {
	for range count {
		addresses, err := process.ReserveAddresses(2)
		require.NoError(n.t, err)
		index, first, config := len(n.Validators), n.loadConfig(0), node.DefaultConfig()
		config.GenesisFile, config.External, config.Consensus, config.RPC.ListenAddress = first.GenesisFile, first.External, first.Consensus, addresses[0]
		config.Validators = node.PeerConfig{ListenAddress: addresses[1], PeerAddresses: first.Validators.PeerAddresses, SeedAddresses: seedAddresses}
		require.NoError(n.t, os.MkdirAll(n.getPath(index), 0o755))
		require.NoError(n.t, configfile.WriteTOML(n.getPath(index, "node.toml"), config, 0o644))
		keys, err := node.GenerateKeyFile(n.getPath(index, config.KeyFile))
		require.NoError(n.t, err)
		joiner := &devnet.Validator{RPCURL: "http://" + addresses[0]}
		n.Validators, joiners = append(n.Validators, joiner), append(joiners, n.describeNode(index, keys))
		n.startValidator(index)
		require.NoError(n.t, joiner.Process.WaitReady(n.t.Context(), func(ctx context.Context) (err error) {
			joiner.Client, err = client.Dial(ctx, joiner.RPCURL, config.GenesisFile)
			return err
		}))
	}
	return joiners
}

// signChange returns the function that submits edits, once the nodes at signers have seen readyCount ready validators and signed.
func (n *epochNetwork) signChange(edits netchange.Edits, readyCount int, signers ...int) (submit func(context.Context) error) {
	var operators []*netchange.Operator
	for _, index := range signers {
		n.waitUntil(index, func(status pinapi.NodeStatus) bool { return status.Epoch == n.epoch })
		operator, err := netchange.Connect(n.t.Context(), n.loadConfig(index))
		require.NoError(n.t, err)
		n.t.Cleanup(operator.Close)
		operators = append(operators, operator)
	}
	change, err := operators[0].ProposeChange(edits)
	require.NoError(n.t, err)
	var signatures []netchange.Signature
	for _, operator := range operators {
		require.EventuallyWithT(n.t, func(t *assert.CollectT) {
			readiness, err := operator.ProbeValidators(n.t.Context(), change, n.waiver)
			require.NoError(t, err)
			require.Equal(t, readyCount, readiness.CountReady(), readiness.DescribeValidators())
		}, waitTimeout, pollInterval)
		signature, err := operator.SignChange(n.t.Context(), change, netchange.Waiver{IsForced: true})
		require.NoError(n.t, err)
		signatures = append(signatures, signature)
	}
	n.epoch++
	return func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, waitTimeout)
		defer cancel()
		return operators[0].SubmitChange(ctx, change, signatures, netchange.Waiver{IsForced: true})
	}
}

// submitUnderLoad sends transfers to the nodes at entries in turn, until each has a receipt of the new epoch. None may fail.
func (n *epochNetwork) submitUnderLoad(submit func(context.Context) error, entries ...int) {
	var submission sync.WaitGroup
	defer submission.Wait()
	submission.Go(func() { assert.NoError(n.t, submit(n.t.Context())) })
	for switchedCount := 0; switchedCount < len(entries); n.nonce++ {
		index := entries[n.nonce%uint64(len(entries))]
		entry := n.Validators[index].Client
		if n.waitUntil(index, isCurrent).Epoch == n.epoch {
			switchedCount++
		}
		receipt, err := entry.SendTransactionVerified(n.t.Context(), types.MustSignNewTx(transferKey, entry.Verifier().Signer(), &types.DynamicFeeTx{
			Nonce: n.nonce, Gas: params.TxGas, GasFeeCap: big.NewInt(10 * params.GWei), To: &common.Address{1},
		}))
		require.NoError(n.t, err, "node %d", index)
		n.receipts = append(n.receipts, receipt)
	}
}

// requireValidators checks that exactly the nodes at members, in that order, vote for checkpoints.
func (n *epochNetwork) requireValidators(members ...int) {
	for validatorIndex, index := range members {
		status := n.waitUntil(index, func(status pinapi.NodeStatus) bool { return status.Epoch == n.epoch && isCurrent(status) })
		require.Equal(n.t, []int{validatorIndex, len(members)}, []int{status.ValidatorIndex, status.ValidatorCount})
	}
	n.receipts = append(n.receipts, n.sendTransfer(members[0]))
	height := n.receipts[len(n.receipts)-1].BlockNumber.Uint64()
	require.EventuallyWithT(n.t, func(t *assert.CollectT) {
		validators, err := n.Validators[members[0]].Client.GetValidators(n.t.Context())
		require.NoError(t, err)
		require.False(t, slices.ContainsFunc(validators, func(activity pinapi.ValidatorActivity) bool { return activity.CheckpointHeight < height }))
		require.True(t, slices.ContainsFunc(validators, func(activity pinapi.ValidatorActivity) bool {
			return activity.ProposedHeight+16 > activity.CheckpointHeight
		}))
	}, waitTimeout, pollInterval)
}

func listNames(indexes ...int) (names []string) {
	for _, index := range indexes {
		names = append(names, protocol.FormatValidatorName(index))
	}
	return names
}

func TestRunningNodesChangeEpochs(t *testing.T) {
	runBenchmarkInParallel(t)
	n := &epochNetwork{syncNetwork: startSyncNetwork(t, 7, 1000, func(config *node.Config) { config.Consensus = node.DefaultConfig().Consensus })}
	for _, step := range []func(){n.replaceKey, n.growToTen, n.shrinkToFourNewKeys, n.killAllAtTheBoundary, n.replaceAllValidators, n.activateUnknownRules} {
		start := time.Now()
		step()
		t.Logf("epoch %d took %s", n.epoch, time.Since(start))
	}
}

func (n *epochNetwork) replaceKey() {
	n.killValidator(5) // It returns three epochs later, and needs the orphaned pin.
	n.orphanPin()
	network, err := protocol.LoadNetwork(n.Directory.GenesisPath())
	require.NoError(n.t, err)
	_, keys, err := node.GenerateNextKeyFile(n.loadConfig(6), network)
	require.NoError(n.t, err)
	replacement := n.describeNode(6, keys)
	edits := netchange.Edits{Replaced: map[string]protocol.NamedValidator{replacement.Name: replacement}, Limits: protocol.BlockLimits{Gas: 1 << 28}}
	n.submitUnderLoad(n.signChange(edits, 6, 0, 1, 2, 3, 4), 0, 6)
	require.Equal(n.t, 6, n.waitUntil(6, isCurrent).ValidatorIndex)
	header, err := n.Validators[6].Client.HeaderByNumber(n.t.Context(), nil)
	require.NoError(n.t, err)
	require.Equal(n.t, edits.Limits.Gas, header.GasLimit)
}

func (n *epochNetwork) growToTen() {
	n.submitUnderLoad(n.signChange(netchange.Edits{Added: n.startJoiners(3)}, 9, 6, 0, 1, 2, 3), 0, 9)
	require.Equal(n.t, 9, n.waitUntil(9, isCurrent).ValidatorIndex)
}

func (n *epochNetwork) shrinkToFourNewKeys() {
	n.submitUnderLoad(n.signChange(netchange.Edits{Removed: listNames(0, 1, 2, 3, 4, 5)}, 4, 0, 1, 2, 6, 7, 8, 9), 0, 6, 9)
	n.requireValidators(6, 7, 8, 9)
	n.startValidator(5)
	for _, index := range []int{0, 5} {
		n.receipts = append(n.receipts, n.sendTransfer(index))
		require.Equal(n.t, -1, n.waitUntil(index, isCurrent).ValidatorIndex)
	}
	for index := range 6 {
		n.killValidator(index)
	}
}

// killAllAtTheBoundary kills the validators when the first has left the epoch. One loses its disk and its copy of the ends.
func (n *epochNetwork) killAllAtTheBoundary() {
	members, result := []int{6, 7, 8, 9}, make(chan error, 1)
	submit := n.signChange(netchange.Edits{Limits: protocol.BlockLimits{TransactionCount: 100}}, 4, 6, 7, 8)
	go func() { result <- submit(n.t.Context()) }()
	require.Eventually(n.t, func() bool {
		return slices.ContainsFunc(members, func(index int) bool {
			_, err := os.Stat(n.getPath(index, "key.json.epochs", "3.end"))
			return err == nil
		})
	}, waitTimeout, 100*time.Microsecond)
	for _, index := range members {
		n.Validators[index].Process.Signal(syscall.SIGKILL)
	}
	n.killValidator(9, "data", "derived", "key.json.epochs")
	for _, index := range members {
		n.killValidator(index)
		n.startValidator(index)
	}
	require.NoError(n.t, <-result)
	n.requireValidators(members...)
}

// replaceAllValidators hands over to a validator that is down, so that only followers hold the last blocks.
func (n *epochNetwork) replaceAllValidators() {
	edits := netchange.Edits{Added: n.startJoiners(1, n.loadConfig(7).Validators.ListenAddress), Removed: listNames(6, 7, 8, 9)}
	submit := n.signChange(edits, 1, 6, 7, 8)
	n.killValidator(10)
	n.receipts = append(n.receipts, n.sendTransfer(6))
	require.NoError(n.t, submit(n.t.Context()))
	n.startValidator(10)
	n.requireValidators(10)
	for _, receipt := range n.receipts {
		requireProvable(n.t, n.Validators[10].Client, receipt)
	}
}

func (n *epochNetwork) activateUnknownRules() {
	submit := n.signChange(netchange.Edits{RulesVersion: protocol.GetMaxRulesVersion() + 1}, 0, 10)
	go func() { _ = submit(n.t.Context()) }() // No node enters that epoch.
	for _, index := range []int{10, 6} {
		select {
		case <-n.Validators[index].Process.Exited():
		case <-time.After(waitTimeout):
		}
		_, message, _ := strings.Cut(n.readLog(index), "epoch 6 activated rules version")
		require.Contains(n.t, message, "install a release that has it")
	}
}

func TestNewValidatorJoinsAPrunedNetworkFromASnapshot(t *testing.T) {
	runInParallel(t)
	n := &epochNetwork{syncNetwork: startSyncNetwork(t, 1, 1000, func(config *node.Config) { config.Sync.RetainedBlocks.Count = 512 })}
	require.NoError(t, n.signChange(netchange.Edits{}, 1, 0)(t.Context()))
	transfer := n.sendTransfer(0)
	n.waitUntil(0, func(status pinapi.NodeStatus) bool {
		return status.Sync.MissingBlockCount > transfer.BlockNumber.Uint64()
	})
	require.NoError(t, n.waiver.ParseGivenUp("payloads:1-1000000,receipts:1-1000000,certificates:1-1000000"))
	require.NoError(t, n.signChange(netchange.Edits{Added: n.startJoiners(1)}, 2, 0)(t.Context()))
	n.requireValidators(0, 1)
	require.Contains(t, n.readLog(1), "installed a snapshot")
}

func TestReplacedValidatorServesTheLastBlocksButCannotFollow(t *testing.T) {
	runInParallel(t)
	n := &epochNetwork{syncNetwork: startSyncNetwork(t, 1, 1000, func(*node.Config) {})}
	replacement := n.startJoiners(1)[0]
	replacement.Name = protocol.FormatValidatorName(0)
	submit := n.signChange(netchange.Edits{Replaced: map[string]protocol.NamedValidator{replacement.Name: replacement}}, 1, 0)
	n.killValidator(1)
	missed := n.sendTransfer(0)
	require.NoError(t, submit(t.Context()))
	n.startValidator(1)
	n.requireValidators(1)
	requireProvable(t, n.Validators[1].Client, missed)
	n.waitForBlocks(1, 20)
	replaced, err := n.Validators[0].Client.GetStatus(t.Context())
	require.NoError(t, err)
	require.Less(t, replaced.OrderedHeight, n.receipts[0].BlockNumber.Uint64())
}
