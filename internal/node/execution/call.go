package execution

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/internal/node/execution/state"
)

const (
	// MaxCallGas caps the gas of State.Call. It is go-ethereum's default.
	MaxCallGas = 50_000_000
	// estimateToleranceDivisor ends the search of EstimateGas within 1/64 of the least gas limit.
	estimateToleranceDivisor = 64
)

// RevertError reports that a call executed REVERT.
type RevertError struct {
	// Data is the return data.
	Data []byte
}

func (e *RevertError) Error() string {
	if reason, err := abi.UnpackRevert(e.Data); err == nil {
		return fmt.Sprintf("%v: %s", vm.ErrExecutionReverted, reason)
	}
	return vm.ErrExecutionReverted.Error()
}

func (e *RevertError) Unwrap() error { return vm.ErrExecutionReverted }

// CallError reports that a call is not a valid message, or halted with an exception. It is never a
// local failure. It has the text of its cause, on which Ethereum clients match.
type CallError struct {
	cause error
}

func (e *CallError) Error() string { return e.cause.Error() }

func (e *CallError) Unwrap() error { return e.cause }

// Call runs call after the block, with the block's header and pin, and returns the output. As in
// eth_call, the nonce is not checked, and a call without fees runs with a base fee of zero.
// A failure of the call itself is a *RevertError or a *CallError. errkind.ErrUnavailable means
// that the view at the pin is no longer held.
func (s *State) Call(ctx context.Context, call ethereum.CallMsg) ([]byte, error) {
	simulation, err := s.newSimulation(ctx, call)
	if err != nil {
		return nil, err
	}
	defer simulation.view.Release()
	result, err := simulation.runMessage(ctx, limitCallGas(call.Gas))
	if err != nil {
		return nil, err
	}
	return result.Return(), convertFailure(result)
}

func limitCallGas(gasLimit uint64) uint64 { return min(cmp.Or(gasLimit, MaxCallGas), MaxCallGas) }

// EstimateGas returns a gas limit with which call succeeds as a transaction, close to the least
// one. Its errors are those of Call.
func (s *State) EstimateGas(ctx context.Context, call ethereum.CallMsg) (uint64, error) {
	simulation, err := s.newSimulation(ctx, call)
	if err != nil {
		return 0, err
	}
	defer simulation.view.Release()
	allowance, err := s.computeGasAllowance(simulation.message)
	if err != nil {
		return 0, err
	}
	result, err := simulation.runMessage(ctx, allowance)
	switch {
	case isGasLimitTooLow(err) || err == nil && errors.Is(result.Err, vm.ErrOutOfGas):
		return 0, &CallError{fmt.Errorf("gas required exceeds allowance (%d)", allowance)}
	case err != nil:
		return 0, err
	case result.Failed():
		return 0, convertFailure(result)
	}
	return simulation.searchGasLimit(ctx, result.MaxUsedGas, allowance)
}

// computeGasAllowance returns the highest gas limit that the protocol, message and the sender's balance allow.
func (s *State) computeGasAllowance(message *core.Message) (uint64, error) {
	allowance := params.MaxTxGas
	if message.GasLimit >= params.TxGas {
		allowance = min(allowance, message.GasLimit)
	}
	if message.GasFeeCap.IsZero() {
		return allowance, nil
	}
	balance, err := s.GetBalance(message.From)
	if err != nil {
		return 0, err
	}
	if !balance.Gt(message.Value) {
		return 0, &CallError{fmt.Errorf("%w: address %s has %s wei, and the value is %s", core.ErrInsufficientFunds, message.From, balance, message.Value)}
	}
	if affordable := balance.Div(balance.Sub(balance, message.Value), message.GasFeeCap); affordable.LtUint64(allowance) {
		return affordable.Uint64(), nil
	}
	return allowance, nil
}

// simulation runs one message, each time on a fresh overlay.
type simulation struct {
	environment
	state   *State
	message *core.Message
	// tracer may be nil.
	tracer *tracing.Hooks
}

// newSimulation returns a simulation whose view the caller must release.
func (s *State) newSimulation(ctx context.Context, call ethereum.CallMsg) (*simulation, error) {
	message, err := convertCall(call, s.header.BaseFee)
	if err != nil {
		return nil, &CallError{err}
	}
	view, err := s.processor.views.GetHistoricalView(ctx, s.header.Payload.Pin.Hash)
	if err != nil {
		return nil, fmt.Errorf("view at the pin of block %d: %w", s.header.Payload.Height, err)
	}
	return &simulation{environment: s.processor.newQueryEnvironment(s.header.Payload.GetActiveRules(), s.header.Header, view), state: s, message: message}, nil
}

