package interpreter

import (
	"math"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
)

// NewProgramCacheWithLimits returns a cache of maxBytes, for which a step of the translator costs gasPerStep.
func NewProgramCacheWithLimits(maxBytes, gasPerStep int64) *ProgramCache {
	cache := NewProgramCache()
	cache.maxBytes, cache.gasPerStep = maxBytes, gasPerStep
	return cache
}

// SetTranslationCredit replaces the credit that in took over from an earlier interpreter.
func (in *Interpreter) SetTranslationCredit(gas int64) { in.translator.creditGas = gas }

// CountTraces returns the number of traces in the current generation.
func (c *ProgramCache) CountTraces() (count int) {
	for _, cached := range c.current.Load().programs.Range {
		if traces := cached.(*program).traces.Load(); traces != nil {
			for index := range *traces {
				if (*traces)[index].Load() != nil {
					count++
				}
			}
		}
	}
	return count
}

// RunCanceled cancels in, and then runs code with unlimited gas, in a frame that the meter does not abort.
func (in *Interpreter) RunCanceled(code []byte) error {
	in.beginMessage(common.Address{}, new(uint256.Int))
	in.Meter.Cancel()
	f := in.getFrame(0)
	f.callContext = callContext{gas: math.MaxInt64}
	_, err := f.runProgram(in.programs.getProgram(&common.Hash{1}, code))
	return err
}
