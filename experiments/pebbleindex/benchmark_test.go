package pebbleindex

import (
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/rawblock"
	"github.com/pinchain/pinchain/internal/node/external/outputindex"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/platform/process"
)

var (
	unspentOutputCount = flag.Int("index.outputs", 400_000, "unspent outputs in BenchmarkIndex")
	steadyBlockCount   = flag.Int("index.blocks", 1024, "full blocks that BenchmarkIndex connects after the initial sync")
	storeNames         = flag.String("index.stores", "shards,pebble", "stores that BenchmarkIndex measures")
	cacheMiB           = flag.Int64("index.cache-mib", 8192, "Pebble's block cache in MiB; the default holds 40 million outputs")
)

const (
	queriesPerRound = 50_000
	roundCount      = 5
	// blocksPerChunk bounds the generated blocks in memory.
	blocksPerChunk = 512
)

// BenchmarkIndex gives every store the same blocks and queries in alternation, and prints a report:
//
//	GOMAXPROCS=4 go test -C experiments ./pebbleindex -run '^$' -bench Index -benchtime 1x -timeout 1h -index.outputs 40000000
func BenchmarkIndex(b *testing.B) {
	process.AdviseHugeHeap() // as a node does
	c := &comparison{B: b, workload: newWorkload(1024, 1)}
	for name := range strings.SplitSeq(*storeNames, ",") {
		c.subjects = append(c.subjects, newSubject(b, name, c.config))
	}
	const rampBlockCount = 7 // until there are enough outputs to fill a block
	c.measureConnection("initial sync", *unspentOutputCount/(3*transactionsPerBlock)+rampBlockCount, 1, 4)
	c.measureConnection("full blocks", *steadyBlockCount, 2, 2)
	c.measureExport() // also fills Pebble's cache
	zipf := rand.NewZipf(c.random, 1.1, 1, uint64(len(c.unspent)-1))
	c.measureQueries("uniform", func() int { return c.random.IntN(len(c.unspent)) })
	c.measureQueries("Zipf", func() int { return int(zipf.Uint64()) })
	c.measureReorgs()
	c.measureOpen()
}

type comparison struct {
	*testing.B
	*workload
	subjects []*subject
}

// cost is the resources that the whole process used.
type cost struct {
	wallTime, cpuTime time.Duration
	writtenBytes      int64
}

func (c *comparison) addCost(total *cost, work func()) {
	var before, after syscall.Rusage
	require.NoError(c, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	total.wallTime += measureTime(work)
	require.NoError(c, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	total.cpuTime += time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
	total.writtenBytes += 512 * (after.Oublock - before.Oublock)
}

func measureTime(work func()) time.Duration {
	start := time.Now()
	work()
	return time.Since(start)
}

// measureThreadTime returns the CPU time of work, which excludes the waits for a core on a shared machine.
func (c *comparison) measureThreadTime(work func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Timespec
	require.NoError(c, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &before))
	work()
	require.NoError(c, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after))
	return time.Duration(after.Nano() - before.Nano())
}

func (c *comparison) measureConnection(name string, blockCount, inputCount, outputCount int) {
	costs := make([]cost, len(c.subjects))
	for remaining := blockCount; remaining > 0; remaining -= blocksPerChunk {
		blocks := c.mineBlocks(c, min(remaining, blocksPerChunk), inputCount, outputCount)
		for index, s := range c.subjects {
			c.addCost(&costs[index], func() {
				s.executeBlocks(c, blocks)
				s.WaitForFlush()
			})
		}
	}
	for index, s := range c.subjects {
		fmt.Printf("%s, %s: %d blocks, %d unspent, %.1f s, %.1f s CPU, %d MB written, %d MB on disk\n", name, s.storeName, blockCount,
			len(c.unspent), costs[index].wallTime.Seconds(), costs[index].cpuTime.Seconds(), costs[index].writtenBytes/1e6, c.sumFileBytes(s)/1e6)
	}
}

func (c *comparison) sumFileBytes(s *subject) (sum int64) {
	require.NoError(c, filepath.Walk(s.config.Directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil { // a compaction may have deleted the file
			sum += info.Size()
		}
		return nil
	}))
	return sum
}

func (c *comparison) measureExport() {
	for _, s := range c.subjects {
		recordCount := 0
		elapsed := measureTime(func() { s.scanExport(c, c.tip, func(*recordstore.Record) { recordCount++ }) })
		fmt.Printf("export, %s: %d records, %.1f s\n", s.storeName, recordCount, elapsed.Seconds())
	}
}

// queryRound holds the keys and answers of queriesPerRound queries.
type queryRound struct {
	outpoints []wire.OutPoint
	ids       []bitcoin.OutputID
	outputs   []bitcoin.Output
}

type queryKind struct {
	name      string
	batchSize int
	isAbsent  bool
	// run answers the queries from start to end, and sets at least their Confirmations.
	run func(r *queryRound, view bitcoin.View, start, end int) error
}

func (r *queryRound) queryBatch(view bitcoin.View, start, end int) error {
	return view.GetOutputsByID(r.ids[start:end], r.outputs[start:end])
}

func (r *queryRound) queryOutput(view bitcoin.View, index, _ int) (err error) {
	r.outputs[index], err = view.GetOutput(r.outpoints[index])
	return err
}

func (r *queryRound) queryConfirmations(view bitcoin.View, index, _ int) (err error) {
	r.outputs[index].Confirmations, err = view.GetConfirmations(r.outpoints[index].Hash)
	return err
}

