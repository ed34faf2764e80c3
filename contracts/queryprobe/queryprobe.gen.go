// Code generated via abigen V2 - DO NOT EDIT.
// This file is a generated binding and any manual changes will be lost.

package queryprobe

import (
	"bytes"
	"errors"
	"math/big"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

// Reference imports to suppress errors if they are not otherwise used.
var (
	_ = bytes.Equal
	_ = errors.New
	_ = big.NewInt
	_ = common.Big1
	_ = types.BloomLookup
	_ = abi.ConvertType
)

// QueryProbeMetaData contains all meta data concerning the QueryProbe contract.
var QueryProbeMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"}],\"name\":\"InconsistentAnswer\",\"type\":\"error\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"digest\",\"type\":\"bytes32\"}],\"name\":\"QueriesAnswered\",\"type\":\"event\"},{\"inputs\":[{\"internalType\":\"contractLendCollateral\",\"name\":\"lend\",\"type\":\"address\"},{\"internalType\":\"address[]\",\"name\":\"accounts\",\"type\":\"address[]\"},{\"internalType\":\"bytes\",\"name\":\"outpoints\",\"type\":\"bytes\"},{\"internalType\":\"uint32\",\"name\":\"singleOutpointCount\",\"type\":\"uint32\"},{\"internalType\":\"bytes32[]\",\"name\":\"txids\",\"type\":\"bytes32[]\"},{\"internalType\":\"uint32\",\"name\":\"singleTxidCount\",\"type\":\"uint32\"}],\"name\":\"runQueries\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"}]",
	ID:  "QueryProbe",
	Bin: "0x6080806040523460155761090d908161001a8239f35b5f80fdfe6080806040526004361015610012575f80fd5b5f5f3560e01c63db38a97914610026575f80fd5b346107e25760c03660031901126107e2576004356001600160a01b03811692908390036107e25760243567ffffffffffffffff81116107e25761006d9036906004016107e6565b9390916044359267ffffffffffffffff84116107e257366023850112156107e25783600401359267ffffffffffffffff84116107e25736602485870101116107e2576064359263ffffffff8416948585036107e25760843567ffffffffffffffff81116107e2576100e29036906004016107e6565b92909360a4359563ffffffff87169b8c88036107e25780610741575b50929860240197600188901b6401fffffffe169763ffffffff1603925061072d9150505761012e84969596610869565b9361013c6040519586610847565b80855261014b601f1991610869565b0136602086013786955b8451871015610362578560241161035e5780356020871061034e575b60405190610100820182811067ffffffffffffffff82111761033a57604052896020830152604082018a81528a6060840152608083018b815260a08401918c83528c60c086015260e08501938d8552630409572560e31b8652806004870152602087013560e01c602487015261010086604481610b7c5afa6101003d14161561032d578d60208701516004811015610318576bffffffff00000000000000009367ffffffffffffffff93909261022e92610301575b8951146108e6565b5116915160401b16179063ffffffff60601b905160601b16179063ffffffff60801b905160801b16602083015160048110156102ed5760a01b17179060c08101516102df575b6060015160018901808a116102cb5790610292602494939289610881565b5261029d8988610881565b5201946023190195600281018091116102b7579594610155565b634e487b7160e01b88526011600452602488fd5b634e487b7160e01b8b52601160045260248bfd5b600160a81b90911790610274565b634e487b7160e01b8c52602160045260248cfd5b5063ffffffff19811660208b013560e01c17610226565b50634e487b7160e01b8f52602160045260248ffd5b8d3d906040513e3d604051fd5b634e487b7160e01b8b52604160045260248bfd5b5f198760200360031b1b16610171565b8780fd5b908888949593926060978061064b575b50506103a56103979596976040519687916103916020840180996108a9565b906108a9565b03601f198101875286610847565b6103ae81610869565b926103bc6040519485610847565b818452601f196103cb83610869565b01366020860137865b828110610573575060609783831061046b575b877fffd0c965d1c84e75d01ff4b889177bf4197fb24654129d8904804bb94af1324760208961039761045e8b8f8c61042d879260405196879161039186840180966108a9565b60405194859383850197518091895e840190838201908b8252519283915e010187815203601f198101835282610847565b519020604051908152a180f35b909192809850831161056f57641fffffffe09060051b160195039461048f86610869565b9561049d6040519788610847565b808752602087019060051b82019136831161056f57905b82821061055f575050508380865160051b60405197638a1e34ed60e01b8952602060048a0152602082019060248a015e816044828a010152601f801991011660440187610b7c5afa156105545761045e60209392846103979361042d7fffd0c965d1c84e75d01ff4b889177bf4197fb24654129d8904804bb94af1324798993d601f19810185833e601f19908201016040529998505093829596506103e7565b5050503d90823e3d90fd5b81358152602091820191016104b4565b8680fd5b61057e8185846108d6565b35906040519163969f8a8360e01b83526004830152604082602481610b7c5afa80156106405789928a916105e4575b506105d363ffffffff60019416916105c68489886108d6565b35901515831515146108e6565b6105dd8288610881565b52016103d4565b919250506040813d8211610638575b8161060060409383610847565b810103126106345780519063ffffffff8216820361063057602001519081151582036106305791906105d36105ad565b8980fd5b8880fd5b3d91506105f3565b6040513d8b823e3d90fd5b90975067ffffffffffffffff81116107195760405197610675601f8301601f19166020018a610847565b818952368282011161056f57818792602092838c013789010152606060405161069d81610817565b528480885160405199634cc2439f60e01b8b52602060048c0152602082019060248c015e816044828c010152601f801991011660440189610b7c5afa15610710576103a56103979596973d601f1981016020833e8101601f19016040819052819061070781610817565b52979695610372565b863d86823e3d90fd5b634e487b7160e01b86526041600452602486fd5b634e487b7160e01b87526011600452602487fd5b823b156107e257638606c38360e01b84526020600485015260248401819052839160448301915f905b8082106107b25750505091815f81819503925af180156107a757610791575b8080806100fe565b61079e9198505f90610847565b5f966024610789565b6040513d5f823e3d90fd5b9193509183356001600160a01b03811691908290036107e25760208160019382935201940192018593929161076a565b5f80fd5b9181601f840112156107e25782359167ffffffffffffffff83116107e2576020808501948460051b0101116107e257565b6020810190811067ffffffffffffffff82111761083357604052565b634e487b7160e01b5f52604160045260245ffd5b90601f8019910116810190811067ffffffffffffffff82111761083357604052565b67ffffffffffffffff81116108335760051b60200190565b80518210156108955760209160051b010190565b634e487b7160e01b5f52603260045260245ffd5b80516020909101905f5b8181106108c05750505090565b82518452602093840193909201916001016108b3565b91908110156108955760051b0190565b156108ee5750565b632b11708760e11b5f5260045260245ffdfea164736f6c6343000825000a",
}

