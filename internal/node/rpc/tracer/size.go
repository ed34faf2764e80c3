package tracer

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
)

// Upper estimates of JSON, without the variable-length parts.
const (
	frameBytes   = 600
	logBytes     = 400
	stepBytes    = 100
	accountBytes = 250
	// wordBytes is a quoted hash and its separator.
	wordBytes = 69
	// authorizationBytes takes as long to encode as a signature takes to recover.
	authorizationBytes = 8 << 10
	// maxPaddingBytes is how far go-ethereum's tracers copy beyond the EVM's memory.
	maxPaddingBytes = 1 << 20
	// nestingDivisor weighs the depth of a frame: encoding/json copies it once for each enclosing frame.
	nestingDivisor = 4
)

// sizeEstimator returns the bytes that each event adds to a result.
type sizeEstimator struct {
	config          Config
	storesPreimages bool
	depth           int
	// stepBytes and slotsByAddress describe the output of the opcode logger.
	stepBytes      int
	slotsByAddress map[common.Address]map[common.Hash]bool
}

func newSizeEstimator(config Config, tracerNames []string) sizeEstimator {
	return sizeEstimator{
		config:          config,
		storesPreimages: slices.Contains(tracerNames, "keccak256PreimageTracer") || slices.Contains(tracerNames, "erc7562Tracer"),
		slotsByAddress:  make(map[common.Address]map[common.Hash]bool),
	}
}

func (e *sizeEstimator) scaleByDepth(byteCount int) int {
	if e.config.Tracer == "" && e.depth > 0 {
		return 0
	}
	return byteCount * (1 + e.depth/nestingDivisor)
}

func (e *sizeEstimator) estimateEntry(depth int, input []byte) int {
	e.depth = depth
	return e.scaleByDepth(frameBytes + 2*len(input))
}

func (e *sizeEstimator) estimateExit(depth int, output []byte, isReverted bool) int {
	byteCount := e.scaleByDepth(2 * len(output))
	if e.depth = depth - 1; isReverted {
		return 4 * byteCount // The decoded reason can need an escape of six bytes for each.
	}
	return byteCount
}

func (e *sizeEstimator) estimateLog(log *types.Log) int {
	return e.scaleByDepth(logBytes + 2*len(log.Data))
}

func (e *sizeEstimator) estimateOpcode(opcode byte, scope tracing.OpContext, returnData []byte) int {
	switch stack, opcode := scope.StackData(), vm.OpCode(opcode); {
	case e.config.Tracer == "":
		if e.config.Limit > 0 && e.stepBytes/4 > e.config.Limit {
			return 0 // The logger has stopped: no step is smaller than a quarter of its estimate.
		}
		byteCount := e.estimateStep(scope, returnData)
		e.stepBytes += byteCount
		return byteCount + e.estimateStorage(opcode, scope)
	case !e.storesPreimages:
		return 0
	case opcode == vm.KECCAK256 && len(stack) >= 2:
		return e.scaleByDepth(2*wordBytes + 2*int(min(stack[len(stack)-2].Uint64(), uint64(len(scope.MemoryData())+maxPaddingBytes))))
	case opcode == vm.TLOAD || opcode == vm.TSTORE || opcode == vm.SLOAD || opcode == vm.SSTORE,
		opcode == vm.EXTCODESIZE || opcode == vm.EXTCODEHASH || opcode == vm.EXTCODECOPY:
		return e.scaleByDepth(2 * wordBytes) // erc7562Tracer lists these for each frame.
	default:
		return 0
	}
}

func (e *sizeEstimator) estimateStep(scope tracing.OpContext, returnData []byte) int {
	byteCount := stepBytes
	if !e.config.DisableStack {
		for _, word := range scope.StackData() {
			byteCount += len(`"0x0",`) + 2*word.ByteLen()
		}
	}
	if e.config.EnableMemory {
		byteCount += wordBytes * len(scope.MemoryData()) / common.HashLength
	}
	if e.config.EnableReturnData {
		byteCount += 2 * len(returnData)
	}
	return byteCount
}

// estimateStorage follows the opcode logger, which repeats all accessed slots of a contract at each access.
func (e *sizeEstimator) estimateStorage(opcode vm.OpCode, scope tracing.OpContext) int {
	stack, address := scope.StackData(), scope.Address()
	if e.config.DisableStorage || len(stack) == 0 || opcode != vm.SLOAD && opcode != vm.SSTORE {
		return 0
	}
	if e.slotsByAddress[address] == nil {
		e.slotsByAddress[address] = make(map[common.Hash]bool)
	}
	e.slotsByAddress[address][stack[len(stack)-1].Bytes32()] = true
	return 2 * wordBytes * len(e.slotsByAddress[address])
}

// chargingStateDB charges for each account and slot that a tracer reads.
type chargingStateDB struct {
	tracing.StateDB
	chargeBytes      func(int)
	isAccountCharged map[common.Address]bool
}

func newChargingStateDB(stateDB tracing.StateDB, chargeBytes func(int)) chargingStateDB {
	return chargingStateDB{stateDB, chargeBytes, make(map[common.Address]bool)}
}

func (s chargingStateDB) GetCode(address common.Address) []byte {
	code := s.StateDB.GetCode(address)
	if !s.isAccountCharged[address] {
		s.isAccountCharged[address] = true
		s.chargeBytes(accountBytes + 2*len(code))
	}
	return code
}

func (s chargingStateDB) GetState(address common.Address, slot common.Hash) common.Hash {
	s.chargeBytes(2 * wordBytes)
	return s.StateDB.GetState(address, slot)
}
