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
	ABI: "[{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"}],\"name\":\"InconsistentAnswer\",\"type\":\"error\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"digest\",\"type\":\"bytes32\"}],\"name\":\"QueriesAnswered\",\"type\":\"event\"},{\"inputs\":[{\"internalType\":\"contractLendAudits\",\"name\":\"lend\",\"type\":\"address\"},{\"internalType\":\"address[]\",\"name\":\"accounts\",\"type\":\"address[]\"},{\"internalType\":\"bytes\",\"name\":\"outpoints\",\"type\":\"bytes\"},{\"internalType\":\"uint32\",\"name\":\"singleOutpointCount\",\"type\":\"uint32\"},{\"internalType\":\"bytes32[]\",\"name\":\"txids\",\"type\":\"bytes32[]\"},{\"internalType\":\"uint32\",\"name\":\"singleTxidCount\",\"type\":\"uint32\"}],\"name\":\"runQueries\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"}]",
	ID:  "QueryProbe",
	Bin: "0x6080806040523460155761094b908161001a8239f35b5f80fdfe6080806040526004361015610012575f80fd5b5f5f3560e01c63db38a97914610026575f80fd5b346107b55760c07ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffc3601126107b55760043573ffffffffffffffffffffffffffffffffffffffff81168091036107b55760243567ffffffffffffffff81116107b5576100969036906004016107b9565b91909360443567ffffffffffffffff81116107b557366023820112156107b557806004013567ffffffffffffffff81116107b55736602482840101116107b55760643563ffffffff8116908181036107b55760843567ffffffffffffffff81116107b5576101089036906004016107b9565b95909660a4359a63ffffffff8c16998a8d036107b557806106ee575b5050505060248202828104602414831517156106da578381116106d657848101602401928185039263ffffffff811682036106c2576401fffffffe61016c9160011b16610855565b958a5b82811061054b5750505060609303610477575b505061018d916108a2565b9261019781610855565b92855b82811061033a5750606096838310610225575b867fffd0c965d1c84e75d01ff4b889177bf4197fb24654129d8904804bb94af13247602088816102186101e08e8c6108a2565b826040519384928180850197805191829101895e8401908282018b8152815193849201905e010187815203601f19810183528261081a565b519020604051908152a180f35b909192809750831161033657641fffffffe09060051b16019403936102498561083d565b94610257604051968761081a565b808652602086019060051b82019136831161033657905b828210610326575050508280601f19601f875160051b604051987f8a1e34ed000000000000000000000000000000000000000000000000000000008a52602060048b0152602082019060248b015e836044828b010152011660440186610b7c5afa1561031c579060206102186101e082947fffd0c965d1c84e75d01ff4b889177bf4197fb24654129d8904804bb94af132479697601f193d81810187843e82010160405297965093946101ad565b50503d90823e3d90fd5b813581526020918201910161026e565b8580fd5b83811015610463578060051b8083013590604051917f969f8a83000000000000000000000000000000000000000000000000000000008352806004840152604083602481610b7c5afa928315610458578a908b946103fd575b5063ffffffff1692831515901515036103d2575086518310156103be5786016020015260010161019a565b602489634e487b7160e01b81526032600452fd5b7f5622e10e000000000000000000000000000000000000000000000000000000008a52600452602489fd5b9350506040833d8211610450575b816104186040938361081a565b8101031261044c5782519263ffffffff8416840361044857602001519283151584036104485763ffffffff610393565b8a80fd5b8980fd5b3d915061040b565b6040513d8c823e3d90fd5b602487634e487b7160e01b81526032600452fd5b90915061048381610886565b91610491604051938461081a565b818352368282011161054757818892602092838601378301015260606040516104b9816107ea565b528580601f19601f8451604051957f4cc2439f000000000000000000000000000000000000000000000000000000008752602060048801526020820190602488015e8360448288010152011660440183610b7c5afa1561053f579061018d91601f193d8181016020843e82010160405280604051610536816107ea565b5290915f610182565b3d86823e3d90fd5b8780fd5b6024810282016044602482013591013560e01c604051610100810181811067ffffffffffffffff8211176106ad578f906040526020820190808252604083019181835260608401928284526080850183815260a086019184835260c087019385855260e088019586527f204ab92800000000000000000000000000000000000000000000000000000000885289600489015288602489015261010088604481610b7c5afa6101003d14161561069a57906040959493929151987fffffffffffffffffffffffffffffffffffffffffffffffffffffffff000000008b161789151502885114159860a01b905117915160601b9051851b1717915160801b905160a81b1717918d8760061b019260208401525191015260405261066f575060010161016f565b7f5622e10e000000000000000000000000000000000000000000000000000000008d5260045260248cfd5b5050505050508f3d906040513e3d604051fd5b5060248f634e487b7160e01b81526041600452fd5b60248b634e487b7160e01b81526011600452fd5b8880fd5b602489634e487b7160e01b81526011600452fd5b823b156107b5577f8606c3830000000000000000000000000000000000000000000000000000000084526020600485015260248401819052839160448301915f905b8082106107775750505091815f81819503925af1801561076c57610757575b808080610124565b6107649198505f9061081a565b5f965f61074f565b6040513d5f823e3d90fd5b91809450929092359073ffffffffffffffffffffffffffffffffffffffff82168092036107b557602081600193829352019401920185939291610730565b5f80fd5b9181601f840112156107b55782359167ffffffffffffffff83116107b5576020808501948460051b0101116107b557565b6020810190811067ffffffffffffffff82111761080657604052565b634e487b7160e01b5f52604160045260245ffd5b90601f601f19910116810190811067ffffffffffffffff82111761080657604052565b67ffffffffffffffff81116108065760051b60200190565b9061085f8261083d565b61086c604051918261081a565b828152601f1961087c829461083d565b0190602036910137565b67ffffffffffffffff811161080657601f01601f191660200190565b919082518151810180911161092a578060051b907f07ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff81160361092a576020806109036108ed84610886565b936108fb604051958661081a565b808552610886565b95601f1982850197013688378396815160051b92839201905e81845160051b94019201015e565b634e487b7160e01b5f52601160045260245ffdfea164736f6c6343000825000a",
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
