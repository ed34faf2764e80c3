package chainmodel

import (
	"encoding/binary"
	"hash/maphash"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client/pinapi"
)

// filterWordCount gives a Filter 128 MiB, which the system allocates as it is written.
const filterWordCount = 1 << 24

// Filter is a Bloom filter of the keys that a record queries. Its size is independent of the length
// of the run, and a false positive only makes the model keep an output that nobody queries.
type Filter struct {
	seed  maphash.Seed
	words []uint64
	// scriptHashes is exact.
	scriptHashes map[common.Hash]bool
}

// NewFilter returns an empty filter.
func NewFilter() *Filter {
	return &Filter{maphash.MakeSeed(), make([]uint64, filterWordCount), make(map[common.Hash]bool)}
}

// AddScript makes the model keep all outputs with scriptHash.
func (f *Filter) AddScript(scriptHash common.Hash) { f.scriptHashes[scriptHash] = true }

// AddOutpoint makes the model keep one output.
func (f *Filter) AddOutpoint(outpoint pinapi.Outpoint) { f.AddTxid(ComputeOutputID(outpoint)) }

// AddTxid makes the model keep all outputs of a transaction.
func (f *Filter) AddTxid(txid common.Hash) {
	word, mask := f.locateKey(txid)
	*word |= mask
}

// hasKey takes a txid or an output ID.
func (f *Filter) hasKey(key common.Hash) bool {
	word, mask := f.locateKey(key)
	return *word&mask == mask
}

func (f *Filter) hasOutpoint(outpoint pinapi.Outpoint) bool {
	return f.hasKey(outpoint.Txid) || f.hasKey(ComputeOutputID(outpoint))
}

// locateKey selects the word by the start of the txid, so a transaction and all its outputs cost one
// cache miss.
func (f *Filter) locateKey(key common.Hash) (word *uint64, mask uint64) {
	hash := maphash.Comparable(f.seed, key)
	return &f.words[binary.LittleEndian.Uint64(key[:])%filterWordCount], 1<<(hash%64) | 1<<(hash/64%64)
}

// ComputeOutputID returns the first 28 bytes of the txid, then vout big-endian.
func ComputeOutputID(outpoint pinapi.Outpoint) common.Hash {
	id := outpoint.Txid
	binary.BigEndian.PutUint32(id[txidPrefixBytes:], outpoint.Vout)
	return id
}
