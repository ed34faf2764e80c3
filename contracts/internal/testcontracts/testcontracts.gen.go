// Code generated via abigen V2 - DO NOT EDIT.
// This file is a generated binding and any manual changes will be lost.

package testcontracts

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

// ExternalChainObservation is an auto generated low-level Go binding around an user-defined struct.
type ExternalChainObservation struct {
	OutputId  [32]byte
	BlockHash [32]byte
}

// ExternalChainOutpoint is an auto generated low-level Go binding around an user-defined struct.
type ExternalChainOutpoint struct {
	Txid [32]byte
	Vout uint32
}

// ExternalChainTransactionProof is an auto generated low-level Go binding around an user-defined struct.
type ExternalChainTransactionProof struct {
	Height           uint32
	TransactionIndex uint32
	Branch           [][32]byte
	CoinbasePreimage [32]byte
	CoinbaseBranch   [][32]byte
}

// ExternalTransactionInput is an auto generated low-level Go binding around an user-defined struct.
type ExternalTransactionInput struct {
	Txid     [32]byte
	Vout     uint32
	Script   []byte
	Sequence uint32
}

// ExternalTransactionOutput is an auto generated low-level Go binding around an user-defined struct.
type ExternalTransactionOutput struct {
	Value  uint64
	Script []byte
}

// ExternalTransactionTransaction is an auto generated low-level Go binding around an user-defined struct.
type ExternalTransactionTransaction struct {
	Version  uint32
	Inputs   []ExternalTransactionInput
	Outputs  []ExternalTransactionOutput
	LockTime uint32
}

// IExternalChainOutput is an auto generated low-level Go binding around an user-defined struct.
type IExternalChainOutput struct {
	OutputId      [32]byte
	Status        uint8
	Value         uint64
	ScriptHash    [32]byte
	Height        uint32
	Confirmations uint32
	Coinbase      bool
	SpentHeight   uint32
}

// IExternalChainPin is an auto generated low-level Go binding around an user-defined struct.
type IExternalChainPin struct {
	Height     uint32
	BlockHash  [32]byte
	Work       *big.Int
	MovedAt    uint64
	ReorgCount uint64
}

// IExternalChainReorg is an auto generated low-level Go binding around an user-defined struct.
type IExternalChainReorg struct {
	LocalHeight  uint64
	OldPinHash   [32]byte
	OldPinHeight uint32
	NewPinHash   [32]byte
	NewPinHeight uint32
	ForkHash     [32]byte
	ForkHeight   uint32
	Depth        uint32
	Deep         bool
}

