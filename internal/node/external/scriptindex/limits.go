package scriptindex

// limits are constants that tests reduce. A weight is a number of entries.
type limits struct {
	// minBlockWeight is the least weight of one block's layer, so that small blocks also reach the disk.
	minBlockWeight int
	// fileWeight is the weight in memory that is written to a file: 16 full blocks, or 13 MB.
	fileWeight int
	// maxLayerCount bounds the time of a query. The prices of the precompile assume it.
	maxLayerCount int
	// sortedRunLength is the number of outputs that a build sorts in memory, in 72 MB.
	sortedRunLength int
	// maxFollowedBlocks is the distance from which a build is faster than following the blocks, at 40 million outputs.
	maxFollowedBlocks int
	// maxReaderWeight bounds the work of a query outside execution at a pin that has no version: 64 full blocks.
	maxReaderWeight int
}

func getDefaultLimits() limits {
	return limits{
		minBlockWeight: 1 << 12, fileWeight: 1 << 18, maxLayerCount: 16,
		sortedRunLength: 1 << 20, maxFollowedBlocks: 2048, maxReaderWeight: 1 << 20,
	}
}

const (
	// mergeFanout is the number of equal layers that are merged into one. The layers above the first are merged into it
	// once they have its weight divided by mergeFanout.
	mergeFanout = 4
	// typicalEntryBytes converts between the size and the weight of a table.
	typicalEntryBytes = 50
	// retainedVersionCount is the number of recent pins whose versions are kept.
	retainedVersionCount = 16
	// derivedVersionCount is the number of other pins whose versions are kept for readers, in up to 55 MB each.
	derivedVersionCount = 4
	// minReaderBlockWeight is the least that a block counts toward limits.maxReaderWeight.
	minReaderBlockWeight = 256
)
