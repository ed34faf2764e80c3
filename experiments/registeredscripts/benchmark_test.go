package registeredscripts

import (
	"context"
	"crypto/sha256"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/bitcoin/rawblock"
	"github.com/pinchain/pinchain/internal/node/external/outputindex"
	"github.com/pinchain/pinchain/internal/node/external/scriptindex"
	"github.com/pinchain/pinchain/internal/powsim"
	"github.com/pinchain/pinchain/internal/powsim/mining"
)

var (
	outputCount    = flag.Int("scripts.outputs", 400_000, "unspent outputs in BenchmarkScripts, apart from those of the hot script")
	hotOutputCount = flag.Int("scripts.hot-outputs", 40_000, "outputs of one script")
	spentWindow    = flag.Int("scripts.window", 32, "spent window")
	blockCount     = flag.Int("scripts.blocks", 64, "full blocks that are measured, after as many that fill the spent window")
)

var hotScript = append([]byte{0, 20}, make([]byte, 20)...)

// TestBothIndexesAgree runs the comparison, which checks every balance that it reads, on little data.
func TestBothIndexesAgree(t *testing.T) { runComparison(t, 20_000, 100, 2, 3) }

// BenchmarkScripts gives both indexes the simulator's history, which is the mission's data, and prints a report:
//
//	go test -C experiments ./registeredscripts -run '^$' -bench Scripts -benchtime 1x -scripts.outputs 9000000 -scripts.hot-outputs 1000000 -scripts.window 256 -scripts.blocks 256
func BenchmarkScripts(b *testing.B) {
	runComparison(b, *outputCount, *hotOutputCount, *spentWindow, *blockCount)
}

type comparison struct {
	testing.TB
	history *powsim.History
	blocks  powsim.HistoryBlocks
	// bodies stands for the observer's cache of parsed blocks.
	bodies     *lru.Cache[chainhash.Hash, *rawblock.Block]
	headers    *headertree.Tree
	tip        *headertree.Node
	outputs    *outputindex.Index
	full       *scriptindex.Index
	registered *Index

	outputDirectory, scriptDirectory string
}

func runComparison(tb testing.TB, outputCount, hotOutputCount, spentWindow, blockCount int) {
	c := &comparison{
		TB: tb, headers: headertree.New(&chaincfg.RegressionNetParams), registered: New(), bodies: lru.NewCache[chainhash.Hash, *rawblock.Block](32),
		outputDirectory: tb.TempDir(), scriptDirectory: tb.TempDir(),
	}
	c.openHistory(powsim.HistoryConfig{
		Seed: 1, UnspentOutputCount: outputCount, SteadyBlockCount: 2 * blockCount,
		Payments: slices.Repeat([]wire.TxOut{{Value: 10_000, PkScript: hotScript}}, hotOutputCount),
	})
	c.openIndexes(uint32(spentWindow))
	// One script in 40 is registered, as the mission has a million deposits among 40 million outputs.
	scriptHashes := [][32]byte{sha256.Sum256(hotScript)}
	for int(c.history.Tip().Height-c.tip.Height()) > blockCount {
		body := c.parseNextBlock()
		c.connectBlock(body)
		for index := 0; index < len(body.Outputs); index += 40 {
			scriptHashes = append(scriptHashes, sha256.Sum256(body.GetScript(body.Outputs[index])))
		}
	}
	c.outputs.WaitForFlush()
	fmt.Println("full index, build:", measureCost(c.followTip))
	exporter, err := c.outputs.NewExporter(c.tip)
	require.NoError(c, err)
	fmt.Println("registered scripts, one registration:", measureCost(func() { require.NoError(c, c.registered.RegisterScripts(exporter, scriptHashes)) }))
	exporter.Release()
	c.measureBlocks(blockCount)
	c.measureQueries(scriptHashes)
}

func (c *comparison) openHistory(config powsim.HistoryConfig) {
	directory := c.TempDir()
	var err error
	c.history, err = powsim.BuildHistory(c.Context(), directory, config)
	require.NoError(c, err)
	c.blocks, err = powsim.OpenHistoryBlocks(directory)
	require.NoError(c, err)
	c.tip = c.headers.Genesis()
}

