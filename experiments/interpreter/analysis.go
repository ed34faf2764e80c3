package interpreter

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/holiman/uint256"
)

// maxRetainedAnalyses bounds the analyses that an interpreter keeps from one message to the next.
const maxRetainedAnalyses = 64

// jumpTargets has one bit for each byte of code, which is set for a JUMPDEST instruction.
type jumpTargets []byte

func findJumpTargets(code []byte) jumpTargets {
	targets := make(jumpTargets, len(code)/8+1)
	for offset := uint(0); offset < uint(len(code)); offset++ {
		if opcode := vm.OpCode(code[offset]); opcode == vm.JUMPDEST {
			targets[offset/8] |= 1 << (offset % 8)
		} else if opcode.IsPush() {
			offset += uint(opcode - vm.PUSH0)
		}
	}
	return targets
}

func (t jumpTargets) containsOffset(offset *uint256.Int) bool {
	return offset.IsUint64() && offset[0]/8 < uint64(len(t)) && t[offset[0]/8]>>(offset[0]%8)&1 != 0
}

// analysisCache analyzes a contract at most once for each message, whatever the shared cache evicts.
type analysisCache struct {
	local  map[common.Hash]jumpTargets
	shared vm.JumpDestCache
}

func (c *analysisCache) getJumpTargets(code []byte, codeHash common.Hash) jumpTargets {
	if targets, isCached := c.local[codeHash]; isCached {
		return targets
	}
	targets, isCached := c.shared.Load(codeHash)
	if !isCached {
		targets = vm.BitVec(findJumpTargets(code))
		c.shared.Store(codeHash, targets)
	}
	c.local[codeHash] = jumpTargets(targets)
	return jumpTargets(targets)
}

func (c *analysisCache) trimLocal() {
	if len(c.local) > maxRetainedAnalyses {
		c.local = make(map[common.Hash]jumpTargets)
	}
}
