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
	Bin: "0x608080604052346015576109c4908161001a8239f35b5f80fdfe6080806040526004361015610012575f80fd5b5f5f3560e01c63db38a97914610026575f80fd5b3461087b5760c036600319011261087b576004356001600160a01b038116929083900361087b5760243567ffffffffffffffff811161087b5761006d90369060040161087f565b9390916044359267ffffffffffffffff841161087b573660238501121561087b5783600401359267ffffffffffffffff841161087b57366024858701011161087b576064359263ffffffff84169485850361087b5760843567ffffffffffffffff811161087b576100e290369060040161087f565b92909360a4359563ffffffff87169b8c880361087b57806107da575b50929860240197600188901b6401fffffffe169763ffffffff160392506107c69150505761012e84969596610902565b9361013c60405195866108e0565b80855261014b601f1991610902565b0136602086013786955b84518710156103fd57856024116103f957602081013560e01c813590602088106103e7575b60405191630409572560e31b835280600484015281602484015261010083604481610b7c5afa9283156103dc578b936102ec575b508a6020840192835160048110156102d857906101d59392916102c7575b5084511461099d565b67ffffffffffffffff6040830151166bffffffff0000000000000000608084015160401b161763ffffffff60601b60a084015160601b16179063ffffffff60801b60e084015160801b16905160048110156102b35760a01b17179060c08101516102a5575b6060015160018901808a11610291579061025860249493928961091a565b52610263898861091a565b52019460231901956002810180911161027d579594610155565b634e487b7160e01b88526011600452602488fd5b634e487b7160e01b8b52601160045260248bfd5b600160a81b9091179061023a565b634e487b7160e01b8c52602160045260248cfd5b63ffffffff1983161790505f6101cc565b634e487b7160e01b8e52602160045260248efd5b909250610100813d82116103d4575b8161030961010093836108e0565b810103126103d05760405190610100820182811067ffffffffffffffff8211176103bc5760405280518252602081015160048110156103b8576020830152604081015167ffffffffffffffff811681036103b8576103ac9160e09160408501526060810151606085015261037f6080820161097f565b608085015261039060a0820161097f565b60a08501526103a160c08201610990565b60c08501520161097f565b60e0820152915f6101ae565b8c80fd5b634e487b7160e01b8d52604160045260248dfd5b8a80fd5b3d91506102fb565b6040513d8d823e3d90fd5b905f198860200360031b1b169061017a565b8780fd5b90888894959392606097806106e4575b505061044061043295969760405196879161042c602084018099610942565b90610942565b03601f1981018752866108e0565b61044981610902565b9261045760405194856108e0565b818452601f1961046683610902565b01366020860137865b82811061060e5750606097838310610506575b877fffd0c965d1c84e75d01ff4b889177bf4197fb24654129d8904804bb94af132476020896104326104f98b8f8c6104c8879260405196879161042c8684018096610942565b60405194859383850197518091895e840190838201908b8252519283915e010187815203601f1981018352826108e0565b519020604051908152a180f35b909192809850831161060a57641fffffffe09060051b160195039461052a86610902565b9561053860405197886108e0565b808752602087019060051b82019136831161060a57905b8282106105fa575050508380865160051b60405197638a1e34ed60e01b8952602060048a0152602082019060248a015e816044828a010152601f801991011660440187610b7c5afa156105ef576104f96020939284610432936104c87fffd0c965d1c84e75d01ff4b889177bf4197fb24654129d8904804bb94af1324798993d601f19810185833e601f1990820101604052999850509382959650610482565b5050503d90823e3d90fd5b813581526020918201910161054f565b8680fd5b61061981858461096f565b35906040519163969f8a8360e01b83526004830152604082602481610b7c5afa80156106d95789928a9161067f575b5061066e63ffffffff600194169161066184898861096f565b359015158315151461099d565b610678828861091a565b520161046f565b919250506040813d82116106d1575b8161069b604093836108e0565b810103126106cd57908161066e63ffffffff6106c460206106bd60019761097f565b9401610990565b92945050610648565b8880fd5b3d915061068e565b6040513d8b823e3d90fd5b90975067ffffffffffffffff81116107b2576040519761070e601f8301601f19166020018a6108e0565b818952368282011161060a57818792602092838c0137890101526060604051610736816108b0565b528480885160405199634cc2439f60e01b8b52602060048c0152602082019060248c015e816044828c010152601f801991011660440189610b7c5afa156107a9576104406104329596973d601f1981016020833e8101601f1901604081905281906107a0816108b0565b5297969561040d565b863d86823e3d90fd5b634e487b7160e01b86526041600452602486fd5b634e487b7160e01b87526011600452602487fd5b823b1561087b57638606c38360e01b84526020600485015260248401819052839160448301915f905b80821061084b5750505091815f81819503925af180156108405761082a575b8080806100fe565b6108379198505f906108e0565b5f966024610822565b6040513d5f823e3d90fd5b9193509183356001600160a01b038116919082900361087b57602081600193829352019401920185939291610803565b5f80fd5b9181601f8401121561087b5782359167ffffffffffffffff831161087b576020808501948460051b01011161087b57565b6020810190811067ffffffffffffffff8211176108cc57604052565b634e487b7160e01b5f52604160045260245ffd5b90601f8019910116810190811067ffffffffffffffff8211176108cc57604052565b67ffffffffffffffff81116108cc5760051b60200190565b805182101561092e5760209160051b010190565b634e487b7160e01b5f52603260045260245ffd5b80516020909101905f5b8181106109595750505090565b825184526020938401939092019160010161094c565b919081101561092e5760051b0190565b519063ffffffff8216820361087b57565b5190811515820361087b57565b156109a55750565b632b11708760e11b5f5260045260245ffdfea164736f6c6343000825000a",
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