func (c *comparison) openIndexes(spentWindow uint32) {
	logger := slog.New(slog.DiscardHandler)
	var err error
	c.outputs, err = outputindex.Open(outputindex.Config{
		Directory: c.outputDirectory, SpentWindow: spentWindow, Params: &chaincfg.RegressionNetParams, Headers: c.headers, Logger: logger,
	})
	require.NoError(c, err)
	c.full, err = scriptindex.Open(scriptindex.Config{
		ObserveSave: func() {}, IsDiskFull: func() bool { return false },
		FileSystem: vfs.Default, Directory: c.scriptDirectory, SpentWindow: spentWindow, Headers: c.headers, Outputs: c.outputs, LoadBlock: c.loadBlock, Logger: logger,
	})
	require.NoError(c, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- c.full.Run(ctx) }()
	c.Cleanup(func() {
		cancel()
		require.NoError(c, <-result)
		require.NoError(c, c.outputs.Close())
		require.NoError(c, c.blocks.Close())
	})
}

func (c *comparison) loadBlock(hash chainhash.Hash) (*rawblock.Block, error) {
	if body, isCached := c.bodies.Get(hash); isCached {
		return body, nil
	}
	stored, err := c.blocks.ReadBlock(hash)
	if err == nil {
		stored.Raw, err = mining.RemoveWitnesses(stored.Raw)
	}
	if err != nil {
		return nil, err
	}
	return rawblock.Parse(stored.Raw)
}

func (c *comparison) parseNextBlock() *rawblock.Block {
	body, err := c.loadBlock(c.history.BlockAt(c.tip.Height() + 1).Hash)
	require.NoError(c, err)
	c.bodies.Add(body.Hash, body)
	return body
}

func (c *comparison) connectBlock(body *rawblock.Block) {
	nodes, err := c.headers.AddHeaders([]wire.BlockHeader{body.Header})
	require.NoError(c, err)
	c.tip = nodes[0]
	require.NoError(c, c.outputs.ConnectBlock(outputindex.PrepareBlock(c.tip, body), outputindex.Validate))
	require.NoError(c, c.outputs.SetExecutedPin(c.tip))
}

func (c *comparison) followTip() {
	c.full.FollowPin(c.tip)
	for c.full.GetHeight() != c.tip.Height() {
		time.Sleep(time.Millisecond)
	}
}

// measureBlocks runs one step at a time. The CPU time of a step includes the merges that it starts, as far as they end within it.
func (c *comparison) measureBlocks(blockCount int) {
	var outputCost, fullCost, registeredCost cost
	var outputBytes, layerBytes, spenderBytes []int64
	for range blockCount {
		body := c.parseNextBlock()
		outputCost.addCost(measureCost(func() {
			c.connectBlock(body)
			c.outputs.WaitForFlush()
		}))
		registeredCost.addCost(measureCost(func() {
			added, removed, err := c.outputs.ListChanges(context.Background(), c.tip, c.loadBlock)
			require.NoError(c, err)
			c.registered.ApplyChanges(added, removed)
		}))
		fullCost.addCost(measureCost(func() {
			c.followTip()
			waitUntilIdle()
		}))
		outputBytes = append(outputBytes, c.sumFileMegabytes(c.outputDirectory, "*"))
		layerBytes = append(layerBytes, c.sumFileMegabytes(c.scriptDirectory, "*.layer"))
		spenderBytes = append(spenderBytes, c.sumFileMegabytes(c.scriptDirectory, "*.spenders"))
	}
	for name, total := range map[string]cost{"output index": outputCost, "full index": fullCost, "registered scripts": registeredCost} {
		fmt.Printf("%s, one block: %s CPU, %d kB written\n", name, total.cpuTime/time.Duration(blockCount), total.writtenBytes/1000/int64(blockCount))
	}
	for name, sizes := range map[string][]int64{"output index": outputBytes, "layers": layerBytes, "spender tables": spenderBytes} {
		slices.Sort(sizes)
		fmt.Printf("%s, MB on disk: min %d, median %d, max %d\n", name, sizes[0], sizes[len(sizes)/2], sizes[len(sizes)-1])
	}
}

