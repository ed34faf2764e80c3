// Package tracer runs go-ethereum's opcode logger and native tracers within a memory limit.
//
// Those tracers store whatever the traced code produces, which can be gigabytes. So each event is charged
// an upper estimate of its JSON before a tracer receives it.
package tracer

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/eth/tracers"
	"github.com/ethereum/go-ethereum/eth/tracers/logger"
	_ "github.com/ethereum/go-ethereum/eth/tracers/native" // Fills tracers.DefaultDirectory.
	"github.com/ethereum/go-ethereum/params"
)

const (
	muxTracerName = "muxTracer"
	// reservationStepBytes keeps the calls of Tracer.reserveBytes rare.
	reservationStepBytes = 256 << 10
)

// Config is the options object of debug_traceTransaction. Without Tracer, it configures the opcode logger.
type Config struct {
	Tracer       string          `json:"tracer"`
	TracerConfig json.RawMessage `json:"tracerConfig"`

	EnableMemory     bool `json:"enableMemory"`
	EnableReturnData bool `json:"enableReturnData"`
	DisableStack     bool `json:"disableStack"`
	DisableStorage   bool `json:"disableStorage"`
	Limit            int  `json:"limit"`
}

// Tracer traces one message.
type Tracer struct {
	config Config
	// members has one element, unless config selects the multiplexer. names has the name of each.
	members []*tracers.Tracer
	names   []string
	sizes   sizeEstimator

	reserveBytes             func(int) error
	usedBytes, reservedBytes int
	// err is the failure of reserveBytes, after which no member receives an event.
	err error
}

// New returns an error only for an invalid config. The tracer calls reserveBytes with the growing size of its result.
// If that fails, the caller should stop the execution.
func New(config Config, position *tracers.Context, chainConfig *params.ChainConfig, reserveBytes func(int) error) (*Tracer, error) {
	t := &Tracer{config: config, reserveBytes: reserveBytes}
	configByName := map[string]json.RawMessage{}
	switch config.Tracer {
	case "":
		opcodes := logger.NewStructLogger(&logger.Config{
			EnableMemory: config.EnableMemory, EnableReturnData: config.EnableReturnData,
			DisableStack: config.DisableStack, DisableStorage: config.DisableStorage, Limit: config.Limit,
		})
		t.members = []*tracers.Tracer{{Hooks: opcodes.Hooks(), GetResult: opcodes.GetResult}}
	case muxTracerName:
		if err := json.Unmarshal(config.TracerConfig, &configByName); err != nil {
			return nil, fmt.Errorf("tracerConfig of %s: %w", muxTracerName, err)
		}
	default:
		configByName[config.Tracer] = config.TracerConfig
	}
	for name, memberConfig := range configByName {
		if name == muxTracerName || tracers.DefaultDirectory.IsJS(name) {
			return nil, fmt.Errorf("tracer %.40q is not available, expected a native tracer such as callTracer or prestateTracer", name)
		}
		member, err := tracers.DefaultDirectory.New(name, position, memberConfig, chainConfig)
		if err != nil {
			return nil, fmt.Errorf("tracerConfig of %s: %w", name, err)
		}
		t.members, t.names = append(t.members, member), append(t.names, name)
	}
	t.sizes = newSizeEstimator(config, t.names)
	return t, nil
}

// chargeEvent returns the members that may receive an event of byteCount.
func (t *Tracer) chargeEvent(byteCount int) []*tracers.Tracer {
	if t.usedBytes += byteCount * len(t.members); t.usedBytes > t.reservedBytes && t.err == nil {
		t.reservedBytes = t.usedBytes + reservationStepBytes
		t.err = t.reserveBytes(t.reservedBytes)
	}
	if t.err != nil {
		return nil
	}
	return t.members
}

// GetHooks returns the hooks that the members use.
func (t *Tracer) GetHooks() *tracing.Hooks {
	return &tracing.Hooks{
		OnTxStart: t.startTransaction, OnTxEnd: t.endTransaction, OnEnter: t.enterFrame, OnExit: t.exitFrame, OnOpcode: t.recordOpcode, OnLog: t.recordLog,
	}
}

func (t *Tracer) startTransaction(environment *tracing.VMContext, transaction *types.Transaction, sender common.Address) {
	environment.StateDB = newChargingStateDB(environment.StateDB, func(byteCount int) { t.chargeEvent(byteCount) })
	for _, member := range t.chargeEvent(authorizationBytes * len(transaction.SetCodeAuthorizations())) {
		if member.OnTxStart != nil {
			member.OnTxStart(environment, transaction, sender)
		}
	}
}

func (t *Tracer) endTransaction(receipt *types.Receipt, err error) {
	for _, member := range t.chargeEvent(0) {
		if member.OnTxEnd != nil {
			member.OnTxEnd(receipt, err)
		}
	}
}

func (t *Tracer) enterFrame(depth int, opcode byte, caller, callee common.Address, input []byte, gas uint64, value *big.Int) {
	for _, member := range t.chargeEvent(t.sizes.estimateEntry(depth, input)) {
		if member.OnEnter != nil {
			member.OnEnter(depth, opcode, caller, callee, input, gas, value)
		}
	}
}

func (t *Tracer) exitFrame(depth int, output []byte, gasUsed uint64, err error, isReverted bool) {
	for _, member := range t.chargeEvent(t.sizes.estimateExit(depth, output, isReverted)) {
		if member.OnExit != nil {
			member.OnExit(depth, output, gasUsed, err, isReverted)
		}
	}
}

func (t *Tracer) recordOpcode(programCounter uint64, opcode byte, gas, cost uint64, scope tracing.OpContext, returnData []byte, depth int, err error) {
	// Native tracers read operands without a check of the stack. They get the error from the exit of the frame.
	if _, lacksOperands := errors.AsType[*vm.ErrStackUnderflow](err); lacksOperands && t.config.Tracer != "" {
		return
	}
	for _, member := range t.chargeEvent(t.sizes.estimateOpcode(opcode, scope, returnData)) {
		if member.OnOpcode != nil {
			member.OnOpcode(programCounter, opcode, gas, cost, scope, returnData, depth, err)
		}
	}
}

func (t *Tracer) recordLog(log *types.Log) {
	for _, member := range t.chargeEvent(t.sizes.estimateLog(log)) {
		if member.OnLog != nil {
			member.OnLog(log)
		}
	}
}

// GetResult returns the JSON of the trace, or the error of reserveBytes.
func (t *Tracer) GetResult() (_ json.RawMessage, err error) {
	if t.err != nil {
		return nil, t.err
	}
	if t.config.Tracer != muxTracerName {
		return t.members[0].GetResult()
	}
	resultByName := map[string]json.RawMessage{}
	for index, member := range t.members {
		if resultByName[t.names[index]], err = member.GetResult(); err != nil {
			return nil, err
		}
	}
	return json.Marshal(resultByName)
}
