package lanes

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/protocol"
)

// A batch holds maxBatchBytes, or one larger transaction. A payload with fullPayloadBytes is full.
const maxBatchBytes, fullPayloadBytes = 32 << 10, 1 << 20

// batch is what a lane signs.
type batch struct {
	lane, sequence, size int
	transactions         [][]byte
}

// position is a lane's next sequence number, and the summed size of its earlier batches.
type position struct{ sequence, size int }

type orderedEntry struct {
	raw        []byte
	lane, size int
}

// order is what a voter knows of a payload without executing it. Its slices have an element for each lane, and a last
// one for the entries that a lying leader adds outside a batch. Those stand for batches of the liar's own lane.
type order struct {
	protocol.PayloadHeader
	hash      common.Hash
	parent    *order
	positions []position
	// limits are those of the block at the acknowledged height.
	limits []int
	// sizes and batchCounts cover this payload.
	sizes, batchCounts []int
	totalSize          int
	entries            []orderedEntry
}

// manifest is the entry that precedes the transactions of a payload's batches. It has the form of a legacy
// transaction, because each entry of a payload needs a gas limit.
type manifest struct {
	Nonce, GasPrice, Gas uint64
	// Batches has two bytes for each batch: its lane and its number of transactions.
	Batches []byte
}

// newOrder returns the order of an empty child of parent.
func (d *Design) newOrder(parent *order, header protocol.PayloadHeader) *order {
	count := d.validatorCount + 1
	o := &order{PayloadHeader: header, parent: parent, positions: make([]position, count), sizes: make([]int, count), batchCounts: make([]int, count)}
	if parent == nil {
		return o
	}
	copy(o.positions, parent.positions)
	acknowledged := parent
	for acknowledged.Height > header.AcknowledgedHeight {
		acknowledged = acknowledged.parent
	}
	o.limits = d.getState(acknowledged.hash).listLimits()
	return o
}

// getOrder requires an earlier call for the parent of payload, unless that is the genesis.
func (d *Design) getOrder(payload *protocol.SealedPayload) *order {
	if o := d.orders[payload.Hash]; o != nil {
		return o
	}
	if payload.Height == 1 && d.orders[payload.ParentHash] == nil {
		d.orders[payload.ParentHash] = d.newOrder(nil, protocol.PayloadHeader{})
	}
	o := d.newOrder(d.orders[payload.ParentHash], payload.PayloadHeader)
	o.hash, d.orders[payload.Hash] = payload.Hash, o
	hasManifest := false
	for rest := payload.Transactions; len(rest) > 0; {
		raw := rest[0]
		rest = rest[1:]
		var decoded manifest
		if !hasManifest && rlp.DecodeBytes(raw, &decoded) == nil {
			hasManifest = true
			for pair := range slices.Chunk(decoded.Batches, 2) {
				if count := int(pair[1]); count <= len(rest) { // A liar's own entries can truncate the last batches.
					d.addBatch(o, d.newBatch(int(pair[0]), 0, rest[:count]))
				}
				rest = rest[min(int(pair[1]), len(rest)):]
			}
		} else if own := d.newBatch(d.validatorCount, 0, [][]byte{raw}); o.isInCredit(own) { // Voters would refuse the excess.
			d.addBatch(o, own)
		}
	}
	return o
}

func (d *Design) newBatch(lane, sequence int, transactions [][]byte) *batch {
	b := &batch{lane: lane, sequence: sequence, transactions: transactions}
	for _, raw := range transactions {
		b.size += d.computeSize(raw)
	}
	return b
}

func (d *Design) addBatch(o *order, b *batch) {
	o.positions[b.lane] = position{o.positions[b.lane].sequence + 1, o.positions[b.lane].size + b.size}
	o.sizes[b.lane] += b.size
	o.batchCounts[b.lane]++
	o.totalSize += b.size
	for _, raw := range b.transactions {
		o.entries = append(o.entries, orderedEntry{raw, b.lane, d.computeSize(raw)})
	}
}

func (o *order) isInCredit(next *batch) bool {
	return o.positions[next.lane].size+next.size <= o.limits[next.lane]
}

func (o *order) isFull() bool { return o.totalSize >= fullPayloadBytes }

// inbox has the batches that a leader has received, by lane and sequence number.
type inbox []map[int]*batch

// addBatch keeps the smallest version of a sequence number, so that no version of it appears skipped.
func (i inbox) addBatch(b *batch) {
	if i[b.lane] == nil {
		i[b.lane] = make(map[int]*batch)
	}
	if known := i[b.lane][b.sequence]; known == nil || b.size < known.size {
		i[b.lane][b.sequence] = b
	}
}

// selectBatches adds batches to the empty order o, and returns the entries of its payload.
func (d *Design) selectBatches(o *order, received inbox) [][]byte {
	var encoded manifest
	var transactions [][]byte
	for !o.isFull() {
		var best *batch
		for lane := range received {
			next := received[lane][o.positions[lane].sequence]
			if next == nil || !o.isInCredit(next) {
				continue
			}
			if o.totalSize == 0 && lane == d.getRotatingLane(o.Height) {
				best = next
				break
			}
			if best == nil || o.sizes[lane]+next.size < o.sizes[best.lane]+best.size {
				best = next
			}
		}
		if best == nil {
			break
		}
		d.addBatch(o, best)
		encoded.Batches, transactions = append(encoded.Batches, byte(best.lane), byte(len(best.transactions))), append(transactions, best.transactions...)
	}
	return append([][]byte{protocol.MustEncodeRLP(encoded)}, transactions...)
}

// isSkipped is the duty rule: it reports whether an honest leader that had b would have included it in o.
func (d *Design) isSkipped(o *order, b *batch) bool {
	if b.sequence != o.positions[b.lane].sequence || !o.isInCredit(b) {
		return false
	}
	rotatingLane := d.getRotatingLane(o.Height)
	if !o.isFull() || (b.lane == rotatingLane && o.batchCounts[b.lane] == 0) {
		return true
	}
	for lane, size := range o.sizes {
		if size > o.sizes[b.lane]+b.size && (lane != rotatingLane || o.batchCounts[lane] > 1) {
			return true
		}
	}
	return false
}