// waitUntilIdle outlasts the pauses of a paced merge only while it keeps using the CPU.
func waitUntilIdle() {
	for measureCost(func() { time.Sleep(110 * time.Millisecond) }).cpuTime > 5*time.Millisecond {
		continue
	}
}

func (c *comparison) sumFileMegabytes(directory, pattern string) (sum int64) {
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	require.NoError(c, err)
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil { // A merge may have deleted the file.
			sum += info.Size()
		}
	}
	return sum / 1e6
}

func (c *comparison) measureQueries(scriptHashes [][32]byte) {
	outputs, err := c.outputs.GetView(c.tip)
	require.NoError(c, err)
	view := c.full.ExtendExecutionView(c.Context(), outputs)
	defer view.Release()
	for _, scriptHash := range scriptHashes {
		expected, _ := c.registered.GetBalance(scriptHash)
		actual, err := view.GetBalance(scriptHash, 0)
		require.NoError(c, err)
		require.Equal(c, expected, actual)
	}
	var spentIDs []bitcoin.OutputID
	for depth := range bitcoin.Height(min(*spentWindow, 256)) {
		body, err := c.loadBlock(c.tip.Ancestor(c.tip.Height() - depth).Hash())
		require.NoError(c, err)
		for index := 1; index < len(body.Inputs); index += 40 {
			spentIDs = append(spentIDs, bitcoin.NewOutputID(body.Inputs[index].Outpoint))
		}
	}
	var cursor bitcoin.OutputCursor
	for name, query := range map[string]func(index int) (any, error){
		"registered scripts, balance": func(index int) (any, error) {
			balance, _ := c.registered.GetBalance(scriptHashes[index%len(scriptHashes)])
			return balance, nil
		},
		"full index, balance":            func(index int) (any, error) { return view.GetBalance(scriptHashes[index%len(scriptHashes)], 6) },
		"full index, hot script balance": func(int) (any, error) { return view.GetBalance(scriptHashes[0], 6) },
		"full index, page of a script": func(index int) (any, error) {
			return view.ListOutputs(scriptHashes[index%len(scriptHashes)], bitcoin.OutputCursor{}, 1)
		},
		"full index, 100 outputs of the hot script": func(int) (any, error) {
			page, err := view.ListOutputs(scriptHashes[0], cursor, 100)
			cursor = page.NextCursor
			return nil, err
		},
		"full index, spender": func(index int) (any, error) { return view.GetSpender(spentIDs[index*7919%len(spentIDs)]) },
	} {
		const queryCount = 10_000
		total := measureCost(func() {
			for index := range queryCount {
				if _, err := query(index); err != nil {
					c.Fatal(err)
				}
			}
		})
		fmt.Printf("%s: %s CPU\n", name, total.cpuTime/queryCount)
	}
}

// cost is the resources that the whole process used.
type cost struct {
	wallTime, cpuTime time.Duration
	writtenBytes      int64
}

func (c cost) String() string {
	return fmt.Sprintf("%s, %s CPU, %d MB written", c.wallTime.Round(time.Millisecond), c.cpuTime.Round(time.Millisecond), c.writtenBytes/1e6)
}

func (c *cost) addCost(added cost) {
	*c = cost{c.wallTime + added.wallTime, c.cpuTime + added.cpuTime, c.writtenBytes + added.writtenBytes}
}

func measureCost(work func()) cost {
	readUsage := func() (cpuTime time.Duration, writtenBytes int64) {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // The arguments are valid.
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), 512 * usage.Oublock
	}
	startTime := time.Now()
	cpuBefore, bytesBefore := readUsage()
	work()
	cpuAfter, bytesAfter := readUsage()
	return cost{time.Since(startTime), cpuAfter - cpuBefore, bytesAfter - bytesBefore}
}
