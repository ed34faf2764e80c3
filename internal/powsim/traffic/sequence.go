package traffic

import (
	"math/rand/v2"
	"slices"

	"github.com/pinchain/pinchain/internal/bitcoin"
)

// Sequence generates full blocks of one chain without reading their ancestors. It holds all unspent
// outputs in memory, at 56 bytes each.
type Sequence struct {
	random    *rand.Rand
	maxWeight int64
	outputs   map[bitcoin.Height]*Outputs
	cursors   Cursors
}

// NewSequence returns a Sequence whose batches weigh at most maxWeight.
func NewSequence(random *rand.Rand, maxWeight int64) *Sequence {
	return &Sequence{random: random, maxWeight: maxWeight, outputs: make(map[bitcoin.Height]*Outputs)}
}

// AddBatch takes each batch of the chain's Seeder, in order.
func (s *Sequence) AddBatch(height bitcoin.Height, batch *Batch) {
	s.outputs[height] = new(Outputs)
	for queue, cursor := range batch.Cursors {
		s.outputs[height][queue] = slices.Clone(batch.Created[queue]) // without spare capacity
		for spentHeight := s.cursors[queue].Height; spentHeight < cursor.Height; spentHeight++ {
			if spent := s.outputs[spentHeight]; spent != nil {
				spent[queue] = nil
			}
		}
	}
	s.cursors = batch.Cursors
}

// BuildBatch returns a full batch of the default Profile. height must follow that of the previous batch.
func (s *Sequence) BuildBatch(height bitcoin.Height) Batch {
	// Neither the default profile nor LoadOutputs can fail.
	batch, _ := Generate(Request{
		Height: height, ParentCursors: s.cursors, TransactionCount: MaxTransactionsPerBlock, MaxWeight: s.maxWeight, Random: s.random,
		LoadOutputs: func(height bitcoin.Height) (*Outputs, error) { return s.outputs[height], nil },
	})
	s.AddBatch(height, &batch)
	return batch
}
