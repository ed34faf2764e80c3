package checker

import (
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/bench/check"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

// blockInterval is the time between two rounds of polls. Each round sees one new block.
const blockInterval = 100 * time.Millisecond

func getPollTime(height uint64) record.Time {
	return record.NewTime(time.Unix(1_800_000_000, 0)).Add(time.Duration(height) * blockInterval)
}

// history is a record in memory. Blocks, Statuses, Probes and SimulatorStatuses are indexed by height.
type history struct {
	Network           *record.Network
	Book              *record.LoanBook
	ReorgList         *record.ReorgList
	Replay            *record.Replay
	Blocks            []*record.Block
	Statuses          [][]*record.ValidatorStatus
	SimulatorStatuses []*record.SimulatorStatus
	Submissions       []*record.Submission
	Reads             []*record.Read
	ScriptReads       []*record.ScriptRead
	Faults            []*record.Fault
	Epochs            []*record.Epoch
	Probes            []*record.Probe
	ReceiptProofs     []*record.ReceiptProof
	InjectedSpends    []*record.InjectedSpend
}

// buildHistory returns the record of a healthy run that produced the chain of n.
func (n *network) buildHistory() *history {
	rules := n.Network.External
	h := &history{Book: n.book, ReorgList: n.buildReorgList(), Network: &record.Network{
		GenesisHash: n.Network.GenesisHash, ChainID: n.Network.ChainID, ValidatorCount: uint(len(n.Signers)),
		PinLag: rules.PinLag, ConfirmationDepth: rules.ConfirmationDepth, SpentWindow: rules.SpentWindow,
	}}
	var tip pinapi.ExternalBlock
	for height := range n.getHeight() + 1 {
		block := n.convertBlock(height)
		if height == 0 || block.Pin.Hash != h.Blocks[height-1].Pin.Hash {
			tip = n.mineTip(block.Pin.Hash, int(rules.PinLag))
		}
		h.addBlock(block, tip)
	}
	return h
}

func (n *network) mineTip(parentHash common.Hash, blockCount int) pinapi.ExternalBlock {
	return convertReference(n.External.MineEmptyBlocks(n.External.GetBlock(bitcoin.FromDisplayOrder(parentHash)), blockCount).Ref)
}

func (n *network) buildReorgList() *record.ReorgList {
	list, binding := &record.ReorgList{}, contracts.NewIExternalChain()
	for index := range n.GetHeadPayload().Pin.ReorgCount {
		output, err := n.CallContract(n.t.Context(), ethereum.CallMsg{To: &system.Address, Data: binding.PackGetReorg(index)}, nil)
		require.NoError(n.t, err)
		reorg, err := binding.UnpackGetReorg(output)
		require.NoError(n.t, err)
		list.Reorgs = append(list.Reorgs, pinapi.Reorg{
			Index: index, LocalHeight: reorg.LocalHeight, Depth: reorg.Depth, Deep: reorg.Deep,
			OldPin:    pinapi.ExternalBlock{Height: reorg.OldPinHeight, Hash: reorg.OldPinHash},
			NewPin:    pinapi.ExternalBlock{Height: reorg.NewPinHeight, Hash: reorg.NewPinHash},
			ForkPoint: pinapi.ExternalBlock{Height: reorg.ForkHeight, Hash: reorg.ForkHash},
		})
	}
	return list
}

func (h *history) addBlock(block *record.Block, tip pinapi.ExternalBlock) {
	height := uint64(len(h.Blocks))
	now := getPollTime(height)
	h.Blocks, h.Replay = append(h.Blocks, block), &record.Replay{Height: height, BlockHash: block.Hash}
	h.SimulatorStatuses = append(h.SimulatorStatuses, &record.SimulatorStatus{Time: now, Tips: []common.Hash{tip.Hash}})
	var statuses []*record.ValidatorStatus
	for validator := range h.Network.ValidatorCount {
		statuses = append(statuses, &record.ValidatorStatus{
			Validator: validator, Time: now, CertifiedHeight: height, ExecutedHeight: height, CertifiedHash: block.Hash,
			Pin: block.Pin.ExternalBlock, ObserverTip: tip,
		})
	}
	h.Statuses = append(h.Statuses, statuses)
	h.Probes = append(h.Probes, &record.Probe{RequestedAt: now, AnsweredAt: now, FinalizedHeight: height, FinalizedHash: block.Hash})
	if count := len(block.Transactions); count > 0 {
		h.ReceiptProofs = append(h.ReceiptProofs, &record.ReceiptProof{Height: height, Receipt: block.GetReceipt(count - 1)})
	}
	for index, transaction := range block.Transactions {
		h.Submissions = append(h.Submissions, &record.Submission{
			Transaction: transaction.Encoding, Sender: transaction.Sender, ScheduledAt: now, AnsweredAt: now, Receipt: block.GetReceipt(index),
		})
	}
}

func (h *history) clone(t testing.TB) (copied *history) {
	require.NoError(t, rlp.DecodeBytes(protocol.MustEncodeRLP(h), &copied))
	return copied
}

// delayPolls postpones every poll from firstHeight on.
func (h *history) delayPolls(firstHeight uint64, delay time.Duration) {
	for _, status := range h.SimulatorStatuses[firstHeight:] {
		status.Time = status.Time.Add(delay)
	}
	for _, status := range slices.Concat(h.Statuses[firstHeight:]...) {
		status.Time = status.Time.Add(delay)
	}
}

func writeEntries[Pointer record.Entry](writer *record.Writer, entries ...Pointer) {
	for _, entry := range entries {
		writer.Write(entry)
	}
}

// checkHistory writes h as the files of a generator and a monitor, and checks them. It also returns
// all verdicts by name.
func (n *network) checkHistory(t testing.TB, h *history) (*check.Result, map[string]check.Verdict) {
	paths := []string{filepath.Join(t.TempDir(), "generator"), filepath.Join(t.TempDir(), "monitor")}
	generator, err := record.Create(paths[0])
	require.NoError(t, err)
	writeEntries(generator, h.Submissions...)
	writeEntries(generator, h.Reads...)
	require.NoError(t, generator.Close())
	monitor, err := record.Create(paths[1])
	require.NoError(t, err)
	writeEntries[record.Entry](monitor, h.Network, h.Book, h.ReorgList, h.Replay)
	writeEntries(monitor, slices.Concat(h.Statuses...)...)
	writeEntries(monitor, h.SimulatorStatuses...)
	writeEntries(monitor, h.Faults...)
	writeEntries(monitor, h.Epochs...)
	writeEntries(monitor, h.Probes...)
	writeEntries(monitor, h.ScriptReads...)
	writeEntries(monitor, h.ReceiptProofs...)
	writeEntries(monitor, h.InjectedSpends...)
	writeEntries(monitor, h.Blocks...)
	require.NoError(t, monitor.Close())

	result, err := check.Run(t.Context(), paths, n)
	require.NoError(t, err)
	return result, mergeVerdicts(result)
}

func mergeVerdicts(result *check.Result) map[string]check.Verdict {
	verdicts := maps.Clone(result.Promises)
	maps.Copy(verdicts, result.Checks)
	return verdicts
}

func requireNoViolation(t testing.TB, result *check.Result) {
	for name, verdict := range mergeVerdicts(result) {
		require.Empty(t, verdict.Violations, name)
		require.True(t, verdict.Passed, name)
	}
}

func (n *network) requirePass(t testing.TB, h *history) (*check.Result, map[string]check.Verdict) {
	result, verdicts := n.checkHistory(t, h)
	requireNoViolation(t, result)
	return result, verdicts
}
