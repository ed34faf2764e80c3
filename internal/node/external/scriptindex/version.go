package scriptindex

import (
	"fmt"
	"math"
	"runtime/debug"
	"slices"
	"sync/atomic"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
)

// maxScannedRemovals is the number of consecutive spent outputs after which a search is faster than a scan.
const maxScannedRemovals = 16

// layer is the difference between the unspent outputs at block and those that the layers before it add up to.
type layer struct {
	*table
	block *headertree.Node
	// weight counts the entries that went into the layer. See limits.
	weight int
	// fileNumber is 0 for a layer in memory.
	fileNumber uint64
}

// version is the unspent outputs at one block: the sum of its layers, which are oldest first. It is immutable.
type version struct {
	layers []layer
	// isDamaged is shared by all versions that descend from one build.
	isDamaged *atomic.Bool
}

func (v *version) getBlock() *headertree.Node { return v.layers[len(v.layers)-1].block }

// isUsable is false for nil.
func (v *version) isUsable() bool { return v != nil && !v.isDamaged.Load() }

// replaceLayers returns v with replacement in place of the layers from start to end, exclusive.
func (v *version) replaceLayers(start, end int, replacement layer) *version {
	return &version{slices.Concat(v.layers[:start], []layer{replacement}, v.layers[end:]), v.isDamaged}
}

func (v *version) addLayer(added layer) *version {
	return v.replaceLayers(len(v.layers), len(v.layers), added)
}

// sumOutputs returns the balance of the outputs of script below endHeight, with two searches in each layer.
func (v *version) sumOutputs(script tag, endHeight bitcoin.Height) (sum bitcoin.Balance, err error) {
	defer guardReads(debug.SetPanicOnFault(true), v, &err)
	start, end := newHeightKey(script, 0), newHeightKey(script, endHeight)
	var position iterator
	for _, member := range v.layers {
		if err := position.openTable(member.table, &start); err != nil {
			return sum, err
		}
		before := position.preceding
		if err := position.seekForward(&end); err != nil {
			return sum, err
		}
		sum.OutputCount += position.preceding.count - before.count
		sum.Value += position.preceding.value - before.value
	}
	return sum, nil
}

// listKeys returns the first count unspent outputs of script from cursor on.
func (v *version) listKeys(script tag, cursor bitcoin.OutputCursor, count int) (keys []key, err error) {
	defer guardReads(debug.SetPanicOnFault(true), v, &err)
	start := newKey(script, cursor)
	scan := outputScan{iterators: make([]iterator, len(v.layers)), end: newHeightKey(script, math.MaxUint32)}
	for index, member := range v.layers {
		if err := scan.iterators[index].openTable(member.table, &start); err != nil {
			return nil, err
		}
	}
	for removalCount := 0; len(keys) < count && scan.dropFinishedIterators() && err == nil; {
		var lowest key
		var isUnspent bool
		if lowest, isUnspent, err = scan.consumeLowestKey(); isUnspent {
			keys, removalCount = append(keys, lowest), 0
		} else if removalCount++; removalCount == maxScannedRemovals && err == nil {
			err = scan.skipSpentOutputs()
		}
	}
	return keys, err
}

// outputScan merges the layers up to end. Each iterator is at the first entry of its layer from one common key on.
type outputScan struct {
	iterators, trials []iterator
	end               key
}

// dropFinishedIterators reports whether an iterator remains.
func (s *outputScan) dropFinishedIterators() bool {
	for index := len(s.iterators) - 1; index >= 0; index-- {
		if !s.iterators[index].isBelow(&s.end) {
			s.iterators = slices.Delete(s.iterators, index, index+1)
		}
	}
	return len(s.iterators) > 0
}

func (s *outputScan) consumeLowestKey() (_ key, isUnspent bool, _ error) {
	lowest := &s.iterators[0].entry.key
	for index := 1; index < len(s.iterators); index++ {
		if candidate := &s.iterators[index].entry.key; compareKeys(candidate, lowest) < 0 {
			lowest = candidate
		}
	}
	consumed, signSum := *lowest, int64(0)
	for index := range s.iterators {
		if position := &s.iterators[index]; position.entry.key == consumed {
			signSum += position.entry.sign
			if err := position.skipEntry(); err != nil {
				return consumed, false, err
			}
		}
	}
	if signSum != 0 && signSum != 1 {
		return consumed, false, fmt.Errorf("%w: the signs of one output add up to %d", errDamaged, signSum)
	}
	return consumed, signSum == 1, nil
}

// skipSpentOutputs moves to within a page of the next unspent output. The totals count the unspent outputs between any
// two keys, so an exponential search passes any number of spent ones that no merge has removed yet.
func (s *outputScan) skipSpentOutputs() error {
	for pageStep, isGrowing := 1, true; pageStep > 0 && s.dropFinishedIterators(); {
		pivot, err := s.selectPivot(pageStep)
		if err != nil {
			return err
		}
		s.trials = append(s.trials[:0], s.iterators...)
		var unspentCount uint64
		for index := range s.trials {
			if err := s.trials[index].seekForward(pivot); err != nil {
				return err
			}
			unspentCount += s.trials[index].preceding.count - s.iterators[index].preceding.count
		}
		if unspentCount != 0 {
			pageStep, isGrowing = pageStep/2, false
			continue
		}
		s.iterators, s.trials = s.trials, s.iterators
		if isGrowing {
			pageStep *= 4
		}
	}
	return nil
}

// selectPivot returns the highest key, up to s.end, that moves no iterator by more than pageStep pages.
func (s *outputScan) selectPivot(pageStep int) (*key, error) {
	pivot := &s.end
	var limiting *iterator
	for index := range s.iterators {
		if position := &s.iterators[index]; position.pageIndex+pageStep < position.table.countPages() {
			if candidate := position.table.getFirstKey(position.pageIndex + pageStep); compareKeys(candidate, pivot) < 0 {
				pivot, limiting = candidate, position
			}
		}
	}
	if limiting == nil {
		return pivot, nil
	}
	_, err := limiting.table.readPage(limiting.pageIndex + pageStep) // A damaged pivot could prevent progress.
	return pivot, err
}
