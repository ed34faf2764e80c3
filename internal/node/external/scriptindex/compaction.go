package scriptindex

import (
	"context"
	"slices"
	"sync/atomic"
)

// fileMerge replaces the layers of the head from start to end, exclusive, by one file. The follower only changes later layers meanwhile.
type fileMerge struct {
	start, end int
	cancel     context.CancelFunc
	isAwaited  atomic.Bool
	// result and err are set before done is closed.
	result layer
	err    error
	done   chan struct{}
}

// compactHead runs or starts the merges that are due, and returns once the head has room for another layer.
func (f *follower) compactHead(ctx context.Context) error {
	for ctx.Err() == nil {
		select {
		case <-f.getMergeDone():
			if err := f.installMerge(); err != nil {
				return err
			}
		default:
		}
		if err := f.mergeInMemory(); err != nil {
			return err
		}
		if f.merge == nil {
			f.startFileMergeIfDue(ctx)
		}
		if len(f.head.Load().layers) < f.limits.maxLayerCount {
			return nil
		}
		f.merge.isAwaited.Store(true)
		<-f.merge.done
	}
	return ctx.Err()
}

// findMergeStart returns the first of layers that the later ones outweigh mergeFanout-1 times, or len(layers).
func findMergeStart(layers []layer) int {
	for index := range layers {
		if sumWeights(layers[index+1:]) >= (mergeFanout-1)*layers[index].weight {
			return index
		}
	}
	return len(layers)
}

func sumWeights(layers []layer) (weight int) {
	for _, member := range layers {
		weight += member.weight
	}
	return weight
}

func listTables(layers []layer) (tables []*table) {
	for _, member := range layers {
		tables = append(tables, member.table)
	}
	return tables
}

// countFileLayers relies on the layers with files being the oldest.
func countFileLayers(layers []layer) int {
	if index := slices.IndexFunc(layers, func(member layer) bool { return member.fileNumber == 0 }); index >= 0 {
		return index
	}
	return len(layers)
}

func (x *Index) getBaseWeight(base *table) int {
	return max(len(base.data)/typicalEntryBytes, mergeFanout*x.limits.fileWeight)
}

// mergeInMemory leaves a merge that would delay the follower for long to the next file merge.
func (f *follower) mergeInMemory() error {
	head := f.head.Load()
	start := countFileLayers(head.layers)
	if f.merge != nil {
		start = f.merge.end
	}
	for sumWeights(head.layers[start:]) > mergeFanout*f.limits.fileWeight {
		start++
	}
	// The sources of a file merge count as layers until it ends, so they become one first.
	precedesFileMerge := f.merge == nil && sumWeights(head.layers[start:]) >= f.limits.fileWeight
	if !precedesFileMerge && len(head.layers) < f.limits.maxLayerCount {
		start += findMergeStart(head.layers[start:])
	}
	sources := head.layers[start:]
	if len(sources) < 2 {
		return nil
	}
	tables, byteCount := listTables(sources), 0
	for _, source := range tables {
		byteCount += len(source.data)
	}
	merged, err := buildMemoryTable(byteCount, func(writer *tableWriter) error { return writeMerged(writer, tables) })
	if err == nil {
		f.publishHead(head.replaceLayers(start, len(head.layers), layer{table: merged, block: head.getBlock(), weight: sumWeights(sources)}))
	}
	return err
}

// startFileMergeIfDue starts a merge whenever the head has limits.maxLayerCount layers.
func (f *follower) startFileMergeIfDue(ctx context.Context) {
	layers := f.head.Load().layers
	start, isFull := countFileLayers(layers), len(layers) >= f.limits.maxLayerCount
	if !isFull && sumWeights(layers[start:]) < f.limits.fileWeight {
		return
	}
	// The files stay fewer than two thirds of the limit, which leaves room for the layers that arrive during a merge.
	start = min(start, findMergeStart(layers), 2*f.limits.maxLayerCount/3-1)
	if mergeFanout*sumWeights(layers[1:]) >= layers[0].weight {
		start = 0
	}
	ctx, cancel := context.WithCancel(ctx)
	merge := &fileMerge{start: start, end: len(layers), cancel: cancel, done: make(chan struct{})}
	f.merge = merge
	go func() {
		defer close(merge.done)
		sources := layers[start:]
		merge.result, merge.err = f.directory.createLayer(newPacer(ctx, merge.isAwaited.Load), func(writer *tableWriter) error {
			return writeMerged(writer, listTables(sources))
		})
		if merge.err != nil {
			return
		}
		merge.result.block, merge.result.weight = sources[len(sources)-1].block, sumWeights(sources)
		if start == 0 {
			merge.result.weight = f.getBaseWeight(merge.result.table)
		}
		merge.err = f.directory.saveLayers(append(layers[:start:start], merge.result))
	}()
}

// getMergeDone returns a channel that is never ready if no merge is running.
func (f *follower) getMergeDone() <-chan struct{} {
	if f.merge == nil {
		return nil
	}
	return f.merge.done
}

// installMerge follows the end of the merge.
func (f *follower) installMerge() error {
	merge := f.merge
	if f.cancelMerge(); merge.err == nil {
		f.publishHead(f.head.Load().replaceLayers(merge.start, merge.end, merge.result))
		f.setSavedBlock(merge.result.block)
		f.derivedVersions.Purge() // They would keep the replaced files on disk.
	}
	return merge.err
}

func (f *follower) cancelMerge() {
	if f.merge != nil {
		f.merge.cancel()
		<-f.merge.done
		f.merge = nil
	}
}