func (s *simulation) runMessage(ctx context.Context, gasLimit uint64) (*core.ExecutionResult, error) {
	message := *s.message
	message.GasLimit = gasLimit
	return s.simulateMessage(ctx, s.state.newOverlay(), &message, s.tracer)
}

// simulateMessage runs message for a client, outside the execution of a block. tracer may be nil.
func (e environment) simulateMessage(ctx context.Context, overlay *state.Overlay, message *core.Message, tracer *tracing.Hooks) (*core.ExecutionResult, error) {
	e.isSimulation = true
	machine := e.newMachine(ctx, overlay)
	defer machine.releaseResources()
	if err := machine.announceLongWork(ctx, message); err != nil {
		return nil, err
	}
	var (
		result    core.ExecutionResult
		rejection error
	)
	if tracer == nil {
		result, _, rejection = machine.ApplyMessage(message, message.GasLimit)
	} else {
		result, _, rejection = machine.TraceMessage(ctx, *message, message.GasLimit, tracer)
	}
	if err := machine.checkResults(); err != nil {
		return nil, err
	}
	if rejection != nil {
		return nil, &CallError{rejection}
	}
	return &result, nil
}

// searchGasLimit bisects the gas limits up to sufficient, with which the message consumed peakGas
// before refunds. Two guesses come first: peakGas itself, and peakGas plus what a nested call withholds.
func (s *simulation) searchGasLimit(ctx context.Context, peakGas, sufficient uint64) (uint64, error) {
	insufficient := peakGas - 1
	guesses := []uint64{peakGas, (peakGas + params.CallStipend) * 64 / 63}
	for sufficient-insufficient > sufficient/estimateToleranceDivisor {
		gasLimit := min((insufficient+sufficient)/2, 2*insufficient)
		if len(guesses) > 0 {
			gasLimit, guesses = min(gasLimit, guesses[0]), guesses[1:]
		}
		switch result, err := s.runMessage(ctx, gasLimit); {
		case err != nil:
			return 0, err
		case result.Failed():
			insufficient = gasLimit
		default:
			sufficient = gasLimit
		}
	}
	return sufficient, nil
}

func isGasLimitTooLow(err error) bool {
	return errors.Is(err, core.ErrIntrinsicGas) || errors.Is(err, core.ErrFloorDataGas)
}

func convertFailure(result *core.ExecutionResult) error {
	switch {
	case errors.Is(result.Err, vm.ErrExecutionReverted):
		return &RevertError{Data: result.Revert()}
	case result.Failed():
		return &CallError{result.Err}
	}
	return nil
}

func convertCall(call ethereum.CallMsg, baseFee *big.Int) (*core.Message, error) {
	if len(call.BlobHashes) > 0 {
		return nil, fmt.Errorf("%w: blob transaction", core.ErrTxTypeNotSupported)
	}
	if call.GasPrice != nil && (call.GasFeeCap != nil || call.GasTipCap != nil) {
		return nil, errors.New("both gasPrice and (maxFeePerGas or maxPriorityFeePerGas) specified")
	}
	value, valueErr := convertAmount("value", call.Value)
	feeCap, feeCapErr := convertAmount("maxFeePerGas", cmp.Or(call.GasPrice, call.GasFeeCap))
	tipCap, tipCapErr := convertAmount("maxPriorityFeePerGas", cmp.Or(call.GasPrice, call.GasTipCap))
	if err := cmp.Or(valueErr, feeCapErr, tipCapErr); err != nil {
		return nil, err
	}
	gasPrice, isOverflow := new(uint256.Int).AddOverflow(uint256.MustFromBig(baseFee), tipCap)
	if isOverflow || gasPrice.Gt(feeCap) {
		gasPrice = feeCap
	}
	return &core.Message{
		From:                  call.From,
		To:                    call.To,
		Value:                 value,
		GasLimit:              call.Gas,
		GasPrice:              gasPrice,
		GasFeeCap:             feeCap,
		GasTipCap:             tipCap,
		Data:                  call.Data,
		AccessList:            call.AccessList,
		SetCodeAuthorizations: call.AuthorizationList,
	}, nil
}

// convertAmount treats a nil amount as zero.
func convertAmount(name string, amount *big.Int) (*uint256.Int, error) {
	converted := new(uint256.Int)
	if amount != nil && (amount.Sign() < 0 || converted.SetFromBig(amount)) {
		return nil, fmt.Errorf("%s is %s, expected an unsigned 256-bit integer", name, amount)
	}
	return converted, nil
}