// LibraryHarnessMetaData contains all meta data concerning the LibraryHarness contract.
var LibraryHarnessMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[],\"name\":\"AmbiguousTransactionLength\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"index\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"count\",\"type\":\"uint256\"}],\"name\":\"BatchIndexOutOfRange\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"count\",\"type\":\"uint256\"}],\"name\":\"BatchTooLargeForMask\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"InvalidMerkleProof\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"offset\",\"type\":\"uint256\"}],\"name\":\"MalformedTransaction\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"enumIExternalChain.Status\",\"name\":\"status\",\"type\":\"uint8\"}],\"name\":\"OutputNotObservable\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"outputIds\",\"type\":\"bytes32[]\"},{\"internalType\":\"uint32\",\"name\":\"readCount\",\"type\":\"uint32\"}],\"name\":\"checkUnspent\",\"outputs\":[{\"internalType\":\"bool[]\",\"name\":\"answers\",\"type\":\"bool[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"data\",\"type\":\"bytes\"}],\"name\":\"decodeTransaction\",\"outputs\":[{\"components\":[{\"internalType\":\"uint32\",\"name\":\"version\",\"type\":\"uint32\"},{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"bytes\",\"name\":\"script\",\"type\":\"bytes\"},{\"internalType\":\"uint32\",\"name\":\"sequence\",\"type\":\"uint32\"}],\"internalType\":\"structExternalTransaction.Input[]\",\"name\":\"inputs\",\"type\":\"tuple[]\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"bytes\",\"name\":\"script\",\"type\":\"bytes\"}],\"internalType\":\"structExternalTransaction.Output[]\",\"name\":\"outputs\",\"type\":\"tuple[]\"},{\"internalType\":\"uint32\",\"name\":\"lockTime\",\"type\":\"uint32\"}],\"internalType\":\"structExternalTransaction.Transaction\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"pure\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"txids\",\"type\":\"bytes32[]\"}],\"name\":\"getConfirmations\",\"outputs\":[{\"internalType\":\"uint256[]\",\"name\":\"\",\"type\":\"uint256[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"}],\"internalType\":\"structExternalChain.Outpoint[]\",\"name\":\"keys\",\"type\":\"tuple[]\"}],\"name\":\"getOutputs\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"enumIExternalChain.Status\",\"name\":\"status\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"scriptHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"confirmations\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"coinbase\",\"type\":\"bool\"},{\"internalType\":\"uint32\",\"name\":\"spentHeight\",\"type\":\"uint32\"}],\"internalType\":\"structIExternalChain.Output[]\",\"name\":\"\",\"type\":\"tuple[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"outputIds\",\"type\":\"bytes32[]\"}],\"name\":\"getOutputsById\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"enumIExternalChain.Status\",\"name\":\"status\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"scriptHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"confirmations\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"coinbase\",\"type\":\"bool\"},{\"internalType\":\"uint32\",\"name\":\"spentHeight\",\"type\":\"uint32\"}],\"internalType\":\"structIExternalChain.Output[]\",\"name\":\"\",\"type\":\"tuple[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"blockHash\",\"type\":\"bytes32\"}],\"internalType\":\"structExternalChain.Observation\",\"name\":\"seen\",\"type\":\"tuple\"}],\"name\":\"getSpendState\",\"outputs\":[{\"internalType\":\"enumExternalChain.SpendState\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"}],\"name\":\"observeOutput\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"blockHash\",\"type\":\"bytes32\"}],\"internalType\":\"structExternalChain.Observation\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"outputIds\",\"type\":\"bytes32[]\"},{\"internalType\":\"uint256\",\"name\":\"minConfirmations\",\"type\":\"uint256\"}],\"name\":\"storeAndSumSpendable\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"mask\",\"type\":\"uint256\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"outpoints\",\"type\":\"bytes\"},{\"internalType\":\"uint32\",\"name\":\"minConfirmations\",\"type\":\"uint32\"}],\"name\":\"sumSpendable\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"mask\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"transaction\",\"type\":\"bytes\"},{\"components\":[{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"transactionIndex\",\"type\":\"uint32\"},{\"internalType\":\"bytes32[]\",\"name\":\"branch\",\"type\":\"bytes32[]\"},{\"internalType\":\"bytes32\",\"name\":\"coinbasePreimage\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32[]\",\"name\":\"coinbaseBranch\",\"type\":\"bytes32[]\"}],\"internalType\":\"structExternalChain.TransactionProof\",\"name\":\"proof\",\"type\":\"tuple\"}],\"name\":\"verifyTransaction\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"confirmations\",\"type\":\"uint32\"}],\"stateMutability\":\"view\",\"type\":\"function\"}]",
	ID:  "LibraryHarness",
	Bin: "0x60808060405234601557612273908161001a8239f35b5f80fdfe60806040526004361015610011575f80fd5b5f3560e01c8063258964461461101a5780632946be3d14610fd55780635e02f83914610ef0578063654f917b14610db95780636c8e511914610d5f578063c72f2aeb14610b8e578063d4500402146109c2578063e4211a5014610288578063f207329d1461021c5763f8f16c3614610087575f80fd5b346102185760406003193601126102185760043567ffffffffffffffff8111610218576100b8903690600401611786565b60ff811691602435915f5b8481106101e0575050506040517f74adb5e00000000000000000000000000000000000000000000000000000000081523060048201525f602482015282604482015281606482015260405f608483610b7c5afa60403d1416156101d857505f5190602051926060604051610136816118cd565b52601f1961015c610146836119bb565b926101546040519485611922565b8084526119bb565b01366020830137805160051b81015f825b8281106101c6575050509061018461018992611e2a565b611fa9565b90821490816101bc575b50156101a85760409182519182526020820152f35b634e487b7160e01b5f52600160045260245ffd5b905082145f610193565b6020600191019180548352019061016d565b3d5f823e3d90fd5b8181101561020457610100811015610204578060019160051b8401358155016100c3565b634e487b7160e01b5f52603260045260245ffd5b5f80fd5b346102185760406003193601126102185760043567ffffffffffffffff81116102185761027c61026f63ffffffff61027461025d6040953690600401611733565b939061026761185d565b943691611985565b611f23565b911690611fa9565b82519182526020820152f35b346102185760406003193601126102185760043567ffffffffffffffff8111610218576102b9903690600401611733565b6024359167ffffffffffffffff83116102185760a06003198436030112610218576102e5913691611985565b90604051916102f3836118e9565b6102ff82600401611870565b835261030d60248301611870565b9060208401918252604483013567ffffffffffffffff8111610218576103399060043691860101611b11565b926040850193845260608501906064810135825260848101359067ffffffffffffffff82116102185760046103719236920101611b11565b9060808601918252604083511461099a5763ffffffff865116604051907f1900987300000000000000000000000000000000000000000000000000000000825260048201525f81602481610b7c5afa90811561068f576103de916044915f91610976575b50015193612207565b945180518351511494856108c5575b5050836106c2575b5050501561069a576105679077ffffffffffffffff0000000000000000ffffffffffffffff8160081c9160081b917cff000000ff000000ff000000ff000000ff000000ff000000ff000000ff7dff000000ff000000ff000000ff000000ff000000ff000000ff000000ff007fff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff0085167eff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff84161760101c941691161760101b9179ffff000000000000ffff000000000000ffff000000000000ffff7bffffffff00000000ffffffff00000000ffffffff00000000ffffffff847dffff0000ffff0000ffff0000ffff0000ffff0000ffff0000ffff0000ffff84161760201c941691161760201b7bffffffff00000000ffffffff00000000ffffffff00000000ffffffff82821673ffffffff000000000000000000000000ffffffff85161760401b93161760401c16178060801b9060801c1790565b906040517fc8c4b43d00000000000000000000000000000000000000000000000000000000815260a081600481610b7c5afa90811561068f575f91610609575b5063ffffffff80915116915116900363ffffffff81116105f55763ffffffff60019116019063ffffffff82116105f5576040805191825263ffffffff909216602082015290819081015b0390f35b634e487b7160e01b5f52601160045260245ffd5b905060a0813d60a011610687575b8161062460a09383611922565b810103126102185763ffffffff809161067b608060405192610645846118e9565b61064e81611a4c565b8452602081015160208501526040810151604085015261067060608201611a37565b606085015201611a37565b608082015291506105a7565b3d9150610617565b6040513d5f823e3d90fd5b7fb05e92fa000000000000000000000000000000000000000000000000000000005f5260045ffd5b60209193505f9095929495516040518381019182528381526106e5604082611922565b604051918291518091835e8101838152039060025afa1561068f575f51915191935f945b83518610156108b6576108ae60019161088c6107258988611afd565b5177ffffffffffffffff0000000000000000ffffffffffffffff8160081c9160081b917cff000000ff000000ff000000ff000000ff000000ff000000ff000000ff7dff000000ff000000ff000000ff000000ff000000ff000000ff000000ff007fff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff0085167eff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff84161760101c941691161760101b9179ffff000000000000ffff000000000000ffff000000000000ffff7bffffffff00000000ffffffff00000000ffffffff00000000ffffffff847dffff0000ffff0000ffff0000ffff0000ffff0000ffff0000ffff0000ffff84161760201c941691161760201b7bffffffff00000000ffffffff00000000ffffffff00000000ffffffff82821673ffffffff000000000000000000000000ffffffff85161760401b93161760401c16178060801b9060801c1790565b6040519160208301526040820152604081526108a9606082611922565b612207565b950194610709565b919450929150148380806103f5565b63ffffffff91949550969295919651169581948785511c61069a575f955b8551871015610962576108f96107258888611afd565b9089881c60011661093157610928906001926040519160208301526040820152604081526108a9606082611922565b965b01956108e3565b81811461069a5760019161095c916040519160208301526040820152604081526108a9606082611922565b9661092a565b9195509350839195929650149286806103ed565b61099291503d805f833e61098a8183611922565b810190611eb8565b9050896103d5565b7f647ecfd9000000000000000000000000000000000000000000000000000000005f5260045ffd5b346102185760406003193601126102185760043567ffffffffffffffff8111610218576109f6610a08913690600401611786565b9190610a0061185d565b9236916119d3565b90610a11611b62565b508151905f80601f19601f8560051b604051977f1d9526c8000000000000000000000000000000000000000000000000000000008952602060048a0152602082019060248a015e836044828a010152011660440185610b7c5afa15610b855763ffffffff90601f193d8181016020873e85010160405260405192610a9484611881565b8352602083019384521691610aa8836119bb565b92610ab66040519485611922565b808452610ac2816119bb565b92601f196020860194013685375f5b828110610b1e578486604051918291602083019060208452518091526040830191905f5b818110610b03575050500390f35b82511515845285945060209384019390920191600101610af5565b815180821015610b56575060019081610b3c86518360081c90611afd565b5160ff83161c161515610b4f8289611afd565b5201610ad1565b907fc0276d19000000000000000000000000000000000000000000000000000000005f5260045260245260445ffd5b823d5f823e3d90fd5b3461021857604060031936011261021857610bfd610100610bad61185d565b610bb5611a1f565b506040517f204ab928000000000000000000000000000000000000000000000000000000008152600480359082015263ffffffff909116602482015291829081906044820190565b0381610b7c5afa90811561068f575f91610d30575b50610c1b611a1f565b506020810180516004811015610d0657600114908115610d1a575b51906004821015610d065715610cdb575063ffffffff60808201511690604051917f1900987300000000000000000000000000000000000000000000000000000000835260048301525f82602481610b7c5afa90811561068f576040925f92610cbe575b50519060208351610caa81611881565b838152019081528251918252516020820152f35b610cd39192503d805f833e61098a8183611922565b509083610c9a565b7f5e752479000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b634e487b7160e01b5f52602160045260245ffd5b809150516004811015610d065760021490610c36565b610d5291506101003d8111610d58575b610d4a8183611922565b810190611a6a565b81610c12565b503d610d40565b346102185760206003193601126102185760043567ffffffffffffffff811161021857610dad610da8610da3610d9c6105f1943690600401611786565b36916119d3565b611e2a565b611ccf565b604051918291826117b7565b346102185760206003193601126102185760043567ffffffffffffffff811161021857366023820112156102185780600401359067ffffffffffffffff82116102185760248260061b82010136811161021857610e15836119bb565b92610e236040519485611922565b83526024602084019201915b818310610eb857836060604051610e45816118cd565b5280516024810290808204602414901517156105f557610e6490611c9e565b905f5b8151811015610ea95780610e7d60019284611afd565b5151602063ffffffff81610e918588611afd565b51015116602484028701906024820152015201610e67565b6105f1610dad610da885611f23565b6040833603126102185760206040918251610ed281611881565b85358152610ee1838701611870565b83820152815201920191610e2f565b346102185760206003193601126102185760043567ffffffffffffffff811161021857610d9c610f24913690600401611786565b5f80601f19601f845160051b604051957f8a1e34ed000000000000000000000000000000000000000000000000000000008752602060048801526020820190602488015e8360448288010152011660440183610b7c5afa156101d857601f193d8181016020843e8201016040526040518091602082016020835281518091526020604084019201905f5b818110610fbc575050500390f35b8251845285945060209384019390920191600101610fae565b3461021857604060031936011261021857611007604051610ff581611881565b60043581526024356020820152611b7b565b6040516003821015610d06576020918152f35b346102185760206003193601126102185760043567ffffffffffffffff81116102185761104e61105e913690600401611733565b611056611945565b503691611985565b611066611945565b9060405161107381611881565b81815260208101925f845263ffffffff6111fd61109761109285612160565b612066565b77ffffffffffffffff0000000000000000ffffffffffffffff8160081c9160081b917cff000000ff000000ff000000ff000000ff000000ff000000ff000000ff7dff000000ff000000ff000000ff000000ff000000ff000000ff000000ff007fff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff0085167eff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff84161760101c941691161760101b9179ffff000000000000ffff000000000000ffff000000000000ffff7bffffffff00000000ffffffff00000000ffffffff00000000ffffffff847dffff0000ffff0000ffff0000ffff0000ffff0000ffff0000ffff0000ffff84161760201c941691161760201b7bffffffff00000000ffffffff00000000ffffffff00000000ffffffff82821673ffffffff000000000000000000000000ffffffff85161760401b93161760401c16178060801b9060801c1790565b16815261120f611097611092846121ba565b9060fd8210156116b9575b60298202828104602914831517156105f5576112489061123e855151885190612088565b1015865190611b2f565b601f1961126d611257846119bb565b936112656040519586611922565b8085526119bb565b015f5b81811061168957505061128f6020820192808452511515865190611b2f565b5f5b8251805182101561136257816112a691611afd565b519086519160208301928381116105f557611097816112d261130f93876001988e528b51511015611b2f565b885160208c51825190818082109118021892838082109118028318806113006112fb8287612088565b611c9e565b9403920101602083015e612066565b815263ffffffff61132561109761109289612160565b16602082015261133d61133787612095565b876121e1565b6040820152606063ffffffff6113586110976110928a612160565b1691015201611291565b8483888887611376611097611092876121ba565b9360fd85101561160f575b60098502858104600914861517156105f5576113af906113a5885151875190612088565b1015855190611b2f565b601f196113d46113be876119bb565b966113cc6040519889611922565b8088526119bb565b015f5b8181106115f8575050604081019485525f5b8551805182101561147b57816113fe91611afd565b5190855191600883018084116105f55761145b61109785611432600197858f67ffffffffffffffff978f5251511015611b2f565b8c5160208c51825190818082109118021892838082109118028318806113006112fb8287612088565b168152602061147261146c8b612095565b8b6121e1565b910152016113e9565b5050846114aa859463ffffffff6114976110976110928c612160565b1695606085019687525190518114611b2f565b604051926020845263ffffffff60a085019351166020850152519160806040850152825180915260c0840190602060c08260051b8701019401915f905b82821061157c57505050505190601f19838203016060840152815180825260208201916020808360051b8301019401925f915b83831061153457875163ffffffff16608088015286860387f35b909192939460208061156d83601f1986600196030187526040838b5167ffffffffffffffff815116845201519181858201520190611761565b9701930193019193929061151a565b90919294602080827fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff408a600195030185528851908151815263ffffffff838301511683820152606063ffffffff816115e36040860151608060408701526080860190611761565b940151169101529701920192019092916114e7565b602090611603611b62565b82828a010152016113d7565b9360fc1981019081116105f5576002901b9361163161109761109287896121e1565b9460028103611651575061164c60fd5b855190871015611b2f565b611381565b7f3fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff811681036105f557600161164c9160021b1b611641565b602090604051611698816118b1565b5f81525f83820152606060408201525f606082015282828701015201611270565b9060fc1981019081116105f5576002901b906116db61109761109284866121e1565b91600281036116fb57506116f660fd5b865190841015611b2f565b61121a565b7f3fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff811681036105f55760016116f69160021b1b6116eb565b9181601f840112156102185782359167ffffffffffffffff8311610218576020838186019501011161021857565b90601f19601f602080948051918291828752018686015e5f8582860101520116010190565b9181601f840112156102185782359167ffffffffffffffff8311610218576020808501948460051b01011161021857565b60206040818301928281528451809452019201905f5b8181106117da5750505090565b90919283518051825260208101516004811015610d06578263ffffffff60e06020946101009486600198015267ffffffffffffffff6040820151166040850152606081015160608501528260808201511660808501528260a08201511660a085015260c0810151151560c085015201511660e082015201940191019190916117cd565b6024359063ffffffff8216820361021857565b359063ffffffff8216820361021857565b6040810190811067ffffffffffffffff82111761189d57604052565b634e487b7160e01b5f52604160045260245ffd5b6080810190811067ffffffffffffffff82111761189d57604052565b6020810190811067ffffffffffffffff82111761189d57604052565b60a0810190811067ffffffffffffffff82111761189d57604052565b610100810190811067ffffffffffffffff82111761189d57604052565b90601f601f19910116810190811067ffffffffffffffff82111761189d57604052565b60405190611952826118b1565b5f6060838281528160208201528160408201520152565b67ffffffffffffffff811161189d57601f01601f191660200190565b92919261199182611969565b9161199f6040519384611922565b829481845281830111610218578281602093845f960137010152565b67ffffffffffffffff811161189d5760051b60200190565b9291906119df816119bb565b936119ed6040519586611922565b602085838152019160051b810192831161021857905b828210611a0f57505050565b8135815260209182019101611a03565b60405190611a2c82611881565b5f6020838281520152565b519067ffffffffffffffff8216820361021857565b519063ffffffff8216820361021857565b5190811515820361021857565b90816101009103126102185760405190611a8382611905565b805182526020810151600481101561021857611af59160e0916020850152611aad60408201611a37565b604085015260608101516060850152611ac860808201611a4c565b6080850152611ad960a08201611a4c565b60a0850152611aea60c08201611a5d565b60c085015201611a4c565b60e082015290565b80518210156102045760209160051b010190565b9080601f8301121561021857816020611b2c933591016119d3565b90565b15611b375750565b7f92feefe4000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b60405190611b6f82611881565b60606020835f81520152565b8051604051907ff0efc398000000000000000000000000000000000000000000000000000000008252600482015261010081602481610b7c5afa801561068f576020915f91611c7f575b5001516004811015610d065760018114611c7957600214611c735760200151604051907f52f0eb970000000000000000000000000000000000000000000000000000000082526004820152602081602481610b7c5afa90811561068f575f91611c39575b5015611c3457600190565b600290565b90506020813d602011611c6b575b81611c5460209383611922565b8101031261021857611c6590611a5d565b5f611c29565b3d9150611c47565b50600190565b50505f90565b611c9891506101003d8111610d5857610d4a8183611922565b5f611bc5565b90611ca882611969565b611cb56040519182611922565b828152601f19611cc58294611969565b0190602036910137565b9081515160011c601f19611ce5610146836119bb565b015f5b818110611de3575050805f5b8251811015611ddd578451908060011b917f7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff821682036105f55782611d3891611afd565b519160ff8360a01c16906004821015610d0657875193600182018092116105f557611d6a63ffffffff92600196611afd565b5160405193611d7885611905565b5f8552602085015267ffffffffffffffff821660408501526060840152818160401c166080840152818160601c1660a0840152848160a81c16151560c084015260801c1660e0820152611dcb8286611afd565b52611dd68185611afd565b5001611cf4565b50925050565b602090604051611df281611905565b5f81525f838201525f60408201525f60608201525f60808201525f60a08201525f60c08201525f60e082015282828601015201611ce8565b6060604051611e38816118cd565b525f80601f19601f845160051b604051957f4178e3bb000000000000000000000000000000000000000000000000000000008752602060048801526020820190602488015e8360448288010152011660440183610b7c5afa156101d857601f193d8181016020843e82010160405260405190611eb3826118cd565b815290565b91906040838203126102185782519260208101519067ffffffffffffffff8211610218570181601f8201121561021857805190611ef482611969565b92611f026040519485611922565b8284526020838301011161021857815f9260208093018386015e8301015290565b6060604051611f31816118cd565b525f80601f19601f8451604051957f4cc2439f000000000000000000000000000000000000000000000000000000008752602060048801526020820190602488015e8360448288010152011660440183610b7c5afa156101d857601f193d8181016020843e82010160405260405190611eb3826118cd565b90915f925f92610200815151116120365751906020825160051b8301019060208301925b828410611fda5750505050565b90919295865163ffffffff8160601c16606485821091108260a81c16600183600b1a18171761201c5767ffffffffffffffff1601956040905b01929190611fcd565b5095946040906001601f198489030160061c1b1795612013565b515160011c7fbb27a8e9000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b60208151910151906020811061207a575090565b5f199060200360031b1b1690565b919082039182116105f557565b906120a5611097611092846121ba565b9160fd8310156120e3575b8290811582800460011417156105f5576120e1916120d76020835151930192835190612088565b1015905190611b2f565b565b9160fc1981019081116105f5576002901b9161210561109761109285846121e1565b9260028103612128575061212360fd5b602083015190851015611b2f565b6120b0565b7f3fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff811681036105f55760016121239160021b1b612115565b6020810180519160048301908184116105f557612187848360209486528351511015611b2f565b519151825190818082109118021892838082109118028318806121ad6112fb8287612088565b9403920101602083015e90565b6020810180519160018301908184116105f557612187848360209486528351511015611b2f565b60208101908151928301908184116105f557612187848360209486528351511015611b2f565b5f60208092604051918183925191829101835e8101838152039060025afa1561068f5760205f8051604051838101918252838152612246604082611922565b604051918291518091835e8101838152039060025afa1561068f575f519056fea164736f6c6343000825000a",
}

// LibraryHarness is an auto generated Go binding around an Ethereum contract.
type LibraryHarness struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *LibraryHarness) GetABI() abi.ABI {
	return c.abi
}

