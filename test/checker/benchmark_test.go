package checker

import (
	"flag"
	"math/big"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/contracts/queryprobe"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/powsim"
	"github.com/pinchain/pinchain/internal/testtools/bench/check"
	"github.com/pinchain/pinchain/internal/testtools/bench/check/chainmodel"
	"github.com/pinchain/pinchain/internal/testtools/bench/check/loanmodel"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

const (
	syntheticAccountCount  = 1_000_000
	syntheticPositionCount = 100_000
	positionDepositCount   = 10
	blocksPerSecond        = 5
	blocksPerPin           = 2 * blocksPerSecond
	blockTransactionCount  = 3000 / blocksPerSecond
	blockAuditCount        = blockTransactionCount * 4 / 100
	syntheticPinLag        = 3
	syntheticSpentWindow   = 1024
)

var (
	outputCount     = flag.Int("scale.outputs", 400_000, "unspent outputs in BenchmarkCheck")
	runDuration     = flag.Duration("scale.duration", 10*time.Second, "length of the run in BenchmarkCheck")
	auditQueryCount = flag.Int("scale.audit", 1540, "queries of each of the 120 audits a second in BenchmarkCheck")
)

// syntheticRun generates 3,000 transactions a second over a real simulator. The outcomes come from
// the checker's own models, so it measures the checker's cost and tests nothing.
type syntheticRun struct {
	b         *testing.B
	simulator *powsim.Controller
	book      *record.LoanBook
	// tips has the simulator's tip for each pin of the run.
	tips []*chainmodel.Block
	// keys has every tenth output of the chain.
	keys   []wire.OutPoint
	filter *chainmodel.Filter
}

func BenchmarkCheck(b *testing.B) {
	run, path := &syntheticRun{b: b, book: newNetwork(b).book, filter: chainmodel.NewFilter()}, filepath.Join(b.TempDir(), "record")
	run.startSimulator()
	run.mineChain()
	run.writeRecord(path)
	simulator := run.simulator
	run.book.Accounts, *run = nil, syntheticRun{}
	debug.FreeOSMemory()

	var peakBytes uint64
	for b.Loop() {
		peakBytes = measurePeakHeap(func() {
			result, err := check.Run(b.Context(), []string{path}, simulator)
			require.NoError(b, err)
			requireNoViolation(b, result)
			b.ReportMetric(float64(result.Checks[check.QueryAnswers].CheckedCount), "queries")
		})
	}
	file, err := os.Stat(path)
	require.NoError(b, err)
	b.ReportMetric(float64(file.Size()>>20), "record-MiB")
	b.ReportMetric(float64(peakBytes>>20), "peak-heap-MiB")
}

func measurePeakHeap(task func()) uint64 {
	peaks := make(chan uint64)
	go func() {
		var statistics runtime.MemStats
		for peakBytes := uint64(0); ; peakBytes = max(peakBytes, statistics.HeapInuse) {
			select {
			case peaks <- peakBytes:
				return
			case <-time.After(100 * time.Millisecond):
				runtime.ReadMemStats(&statistics)
			}
		}
	}()
	task()
	return <-peaks
}

func (r *syntheticRun) startSimulator() {
	config := powsim.ClusterConfig{
		Executable: filepath.Join(r.b.TempDir(), "pinchain"), Directory: r.b.TempDir(), HistoryDirectory: r.b.TempDir(),
		NodeCount: 1, Settings: powsim.Settings{TransactionsPerBlock: 4000, MiningPaused: true},
	}
	require.NoError(r.b, exec.Command("go", "build", "-o", config.Executable, "../../cmd/pinchain").Run())
	payments := make([]wire.TxOut, syntheticPositionCount*positionDepositCount)
	for index := range payments {
		payments[index] = wire.TxOut{Value: 300_000, PkScript: append([]byte{0, common.HashLength}, common.MaxHash[:]...)}
	}
	history, err := powsim.BuildHistory(r.b.Context(), config.HistoryDirectory, powsim.HistoryConfig{UnspentOutputCount: *outputCount, Payments: payments})
	require.NoError(r.b, err)
	for index := range uint64(syntheticAccountCount) {
		r.book.Accounts = append(r.book.Accounts, record.Account{Address: crypto.CreateAddress(common.Address{}, index), TokenBalance: 1e12, HasApproved: true})
	}
	for index, payment := range history.PaymentOutpoints {
		account := &r.book.Accounts[index/positionDepositCount]
		account.Deposits = append(account.Deposits, r.addKey(payment.Outpoint))
	}
	cluster, err := powsim.StartCluster(r.b.Context(), config)
	require.NoError(r.b, err)
	r.b.Cleanup(cluster.Stop)
	r.simulator = cluster.Controller()
}

func (r *syntheticRun) addKey(outpoint wire.OutPoint) pinapi.Outpoint {
	txid := bitcoin.ToDisplayOrder(outpoint.Hash)
	r.filter.AddTxid(txid)
	return pinapi.Outpoint{Txid: txid, Vout: outpoint.Index}
}

func (r *syntheticRun) mineChain() {
	pinCount := int(runDuration.Seconds()) * blocksPerSecond / blocksPerPin
	mined, err := r.simulator.Mine(r.b.Context(), pinCount+syntheticPinLag)
	require.NoError(r.b, err)
	tree, tipHash := chainmodel.NewTree(r.simulator), bitcoin.ToDisplayOrder(mined.Hash)
	require.NoError(r.b, tree.LoadBranch(r.b.Context(), tipHash))
	tip := tree.GetBlock(tipHash)
	for index := range pinCount {
		r.tips = append(r.tips, tip.GetAncestor(tip.Height-uint32(pinCount-1-index)))
	}
	for block := tip; block.Parent != nil; block = block.Parent {
		body, err := r.simulator.GetBlock(r.b.Context(), bitcoin.FromDisplayOrder(block.Hash))
		require.NoError(r.b, err)
		for _, transaction := range body.Transactions {
			txid := transaction.TxHash()
			for vout := int(txid[0]) % 10; vout < len(transaction.TxOut); vout += 10 {
				r.keys = append(r.keys, wire.OutPoint{Hash: txid, Index: uint32(vout)})
				r.addKey(wire.OutPoint{Hash: txid})
			}
		}
	}
}

func (r *syntheticRun) writeRecord(path string) {
	chain, err := chainmodel.Load(r.b.Context(), r.simulator, r.tips, r.filter, syntheticSpentWindow)
	require.NoError(r.b, err)
	writer, err := record.Create(path)
	require.NoError(r.b, err)
	writeEntries[record.Entry](writer, &record.Network{ValidatorCount: 1, PinLag: syntheticPinLag, SpentWindow: syntheticSpentWindow}, r.book, &record.ReorgList{})
	model, random, nonces := loanmodel.New(r.book, 0, 0, chain), rand.New(rand.NewPCG(1, 0)), make(map[common.Address]uint64)
	var parentHash common.Hash
	for height := range uint64(len(r.tips) * blocksPerPin) {
		tip := r.tips[height/blocksPerPin]
		pin := tip.GetAncestor(tip.Height - syntheticPinLag)
		block := newSyntheticBlock(height, parentHash, pin)
		now := getPollTime(2 * height)
		chain.SetPin(pin)
		model.StartBlock(height, block.Header.Time, height%blocksPerPin == 0)
		for _, planned := range r.generateCalls(random) {
			sender := r.pickBorrower(random)
			transaction := types.NewTx(&types.DynamicFeeTx{Nonce: nonces[sender], To: planned.To, Data: planned.Data})
			nonces[sender]++
			encoding, err := transaction.MarshalBinary()
			require.NoError(r.b, err)
			call, err := loanmodel.DecodeCall(r.book, transaction)
			require.NoError(r.b, err)
			outcome := model.Execute(sender, call)
			block.QueryCount += outcome.QueryCount
			block.Transactions = append(block.Transactions, record.Transaction{Encoding: encoding, Sender: sender, Succeeded: outcome.Revert == nil, Logs: outcome.Logs})
			writer.Write(&record.Submission{Transaction: encoding, Sender: sender, Receipt: block.GetReceipt(len(block.Transactions) - 1)})
		}
		writeEntries[record.Entry](writer, block, &record.SimulatorStatus{Time: now, Tips: []common.Hash{tip.Hash}},
			&record.ValidatorStatus{Time: now, CertifiedHeight: height, CertifiedHash: block.Hash, Pin: pin.ExternalBlock})
		parentHash = block.Hash
	}
	require.NoError(r.b, writer.Close())
}

func newSyntheticBlock(height uint64, parentHash common.Hash, pin *chainmodel.Block) *record.Block {
	header := &types.Header{
		ParentHash: parentHash, Number: new(big.Int).SetUint64(height), Time: height / blocksPerSecond,
		WithdrawalsHash: &common.Hash{}, ParentBeaconRoot: &pin.Hash,
	}
	return &record.Block{Header: header, Hash: header.Hash(), TimestampMs: height * 1000 / blocksPerSecond, Pin: record.Pin{ExternalBlock: pin.ExternalBlock, Work: pin.Work}}
}

func (r *syntheticRun) pickBorrower(random *rand.Rand) common.Address {
	return r.book.Accounts[random.IntN(syntheticPositionCount)].Address
}

// generateCalls returns the calls of one block.
func (r *syntheticRun) generateCalls(random *rand.Rand) (calls []lend.Call) {
	for range (blockTransactionCount - blockAuditCount) / 3 {
		calls = append(calls, lend.Call{To: &r.book.Lend, Data: lendBinding.PackCheckCollateral(r.pickBorrower(random))})
		calls = append(calls, lend.Call{To: &r.book.Lend, Data: lendBinding.PackBorrow(common.Big256)})
		calls = append(calls, lend.Call{To: &r.book.Lend, Data: lendBinding.PackRepay(r.pickBorrower(random), common.Big32)})
	}
	for range blockAuditCount {
		var accounts []common.Address
		for range *auditQueryCount * 9 / 10 / positionDepositCount {
			accounts = append(accounts, r.pickBorrower(random))
		}
		outpoints, txids := make([]wire.OutPoint, *auditQueryCount/20), make([][32]byte, *auditQueryCount/20)
		for index := range outpoints {
			outpoints[index], txids[index] = pickElement(random, r.keys...), bitcoin.ToDisplayOrder(pickElement(random, r.keys...).Hash)
		}
		calls = append(calls, lend.Call{To: &r.book.Probe, Data: probeBinding.PackRunQueries(r.book.Lend, accounts, queryprobe.PackOutpoints(outpoints), 0, txids, 0)})
	}
	return calls
}
