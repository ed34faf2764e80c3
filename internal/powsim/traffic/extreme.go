package traffic

const (
	// extremeShapes is the value of Profile.Shapes that selects addExtremeBlock.
	extremeShapes = "extreme"

	extremeTransactionCount = 12_000
	consolidationInputCount = 20_000
	// maxConsolidationWeight covers the inputs, at 175 each, and the rest of the transaction.
	maxConsolidationWeight = consolidationInputCount*175 + maxPairWeight
)

// addExtremeBlock imitates the largest blocks of Bitcoin, in a cycle of four heights that keeps the size of the unspent set.
func (b *steadyBuilder) addExtremeBlock(maxWeight int64) error {
	switch b.height % 4 {
	case 0:
		return b.addShortTransactions(shape{1, 1}, extremeTransactionCount, maxWeight)
	case 1:
		return b.addPaddedPair(maxWeight)
	case 2:
		return b.addShortTransactions(shape{1, maxOutputCount}, (consolidationInputCount-maxOutputCount)/(maxOutputCount-1), maxWeight)
	default:
		if maxWeight < maxConsolidationWeight {
			return nil
		}
		return b.addShape(shape{consolidationInputCount, maxOutputCount}, standardVersion)
	}
}

func (b *steadyBuilder) addShortTransactions(next shape, count int, maxWeight int64) (err error) {
	for ; count > 0 && b.weight+maxPairWeight <= maxWeight && err == nil; count-- {
		err = b.addShape(next, shortScriptVersion)
	}
	return err
}

// addPaddedPair fills the block with one witness, as an inscription does. Only a short script accepts such a witness, so
// the first transaction creates one, which the second spends.
func (b *steadyBuilder) addPaddedPair(maxWeight int64) error {
	if maxWeight <= maxPairWeight {
		return nil
	}
	inputs, err := b.takeCoins(1)
	if inputs == nil {
		return err
	}
	commit := transaction{version: unqueuedVersion, inputs: inputs}
	b.appendTransaction(&commit, []int{0})
	reveal := transaction{
		version: standardVersion, inputs: []Coin{commit.getCoin(b.Txids[len(b.Txids)-1], 0)}, paddingBytes: int(maxWeight - maxPairWeight),
	}
	b.appendTransaction(&reveal, b.takeQueues(1))
	return nil
}
