package interpreter

import (
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/internal/node/execution/meter"
)

const (
	// programCacheBytes holds about 100 contracts of the largest size with all their traces, or 4,000 without.
	programCacheBytes = 128 << 20
	// programOverheadBytes estimates the memory of a program apart from its slices.
	programOverheadBytes = 256
	// maxLocalPrograms bounds the programs that an interpreter keeps from one message to the next.
	maxLocalPrograms = 64
)

// program is code with its analysis and traces. It is safe for concurrent use.
type program struct {
	// code and paddedCode are the same bytes.
	code       []byte
	paddedCode paddedCode
	// jumpTargets has one bit for each byte of code, which is set for a JUMPDEST instruction.
	jumpTargets []uint64
	// generation is nil for initialization code, which runs once and is not translated.
	generation *cacheGeneration
	// traces is nil before the first translation. It has an element for each offset up to len(code).
	traces atomic.Pointer[[]atomic.Pointer[trace]]
}

func newProgram(code []byte, generation *cacheGeneration) *program {
	targets := make([]uint64, len(code)/64+1)
	for offset := uint(0); offset < uint(len(code)); offset++ {
		if opcode := vm.OpCode(code[offset]); opcode == vm.JUMPDEST {
			targets[offset/64] |= 1 << (offset % 64)
		} else if opcode.IsPush() {
			offset += uint(opcode - vm.PUSH0)
		}
	}
	code, padded := copyWithPadding(code)
	return &program{code: code, paddedCode: padded, jumpTargets: targets, generation: generation}
}

func (p *program) isJumpTarget(offset *uint256.Int) bool {
	return offset.IsUint64() && offset[0]/64 < uint64(len(p.jumpTargets)) && p.jumpTargets[offset[0]/64]>>(offset[0]%64)&1 != 0
}

// immediateMasks has the low 8*i bits set in element i.
var immediateMasks = func() (masks [wordBytes + 1]uint256.Int) {
	for byteCount := range masks {
		masks[byteCount].Not(masks[byteCount].Lsh(new(uint256.Int).SetAllOne(), 8*uint(byteCount)))
	}
	return masks
}()

// loadImmediate reads the operand at offset of a PUSH instruction, and returns its length. It stores zero if the
// end of the code truncates the operand, because no instruction can then follow.
func (p *program) loadImmediate(word *uint256.Int, opcode vm.OpCode, offset uint) (byteCount uint) {
	if byteCount = uint(opcode - vm.PUSH0); offset+byteCount <= uint(len(p.code)) {
		word.SetBytes(p.code[offset : offset+byteCount])
	} else {
		word.Clear()
	}
	return byteCount
}

// ProgramCache shares programs between interpreters. When it is full it starts again empty, which costs only the bounded
// time of translating again. It is safe for concurrent use.
type ProgramCache struct {
	maxBytes int64
	// gasPerStep is translationGasPerStep outside tests.
	gasPerStep int64
	current    atomic.Pointer[cacheGeneration]
}

// cacheGeneration is the content of a ProgramCache between two evictions.
type cacheGeneration struct {
	// programs maps a programKey to a *program.
	programs  sync.Map
	usedBytes atomic.Int64
}

// programKey includes the prices, whose sums are in the traces.
type programKey struct {
	codeHash common.Hash
	prices   *meter.OpcodePrices
}

// NewProgramCache returns an empty cache.
func NewProgramCache() *ProgramCache {
	cache := &ProgramCache{maxBytes: programCacheBytes, gasPerStep: translationGasPerStep}
	cache.current.Store(new(cacheGeneration))
	return cache
}

// GetUsedBytes returns the estimated size of the cached programs.
func (c *ProgramCache) GetUsedBytes() int64 { return c.current.Load().usedBytes.Load() }

// addBytes counts an allocation for a program of generation, and evicts generation if that fills it.
func (c *ProgramCache) addBytes(generation *cacheGeneration, byteCount int) {
	if generation.usedBytes.Add(int64(byteCount)) > c.maxBytes {
		c.current.CompareAndSwap(generation, new(cacheGeneration))
	}
}

func (c *ProgramCache) getProgram(key programKey, code []byte) *program {
	generation := c.current.Load()
	cached, isCached := generation.programs.Load(key)
	if !isCached {
		if cached, isCached = generation.programs.LoadOrStore(key, newProgram(code, generation)); !isCached {
			c.addBytes(generation, programOverheadBytes+len(code)+len(code)/8)
		}
	}
	return cached.(*program)
}

// localPrograms is one interpreter's view of a ProgramCache. A message analyzes a contract at most once, whatever the cache evicts.
type localPrograms struct {
	cache      *ProgramCache
	generation *cacheGeneration
	prices     *meter.OpcodePrices
	byCodeHash map[common.Hash]*program
}

// dropStalePrograms precedes each message.
func (l *localPrograms) dropStalePrograms(cache *ProgramCache, prices *meter.OpcodePrices) {
	if generation := cache.current.Load(); generation != l.generation || prices != l.prices || len(l.byCodeHash) > maxLocalPrograms {
		*l = localPrograms{cache, generation, prices, make(map[common.Hash]*program)}
	}
}

func (l *localPrograms) getProgram(codeHash *common.Hash, code []byte) *program {
	found := l.byCodeHash[*codeHash]
	if found == nil {
		found = l.cache.getProgram(programKey{*codeHash, l.prices}, code)
		l.byCodeHash[*codeHash] = found
	}
	return found
}

// findTrace returns the trace that starts at offset, which is at most the length of the code. It returns nil if there is
// none and no translation is paid for.
func (f *frame) findTrace(offset uint) *trace {
	if traces := f.program.traces.Load(); traces != nil {
		if found := (*traces)[offset].Load(); found != nil {
			return found
		}
	}
	if f.translator.creditGas < 0 || f.program.generation != f.programs.cache.current.Load() {
		return nil
	}
	return f.addTrace(offset)
}

func (f *frame) addTrace(offset uint) *trace {
	code, cache := f.program, f.programs.cache
	added, stepCount := f.translator.translateTrace(code, f.prices, offset)
	byteCount := added.countBytes()
	if code.traces.Load() == nil {
		traces := make([]atomic.Pointer[trace], len(code.code)+1)
		code.traces.CompareAndSwap(nil, &traces)
		stepCount, byteCount = stepCount+len(traces)/tableEntriesPerStep, byteCount+len(traces)*int(unsafe.Sizeof(traces[0]))
	}
	(*code.traces.Load())[offset].Store(added)
	f.translator.creditGas -= int64(stepCount) * cache.gasPerStep
	cache.addBytes(code.generation, byteCount)
	return added
}