// QueryProbe is an auto generated Go binding around an Ethereum contract.
type QueryProbe struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *QueryProbe) GetABI() abi.ABI {
	return c.abi
}

// NewQueryProbe creates a new instance of QueryProbe.
func NewQueryProbe() *QueryProbe {
	parsed, err := QueryProbeMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &QueryProbe{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *QueryProbe) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackRunQueries is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdb38a979.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function runQueries(address lend, address[] accounts, bytes outpoints, uint32 singleOutpointCount, bytes32[] txids, uint32 singleTxidCount) returns()
func (queryProbe *QueryProbe) PackRunQueries(lend common.Address, accounts []common.Address, outpoints []byte, singleOutpointCount uint32, txids [][32]byte, singleTxidCount uint32) []byte {
	enc, err := queryProbe.abi.Pack("runQueries", lend, accounts, outpoints, singleOutpointCount, txids, singleTxidCount)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRunQueries is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdb38a979.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function runQueries(address lend, address[] accounts, bytes outpoints, uint32 singleOutpointCount, bytes32[] txids, uint32 singleTxidCount) returns()
func (queryProbe *QueryProbe) TryPackRunQueries(lend common.Address, accounts []common.Address, outpoints []byte, singleOutpointCount uint32, txids [][32]byte, singleTxidCount uint32) ([]byte, error) {
	return queryProbe.abi.Pack("runQueries", lend, accounts, outpoints, singleOutpointCount, txids, singleTxidCount)
}

// QueryProbeQueriesAnswered represents a QueriesAnswered event raised by the QueryProbe contract.
type QueryProbeQueriesAnswered struct {
	Digest [32]byte
	Raw    *types.Log // Blockchain specific contextual infos
}

const QueryProbeQueriesAnsweredEventName = "QueriesAnswered"

// ContractEventName returns the user-defined event name.
func (QueryProbeQueriesAnswered) ContractEventName() string {
	return QueryProbeQueriesAnsweredEventName
}

// UnpackQueriesAnsweredEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event QueriesAnswered(bytes32 digest)
func (queryProbe *QueryProbe) UnpackQueriesAnsweredEvent(log *types.Log) (*QueryProbeQueriesAnswered, error) {
	event := "QueriesAnswered"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != queryProbe.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(QueryProbeQueriesAnswered)
	if len(log.Data) > 0 {
		if err := queryProbe.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range queryProbe.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// UnpackError attempts to decode the provided error data using user-defined
// error definitions.
func (queryProbe *QueryProbe) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], queryProbe.abi.Errors["InconsistentAnswer"].ID.Bytes()[:4]) {
		return queryProbe.UnpackInconsistentAnswerError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// QueryProbeInconsistentAnswer represents a InconsistentAnswer error raised by the QueryProbe contract.
type QueryProbeInconsistentAnswer struct {
	Txid [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InconsistentAnswer(bytes32 txid)
func QueryProbeInconsistentAnswerErrorID() common.Hash {
	return common.HexToHash("0x5622e10ebdb0d9b7425d64edc2e2813cebdc7134fb27b130768003204419616a")
}

// UnpackInconsistentAnswerError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InconsistentAnswer(bytes32 txid)
func (queryProbe *QueryProbe) UnpackInconsistentAnswerError(raw []byte) (*QueryProbeInconsistentAnswer, error) {
	out := new(QueryProbeInconsistentAnswer)
	if err := queryProbe.abi.UnpackIntoInterface(out, "InconsistentAnswer", raw); err != nil {
		return nil, err
	}
	return out, nil
}