func (r *queryRound) queryConfirmationsBatch(view bitcoin.View, start, end int) error {
	txids, counts := make([]chainhash.Hash, end-start), make([]uint32, end-start)
	for index := range txids {
		txids[index] = r.outpoints[start+index].Hash
	}
	err := view.GetConfirmationsBatch(txids, counts)
	for index, count := range counts {
		r.outputs[start+index].Confirmations = count
	}
	return err
}

func (c *comparison) measureQueries(distribution string, drawIndex func() int) {
	runtime.GC()
	round := &queryRound{make([]wire.OutPoint, queriesPerRound), make([]bitcoin.OutputID, queriesPerRound), make([]bitcoin.Output, queriesPerRound)}
	for _, kind := range []queryKind{
		{"one batch", queriesPerRound, false, (*queryRound).queryBatch},
		{"batches of 32", 32, false, (*queryRound).queryBatch},
		{"batches of 4", 4, false, (*queryRound).queryBatch},
		{"GetOutput", 1, false, (*queryRound).queryOutput},
		{"GetOutput absent", 1, true, (*queryRound).queryOutput},
		{"GetConfirmations", 1, false, (*queryRound).queryConfirmations},
		{"confirmations in batches of 32", 32, false, (*queryRound).queryConfirmationsBatch},
		{"GetConfirmations absent", 1, true, (*queryRound).queryConfirmations},
	} {
		drawKeys := func() {
			for index := range round.outpoints {
				outpoint := c.unspent[drawIndex()]
				if kind.isAbsent {
					slices.Reverse(outpoint.Hash[:])
				}
				round.outpoints[index], round.ids[index] = outpoint, bitcoin.NewOutputID(outpoint)
			}
		}
		name := fmt.Sprintf("%d %s keys, %s", queriesPerRound, distribution, kind.name)
		c.measureRounds(name, drawKeys, func(s *subject) time.Duration { return c.runQueries(s, kind, round) })
	}
}

func (c *comparison) runQueries(s *subject, kind queryKind, round *queryRound) time.Duration {
	view, err := s.GetView(c.config.Headers.Get(c.tip.Ref.Hash))
	require.NoError(c, err)
	defer view.Release()
	clear(round.outputs)
	elapsed := c.measureThreadTime(func() {
		for start := 0; start < queriesPerRound && err == nil; start += kind.batchSize {
			err = kind.run(round, view, start, min(start+kind.batchSize, queriesPerRound))
		}
	})
	require.NoError(c, err)
	require.False(c, slices.ContainsFunc(round.outputs, func(output bitcoin.Output) bool { return (output.Confirmations == 0) != kind.isAbsent }))
	return elapsed
}

// measureRounds prints the median and the range of the times that run returns for each subject.
func (c *comparison) measureRounds(name string, prepareRound func(), run func(*subject) time.Duration) {
	times := make([][]time.Duration, len(c.subjects))
	for range roundCount {
		prepareRound()
		for index, s := range c.subjects {
			times[index] = append(times[index], run(s).Round(100*time.Microsecond))
		}
	}
	for index, s := range c.subjects {
		sorted := slices.Sorted(slices.Values(times[index]))
		fmt.Printf("%s, %s: %s (%s to %s)\n", name, s.storeName, sorted[roundCount/2], sorted[0], sorted[roundCount-1])
	}
}

// measureReorgs connects branches of 9 blocks to one fork point, each from raw bodies to the view at its tip.
func (c *comparison) measureReorgs() {
	fork, forkUnspent := c.tip, c.unspent
	bodies := make([][]byte, 9)
	mineBranch := func() {
		c.tip, c.unspent = fork, slices.Clone(forkUnspent)
		for index, block := range c.mineBlocks(c, len(bodies), 2, 2) {
			bodies[index] = block.Raw
		}
		runtime.GC()
	}
	c.measureRounds("8-block reorg", mineBranch, func(s *subject) time.Duration {
		defer s.WaitForFlush()
		return measureTime(func() { c.connectBodies(s, bodies) })
	})
}

// connectBodies parses and hashes bodies in parallel, as the observer does.
func (c *comparison) connectBodies(s *subject, bodies [][]byte) {
	blocks := make([]*outputindex.PreparedBlock, len(bodies))
	parsers := make([]errgroup.Group, len(bodies))
	const readAheadCount = 3
	for step := range len(bodies) + readAheadCount {
		if step < len(bodies) {
			parsers[step].Go(func() (err error) {
				block, err := rawblock.Parse(bodies[step])
				if err == nil {
					_ = block.CheckCommitment() // The workload's Merkle roots are wrong, but the check costs the same.
					blocks[step] = outputindex.PrepareBlock(c.config.Headers.Get(block.Hash), block)
				}
				return err
			})
		}
		if index := step - readAheadCount; index >= 0 {
			require.NoError(c, parsers[index].Wait())
			require.NoError(c, s.ConnectBlock(blocks[index], outputindex.Validate))
		}
	}
	view, err := s.GetView(c.config.Headers.Get(c.tip.Ref.Hash))
	require.NoError(c, err)
	view.Release()
}

func (c *comparison) measureOpen() {
	readHeapBytes := func() int64 {
		runtime.GC()
		runtime.GC() // a sync.Pool keeps its objects for one collection
		var statistics runtime.MemStats
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	for _, s := range c.subjects {
		heapBytes := readHeapBytes()
		require.NoError(c, s.Close())
		s.Index = nil
		heapBytes -= readHeapBytes()
		fmt.Printf("restart, %s: %d MB of Go heap freed, %s to open\n", s.storeName, heapBytes/1e6, measureTime(func() { s.openIndex(c) }))
	}
}
