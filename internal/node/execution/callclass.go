package execution

import (
	"hash/crc32"

	"github.com/ethereum/go-ethereum/core"

	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// callClassCount is the number of bits in protocol.WorkReport.ParallelClasses.
	callClassCount = 32
	selectorBytes  = 4
)

// computeCallClass hashes the callee and the selector of message.
func computeCallClass(message *core.Message) uint32 {
	var checksum uint32
	if message.To != nil {
		checksum = crc32.ChecksumIEEE(message.To[:])
	}
	return crc32.Update(checksum, crc32.IEEETable, message.Data[:min(len(message.Data), selectorBytes)]) % callClassCount
}

// classGains has, for each call class, the serial work that running a block's short transactions ahead saves, less its
// cost. It decides the schedule of the next block, which defines serial work and so must be the same on all validators.
type classGains [callClassCount]int64

func (g *classGains) addTransaction(rules *protocol.Rules, class uint32, parallelWork int64, isIndependent bool) {
	if !isIndependent {
		parallelWork *= -rules.ConflictPenalty
	}
	g[class] += parallelWork - rules.MinParallelGain
}

// updateClasses keeps the bit of a class without transactions.
func (g *classGains) updateClasses(parallelClasses uint32) uint32 {
	for class, gain := range g {
		if gain > 0 {
			parallelClasses |= 1 << class
		} else if gain < 0 {
			parallelClasses &^= 1 << class
		}
	}
	return parallelClasses
}