// NewLibraryHarness creates a new instance of LibraryHarness.
func NewLibraryHarness() *LibraryHarness {
	parsed, err := LibraryHarnessMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &LibraryHarness{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *LibraryHarness) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackCheckUnspent is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd4500402.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function checkUnspent(bytes32[] outputIds, uint32 readCount) view returns(bool[] answers)
func (libraryHarness *LibraryHarness) PackCheckUnspent(outputIds [][32]byte, readCount uint32) []byte {
	enc, err := libraryHarness.abi.Pack("checkUnspent", outputIds, readCount)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackCheckUnspent is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd4500402.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function checkUnspent(bytes32[] outputIds, uint32 readCount) view returns(bool[] answers)
func (libraryHarness *LibraryHarness) TryPackCheckUnspent(outputIds [][32]byte, readCount uint32) ([]byte, error) {
	return libraryHarness.abi.Pack("checkUnspent", outputIds, readCount)
}

// UnpackCheckUnspent is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xd4500402.
//
// Solidity: function checkUnspent(bytes32[] outputIds, uint32 readCount) view returns(bool[] answers)
func (libraryHarness *LibraryHarness) UnpackCheckUnspent(data []byte) ([]bool, error) {
	out, err := libraryHarness.abi.Unpack("checkUnspent", data)
	if err != nil {
		return *new([]bool), err
	}
	out0 := *abi.ConvertType(out[0], new([]bool)).(*[]bool)
	return out0, nil
}

// PackDecodeTransaction is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x25896446.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function decodeTransaction(bytes data) pure returns((uint32,(bytes32,uint32,bytes,uint32)[],(uint64,bytes)[],uint32))
func (libraryHarness *LibraryHarness) PackDecodeTransaction(data []byte) []byte {
	enc, err := libraryHarness.abi.Pack("decodeTransaction", data)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDecodeTransaction is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x25896446.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function decodeTransaction(bytes data) pure returns((uint32,(bytes32,uint32,bytes,uint32)[],(uint64,bytes)[],uint32))
func (libraryHarness *LibraryHarness) TryPackDecodeTransaction(data []byte) ([]byte, error) {
	return libraryHarness.abi.Pack("decodeTransaction", data)
}

// UnpackDecodeTransaction is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x25896446.
//
// Solidity: function decodeTransaction(bytes data) pure returns((uint32,(bytes32,uint32,bytes,uint32)[],(uint64,bytes)[],uint32))
func (libraryHarness *LibraryHarness) UnpackDecodeTransaction(data []byte) (ExternalTransactionTransaction, error) {
	out, err := libraryHarness.abi.Unpack("decodeTransaction", data)
	if err != nil {
		return *new(ExternalTransactionTransaction), err
	}
	out0 := *abi.ConvertType(out[0], new(ExternalTransactionTransaction)).(*ExternalTransactionTransaction)
	return out0, nil
}

// PackGetConfirmations is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5e02f839.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getConfirmations(bytes32[] txids) view returns(uint256[])
func (libraryHarness *LibraryHarness) PackGetConfirmations(txids [][32]byte) []byte {
	enc, err := libraryHarness.abi.Pack("getConfirmations", txids)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetConfirmations is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5e02f839.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getConfirmations(bytes32[] txids) view returns(uint256[])
func (libraryHarness *LibraryHarness) TryPackGetConfirmations(txids [][32]byte) ([]byte, error) {
	return libraryHarness.abi.Pack("getConfirmations", txids)
}

// UnpackGetConfirmations is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x5e02f839.
//
// Solidity: function getConfirmations(bytes32[] txids) view returns(uint256[])
func (libraryHarness *LibraryHarness) UnpackGetConfirmations(data []byte) ([]*big.Int, error) {
	out, err := libraryHarness.abi.Unpack("getConfirmations", data)
	if err != nil {
		return *new([]*big.Int), err
	}
	out0 := *abi.ConvertType(out[0], new([]*big.Int)).(*[]*big.Int)
	return out0, nil
}

// PackGetOutputs is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x654f917b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getOutputs((bytes32,uint32)[] keys) view returns((bytes32,uint8,uint64,bytes32,uint32,uint32,bool,uint32)[])
func (libraryHarness *LibraryHarness) PackGetOutputs(keys []ExternalChainOutpoint) []byte {
	enc, err := libraryHarness.abi.Pack("getOutputs", keys)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetOutputs is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x654f917b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getOutputs((bytes32,uint32)[] keys) view returns((bytes32,uint8,uint64,bytes32,uint32,uint32,bool,uint32)[])
func (libraryHarness *LibraryHarness) TryPackGetOutputs(keys []ExternalChainOutpoint) ([]byte, error) {
	return libraryHarness.abi.Pack("getOutputs", keys)
}

// UnpackGetOutputs is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x654f917b.
//
// Solidity: function getOutputs((bytes32,uint32)[] keys) view returns((bytes32,uint8,uint64,bytes32,uint32,uint32,bool,uint32)[])
func (libraryHarness *LibraryHarness) UnpackGetOutputs(data []byte) ([]IExternalChainOutput, error) {
	out, err := libraryHarness.abi.Unpack("getOutputs", data)
	if err != nil {
		return *new([]IExternalChainOutput), err
	}
	out0 := *abi.ConvertType(out[0], new([]IExternalChainOutput)).(*[]IExternalChainOutput)
	return out0, nil
}

// PackGetOutputsById is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6c8e5119.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getOutputsById(bytes32[] outputIds) view returns((bytes32,uint8,uint64,bytes32,uint32,uint32,bool,uint32)[])
func (libraryHarness *LibraryHarness) PackGetOutputsById(outputIds [][32]byte) []byte {
	enc, err := libraryHarness.abi.Pack("getOutputsById", outputIds)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetOutputsById is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6c8e5119.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getOutputsById(bytes32[] outputIds) view returns((bytes32,uint8,uint64,bytes32,uint32,uint32,bool,uint32)[])
func (libraryHarness *LibraryHarness) TryPackGetOutputsById(outputIds [][32]byte) ([]byte, error) {
	return libraryHarness.abi.Pack("getOutputsById", outputIds)
}

// UnpackGetOutputsById is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x6c8e5119.
//
// Solidity: function getOutputsById(bytes32[] outputIds) view returns((bytes32,uint8,uint64,bytes32,uint32,uint32,bool,uint32)[])
func (libraryHarness *LibraryHarness) UnpackGetOutputsById(data []byte) ([]IExternalChainOutput, error) {
	out, err := libraryHarness.abi.Unpack("getOutputsById", data)
	if err != nil {
		return *new([]IExternalChainOutput), err
	}
	out0 := *abi.ConvertType(out[0], new([]IExternalChainOutput)).(*[]IExternalChainOutput)
	return out0, nil
}

// PackGetSpendState is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x2946be3d.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getSpendState((bytes32,bytes32) seen) view returns(uint8)
func (libraryHarness *LibraryHarness) PackGetSpendState(seen ExternalChainObservation) []byte {
	enc, err := libraryHarness.abi.Pack("getSpendState", seen)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetSpendState is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x2946be3d.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getSpendState((bytes32,bytes32) seen) view returns(uint8)
func (libraryHarness *LibraryHarness) TryPackGetSpendState(seen ExternalChainObservation) ([]byte, error) {
	return libraryHarness.abi.Pack("getSpendState", seen)
}

// UnpackGetSpendState is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x2946be3d.
//
// Solidity: function getSpendState((bytes32,bytes32) seen) view returns(uint8)
func (libraryHarness *LibraryHarness) UnpackGetSpendState(data []byte) (uint8, error) {
	out, err := libraryHarness.abi.Unpack("getSpendState", data)
	if err != nil {
		return *new(uint8), err
	}
	out0 := *abi.ConvertType(out[0], new(uint8)).(*uint8)
	return out0, nil
}

// PackObserveOutput is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc72f2aeb.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function observeOutput(bytes32 txid, uint32 vout) view returns((bytes32,bytes32))
func (libraryHarness *LibraryHarness) PackObserveOutput(txid [32]byte, vout uint32) []byte {
	enc, err := libraryHarness.abi.Pack("observeOutput", txid, vout)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackObserveOutput is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc72f2aeb.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function observeOutput(bytes32 txid, uint32 vout) view returns((bytes32,bytes32))
func (libraryHarness *LibraryHarness) TryPackObserveOutput(txid [32]byte, vout uint32) ([]byte, error) {
	return libraryHarness.abi.Pack("observeOutput", txid, vout)
}

// UnpackObserveOutput is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xc72f2aeb.
//
// Solidity: function observeOutput(bytes32 txid, uint32 vout) view returns((bytes32,bytes32))
func (libraryHarness *LibraryHarness) UnpackObserveOutput(data []byte) (ExternalChainObservation, error) {
	out, err := libraryHarness.abi.Unpack("observeOutput", data)
	if err != nil {
		return *new(ExternalChainObservation), err
	}
	out0 := *abi.ConvertType(out[0], new(ExternalChainObservation)).(*ExternalChainObservation)
	return out0, nil
}

// PackStoreAndSumSpendable is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf8f16c36.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function storeAndSumSpendable(bytes32[] outputIds, uint256 minConfirmations) returns(uint256 value, uint256 mask)
func (libraryHarness *LibraryHarness) PackStoreAndSumSpendable(outputIds [][32]byte, minConfirmations *big.Int) []byte {
	enc, err := libraryHarness.abi.Pack("storeAndSumSpendable", outputIds, minConfirmations)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackStoreAndSumSpendable is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf8f16c36.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function storeAndSumSpendable(bytes32[] outputIds, uint256 minConfirmations) returns(uint256 value, uint256 mask)
func (libraryHarness *LibraryHarness) TryPackStoreAndSumSpendable(outputIds [][32]byte, minConfirmations *big.Int) ([]byte, error) {
	return libraryHarness.abi.Pack("storeAndSumSpendable", outputIds, minConfirmations)
}

// StoreAndSumSpendableOutput serves as a container for the return parameters of contract
// method StoreAndSumSpendable.
type StoreAndSumSpendableOutput struct {
	Value *big.Int
	Mask  *big.Int
}

// UnpackStoreAndSumSpendable is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xf8f16c36.
//
// Solidity: function storeAndSumSpendable(bytes32[] outputIds, uint256 minConfirmations) returns(uint256 value, uint256 mask)
func (libraryHarness *LibraryHarness) UnpackStoreAndSumSpendable(data []byte) (StoreAndSumSpendableOutput, error) {
	out, err := libraryHarness.abi.Unpack("storeAndSumSpendable", data)
	outstruct := new(StoreAndSumSpendableOutput)
	if err != nil {
		return *outstruct, err
	}
	outstruct.Value = abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	outstruct.Mask = abi.ConvertType(out[1], new(big.Int)).(*big.Int)
	return *outstruct, nil
}

// PackSumSpendable is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf207329d.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function sumSpendable(bytes outpoints, uint32 minConfirmations) view returns(uint256 value, uint256 mask)
func (libraryHarness *LibraryHarness) PackSumSpendable(outpoints []byte, minConfirmations uint32) []byte {
	enc, err := libraryHarness.abi.Pack("sumSpendable", outpoints, minConfirmations)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSumSpendable is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf207329d.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function sumSpendable(bytes outpoints, uint32 minConfirmations) view returns(uint256 value, uint256 mask)
func (libraryHarness *LibraryHarness) TryPackSumSpendable(outpoints []byte, minConfirmations uint32) ([]byte, error) {
	return libraryHarness.abi.Pack("sumSpendable", outpoints, minConfirmations)
}

// SumSpendableOutput serves as a container for the return parameters of contract
// method SumSpendable.
type SumSpendableOutput struct {
	Value *big.Int
	Mask  *big.Int
}

// UnpackSumSpendable is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xf207329d.
//
// Solidity: function sumSpendable(bytes outpoints, uint32 minConfirmations) view returns(uint256 value, uint256 mask)
func (libraryHarness *LibraryHarness) UnpackSumSpendable(data []byte) (SumSpendableOutput, error) {
	out, err := libraryHarness.abi.Unpack("sumSpendable", data)
	outstruct := new(SumSpendableOutput)
	if err != nil {
		return *outstruct, err
	}
	outstruct.Value = abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	outstruct.Mask = abi.ConvertType(out[1], new(big.Int)).(*big.Int)
	return *outstruct, nil
}

// PackVerifyTransaction is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe4211a50.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function verifyTransaction(bytes transaction, (uint32,uint32,bytes32[],bytes32,bytes32[]) proof) view returns(bytes32 txid, uint32 confirmations)
func (libraryHarness *LibraryHarness) PackVerifyTransaction(transaction []byte, proof ExternalChainTransactionProof) []byte {
	enc, err := libraryHarness.abi.Pack("verifyTransaction", transaction, proof)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackVerifyTransaction is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe4211a50.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function verifyTransaction(bytes transaction, (uint32,uint32,bytes32[],bytes32,bytes32[]) proof) view returns(bytes32 txid, uint32 confirmations)
func (libraryHarness *LibraryHarness) TryPackVerifyTransaction(transaction []byte, proof ExternalChainTransactionProof) ([]byte, error) {
	return libraryHarness.abi.Pack("verifyTransaction", transaction, proof)
}

// VerifyTransactionOutput serves as a container for the return parameters of contract
// method VerifyTransaction.
type VerifyTransactionOutput struct {
	Txid          [32]byte
	Confirmations uint32
}

// UnpackVerifyTransaction is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xe4211a50.
//
// Solidity: function verifyTransaction(bytes transaction, (uint32,uint32,bytes32[],bytes32,bytes32[]) proof) view returns(bytes32 txid, uint32 confirmations)
func (libraryHarness *LibraryHarness) UnpackVerifyTransaction(data []byte) (VerifyTransactionOutput, error) {
	out, err := libraryHarness.abi.Unpack("verifyTransaction", data)
	outstruct := new(VerifyTransactionOutput)
	if err != nil {
		return *outstruct, err
	}
	outstruct.Txid = *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	outstruct.Confirmations = *abi.ConvertType(out[1], new(uint32)).(*uint32)
	return *outstruct, nil
}

// UnpackError attempts to decode the provided error data using user-defined
// error definitions.
func (libraryHarness *LibraryHarness) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], libraryHarness.abi.Errors["AmbiguousTransactionLength"].ID.Bytes()[:4]) {
		return libraryHarness.UnpackAmbiguousTransactionLengthError(raw[4:])
	}
	if bytes.Equal(raw[:4], libraryHarness.abi.Errors["BatchIndexOutOfRange"].ID.Bytes()[:4]) {
		return libraryHarness.UnpackBatchIndexOutOfRangeError(raw[4:])
	}
	if bytes.Equal(raw[:4], libraryHarness.abi.Errors["BatchTooLargeForMask"].ID.Bytes()[:4]) {
		return libraryHarness.UnpackBatchTooLargeForMaskError(raw[4:])
	}
	if bytes.Equal(raw[:4], libraryHarness.abi.Errors["InvalidMerkleProof"].ID.Bytes()[:4]) {
		return libraryHarness.UnpackInvalidMerkleProofError(raw[4:])
	}
	if bytes.Equal(raw[:4], libraryHarness.abi.Errors["MalformedTransaction"].ID.Bytes()[:4]) {
		return libraryHarness.UnpackMalformedTransactionError(raw[4:])
	}
	if bytes.Equal(raw[:4], libraryHarness.abi.Errors["OutputNotObservable"].ID.Bytes()[:4]) {
		return libraryHarness.UnpackOutputNotObservableError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// LibraryHarnessAmbiguousTransactionLength represents a AmbiguousTransactionLength error raised by the LibraryHarness contract.
type LibraryHarnessAmbiguousTransactionLength struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error AmbiguousTransactionLength()
func LibraryHarnessAmbiguousTransactionLengthErrorID() common.Hash {
	return common.HexToHash("0x647ecfd90c5a4207c79dbdb3c9482bdadb6846b90e9a7c0b519dd65468615bcb")
}

// UnpackAmbiguousTransactionLengthError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error AmbiguousTransactionLength()
func (libraryHarness *LibraryHarness) UnpackAmbiguousTransactionLengthError(raw []byte) (*LibraryHarnessAmbiguousTransactionLength, error) {
	out := new(LibraryHarnessAmbiguousTransactionLength)
	if err := libraryHarness.abi.UnpackIntoInterface(out, "AmbiguousTransactionLength", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// LibraryHarnessBatchIndexOutOfRange represents a BatchIndexOutOfRange error raised by the LibraryHarness contract.
type LibraryHarnessBatchIndexOutOfRange struct {
	Index *big.Int
	Count *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BatchIndexOutOfRange(uint256 index, uint256 count)
func LibraryHarnessBatchIndexOutOfRangeErrorID() common.Hash {
	return common.HexToHash("0xc0276d193649202e62327094066e3ef180048b922341e20120f133749c83f189")
}

// UnpackBatchIndexOutOfRangeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BatchIndexOutOfRange(uint256 index, uint256 count)
func (libraryHarness *LibraryHarness) UnpackBatchIndexOutOfRangeError(raw []byte) (*LibraryHarnessBatchIndexOutOfRange, error) {
	out := new(LibraryHarnessBatchIndexOutOfRange)
	if err := libraryHarness.abi.UnpackIntoInterface(out, "BatchIndexOutOfRange", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// LibraryHarnessBatchTooLargeForMask represents a BatchTooLargeForMask error raised by the LibraryHarness contract.
type LibraryHarnessBatchTooLargeForMask struct {
	Count *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BatchTooLargeForMask(uint256 count)
func LibraryHarnessBatchTooLargeForMaskErrorID() common.Hash {
	return common.HexToHash("0xbb27a8e9d9abbff36af2ccedb29a4cab3e4f599a86a41664ed2d5c974fbdadc2")
}

// UnpackBatchTooLargeForMaskError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BatchTooLargeForMask(uint256 count)
func (libraryHarness *LibraryHarness) UnpackBatchTooLargeForMaskError(raw []byte) (*LibraryHarnessBatchTooLargeForMask, error) {
	out := new(LibraryHarnessBatchTooLargeForMask)
	if err := libraryHarness.abi.UnpackIntoInterface(out, "BatchTooLargeForMask", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// LibraryHarnessInvalidMerkleProof represents a InvalidMerkleProof error raised by the LibraryHarness contract.
type LibraryHarnessInvalidMerkleProof struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InvalidMerkleProof()
func LibraryHarnessInvalidMerkleProofErrorID() common.Hash {
	return common.HexToHash("0xb05e92facfa0fd6ba9338977017107202232768a12b21141a91a36a56212ad1e")
}

// UnpackInvalidMerkleProofError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InvalidMerkleProof()
func (libraryHarness *LibraryHarness) UnpackInvalidMerkleProofError(raw []byte) (*LibraryHarnessInvalidMerkleProof, error) {
	out := new(LibraryHarnessInvalidMerkleProof)
	if err := libraryHarness.abi.UnpackIntoInterface(out, "InvalidMerkleProof", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// LibraryHarnessMalformedTransaction represents a MalformedTransaction error raised by the LibraryHarness contract.
type LibraryHarnessMalformedTransaction struct {
	Offset *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error MalformedTransaction(uint256 offset)
func LibraryHarnessMalformedTransactionErrorID() common.Hash {
	return common.HexToHash("0x92feefe435b1d189bc847abee04f712b4697d2fdb07bd416eb9659b024c2ef91")
}

// UnpackMalformedTransactionError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error MalformedTransaction(uint256 offset)
func (libraryHarness *LibraryHarness) UnpackMalformedTransactionError(raw []byte) (*LibraryHarnessMalformedTransaction, error) {
	out := new(LibraryHarnessMalformedTransaction)
	if err := libraryHarness.abi.UnpackIntoInterface(out, "MalformedTransaction", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// LibraryHarnessOutputNotObservable represents a OutputNotObservable error raised by the LibraryHarness contract.
type LibraryHarnessOutputNotObservable struct {
	Status uint8
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OutputNotObservable(uint8 status)
func LibraryHarnessOutputNotObservableErrorID() common.Hash {
	return common.HexToHash("0x5e752479a9512557ebe5edae48583deaac21f415a1e586b115ea41d5c270a612")
}

// UnpackOutputNotObservableError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OutputNotObservable(uint8 status)
func (libraryHarness *LibraryHarness) UnpackOutputNotObservableError(raw []byte) (*LibraryHarnessOutputNotObservable, error) {
	out := new(LibraryHarnessOutputNotObservable)
	if err := libraryHarness.abi.UnpackIntoInterface(out, "OutputNotObservable", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MockExternalChainMetaData contains all meta data concerning the MockExternalChain contract.
var MockExternalChainMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"count\",\"type\":\"uint256\"}],\"name\":\"BatchTooLargeForMask\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"depth\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"pinHeight\",\"type\":\"uint32\"}],\"name\":\"InvalidReorgDepth\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"OutputNotUnspent\",\"type\":\"error\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"blockHash\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"externalHeight\",\"type\":\"uint32\"}],\"name\":\"AnchorAccepted\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"blockHash\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"externalHeight\",\"type\":\"uint32\"}],\"name\":\"AnchorConflict\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"blockHash\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"externalHeight\",\"type\":\"uint32\"}],\"name\":\"AnchorOrphaned\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"index\",\"type\":\"uint64\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"oldPinHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"oldPinHeight\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"newPinHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"newPinHeight\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"forkHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"forkHeight\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"depth\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"deep\",\"type\":\"bool\"}],\"indexed\":false,\"internalType\":\"structIExternalChain.Reorg\",\"name\":\"reorg\",\"type\":\"tuple\"}],\"name\":\"ExternalReorg\",\"type\":\"event\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"bytes\",\"name\":\"script\",\"type\":\"bytes\"}],\"name\":\"addCoinbaseOutput\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"bytes\",\"name\":\"script\",\"type\":\"bytes\"}],\"name\":\"addOutput\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"}],\"name\":\"getConfirmations\",\"outputs\":[{\"internalType\":\"uint32\",\"name\":\"confirmations\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"found\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"txids\",\"type\":\"bytes32[]\"}],\"name\":\"getConfirmationsBatch\",\"outputs\":[{\"internalType\":\"uint256[]\",\"name\":\"confirmations\",\"type\":\"uint256[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"}],\"name\":\"getHeader\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"blockHash\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"header\",\"type\":\"bytes\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"}],\"name\":\"getOutput\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"enumIExternalChain.Status\",\"name\":\"status\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"scriptHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"confirmations\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"coinbase\",\"type\":\"bool\"},{\"internalType\":\"uint32\",\"name\":\"spentHeight\",\"type\":\"uint32\"}],\"internalType\":\"structIExternalChain.Output\",\"name\":\"output\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"outpoints\",\"type\":\"bytes\"}],\"name\":\"getOutputBatch\",\"outputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"packed\",\"type\":\"bytes32[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"getOutputById\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"enumIExternalChain.Status\",\"name\":\"status\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"scriptHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"confirmations\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"coinbase\",\"type\":\"bool\"},{\"internalType\":\"uint32\",\"name\":\"spentHeight\",\"type\":\"uint32\"}],\"internalType\":\"structIExternalChain.Output\",\"name\":\"output\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"outputIds\",\"type\":\"bytes32[]\"}],\"name\":\"getOutputByIdBatch\",\"outputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"packed\",\"type\":\"bytes32[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getPin\",\"outputs\":[{\"components\":[{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"blockHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint256\",\"name\":\"work\",\"type\":\"uint256\"},{\"internalType\":\"uint64\",\"name\":\"movedAt\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"reorgCount\",\"type\":\"uint64\"}],\"internalType\":\"structIExternalChain.Pin\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"\",\"type\":\"uint64\"}],\"name\":\"getPinCaughtUpAt\",\"outputs\":[{\"internalType\":\"uint64\",\"name\":\"\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"index\",\"type\":\"uint64\"}],\"name\":\"getReorg\",\"outputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"oldPinHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"oldPinHeight\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"newPinHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"newPinHeight\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"forkHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"forkHeight\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"depth\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"deep\",\"type\":\"bool\"}],\"internalType\":\"structIExternalChain.Reorg\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getSpentWindow\",\"outputs\":[{\"internalType\":\"uint32\",\"name\":\"\",\"type\":\"uint32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getSuperfinalHeight\",\"outputs\":[{\"internalType\":\"uint64\",\"name\":\"\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"blockHash\",\"type\":\"bytes32\"}],\"name\":\"isOnPinnedChain\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"isUnspent\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"outputIds\",\"type\":\"bytes32[]\"}],\"name\":\"isUnspentBatch\",\"outputs\":[{\"internalType\":\"uint256[]\",\"name\":\"bitmap\",\"type\":\"uint256[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"count\",\"type\":\"uint256\"}],\"name\":\"mineBlocks\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"transaction\",\"type\":\"bytes\"}],\"name\":\"mineTransaction\",\"outputs\":[{\"components\":[{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"transactionIndex\",\"type\":\"uint32\"},{\"internalType\":\"bytes32[]\",\"name\":\"branch\",\"type\":\"bytes32[]\"},{\"internalType\":\"bytes32\",\"name\":\"coinbasePreimage\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32[]\",\"name\":\"coinbaseBranch\",\"type\":\"bytes32[]\"}],\"internalType\":\"structExternalChain.TransactionProof\",\"name\":\"proof\",\"type\":\"tuple\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"depth\",\"type\":\"uint32\"}],\"name\":\"reorganizeChain\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"timestamp\",\"type\":\"uint64\"}],\"name\":\"setPinCaughtUpAt\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"blockCount\",\"type\":\"uint32\"}],\"name\":\"setSpentWindow\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"}],\"name\":\"setSuperfinalHeight\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"spendOutput\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"firstSlot\",\"type\":\"bytes32\"},{\"internalType\":\"uint8\",\"name\":\"count\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"minConfirmations\",\"type\":\"uint256\"}],\"name\":\"sumStoredSpendable\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"excludedMask\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"}]",
	ID:  "MockExternalChain",
	Bin: "0x608080604052346015576123a0908161001a8239f35b5f80fdfe60806040526004361015610011575f80fd5b5f3560e01c806319009873146113175780631b5e97ce146112aa5780631d9526c8146112245780631f27b59f14610f6c578063204ab92814610f3c5780634178e3bb14610eb157806345ec914a14610e8b5780634cc2439f14610cde57806352f0eb9714610cc057806358e814ce14610c63578063598ee3aa14610c025780635f20994d14610bda57806374adb5e014610973578063785994c514610949578063840b1c45146108e057806385dd73d3146104b45780638a1e34ed14610455578063969f8a8314610423578063b4fff645146103ef578063bcb8069814610242578063c2011f28146101fe578063c8c4b43d146101a1578063e3b9d4ab1461017d578063f0efc3981461014e5763f82de7b01461012c575f80fd5b3461014a57602060031936011261014a57610148600435611d7b565b005b5f80fd5b3461014a57602060031936011261014a5761017961016d600435611c9e565b60405191829182611563565b0390f35b3461014a57602061019961019036611661565b93929092611a9b565b604051908152f35b3461014a575f60031936011261014a5760a06101bb6119c8565b67ffffffffffffffff60806040519263ffffffff815116845260208101516020850152604081015160408501528260608201511660608501520151166080820152f35b3461014a57602061021161019036611661565b805f5260048252600460405f20016801000000000000000068ff000000000000000019825416179055604051908152f35b3461014a57602060031936011261014a5761025b61164a565b5f61010060405161026b816116f3565b8281528260208201528260408201528260608201528260808201528260a08201528260c08201528260e0820152015260065467ffffffffffffffff8216106040908151906102b98383611710565b601b82527f72656f726720696e646578206973206f7574206f662072616e676500000000006020830152156103c9575061010063ffffffff80806102ff61012096611826565b5085519061030c826116f3565b8267ffffffffffffffff82541680845260018301549860208501998a528260028501541690808601918252836003860154926060880193845281600488015416946080890195865260ff600660058a01549960a08c019a8b5201549d8a8f9b60c0019b8681168d5260e082019e8f9160201c169052019d851c1615158d52602084519e8f928352519101525116908b01525160608a0152511660808801525160a0870152511660c0850152511660e0830152511515610100820152f35b6103eb915191829162461bcd60e51b83526020600484015260248301906114b1565b0390fd5b3461014a57602060031936011261014a5761040861164a565b50602067ffffffffffffffff60075460a01c16604051908152f35b3461014a57602060031936011261014a57604061044160043561194c565b63ffffffff83519216825215156020820152f35b3461014a57610463366114d6565b9061046d826117c4565b915f5b8181106104855760405180610179868261152a565b8063ffffffff6104a161049b60019486886117f5565b3561194c565b50166104ad8287611812565b5201610470565b3461014a57602060031936011261014a5760043567ffffffffffffffff811161014a576104e590369060040161161c565b90606060806040516104f6816116d7565b5f81525f60208201528260408201525f83820152015260409061054d825161051e8482611710565b600881527f636f696e626173650000000000000000000000000000000000000000000000006020820152612196565b9267ffffffffffffffff81116108a957825190610574601f8201601f191660200183611710565b808252368184011161014a576020815f92610596958386013783010152612196565b906105ba815184602082015283838201528281526105b5606082611710565b612196565b6001546108bd576001600160e01b03195f915b600654908451935f6020860152602485015260448401525f606484015260e01b16606c82015260508152610602607082611710565b61061361060e82612196565b6121f5565b90815f526002602052825f209080519067ffffffffffffffff82116108a95761063c8354611774565b601f8111610858575b50602090601f83116001146107f0576106a3949392915f91836107e5575b50508160011b915f199060031b1c19161790555b63ffffffff60015416815f52600360205263ffffffff845f20911663ffffffff19825416179055611a58565b67ffffffffffffffff421667ffffffffffffffff1960075416176007556106c8611f6f565b908051936106d68286611710565b60018552601f198201938436602088013760205f600885517f636f696e62617365000000000000000000000000000000000000000000000000815260025afa156107db576101799363ffffffff96938780979461078f6107c2955f5198855198610740878b611710565b60018a523660208b013785519b8c97610758896116d7565b1687526107896107836020890195600187526080898b019a858c52606081019e8f52019b8c526121f5565b91611805565b526121f5565b6107998751611805565b528251998a9960208b52511660208a01525116908701525160a0606087015260c08601906115e9565b9151608085015251601f198483030160a08501526115e9565b82513d5f823e3d90fd5b015190508880610663565b90601f19831691845f52815f20925f5b81811061084057509160019391856106a39897969410610828575b505050811b019055610677565b01515f1960f88460031b161c1916905588808061081b565b92936020600181928786015181550195019301610800565b8281111561064557835f5260205f20601f840160051c90602085106108a1575b81601f9101920160051c03905f5b828110610894575050610645565b5f82820155600101610886565b5f9150610878565b634e487b7160e01b5f52604160045260245ffd5b6001600160e01b03196108da60206108d36119c8565b01516121f5565b916105cd565b3461014a57602060031936011261014a576108f961164a565b7fffffffff0000000000000000ffffffffffffffffffffffffffffffffffffffff7bffffffffffffffff00000000000000000000000000000000000000006007549260a01b169116176007555f80f35b3461014a575f60031936011261014a57602067ffffffffffffffff60075460401c16604051908152f35b3461014a57608060031936011261014a5760043573ffffffffffffffffffffffffffffffffffffffff811680910361014a57602435906044359060ff821680920361014a57606435916109c5816117c4565b935f5b828110610b2957858560606040516109df816116bb565b525f80601f19601f855160051b604051967f4178e3bb000000000000000000000000000000000000000000000000000000008852602060048901526020820190602489015e8360448289010152011660440184610b7c5afa15610b2057601f193d8181016020853e83010180604052610a57816116bb565b8281525f915f91610200855111610af0576040945051906020825160051b8301019060208301925b828410610a96575050505082519182526020820152f35b90919294855163ffffffff8160601c16606485821091108260a81c16600183600b1a181717610ad75767ffffffffffffffff16019486905b01929190610a7f565b50949386906001601f198488030160061c1b1794610ace565b845160011c7fbb27a8e9000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b503d5f823e3d90fd5b604051907f667f9d700000000000000000000000000000000000000000000000000000000082528460048301528083016024830152602082604481737109709ecfa91a80626ff3989d68f67f5b1dd12d5afa8015610bcf575f90610b9d575b60019250610b968289611812565b52016109c8565b506020823d8211610bc7575b81610bb660209383611710565b8101031261014a5760019151610b88565b3d9150610ba9565b6040513d5f823e3d90fd5b3461014a57602060031936011261014a576020610bf860043561192a565b6040519015158152f35b3461014a57602060031936011261014a57610c1b61149e565b7fffffffffffffffffffffffff00000000ffffffffffffffffffffffffffffffff73ffffffff000000000000000000000000000000006007549260801b169116176007555f80f35b3461014a57602060031936011261014a57610c7c61164a565b7fffffffffffffffffffffffffffffffff0000000000000000ffffffffffffffff6fffffffffffffffff00000000000000006007549260401b169116176007555f80f35b3461014a57602060031936011261014a576020610bf86004356118e1565b3461014a57602060031936011261014a5760043567ffffffffffffffff811161014a57610d0f90369060040161161c565b90604051610d1e604082611710565b600f81527f6d616c666f726d656420696e7075740000000000000000000000000000000000602082015260248306610e6757507f7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff82168203610e3d57610d8960248360011b046117c4565b5f5b815160011c811015610e5157602481029080820460241481151715610e3d5784821161014a5781840191850382359260208210610e2b575b8160201161014a57600193610e05926020610dfe9301356001600160e01b03198116916004601f19820110610e0b575b505060e01c906118a8565b8285611fe2565b01610d8b565b6001600160e01b03199250602083916004030160031b1b16168980610df3565b925f198260200360031b1b1692610dc3565b634e487b7160e01b5f52601160045260245ffd5b60405160208082528190610179908201856115e9565b6103eb9060405191829162461bcd60e51b83526020600484015260248301906114b1565b3461014a575f60031936011261014a57602063ffffffff60075460801c16604051908152f35b3461014a57610ebf366114d6565b907f7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff82168203610e3d57610ef58260011b6117c4565b915f5b818110610f155760405160208082528190610179908201876115e9565b80610f36610f2f610f2960019486886117f5565b35611c9e565b8287611fe2565b01610ef8565b3461014a57604060031936011261014a5760243563ffffffff8116810361014a5761016d610179916004356118a8565b3461014a57602060031936011261014a57610f8561149e565b63ffffffff81168015158061120d575b610f9d611f6f565b90156111d85750600654680100000000000000008110156108a957806001610fc89201600655611826565b50600681810180547fffffffffffffffffffffffffffffffffffffffffffffff0000000000ffffffff1668ff00000000000000009285101560401b9290921691909117602085811b67ffffffff0000000016919091178255825467ffffffffffffffff19164367ffffffffffffffff16178355919390916110476119c8565b015192611052611f6f565b90600186019463ffffffff60028801931663ffffffff1984541617835585555f5b8181106111955750506110bd63ffffffff6110b760206110916119c8565b01519461109c611f6f565b958360058b01971663ffffffff198954161788558655611842565b16611d7b565b60206110c76119c8565b01516110d1611f6f565b9163ffffffff60048801931663ffffffff19845416178355816003880155600654955f198701968711610e3d57604051975467ffffffffffffffff1688525460208801525463ffffffff16604087015260608601525463ffffffff1660808501525460a08401525463ffffffff811660c08401528060201c63ffffffff1660e084015260401c60ff16151561010083015267ffffffffffffffff16906101207fbfc9dc19e2501e86ca2339bce373789aa0d8db7bee25b29e4b815273637c4b9c91a2005b6001549081156111c4576001915f19016111ae81611733565b8154905f199060031b1b19169055825501611073565b634e487b7160e01b5f52603160045260245ffd5b63ffffffff917f4e9d3a31000000000000000000000000000000000000000000000000000000005f526004521660245260445ffd5b5063ffffffff61121b611f6f565b16811115610f95565b3461014a57611232366114d6565b9060ff8201808311610e3d5761124a9060081c6117c4565b915f5b8181106112625760405180610179868261152a565b8061127961127360019385876117f5565b3561192a565b611284575b0161124d565b8060081c6112a48360ff84161b61129b8389611812565b51179187611812565b5261127e565b3461014a57602060031936011261014a576004356112c78161192a565b156112ec5760206112d66119c8565b0151905f526004602052600360405f2001555f80f35b7f4306f2d1000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b3461014a57602060031936011261014a5761133061149e565b60015463ffffffff8216109060409182519061134c8483611710565b601782527f6865696768742069732061626f7665207468652070696e00000000000000000060208301521561147b575061139561138882611733565b90549060031b1c91611733565b90549060031b1c5f526002602052815f208251905f908054906113b782611774565b808552916001811690811561143657506001146113f6575b5050906113e181610179930382611710565b835193849384528060208501528301906114b1565b5f90815260208120939250905b80821061141c575090915081016020016113e1826113cf565b919260018160209254838588010152019101909291611403565b7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff001660208087019190915292151560051b850190920192506113e191508390506113cf565b6103eb90835191829162461bcd60e51b83526020600484015260248301906114b1565b6004359063ffffffff8216820361014a57565b90601f19601f602080948051918291828752018686015e5f8582860101520116010190565b90602060031983011261014a5760043567ffffffffffffffff811161014a578260238201121561014a5780600401359267ffffffffffffffff841161014a5760248460051b8301011161014a576024019190565b60206040818301928281528451809452019201905f5b81811061154d5750505090565b8251845260209384019390920191600101611540565b8151815260208201516101008201939260048210156115d55760e063ffffffff918193602086015267ffffffffffffffff6040820151166040860152606081015160608601528260808201511660808601528260a08201511660a086015260c0810151151560c0860152015116910152565b634e487b7160e01b5f52602160045260245ffd5b90602080835192838152019201905f5b8181106116065750505090565b82518452602093840193909201916001016115f9565b9181601f8401121561014a5782359167ffffffffffffffff831161014a576020838186019501011161014a57565b6004359067ffffffffffffffff8216820361014a57565b90608060031983011261014a576004359160243563ffffffff8116810361014a579160443567ffffffffffffffff8116810361014a57916064359067ffffffffffffffff821161014a576116b79160040161161c565b9091565b6020810190811067ffffffffffffffff8211176108a957604052565b60a0810190811067ffffffffffffffff8211176108a957604052565b610120810190811067ffffffffffffffff8211176108a957604052565b90601f601f19910116810190811067ffffffffffffffff8211176108a957604052565b60015481101561174b5760015f5260205f2001905f90565b634e487b7160e01b5f52603260045260245ffd5b805482101561174b575f5260205f2001905f90565b90600182811c921680156117a2575b602083101461178e57565b634e487b7160e01b5f52602260045260245ffd5b91607f1691611783565b67ffffffffffffffff81116108a95760051b60200190565b906117ce826117ac565b6117db6040519182611710565b828152601f196117eb82946117ac565b0190602036910137565b919081101561174b5760051b0190565b80511561174b5760200190565b805182101561174b5760209160051b010190565b60065481101561174b5760065f52600760205f20910201905f90565b63ffffffff60019116019063ffffffff8211610e3d57565b60405190610100820182811067ffffffffffffffff8211176108a9576040525f60e0838281528260208201528260408201528260608201528260808201528260a08201528260c08201520152565b9190916118bd6118b661185a565b9382611fa8565b90815f52600460205260405f2054146118d35750565b6118de919250611c9e565b90565b805f52600360205263ffffffff60405f205416600154119081611902575090565b8091505f52600360205261191f63ffffffff60405f205416611733565b90549060031b1c1490565b5f52600460205261193d60405f2061212a565b60048110156115d55760011490565b5f805b825f52600560205260405f20548210806119ba575b156119aa5750815f52600560205263ffffffff60a06119956119898460405f2061175f565b90549060031b1c611c9e565b015116905f198114610e3d576001019061194f565b9291505063ffffffff8216151590565b5063ffffffff811615611964565b5f60806040516119d7816116d7565b82815282602082015282604082015282606082015201526119f6611f6f565b611a06611a01611f6f565b611733565b90549060031b1c60015467ffffffffffffffff600754169067ffffffffffffffff600654169263ffffffff60405195611a3e876116d7565b168552602085015260408401526060830152608082015290565b600154680100000000000000008110156108a957611a81816001611a979301600155600161175f565b819391549060031b91821b915f19901b19161790565b9055565b9290611aaa9095949584611fa8565b947f6a000000000000000000000000000000000000000000000000000000000000007fff0000000000000000000000000000000000000000000000000000000000000083358181169060018510611c70575b501614918215611c64575b815f9160209360405192839283378101838152039060025afa15610bcf575f516020611b316119c8565b01519060405160e081019281841067ffffffffffffffff8511176108a957600467ffffffffffffffff928392611bf796604052898252602082019586526040820190815260608201905f825284608084019a168a5260a08301965f885260c084019915158a528d5f528460205260405f2093518455516001840155516002830155516003820155019551161667ffffffffffffffff19855416178455511515839068ff00000000000000001968ff0000000000000000835492151560401b169116179055565b5115157fffffffffffffffffffffffffffffffffffffffffffff00ffffffffffffffffff69ff00000000000000000083549260481b1691161790555f52600560205260405f208054680100000000000000008110156108a957611a818185936001611a979401815561175f565b61271082119250611b07565b828092508560010360031b1b16165f611afc565b9063ffffffff8091169116039063ffffffff8211610e3d57565b90611ca761185a565b91805f52600460205260405f2090611cbe8261212a565b60048110156115d55780602086015215611d775760018201546060850152835267ffffffffffffffff600482015460ff8160401c16151560c086015216604084015260028101545f52600360205263ffffffff611d3c611d378260405f2054166080870190815283611d2e611f6f565b91511690611c84565b611842565b1660a0840152602083015160048110156115d557600214611d5a5750565b600301545f52600360205263ffffffff60405f20541660e0830152565b5050565b4267ffffffffffffffff16905f5b818110611d9557505050565b600154611f5d575f5b6001600160e01b0319600654604051925f602085015260248401525f60448401525f606484015260e01b16606c82015260508152611ddd607082611710565b611de961060e82612196565b90815f52600260205260405f209080519067ffffffffffffffff82116108a957611e138354611774565b601f8111611f0c575b50602090601f8311600114611ea1579180611e7d949260019796945f92611e96575b50505f19600383901b1c191690861b1790555b63ffffffff845416815f52600360205263ffffffff60405f20911663ffffffff19825416179055611a58565b8367ffffffffffffffff19600754161760075501611d89565b015190505f80611e3e565b90601f19831691845f52815f20925f5b818110611ef457509260019796949192889383611e7d989610611edc575b505050811b019055611e51565b01515f1960f88460031b161c191690555f8080611ecf565b92936020600181928786015181550195019301611eb1565b82811115611e1c57835f5260205f20601f840160051c9060208510611f55575b81601f9101920160051c03905f5b828110611f48575050611e1c565b5f82820155600101611f3a565b5f9150611f2c565b611f6a60206108d36119c8565b611d9e565b6001545f198101908111610e3d5763ffffffff1690565b602081519101519060208110611f9a575090565b5f199060200360031b1b1690565b6001600160e01b03196118de9263ffffffff196040519316602084015260e01b16603c82015260208152611fdd604082611710565b611f86565b909160e081015160a08201516001600160e01b03196080840151816040519381602086019660e01b16865260e01b16602484015260e01b166028820152600c815261202e602c82611710565b60c0830151151560208401519160048310156115d557602c611fdd926008927fffffffffffffffff0000000000000000000000000000000000000000000000006120d49760408a0151926040519889955f602088015260f81b602a87015260f81b602b8601525180918686015e83019160c01b168382015203017fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe8810184520182611710565b908360011b937f7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff811603610e3d5760609161210f8585611812565b5201519160018101809111610e3d5761212791611812565b52565b6002810154612138816118e1565b156121905760ff600483015460481c1661217c57506003015461215a816118e1565b15612176576121689061235b565b1561217257600290565b5f90565b50600190565b612186915061235b565b1561217257600390565b50505f90565b5f60208092604051918183925191829101835e8101838152039060025afa15610bcf5760205f80516040518381019182528381526121d5604082611710565b604051918291518091835e8101838152039060025afa15610bcf575f5190565b77ffffffffffffffff0000000000000000ffffffffffffffff8160081c9160081b917cff000000ff000000ff000000ff000000ff000000ff000000ff000000ff7dff000000ff000000ff000000ff000000ff000000ff000000ff000000ff007fff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff0085167eff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff84161760101c941691161760101b9179ffff000000000000ffff000000000000ffff000000000000ffff7bffffffff00000000ffffffff00000000ffffffff00000000ffffffff847dffff0000ffff0000ffff0000ffff0000ffff0000ffff0000ffff0000ffff84161760201c941691161760201b7bffffffff00000000ffffffff00000000ffffffff00000000ffffffff82821673ffffffff000000000000000000000000ffffffff85161760401b93161760401c16178060801b9060801c1790565b61238090612367611f6f565b905f52600360205263ffffffff60405f20541690611c84565b63ffffffff8060075460801c169116109056fea164736f6c6343000825000a",
}

// MockExternalChain is an auto generated Go binding around an Ethereum contract.
type MockExternalChain struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *MockExternalChain) GetABI() abi.ABI {
	return c.abi
}

// NewMockExternalChain creates a new instance of MockExternalChain.
func NewMockExternalChain() *MockExternalChain {
	parsed, err := MockExternalChainMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &MockExternalChain{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *MockExternalChain) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackAddCoinbaseOutput is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc2011f28.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function addCoinbaseOutput(bytes32 txid, uint32 vout, uint64 value, bytes script) returns(bytes32)
func (mockExternalChain *MockExternalChain) PackAddCoinbaseOutput(txid [32]byte, vout uint32, value uint64, script []byte) []byte {
	enc, err := mockExternalChain.abi.Pack("addCoinbaseOutput", txid, vout, value, script)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAddCoinbaseOutput is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc2011f28.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function addCoinbaseOutput(bytes32 txid, uint32 vout, uint64 value, bytes script) returns(bytes32)
func (mockExternalChain *MockExternalChain) TryPackAddCoinbaseOutput(txid [32]byte, vout uint32, value uint64, script []byte) ([]byte, error) {
	return mockExternalChain.abi.Pack("addCoinbaseOutput", txid, vout, value, script)
}

// UnpackAddCoinbaseOutput is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xc2011f28.
//
// Solidity: function addCoinbaseOutput(bytes32 txid, uint32 vout, uint64 value, bytes script) returns(bytes32)
func (mockExternalChain *MockExternalChain) UnpackAddCoinbaseOutput(data []byte) ([32]byte, error) {
	out, err := mockExternalChain.abi.Unpack("addCoinbaseOutput", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackAddOutput is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe3b9d4ab.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function addOutput(bytes32 txid, uint32 vout, uint64 value, bytes script) returns(bytes32 outputId)
func (mockExternalChain *MockExternalChain) PackAddOutput(txid [32]byte, vout uint32, value uint64, script []byte) []byte {
	enc, err := mockExternalChain.abi.Pack("addOutput", txid, vout, value, script)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAddOutput is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe3b9d4ab.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function addOutput(bytes32 txid, uint32 vout, uint64 value, bytes script) returns(bytes32 outputId)
func (mockExternalChain *MockExternalChain) TryPackAddOutput(txid [32]byte, vout uint32, value uint64, script []byte) ([]byte, error) {
	return mockExternalChain.abi.Pack("addOutput", txid, vout, value, script)
}

// UnpackAddOutput is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xe3b9d4ab.
//
// Solidity: function addOutput(bytes32 txid, uint32 vout, uint64 value, bytes script) returns(bytes32 outputId)
func (mockExternalChain *MockExternalChain) UnpackAddOutput(data []byte) ([32]byte, error) {
	out, err := mockExternalChain.abi.Unpack("addOutput", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackGetConfirmations is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x969f8a83.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getConfirmations(bytes32 txid) view returns(uint32 confirmations, bool found)
func (mockExternalChain *MockExternalChain) PackGetConfirmations(txid [32]byte) []byte {
	enc, err := mockExternalChain.abi.Pack("getConfirmations", txid)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetConfirmations is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x969f8a83.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getConfirmations(bytes32 txid) view returns(uint32 confirmations, bool found)
func (mockExternalChain *MockExternalChain) TryPackGetConfirmations(txid [32]byte) ([]byte, error) {
	return mockExternalChain.abi.Pack("getConfirmations", txid)
}

// GetConfirmationsOutput serves as a container for the return parameters of contract
// method GetConfirmations.
type GetConfirmationsOutput struct {
	Confirmations uint32
	Found         bool
}

// UnpackGetConfirmations is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x969f8a83.
//
// Solidity: function getConfirmations(bytes32 txid) view returns(uint32 confirmations, bool found)
func (mockExternalChain *MockExternalChain) UnpackGetConfirmations(data []byte) (GetConfirmationsOutput, error) {
	out, err := mockExternalChain.abi.Unpack("getConfirmations", data)
	outstruct := new(GetConfirmationsOutput)
	if err != nil {
		return *outstruct, err
	}
	outstruct.Confirmations = *abi.ConvertType(out[0], new(uint32)).(*uint32)
	outstruct.Found = *abi.ConvertType(out[1], new(bool)).(*bool)
	return *outstruct, nil
}

// PackGetConfirmationsBatch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8a1e34ed.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getConfirmationsBatch(bytes32[] txids) view returns(uint256[] confirmations)
func (mockExternalChain *MockExternalChain) PackGetConfirmationsBatch(txids [][32]byte) []byte {
	enc, err := mockExternalChain.abi.Pack("getConfirmationsBatch", txids)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetConfirmationsBatch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8a1e34ed.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getConfirmationsBatch(bytes32[] txids) view returns(uint256[] confirmations)
func (mockExternalChain *MockExternalChain) TryPackGetConfirmationsBatch(txids [][32]byte) ([]byte, error) {
	return mockExternalChain.abi.Pack("getConfirmationsBatch", txids)
}

// UnpackGetConfirmationsBatch is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x8a1e34ed.
//
// Solidity: function getConfirmationsBatch(bytes32[] txids) view returns(uint256[] confirmations)
func (mockExternalChain *MockExternalChain) UnpackGetConfirmationsBatch(data []byte) ([]*big.Int, error) {
	out, err := mockExternalChain.abi.Unpack("getConfirmationsBatch", data)
	if err != nil {
		return *new([]*big.Int), err
	}
	out0 := *abi.ConvertType(out[0], new([]*big.Int)).(*[]*big.Int)
	return out0, nil
}

// PackGetHeader is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x19009873.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getHeader(uint32 height) view returns(bytes32 blockHash, bytes header)
func (mockExternalChain *MockExternalChain) PackGetHeader(height uint32) []byte {
	enc, err := mockExternalChain.abi.Pack("getHeader", height)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetHeader is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x19009873.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getHeader(uint32 height) view returns(bytes32 blockHash, bytes header)
func (mockExternalChain *MockExternalChain) TryPackGetHeader(height uint32) ([]byte, error) {
	return mockExternalChain.abi.Pack("getHeader", height)
}

// GetHeaderOutput serves as a container for the return parameters of contract
// method GetHeader.
type GetHeaderOutput struct {
	BlockHash [32]byte
	Header    []byte
}

// UnpackGetHeader is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x19009873.
//
// Solidity: function getHeader(uint32 height) view returns(bytes32 blockHash, bytes header)
func (mockExternalChain *MockExternalChain) UnpackGetHeader(data []byte) (GetHeaderOutput, error) {
	out, err := mockExternalChain.abi.Unpack("getHeader", data)
	outstruct := new(GetHeaderOutput)
	if err != nil {
		return *outstruct, err
	}
	outstruct.BlockHash = *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	outstruct.Header = *abi.ConvertType(out[1], new([]byte)).(*[]byte)
	return *outstruct, nil
}

// PackGetOutput is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x204ab928.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getOutput(bytes32 txid, uint32 vout) view returns((bytes32,uint8,uint64,bytes32,uint32,uint32,bool,uint32) output)
func (mockExternalChain *MockExternalChain) PackGetOutput(txid [32]byte, vout uint32) []byte {
	enc, err := mockExternalChain.abi.Pack("getOutput", txid, vout)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetOutput is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x204ab928.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getOutput(bytes32 txid, uint32 vout) view returns((bytes32,uint8,uint64,bytes32,uint32,uint32,bool,uint32) output)
func (mockExternalChain *MockExternalChain) TryPackGetOutput(txid [32]byte, vout uint32) ([]byte, error) {
	return mockExternalChain.abi.Pack("getOutput", txid, vout)
}

// UnpackGetOutput is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x204ab928.
//
// Solidity: function getOutput(bytes32 txid, uint32 vout) view returns((bytes32,uint8,uint64,bytes32,uint32,uint32,bool,uint32) output)
func (mockExternalChain *MockExternalChain) UnpackGetOutput(data []byte) (IExternalChainOutput, error) {
	out, err := mockExternalChain.abi.Unpack("getOutput", data)
	if err != nil {
		return *new(IExternalChainOutput), err
	}
	out0 := *abi.ConvertType(out[0], new(IExternalChainOutput)).(*IExternalChainOutput)
	return out0, nil
}

// PackGetOutputBatch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x4cc2439f.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getOutputBatch(bytes outpoints) view returns(bytes32[] packed)
func (mockExternalChain *MockExternalChain) PackGetOutputBatch(outpoints []byte) []byte {
	enc, err := mockExternalChain.abi.Pack("getOutputBatch", outpoints)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetOutputBatch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x4cc2439f.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getOutputBatch(bytes outpoints) view returns(bytes32[] packed)
func (mockExternalChain *MockExternalChain) TryPackGetOutputBatch(outpoints []byte) ([]byte, error) {
	return mockExternalChain.abi.Pack("getOutputBatch", outpoints)
}

// UnpackGetOutputBatch is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x4cc2439f.
//
// Solidity: function getOutputBatch(bytes outpoints) view returns(bytes32[] packed)
func (mockExternalChain *MockExternalChain) UnpackGetOutputBatch(data []byte) ([][32]byte, error) {
	out, err := mockExternalChain.abi.Unpack("getOutputBatch", data)
	if err != nil {
		return *new([][32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([][32]byte)).(*[][32]byte)
	return out0, nil
}

// PackGetOutputById is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf0efc398.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getOutputById(bytes32 outputId) view returns((bytes32,uint8,uint64,bytes32,uint32,uint32,bool,uint32) output)
func (mockExternalChain *MockExternalChain) PackGetOutputById(outputId [32]byte) []byte {
	enc, err := mockExternalChain.abi.Pack("getOutputById", outputId)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetOutputById is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf0efc398.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getOutputById(bytes32 outputId) view returns((bytes32,uint8,uint64,bytes32,uint32,uint32,bool,uint32) output)
func (mockExternalChain *MockExternalChain) TryPackGetOutputById(outputId [32]byte) ([]byte, error) {
	return mockExternalChain.abi.Pack("getOutputById", outputId)
}

// UnpackGetOutputById is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xf0efc398.
//
// Solidity: function getOutputById(bytes32 outputId) view returns((bytes32,uint8,uint64,bytes32,uint32,uint32,bool,uint32) output)
func (mockExternalChain *MockExternalChain) UnpackGetOutputById(data []byte) (IExternalChainOutput, error) {
	out, err := mockExternalChain.abi.Unpack("getOutputById", data)
	if err != nil {
		return *new(IExternalChainOutput), err
	}
	out0 := *abi.ConvertType(out[0], new(IExternalChainOutput)).(*IExternalChainOutput)
	return out0, nil
}

// PackGetOutputByIdBatch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x4178e3bb.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getOutputByIdBatch(bytes32[] outputIds) view returns(bytes32[] packed)
func (mockExternalChain *MockExternalChain) PackGetOutputByIdBatch(outputIds [][32]byte) []byte {
	enc, err := mockExternalChain.abi.Pack("getOutputByIdBatch", outputIds)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetOutputByIdBatch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x4178e3bb.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getOutputByIdBatch(bytes32[] outputIds) view returns(bytes32[] packed)
func (mockExternalChain *MockExternalChain) TryPackGetOutputByIdBatch(outputIds [][32]byte) ([]byte, error) {
	return mockExternalChain.abi.Pack("getOutputByIdBatch", outputIds)
}

// UnpackGetOutputByIdBatch is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x4178e3bb.
//
// Solidity: function getOutputByIdBatch(bytes32[] outputIds) view returns(bytes32[] packed)
func (mockExternalChain *MockExternalChain) UnpackGetOutputByIdBatch(data []byte) ([][32]byte, error) {
	out, err := mockExternalChain.abi.Unpack("getOutputByIdBatch", data)
	if err != nil {
		return *new([][32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([][32]byte)).(*[][32]byte)
	return out0, nil
}

// PackGetPin is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc8c4b43d.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getPin() view returns((uint32,bytes32,uint256,uint64,uint64))
func (mockExternalChain *MockExternalChain) PackGetPin() []byte {
	enc, err := mockExternalChain.abi.Pack("getPin")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetPin is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc8c4b43d.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getPin() view returns((uint32,bytes32,uint256,uint64,uint64))
func (mockExternalChain *MockExternalChain) TryPackGetPin() ([]byte, error) {
	return mockExternalChain.abi.Pack("getPin")
}

// UnpackGetPin is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xc8c4b43d.
//
// Solidity: function getPin() view returns((uint32,bytes32,uint256,uint64,uint64))
func (mockExternalChain *MockExternalChain) UnpackGetPin(data []byte) (IExternalChainPin, error) {
	out, err := mockExternalChain.abi.Unpack("getPin", data)
	if err != nil {
		return *new(IExternalChainPin), err
	}
	out0 := *abi.ConvertType(out[0], new(IExternalChainPin)).(*IExternalChainPin)
	return out0, nil
}

// PackGetPinCaughtUpAt is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb4fff645.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getPinCaughtUpAt(uint64 ) view returns(uint64)
func (mockExternalChain *MockExternalChain) PackGetPinCaughtUpAt(arg0 uint64) []byte {
	enc, err := mockExternalChain.abi.Pack("getPinCaughtUpAt", arg0)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetPinCaughtUpAt is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb4fff645.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getPinCaughtUpAt(uint64 ) view returns(uint64)
func (mockExternalChain *MockExternalChain) TryPackGetPinCaughtUpAt(arg0 uint64) ([]byte, error) {
	return mockExternalChain.abi.Pack("getPinCaughtUpAt", arg0)
}

// UnpackGetPinCaughtUpAt is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xb4fff645.
//
// Solidity: function getPinCaughtUpAt(uint64 ) view returns(uint64)
func (mockExternalChain *MockExternalChain) UnpackGetPinCaughtUpAt(data []byte) (uint64, error) {
	out, err := mockExternalChain.abi.Unpack("getPinCaughtUpAt", data)
	if err != nil {
		return *new(uint64), err
	}
	out0 := *abi.ConvertType(out[0], new(uint64)).(*uint64)
	return out0, nil
}

// PackGetReorg is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbcb80698.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getReorg(uint64 index) view returns((uint64,bytes32,uint32,bytes32,uint32,bytes32,uint32,uint32,bool))
func (mockExternalChain *MockExternalChain) PackGetReorg(index uint64) []byte {
	enc, err := mockExternalChain.abi.Pack("getReorg", index)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetReorg is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbcb80698.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getReorg(uint64 index) view returns((uint64,bytes32,uint32,bytes32,uint32,bytes32,uint32,uint32,bool))
func (mockExternalChain *MockExternalChain) TryPackGetReorg(index uint64) ([]byte, error) {
	return mockExternalChain.abi.Pack("getReorg", index)
}

// UnpackGetReorg is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xbcb80698.
//
// Solidity: function getReorg(uint64 index) view returns((uint64,bytes32,uint32,bytes32,uint32,bytes32,uint32,uint32,bool))
func (mockExternalChain *MockExternalChain) UnpackGetReorg(data []byte) (IExternalChainReorg, error) {
	out, err := mockExternalChain.abi.Unpack("getReorg", data)
	if err != nil {
		return *new(IExternalChainReorg), err
	}
	out0 := *abi.ConvertType(out[0], new(IExternalChainReorg)).(*IExternalChainReorg)
	return out0, nil
}

// PackGetSpentWindow is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x45ec914a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getSpentWindow() view returns(uint32)
func (mockExternalChain *MockExternalChain) PackGetSpentWindow() []byte {
	enc, err := mockExternalChain.abi.Pack("getSpentWindow")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetSpentWindow is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x45ec914a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getSpentWindow() view returns(uint32)
func (mockExternalChain *MockExternalChain) TryPackGetSpentWindow() ([]byte, error) {
	return mockExternalChain.abi.Pack("getSpentWindow")
}

// UnpackGetSpentWindow is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x45ec914a.
//
// Solidity: function getSpentWindow() view returns(uint32)
func (mockExternalChain *MockExternalChain) UnpackGetSpentWindow(data []byte) (uint32, error) {
	out, err := mockExternalChain.abi.Unpack("getSpentWindow", data)
	if err != nil {
		return *new(uint32), err
	}
	out0 := *abi.ConvertType(out[0], new(uint32)).(*uint32)
	return out0, nil
}

// PackGetSuperfinalHeight is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x785994c5.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getSuperfinalHeight() view returns(uint64)
func (mockExternalChain *MockExternalChain) PackGetSuperfinalHeight() []byte {
	enc, err := mockExternalChain.abi.Pack("getSuperfinalHeight")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetSuperfinalHeight is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x785994c5.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getSuperfinalHeight() view returns(uint64)
func (mockExternalChain *MockExternalChain) TryPackGetSuperfinalHeight() ([]byte, error) {
	return mockExternalChain.abi.Pack("getSuperfinalHeight")
}

// UnpackGetSuperfinalHeight is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x785994c5.
//
// Solidity: function getSuperfinalHeight() view returns(uint64)
func (mockExternalChain *MockExternalChain) UnpackGetSuperfinalHeight(data []byte) (uint64, error) {
	out, err := mockExternalChain.abi.Unpack("getSuperfinalHeight", data)
	if err != nil {
		return *new(uint64), err
	}
	out0 := *abi.ConvertType(out[0], new(uint64)).(*uint64)
	return out0, nil
}

// PackIsOnPinnedChain is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x52f0eb97.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function isOnPinnedChain(bytes32 blockHash) view returns(bool)
func (mockExternalChain *MockExternalChain) PackIsOnPinnedChain(blockHash [32]byte) []byte {
	enc, err := mockExternalChain.abi.Pack("isOnPinnedChain", blockHash)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackIsOnPinnedChain is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x52f0eb97.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function isOnPinnedChain(bytes32 blockHash) view returns(bool)
func (mockExternalChain *MockExternalChain) TryPackIsOnPinnedChain(blockHash [32]byte) ([]byte, error) {
	return mockExternalChain.abi.Pack("isOnPinnedChain", blockHash)
}

// UnpackIsOnPinnedChain is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x52f0eb97.
//
// Solidity: function isOnPinnedChain(bytes32 blockHash) view returns(bool)
func (mockExternalChain *MockExternalChain) UnpackIsOnPinnedChain(data []byte) (bool, error) {
	out, err := mockExternalChain.abi.Unpack("isOnPinnedChain", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackIsUnspent is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5f20994d.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function isUnspent(bytes32 outputId) view returns(bool)
func (mockExternalChain *MockExternalChain) PackIsUnspent(outputId [32]byte) []byte {
	enc, err := mockExternalChain.abi.Pack("isUnspent", outputId)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackIsUnspent is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5f20994d.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function isUnspent(bytes32 outputId) view returns(bool)
func (mockExternalChain *MockExternalChain) TryPackIsUnspent(outputId [32]byte) ([]byte, error) {
	return mockExternalChain.abi.Pack("isUnspent", outputId)
}

// UnpackIsUnspent is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x5f20994d.
//
// Solidity: function isUnspent(bytes32 outputId) view returns(bool)
func (mockExternalChain *MockExternalChain) UnpackIsUnspent(data []byte) (bool, error) {
	out, err := mockExternalChain.abi.Unpack("isUnspent", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackIsUnspentBatch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1d9526c8.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function isUnspentBatch(bytes32[] outputIds) view returns(uint256[] bitmap)
func (mockExternalChain *MockExternalChain) PackIsUnspentBatch(outputIds [][32]byte) []byte {
	enc, err := mockExternalChain.abi.Pack("isUnspentBatch", outputIds)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackIsUnspentBatch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1d9526c8.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function isUnspentBatch(bytes32[] outputIds) view returns(uint256[] bitmap)
func (mockExternalChain *MockExternalChain) TryPackIsUnspentBatch(outputIds [][32]byte) ([]byte, error) {
	return mockExternalChain.abi.Pack("isUnspentBatch", outputIds)
}

// UnpackIsUnspentBatch is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x1d9526c8.
//
// Solidity: function isUnspentBatch(bytes32[] outputIds) view returns(uint256[] bitmap)
func (mockExternalChain *MockExternalChain) UnpackIsUnspentBatch(data []byte) ([]*big.Int, error) {
	out, err := mockExternalChain.abi.Unpack("isUnspentBatch", data)
	if err != nil {
		return *new([]*big.Int), err
	}
	out0 := *abi.ConvertType(out[0], new([]*big.Int)).(*[]*big.Int)
	return out0, nil
}

// PackMineBlocks is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf82de7b0.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function mineBlocks(uint256 count) returns()
func (mockExternalChain *MockExternalChain) PackMineBlocks(count *big.Int) []byte {
	enc, err := mockExternalChain.abi.Pack("mineBlocks", count)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackMineBlocks is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf82de7b0.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function mineBlocks(uint256 count) returns()
func (mockExternalChain *MockExternalChain) TryPackMineBlocks(count *big.Int) ([]byte, error) {
	return mockExternalChain.abi.Pack("mineBlocks", count)
}

// PackMineTransaction is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x85dd73d3.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function mineTransaction(bytes transaction) returns((uint32,uint32,bytes32[],bytes32,bytes32[]) proof)
func (mockExternalChain *MockExternalChain) PackMineTransaction(transaction []byte) []byte {
	enc, err := mockExternalChain.abi.Pack("mineTransaction", transaction)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackMineTransaction is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x85dd73d3.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function mineTransaction(bytes transaction) returns((uint32,uint32,bytes32[],bytes32,bytes32[]) proof)
func (mockExternalChain *MockExternalChain) TryPackMineTransaction(transaction []byte) ([]byte, error) {
	return mockExternalChain.abi.Pack("mineTransaction", transaction)
}

// UnpackMineTransaction is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x85dd73d3.
//
// Solidity: function mineTransaction(bytes transaction) returns((uint32,uint32,bytes32[],bytes32,bytes32[]) proof)
func (mockExternalChain *MockExternalChain) UnpackMineTransaction(data []byte) (ExternalChainTransactionProof, error) {
	out, err := mockExternalChain.abi.Unpack("mineTransaction", data)
	if err != nil {
		return *new(ExternalChainTransactionProof), err
	}
	out0 := *abi.ConvertType(out[0], new(ExternalChainTransactionProof)).(*ExternalChainTransactionProof)
	return out0, nil
}

// PackReorganizeChain is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1f27b59f.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function reorganizeChain(uint32 depth) returns()
func (mockExternalChain *MockExternalChain) PackReorganizeChain(depth uint32) []byte {
	enc, err := mockExternalChain.abi.Pack("reorganizeChain", depth)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackReorganizeChain is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1f27b59f.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function reorganizeChain(uint32 depth) returns()
func (mockExternalChain *MockExternalChain) TryPackReorganizeChain(depth uint32) ([]byte, error) {
	return mockExternalChain.abi.Pack("reorganizeChain", depth)
}

// PackSetPinCaughtUpAt is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x840b1c45.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setPinCaughtUpAt(uint64 timestamp) returns()
func (mockExternalChain *MockExternalChain) PackSetPinCaughtUpAt(timestamp uint64) []byte {
	enc, err := mockExternalChain.abi.Pack("setPinCaughtUpAt", timestamp)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetPinCaughtUpAt is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x840b1c45.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setPinCaughtUpAt(uint64 timestamp) returns()
func (mockExternalChain *MockExternalChain) TryPackSetPinCaughtUpAt(timestamp uint64) ([]byte, error) {
	return mockExternalChain.abi.Pack("setPinCaughtUpAt", timestamp)
}

// PackSetSpentWindow is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x598ee3aa.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setSpentWindow(uint32 blockCount) returns()
func (mockExternalChain *MockExternalChain) PackSetSpentWindow(blockCount uint32) []byte {
	enc, err := mockExternalChain.abi.Pack("setSpentWindow", blockCount)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetSpentWindow is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x598ee3aa.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setSpentWindow(uint32 blockCount) returns()
func (mockExternalChain *MockExternalChain) TryPackSetSpentWindow(blockCount uint32) ([]byte, error) {
	return mockExternalChain.abi.Pack("setSpentWindow", blockCount)
}

// PackSetSuperfinalHeight is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x58e814ce.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setSuperfinalHeight(uint64 localHeight) returns()
func (mockExternalChain *MockExternalChain) PackSetSuperfinalHeight(localHeight uint64) []byte {
	enc, err := mockExternalChain.abi.Pack("setSuperfinalHeight", localHeight)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetSuperfinalHeight is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x58e814ce.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setSuperfinalHeight(uint64 localHeight) returns()
func (mockExternalChain *MockExternalChain) TryPackSetSuperfinalHeight(localHeight uint64) ([]byte, error) {
	return mockExternalChain.abi.Pack("setSuperfinalHeight", localHeight)
}

// PackSpendOutput is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1b5e97ce.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function spendOutput(bytes32 outputId) returns()
func (mockExternalChain *MockExternalChain) PackSpendOutput(outputId [32]byte) []byte {
	enc, err := mockExternalChain.abi.Pack("spendOutput", outputId)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSpendOutput is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1b5e97ce.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function spendOutput(bytes32 outputId) returns()
func (mockExternalChain *MockExternalChain) TryPackSpendOutput(outputId [32]byte) ([]byte, error) {
	return mockExternalChain.abi.Pack("spendOutput", outputId)
}

// PackSumStoredSpendable is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x74adb5e0.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function sumStoredSpendable(address account, bytes32 firstSlot, uint8 count, uint256 minConfirmations) view returns(uint256 value, uint256 excludedMask)
func (mockExternalChain *MockExternalChain) PackSumStoredSpendable(account common.Address, firstSlot [32]byte, count uint8, minConfirmations *big.Int) []byte {
	enc, err := mockExternalChain.abi.Pack("sumStoredSpendable", account, firstSlot, count, minConfirmations)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSumStoredSpendable is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x74adb5e0.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function sumStoredSpendable(address account, bytes32 firstSlot, uint8 count, uint256 minConfirmations) view returns(uint256 value, uint256 excludedMask)
func (mockExternalChain *MockExternalChain) TryPackSumStoredSpendable(account common.Address, firstSlot [32]byte, count uint8, minConfirmations *big.Int) ([]byte, error) {
	return mockExternalChain.abi.Pack("sumStoredSpendable", account, firstSlot, count, minConfirmations)
}

// SumStoredSpendableOutput serves as a container for the return parameters of contract
// method SumStoredSpendable.
type SumStoredSpendableOutput struct {
	Value        *big.Int
	ExcludedMask *big.Int
}

// UnpackSumStoredSpendable is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x74adb5e0.
//
// Solidity: function sumStoredSpendable(address account, bytes32 firstSlot, uint8 count, uint256 minConfirmations) view returns(uint256 value, uint256 excludedMask)
func (mockExternalChain *MockExternalChain) UnpackSumStoredSpendable(data []byte) (SumStoredSpendableOutput, error) {
	out, err := mockExternalChain.abi.Unpack("sumStoredSpendable", data)
	outstruct := new(SumStoredSpendableOutput)
	if err != nil {
		return *outstruct, err
	}
	outstruct.Value = abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	outstruct.ExcludedMask = abi.ConvertType(out[1], new(big.Int)).(*big.Int)
	return *outstruct, nil
}

// MockExternalChainAnchorAccepted represents a AnchorAccepted event raised by the MockExternalChain contract.
type MockExternalChainAnchorAccepted struct {
	LocalHeight    uint64
	BlockHash      [32]byte
	Txid           [32]byte
	Vout           uint32
	ExternalHeight uint32
	Raw            *types.Log // Blockchain specific contextual infos
}

const MockExternalChainAnchorAcceptedEventName = "AnchorAccepted"

// ContractEventName returns the user-defined event name.
func (MockExternalChainAnchorAccepted) ContractEventName() string {
	return MockExternalChainAnchorAcceptedEventName
}

// UnpackAnchorAcceptedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event AnchorAccepted(uint64 indexed localHeight, bytes32 blockHash, bytes32 txid, uint32 vout, uint32 externalHeight)
func (mockExternalChain *MockExternalChain) UnpackAnchorAcceptedEvent(log *types.Log) (*MockExternalChainAnchorAccepted, error) {
	event := "AnchorAccepted"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != mockExternalChain.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MockExternalChainAnchorAccepted)
	if len(log.Data) > 0 {
		if err := mockExternalChain.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range mockExternalChain.abi.Events[event].Inputs {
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

// MockExternalChainAnchorConflict represents a AnchorConflict event raised by the MockExternalChain contract.
type MockExternalChainAnchorConflict struct {
	LocalHeight    uint64
	BlockHash      [32]byte
	Txid           [32]byte
	Vout           uint32
	ExternalHeight uint32
	Raw            *types.Log // Blockchain specific contextual infos
}

const MockExternalChainAnchorConflictEventName = "AnchorConflict"

// ContractEventName returns the user-defined event name.
func (MockExternalChainAnchorConflict) ContractEventName() string {
	return MockExternalChainAnchorConflictEventName
}

// UnpackAnchorConflictEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event AnchorConflict(uint64 indexed localHeight, bytes32 blockHash, bytes32 txid, uint32 vout, uint32 externalHeight)
func (mockExternalChain *MockExternalChain) UnpackAnchorConflictEvent(log *types.Log) (*MockExternalChainAnchorConflict, error) {
	event := "AnchorConflict"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != mockExternalChain.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MockExternalChainAnchorConflict)
	if len(log.Data) > 0 {
		if err := mockExternalChain.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range mockExternalChain.abi.Events[event].Inputs {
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

// MockExternalChainAnchorOrphaned represents a AnchorOrphaned event raised by the MockExternalChain contract.
type MockExternalChainAnchorOrphaned struct {
	LocalHeight    uint64
	BlockHash      [32]byte
	Txid           [32]byte
	Vout           uint32
	ExternalHeight uint32
	Raw            *types.Log // Blockchain specific contextual infos
}

const MockExternalChainAnchorOrphanedEventName = "AnchorOrphaned"

// ContractEventName returns the user-defined event name.
func (MockExternalChainAnchorOrphaned) ContractEventName() string {
	return MockExternalChainAnchorOrphanedEventName
}

// UnpackAnchorOrphanedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event AnchorOrphaned(uint64 indexed localHeight, bytes32 blockHash, bytes32 txid, uint32 vout, uint32 externalHeight)
func (mockExternalChain *MockExternalChain) UnpackAnchorOrphanedEvent(log *types.Log) (*MockExternalChainAnchorOrphaned, error) {
	event := "AnchorOrphaned"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != mockExternalChain.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MockExternalChainAnchorOrphaned)
	if len(log.Data) > 0 {
		if err := mockExternalChain.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range mockExternalChain.abi.Events[event].Inputs {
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

// MockExternalChainExternalReorg represents a ExternalReorg event raised by the MockExternalChain contract.
type MockExternalChainExternalReorg struct {
	Index uint64
	Reorg IExternalChainReorg
	Raw   *types.Log // Blockchain specific contextual infos
}

const MockExternalChainExternalReorgEventName = "ExternalReorg"

// ContractEventName returns the user-defined event name.
func (MockExternalChainExternalReorg) ContractEventName() string {
	return MockExternalChainExternalReorgEventName
}

// UnpackExternalReorgEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event ExternalReorg(uint64 indexed index, (uint64,bytes32,uint32,bytes32,uint32,bytes32,uint32,uint32,bool) reorg)
func (mockExternalChain *MockExternalChain) UnpackExternalReorgEvent(log *types.Log) (*MockExternalChainExternalReorg, error) {
	event := "ExternalReorg"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != mockExternalChain.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MockExternalChainExternalReorg)
	if len(log.Data) > 0 {
		if err := mockExternalChain.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range mockExternalChain.abi.Events[event].Inputs {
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
func (mockExternalChain *MockExternalChain) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], mockExternalChain.abi.Errors["BatchTooLargeForMask"].ID.Bytes()[:4]) {
		return mockExternalChain.UnpackBatchTooLargeForMaskError(raw[4:])
	}
	if bytes.Equal(raw[:4], mockExternalChain.abi.Errors["InvalidReorgDepth"].ID.Bytes()[:4]) {
		return mockExternalChain.UnpackInvalidReorgDepthError(raw[4:])
	}
	if bytes.Equal(raw[:4], mockExternalChain.abi.Errors["OutputNotUnspent"].ID.Bytes()[:4]) {
		return mockExternalChain.UnpackOutputNotUnspentError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// MockExternalChainBatchTooLargeForMask represents a BatchTooLargeForMask error raised by the MockExternalChain contract.
type MockExternalChainBatchTooLargeForMask struct {
	Count *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BatchTooLargeForMask(uint256 count)
func MockExternalChainBatchTooLargeForMaskErrorID() common.Hash {
	return common.HexToHash("0xbb27a8e9d9abbff36af2ccedb29a4cab3e4f599a86a41664ed2d5c974fbdadc2")
}

// UnpackBatchTooLargeForMaskError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BatchTooLargeForMask(uint256 count)
func (mockExternalChain *MockExternalChain) UnpackBatchTooLargeForMaskError(raw []byte) (*MockExternalChainBatchTooLargeForMask, error) {
	out := new(MockExternalChainBatchTooLargeForMask)
	if err := mockExternalChain.abi.UnpackIntoInterface(out, "BatchTooLargeForMask", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MockExternalChainInvalidReorgDepth represents a InvalidReorgDepth error raised by the MockExternalChain contract.
type MockExternalChainInvalidReorgDepth struct {
	Depth     uint32
	PinHeight uint32
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InvalidReorgDepth(uint32 depth, uint32 pinHeight)
func MockExternalChainInvalidReorgDepthErrorID() common.Hash {
	return common.HexToHash("0x4e9d3a31a01e0744121b697c91c167292933c3b2d35b788bf464d577661efe68")
}

// UnpackInvalidReorgDepthError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InvalidReorgDepth(uint32 depth, uint32 pinHeight)
func (mockExternalChain *MockExternalChain) UnpackInvalidReorgDepthError(raw []byte) (*MockExternalChainInvalidReorgDepth, error) {
	out := new(MockExternalChainInvalidReorgDepth)
	if err := mockExternalChain.abi.UnpackIntoInterface(out, "InvalidReorgDepth", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MockExternalChainOutputNotUnspent represents a OutputNotUnspent error raised by the MockExternalChain contract.
type MockExternalChainOutputNotUnspent struct {
	OutputId [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OutputNotUnspent(bytes32 outputId)
func MockExternalChainOutputNotUnspentErrorID() common.Hash {
	return common.HexToHash("0x4306f2d1643db3419d198b90189a1c77f0bfd1c06c2b7b4063f5d4b5479d23eb")
}

// UnpackOutputNotUnspentError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OutputNotUnspent(bytes32 outputId)
func (mockExternalChain *MockExternalChain) UnpackOutputNotUnspentError(raw []byte) (*MockExternalChainOutputNotUnspent, error) {
	out := new(MockExternalChainOutputNotUnspent)
	if err := mockExternalChain.abi.UnpackIntoInterface(out, "OutputNotUnspent", raw); err != nil {
		return nil, err
	}
	return out, nil
}
