package traffic

import (
	"math/rand/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
)

const (
	// minOutputCount is the smallest set on which Generate works.
	minOutputCount = 2
	// A seeding transaction has 1 input and QueueCount outputs.
	growthPerTransaction    = QueueCount - 1
	seedingTransactionBytes = inputCountOffset + 1 + inputBytes + 1 + QueueCount*outputBytes + witnessBytes + lockTimeBytes
	// A full block takes 2,000 outputs from each queue, so outputs of queue 2 are spent after
	// 10 full blocks, and those of queue 3 in the same block or the next.
	maxQueue2Length = 20_000
	maxQueue3Length = 1_500
)

// Seeder grows the background set from a few root coins, breadth first through queue 0.
type Seeder struct {
	random *rand.Rand
	roots  []Coin
	// missingCount is the number of outputs still to add. The roots count as one output.
	missingCount int
	// queueLengths holds the final length of each queue but the first, which takes the rest.
	queueLengths [QueueCount]int
	queueStarted [QueueCount]bool
	cursors      Cursors

	// pending holds the outputs that later batches spend; unfundedCount more are needed.
	pending       map[bitcoin.Height]*Outputs
	unfundedCount int
}

// NewSeeder returns a Seeder that turns roots into max(outputCount, 2) unspent outputs.
func NewSeeder(roots []Coin, outputCount int, random *rand.Rand) *Seeder {
	share := outputCount / 8
	seeder := &Seeder{
		random:       random,
		roots:        roots,
		missingCount: max(outputCount, minOutputCount) - 1,
		queueLengths: [QueueCount]int{1: share, 2: min(share, maxQueue2Length), 3: min(share, maxQueue3Length)},
		pending:      make(map[bitcoin.Height]*Outputs),
	}
	seeder.unfundedCount = seeder.countRemainingTransactions()
	return seeder
}

func (s *Seeder) countRemainingTransactions() int {
	return (s.missingCount + growthPerTransaction - 1) / growthPerTransaction
}

// CountRemainingBatches returns the number of calls to BuildBatch that complete the set.
func (s *Seeder) CountRemainingBatches() int {
	return (s.countRemainingTransactions() + MaxTransactionsPerBlock - 1) / MaxTransactionsPerBlock
}

// BuildBatch returns the batch at height, which must follow the height of the previous call.
// Once the set is complete, batches have no transactions.
func (s *Seeder) BuildBatch(height bitcoin.Height) Batch {
	for queue, started := range s.queueStarted {
		if !started {
			s.cursors[queue] = Cursor{Height: height}
		}
	}
	builder := batchBuilder{
		Batch:       Batch{Cursors: s.cursors, Encoding: make(Encoding, 0, min(s.countRemainingTransactions(), MaxTransactionsPerBlock)*seedingTransactionBytes)},
		height:      height,
		random:      s.random,
		loadOutputs: func(height bitcoin.Height) (*Outputs, error) { return s.pending[height], nil },
	}
	for s.missingCount > 0 && len(builder.Txids) < MaxTransactionsPerBlock {
		s.addTransaction(&builder)
	}
	for spentHeight := s.cursors[0].Height; spentHeight < builder.Cursors[0].Height; spentHeight++ {
		delete(s.pending, spentHeight)
	}
	if s.unfundedCount > 0 {
		s.pending[height] = &Outputs{builder.Created[0]}
		s.unfundedCount -= len(builder.Created[0])
	}
	s.cursors = builder.Cursors
	return builder.Batch
}

func (s *Seeder) addTransaction(builder *batchBuilder) {
	inputs := s.roots
	if s.queueStarted[0] {
		// loadOutputs cannot fail, and every transaction refills queue 0.
		coin, _ := builder.takeCoin(0)
		inputs = []Coin{*coin}
	}
	growth := min(s.missingCount, growthPerTransaction)
	// The last queueLengths[index] transactions put their output at index into queue index.
	queues := make([]int, growth+1, QueueCount)
	for index := range queues {
		if s.countRemainingTransactions() <= s.queueLengths[index] {
			queues[index] = index
		}
		s.queueStarted[queues[index]] = true
	}
	builder.appendTransaction(&transaction{version: standardVersion, inputs: inputs}, queues)
	s.missingCount -= growth
}
