package traffic

import (
	"math/rand/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
)

const (
	// maxPairWeight bounds the weight of a shape and its reverse.
	maxPairWeight = 3300
	// reservedTransactionBytes is a little above the mean size of the default shapes.
	reservedTransactionBytes = 210
)

// Request describes the block for which Generate creates transactions.
type Request struct {
	Profile
	Height        bitcoin.Height
	ParentCursors Cursors
	// TransactionCount is reached unless MaxWeight is reached first. The extreme shapes have their own counts, unless it is 0.
	TransactionCount int
	MaxWeight        int64
	Random           *rand.Rand
	// LoadOutputs returns the outputs of the ancestor at a height.
	LoadOutputs func(bitcoin.Height) (*Outputs, error)
}

// Generate returns transactions that create as many outputs as they spend, with the extreme shapes
// over four blocks. It returns none on a chain that has no background outputs.
func Generate(request Request) (Batch, error) {
	if err := request.Normalize(); err != nil {
		return Batch{}, err
	}
	shapes := shapeSets[request.Shapes]
	builder := steadyBuilder{queues: queueSets[request.SpendAge], batchBuilder: batchBuilder{
		addressReuse: request.AddressReuse,
		Batch:        Batch{Cursors: request.ParentCursors, Encoding: make(Encoding, 0, request.TransactionCount*reservedTransactionBytes)},
		height:       request.Height,
		random:       request.Random,
		loadOutputs:  request.LoadOutputs,
	}}
	builder.inputQueue = request.Random.IntN(len(builder.queues))
	builder.outputQueue = builder.inputQueue
	if request.Shapes == extremeShapes && request.TransactionCount > 0 {
		err := builder.addExtremeBlock(request.MaxWeight)
		return builder.Batch, err
	}
	for remaining := request.TransactionCount; remaining > 0 && builder.weight+maxPairWeight <= request.MaxWeight; remaining -= 2 {
		first := shapes[request.Random.IntN(len(shapes))]
		group := []shape{first, {first.outputCount, first.inputCount}}
		if remaining == 1 {
			group = []shape{{2, 2}}
		}
		for _, next := range group {
			if err := builder.addShape(next, standardVersion); err != nil {
				return Batch{}, err
			}
		}
	}
	return builder.Batch, nil
}

type steadyBuilder struct {
	batchBuilder
	queues []int
	// inputQueue and outputQueue are indexes into queues.
	inputQueue, outputQueue int
}

func (b *steadyBuilder) addShape(next shape, version uint32) error {
	inputs, err := b.takeCoins(next.inputCount)
	if inputs != nil {
		b.appendTransaction(&transaction{version: version, inputs: inputs}, b.takeQueues(next.outputCount))
	}
	return err
}

// takeCoins takes nothing, and returns nil, if the queues have fewer than count outputs. That is so on a chain that
// forked below its first background transaction.
func (b *steadyBuilder) takeCoins(count int) ([]Coin, error) {
	inputs, initialCursors := make([]Coin, 0, count), b.Cursors
	for emptyCount := 0; len(inputs) < count; b.inputQueue = (b.inputQueue + 1) % len(b.queues) {
		coin, err := b.takeCoin(b.queues[b.inputQueue])
		if err != nil {
			return nil, err
		}
		if coin != nil {
			inputs, emptyCount = append(inputs, *coin), 0
		} else if emptyCount++; emptyCount == len(b.queues) {
			// Without a coin to return, the cursors stay at the end. Otherwise each block would read all its ancestors again.
			if len(inputs) > 0 {
				b.Cursors, b.cursorOutputs = initialCursors, [QueueCount]*Outputs{}
			}
			return nil, nil
		}
	}
	return inputs, nil
}

// takeQueues returns the queues of the next count outputs.
func (b *steadyBuilder) takeQueues(count int) []int {
	queues := make([]int, count)
	for index := range queues {
		queues[index], b.outputQueue = b.queues[b.outputQueue], (b.outputQueue+1)%len(b.queues)
	}
	return queues
}
