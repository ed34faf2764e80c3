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
	ABI: "[{\"inputs\":[],\"name\":\"AmbiguousTransactionLength\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"index\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"count\",\"type\":\"uint256\"}],\"name\":\"BatchIndexOutOfRange\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"count\",\"type\":\"uint256\"}],\"name\":\"BatchTooLargeForMask\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"InvalidMerkleProof\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"offset\",\"type\":\"uint256\"}],\"name\":\"MalformedTransaction\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"enumIExternalChain.Status\",\"name\":\"status\",\"type\":\"uint8\"}],\"name\":\"OutputNotObservable\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"outputIds\",\"type\":\"bytes32[]\"},{\"internalType\":\"uint32\",\"name\":\"readCount\",\"type\":\"uint32\"}],\"name\":\"checkUnspent\",\"outputs\":[{\"internalType\":\"bool[]\",\"name\":\"answers\",\"type\":\"bool[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"data\",\"type\":\"bytes\"}],\"name\":\"decodeTransaction\",\"outputs\":[{\"components\":[{\"internalType\":\"uint32\",\"name\":\"version\",\"type\":\"uint32\"},{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"bytes\",\"name\":\"script\",\"type\":\"bytes\"},{\"internalType\":\"uint32\",\"name\":\"sequence\",\"type\":\"uint32\"}],\"internalType\":\"structExternalTransaction.Input[]\",\"name\":\"inputs\",\"type\":\"tuple[]\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"bytes\",\"name\":\"script\",\"type\":\"bytes\"}],\"internalType\":\"structExternalTransaction.Output[]\",\"name\":\"outputs\",\"type\":\"tuple[]\"},{\"internalType\":\"uint32\",\"name\":\"lockTime\",\"type\":\"uint32\"}],\"internalType\":\"structExternalTransaction.Transaction\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"pure\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"txids\",\"type\":\"bytes32[]\"}],\"name\":\"getConfirmations\",\"outputs\":[{\"internalType\":\"uint256[]\",\"name\":\"\",\"type\":\"uint256[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"}],\"internalType\":\"structExternalChain.Outpoint[]\",\"name\":\"keys\",\"type\":\"tuple[]\"}],\"name\":\"getOutputs\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"enumIExternalChain.Status\",\"name\":\"status\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"scriptHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"confirmations\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"coinbase\",\"type\":\"bool\"},{\"internalType\":\"uint32\",\"name\":\"spentHeight\",\"type\":\"uint32\"}],\"internalType\":\"structIExternalChain.Output[]\",\"name\":\"\",\"type\":\"tuple[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"outputIds\",\"type\":\"bytes32[]\"}],\"name\":\"getOutputsById\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"enumIExternalChain.Status\",\"name\":\"status\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"scriptHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"confirmations\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"coinbase\",\"type\":\"bool\"},{\"internalType\":\"uint32\",\"name\":\"spentHeight\",\"type\":\"uint32\"}],\"internalType\":\"structIExternalChain.Output[]\",\"name\":\"\",\"type\":\"tuple[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"blockHash\",\"type\":\"bytes32\"}],\"internalType\":\"structExternalChain.Observation\",\"name\":\"seen\",\"type\":\"tuple\"}],\"name\":\"getSpendState\",\"outputs\":[{\"internalType\":\"enumExternalChain.SpendState\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"}],\"name\":\"observeOutput\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"blockHash\",\"type\":\"bytes32\"}],\"internalType\":\"structExternalChain.Observation\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"outpoints\",\"type\":\"bytes\"},{\"internalType\":\"uint32\",\"name\":\"minConfirmations\",\"type\":\"uint32\"}],\"name\":\"sumSpendable\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"mask\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"outputIds\",\"type\":\"bytes32[]\"},{\"internalType\":\"uint256\",\"name\":\"minConfirmations\",\"type\":\"uint256\"}],\"name\":\"sumStoredSpendable\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"mask\",\"type\":\"uint256\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"transaction\",\"type\":\"bytes\"},{\"components\":[{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"transactionIndex\",\"type\":\"uint32\"},{\"internalType\":\"bytes32[]\",\"name\":\"branch\",\"type\":\"bytes32[]\"},{\"internalType\":\"bytes32\",\"name\":\"coinbasePreimage\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32[]\",\"name\":\"coinbaseBranch\",\"type\":\"bytes32[]\"}],\"internalType\":\"structExternalChain.TransactionProof\",\"name\":\"proof\",\"type\":\"tuple\"}],\"name\":\"verifyTransaction\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"confirmations\",\"type\":\"uint32\"}],\"stateMutability\":\"view\",\"type\":\"function\"}]",
	ID:  "LibraryHarness",
	Bin: "0x60808060405234601557612033908161001a8239f35b5f80fdfe60806040526004361015610011575f80fd5b5f3560e01c80632589644614610d085780632946be3d14610cc35780635e02f83914610bfa578063654f917b14610ac55780636c8e511914610a6c5780639590474e14610857578063c72f2aeb146106d1578063d450040214610537578063e4211a50146100f65763f207329d14610087575f80fd5b346100f25760403660031901126100f2576004356001600160401b0381116100f2576100e66100d963ffffffff6100de6100c76040953690600401611364565b93906100d161148a565b9436916115aa565b611b37565b911690611a77565b82519182526020820152f35b5f80fd5b346100f25760403660031901126100f2576004356001600160401b0381116100f257610126903690600401611364565b602435916001600160401b0383116100f25760a060031984360301126100f2576101519136916115aa565b906040519161015f83611513565b61016b8260040161149d565b83526101796024830161149d565b906020840191825260448301356001600160401b0381116100f2576101a49060043691860101611734565b92604085019384526060850190606481013582526084810135906001600160401b0382116100f25760046101db9236920101611734565b906080860191825260408351146105285763ffffffff86511660405190631900987360e01b825260048201525f81602481610b7c5afa908115610397576102609161025a915f91610504575b50805190602060248084189084110283188061024b6102468287611ba5565b611876565b9403920101602083015e611b15565b93611e2c565b94518051835151149485610453575b5050836103b1575b505050156103a25761028890611e8b565b9060405163c8c4b43d60e01b815260a081600481610b7c5afa908115610397575f91610311575b5063ffffffff80915116915116900363ffffffff81116102fd5763ffffffff60019116019063ffffffff82116102fd576040805191825263ffffffff909216602082015290819081015b0390f35b634e487b7160e01b5f52601160045260245ffd5b905060a0813d60a01161038f575b8161032c60a0938361154a565b810103126100f25763ffffffff809161038360806040519261034d84611513565b6103568161166f565b845260208101516020850152604081015160408501526103786060820161165b565b60608501520161165b565b608082015291506102af565b3d915061031f565b6040513d5f823e3d90fd5b63582f497d60e11b5f5260045ffd5b60209193505f9095929495516040518381019182528381526103d460408261154a565b604051918291518091835e8101838152039060025afa15610397575f51915191935f945b83518610156104445761043c60019161041a6104148988611720565b51611e8b565b60405191602083015260408201526040815261043760608261154a565b611e2c565b9501946103f8565b91945092915014838080610277565b63ffffffff91949550969295919651169581948785511c6103a2575f955b85518710156104f0576104876104148888611720565b9089881c6001166104bf576104b69060019260405191602083015260408201526040815261043760608261154a565b965b0195610471565b8181146103a2576001916104ea9160405191602083015260408201526040815261043760608261154a565b966104b8565b91955093508391959296501492868061026f565b61052091503d805f833e610518818361154a565b810190611aab565b905089610227565b63647ecfd960e01b5f5260045ffd5b346100f25760403660031901126100f2576004356001600160401b0381116100f25761056a61057c9136906004016113b5565b919061057461148a565b9236916115f7565b9061058561176c565b508151905f808360051b604051956303b2a4d960e31b8752602060048801526020820190602488015e8160448288010152601f801991011660440185610b7c5afa156106c85763ffffffff903d601f1981016020863e8401601f19016040819052926105f0846114ae565b8352602083019384521691610604836115e0565b92610612604051948561154a565b80845261061e816115e0565b602085019390601f19013685375f5b82811061067a578486604051918291602083019060208452518091526040830191905f5b81811061065f575050500390f35b82511515845285945060209384019390920191600101610651565b8151808210156106b257506001908161069886518360081c90611720565b5160ff83161c1615156106ab8289611720565b520161062d565b9063c0276d1960e01b5f5260045260245260445ffd5b823d5f823e3d90fd5b346100f25760403660031901126100f2576107276101006106f061148a565b6106f8611643565b50604051630409572560e31b8152600480359082015263ffffffff909116602482015291829081906044820190565b0381610b7c5afa908115610397575f91610828575b50610745611643565b5060208101805160048110156107fe57600114908115610812575b519060048210156107fe57156107ec575063ffffffff6080820151169060405191631900987360e01b835260048301525f82602481610b7c5afa908115610397576040925f926107cf575b505190602083516107bb816114ae565b838152019081528251918252516020820152f35b6107e49192503d805f833e610518818361154a565b5090836107ab565b635e75247960e01b5f5260045260245ffd5b634e487b7160e01b5f52602160045260245ffd5b8091505160048110156107fe5760021490610760565b61084a91506101003d8111610850575b610842818361154a565b81019061168d565b8161073c565b503d610838565b346100f25760403660031901126100f2576004356001600160401b0381116100f2576108879036906004016113b5565b906024359160ff8116915f5b838110610a3457505060405190634178e3bb60e01b8252602060048301528260248301525f6044830190611fe08360051b16840192604484019060018116610a21575b600216610a03575b90918493925b8282106109d05750505060445f928392030183610b7c5afa156109c8578261091491601f193d016020823e611ccd565b9290916060604051610925816114f8565b5261092f816115e0565b9061093d604051928361154a565b80825261094c601f19916115e0565b01366020830137805160051b81015f825b8281106109b6575050509061097461097992611a01565b611a77565b90821490816109ac575b50156109985760409182519182526020820152f35b634e487b7160e01b5f52600160045260245ffd5b9050821483610983565b6020600191019180548352019061095d565b3d5f823e3d90fd5b805482526001810154602083015260028101546040830152600381015460608301528594506080909101906004016108e4565b909160406002918454815260018501546020820152019201906108de565b5f549093526064850192600192506108d6565b82811015610a5857610100811015610a58578060019160051b830135815501610893565b634e487b7160e01b5f52603260045260245ffd5b346100f25760203660031901126100f2576004356001600160401b0381116100f257610ab9610ab4610aaf610aa86102f99436906004016113b5565b36916115f7565b611a01565b6118a8565b604051918291826113e5565b346100f25760203660031901126100f2576004356001600160401b0381116100f257366023820112156100f2578060040135906001600160401b0382116100f25760248260061b8201013681116100f257610b1f836115e0565b92610b2d604051948561154a565b83526024602084019201915b818310610bc257836060604051610b4f816114f8565b5280516024810290808204602414901517156102fd57610b6e90611876565b905f5b8151811015610bb35780610b8760019284611720565b5151602063ffffffff81610b9b8588611720565b51015116602484028701906024820152015201610b71565b6102f9610ab9610ab485611b37565b6040833603126100f25760206040918251610bdc816114ae565b85358152610beb83870161149d565b83820152815201920191610b39565b346100f25760203660031901126100f2576004356001600160401b0381116100f257610aa8610c2d9136906004016113b5565b5f80825160051b60405193638a1e34ed60e01b8552602060048601526020820190602486015e8160448286010152601f801991011660440183610b7c5afa156109c8573d601f1981016020833e8101601f198101604081905260208082528351808452919384938201929101905f5b818110610caa575050500390f35b8251845285945060209384019390920191600101610c9c565b346100f25760403660031901126100f257610cf5604051610ce3816114ae565b60043581526024356020820152611785565b60405160038210156107fe576020918152f35b346100f25760203660031901126100f2576004356001600160401b0381116100f257610d3b610d4b913690600401611364565b610d4361156b565b5036916115aa565b610d5361156b565b9060405191610d61836114ae565b8183526004602084018181528351909491929083116113525763ffffffff610db3610dae8451885190602081519283808210911802808418931415830283188061024b6102468287611ba5565b611e8b565b168152610deb610dae610de68751610ddb81610dce81611c8e565b808c528851511015611752565b855190895191611ff1565b611b15565b9060fd8210156112de575b602982028281046029148315171561129b57610e2490610e1a855151895190611ba5565b1015875190611752565b610e2d826115e0565b91610e3b604051938461154a565b808352610e4a601f19916115e0565b015f5b8181106112ae575050610e6c6020820192808452511515875190611752565b5f5b82518051821015610f5b5781610e8391611720565b51875160208101808211610f4857610dae610de683610eb26001979695858f96610ebd97528c51511015611752565b8951908d5191611ff1565b815263ffffffff610ef5610dae610de68c8051610eeb818d610ede82611c80565b9081865251511015611752565b8b51915191611ff1565b166020820152610f0d610f0787611bb2565b87611c9c565b6040820152606063ffffffff610f3e610dae610de68d8b610f3482518092610ede82611c80565b8c51915191611ff1565b1691015201610e6e565b601188634e487b7160e01b5f525260245ffd5b8483878a8a88610f91610dae610de68551610f8681610f7981611c8e565b808a528c51511015611752565b895190875191611ff1565b9460fd86101561123a575b600986028681046009148715171561122757610fca90610fc0895151875190611ba5565b1015855190611752565b610fd3866115e0565b95610fe1604051978861154a565b808752610ff0601f19916115e0565b015f5b818110611210575050604081019586525f5b8651805182101561108f578161101a91611720565b5185516008810180821161107c5761105c610dae610de6848e6110526001999897878f986001600160401b0399528351511015611752565b51908c5191611ff1565b168152602061107361106d8c611bb2565b8c611c9c565b91015201611005565b601189634e487b7160e01b5f525260245ffd5b5050856110e1859463ffffffff6110ce610dae610de68d8a51906110c4828d6110b782611c80565b8091528351511015611752565b51908b5191611ff1565b1695606085019687525190518114611752565b604051926020845263ffffffff60a085019351166020850152519160806040850152825180915260c0840190602060c08260051b8701019401915f905b8282106111b257505050505190601f19838203016060840152815180825260208201916020808360051b8301019401925f915b83831061116b57875163ffffffff16608088015286860387f35b90919293946020806111a3600193601f198682030187526040838b516001600160401b03815116845201519181858201520190611391565b97019301930191939290611151565b9091929460208060019260bf198a82030185528851908151815263ffffffff838301511683820152606063ffffffff816111fb6040860151608060408701526080860190611391565b9401511691015297019201920190929161111e565b60209061121b61176c565b82828b01015201610ff3565b601186634e487b7160e01b5f525260245ffd5b9460fc19810190811161129b576002901b9461125c610dae610de6888a611c9c565b956002810361127c575061127760fd5b855190881015611752565b610f9c565b6001600160fe1b03811681036112275760016112779160021b1b61126c565b601185634e487b7160e01b5f525260245ffd5b6020906040516112bd816114dd565b5f81525f83820152606060408201525f606082015282828701015201610e4d565b9060fc19810190811161133f576002901b90611300610dae610de68486611c9c565b9160028103611320575061131b60fd5b875190841015611752565b610df6565b6001600160fe1b038116810361129b57600161131b9160021b1b611310565b601184634e487b7160e01b5f525260245ffd5b5f836324bfbbf960e21b82525260245ffd5b9181601f840112156100f2578235916001600160401b0383116100f257602083818601950101116100f257565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b9181601f840112156100f2578235916001600160401b0383116100f2576020808501948460051b0101116100f257565b60206040818301928281528451809452019201905f5b8181106114085750505090565b909192835180518252602081015160048110156107fe578263ffffffff60e0602094610100948660019801526001600160401b036040820151166040850152606081015160608501528260808201511660808501528260a08201511660a085015260c0810151151560c085015201511660e082015201940191019190916113fb565b6024359063ffffffff821682036100f257565b359063ffffffff821682036100f257565b604081019081106001600160401b038211176114c957604052565b634e487b7160e01b5f52604160045260245ffd5b608081019081106001600160401b038211176114c957604052565b602081019081106001600160401b038211176114c957604052565b60a081019081106001600160401b038211176114c957604052565b61010081019081106001600160401b038211176114c957604052565b90601f801991011681019081106001600160401b038211176114c957604052565b60405190611578826114dd565b5f6060838281528160208201528160408201520152565b6001600160401b0381116114c957601f01601f191660200190565b9291926115b68261158f565b916115c4604051938461154a565b8294818452818301116100f2578281602093845f960137010152565b6001600160401b0381116114c95760051b60200190565b929190611603816115e0565b93611611604051958661154a565b602085838152019160051b81019283116100f257905b82821061163357505050565b8135815260209182019101611627565b60405190611650826114ae565b5f6020838281520152565b51906001600160401b03821682036100f257565b519063ffffffff821682036100f257565b519081151582036100f257565b90816101009103126100f257604051906116a68261152e565b80518252602081015160048110156100f2576117189160e09160208501526116d06040820161165b565b6040850152606081015160608501526116eb6080820161166f565b60808501526116fc60a0820161166f565b60a085015261170d60c08201611680565b60c08501520161166f565b60e082015290565b8051821015610a585760209160051b010190565b9080601f830112156100f25781602061174f933591016115f7565b90565b1561175a5750565b6324bfbbf960e21b5f5260045260245ffd5b60405190611779826114ae565b60606020835f81520152565b805160405190631e1df87360e31b8252600482015261010081602481610b7c5afa8015610397576020915f91611857575b50015160048110156107fe57600181146118515760021461184b5760200151604051906352f0eb9760e01b82526004820152602081602481610b7c5afa908115610397575f91611811575b501561180c57600190565b600290565b90506020813d602011611843575b8161182c6020938361154a565b810103126100f25761183d90611680565b5f611801565b3d915061181f565b50600190565b50505f90565b61187091506101003d811161085057610842818361154a565b5f6117b6565b906118808261158f565b61188d604051918261154a565b828152809261189e601f199161158f565b0190602036910137565b9081515160011c6118b8816115e0565b906118c6604051928361154a565b8082526118d5601f19916115e0565b015f5b8181106119ba575050805f5b82518110156119b4578451600182901b91906001600160ff1b03821682036102fd578261191091611720565b519160ff8360a01c169060048210156107fe57875193600182018092116102fd5761194263ffffffff92600196611720565b51604051936119508561152e565b5f855260208501526001600160401b03821660408501526060840152818160401c166080840152818160601c1660a0840152848160a81c16151560c084015260801c1660e08201526119a28286611720565b526119ad8185611720565b50016118e4565b50925050565b6020906040516119c98161152e565b5f81525f838201525f60408201525f60608201525f60808201525f60a08201525f60c08201525f60e0820152828286010152016118d8565b6060604051611a0f816114f8565b525f80825160051b60405193634178e3bb60e01b8552602060048601526020820190602486015e8160448286010152601f801991011660440183610b7c5afa156109c8573d601f1981016020833e8101601f1901604081905290611a72826114f8565b815290565b919061020083515111611a9357611a8f919251611ccd565b9091565b82515160011c63bb27a8e960e01b5f5260045260245ffd5b91906040838203126100f2578251926020810151906001600160401b0382116100f2570181601f820112156100f257805190611ae68261158f565b92611af4604051948561154a565b828452602083830101116100f257815f9260208093018386015e8301015290565b602081519101519060208110611b29575090565b5f199060200360031b1b1690565b6060604051611b45816114f8565b525f80825160405193634cc2439f60e01b8552602060048601526020820190602486015e8160448286010152601f801991011660440183610b7c5afa156109c8573d601f1981016020833e8101601f1901604081905290611a72826114f8565b919082039182116102fd57565b906020820191611be8610dae610de68551611bdd81611bd081611c8e565b808a528751511015611752565b845190875191611ff1565b9260fd841015611c1f575b83801581800460011417156102fd57611c13611c1d935151835190611ba5565b1015905190611752565b565b9260fc1981019081116102fd576002901b92611c41610dae610de68685611c9c565b9360028103611c615750611c5c60fd5b825190861015611752565b611bf3565b6001600160fe1b03811681036102fd576001611c5c9160021b1b611c51565b90600482018092116102fd57565b90600182018092116102fd57565b9060208201908151908101928382116102fd57611cc4828561174f9686528351511015611752565b51915191611ff1565b905f905f925f8260601b600160a01b17829083518060051b85019060028116611e14575b600416611df0575b905b818310611db4575050506fffffffffffffffff00ffffffffffffff1916602083901c17611d305750506001600160401b031691565b91509291505f905f936020825160051b8301019060208301925b828410611d5957505050509190565b90919293845163ffffffff8160601c16606485821091108260a81c16600183600b1a181717611d9a576001600160401b031601936040905b01929190611d4a565b5093956040906001601f19848a030160061c1b1796611d91565b90919561010090826020890151038360608a0151038460a08b015103968560e08c01510390818917838517171797019101010196019190611cfb565b919560809082602089015103948360608a0151039081871717950101960191611cf9565b60208601518390039750879450604086019350611cf1565b5f60208092604051918183925191829101835e8101838152039060025afa156103975760205f8051604051838101918252838152611e6b60408261154a565b604051918291518091835e8101838152039060025afa15610397575f5190565b77ffffffffffffffff0000000000000000ffffffffffffffff8160081c9160081b917cff000000ff000000ff000000ff000000ff000000ff000000ff000000ff7dff000000ff000000ff000000ff000000ff000000ff000000ff000000ff007fff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff0085167eff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff84161760101c941691161760101b9179ffff000000000000ffff000000000000ffff000000000000ffff7bffffffff00000000ffffffff00000000ffffffff00000000ffffffff847dffff0000ffff0000ffff0000ffff0000ffff0000ffff0000ffff0000ffff84161760201c941691161760201b7bffffffff00000000ffffffff00000000ffffffff00000000ffffffff82821673ffffffff000000000000000000000000ffffffff85161760401b93161760401c16178060801b9060801c1790565b9091602090825190818082109118021892838082109118028318806120196102468287611ba5565b9403920101602083015e9056fea164736f6c6343000825000a",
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

// PackSumStoredSpendable is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x9590474e.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function sumStoredSpendable(bytes32[] outputIds, uint256 minConfirmations) returns(uint256 value, uint256 mask)
func (libraryHarness *LibraryHarness) PackSumStoredSpendable(outputIds [][32]byte, minConfirmations *big.Int) []byte {
	enc, err := libraryHarness.abi.Pack("sumStoredSpendable", outputIds, minConfirmations)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSumStoredSpendable is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x9590474e.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function sumStoredSpendable(bytes32[] outputIds, uint256 minConfirmations) returns(uint256 value, uint256 mask)
func (libraryHarness *LibraryHarness) TryPackSumStoredSpendable(outputIds [][32]byte, minConfirmations *big.Int) ([]byte, error) {
	return libraryHarness.abi.Pack("sumStoredSpendable", outputIds, minConfirmations)
}

// SumStoredSpendableOutput serves as a container for the return parameters of contract
// method SumStoredSpendable.
type SumStoredSpendableOutput struct {
	Value *big.Int
	Mask  *big.Int
}

// UnpackSumStoredSpendable is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x9590474e.
//
// Solidity: function sumStoredSpendable(bytes32[] outputIds, uint256 minConfirmations) returns(uint256 value, uint256 mask)
func (libraryHarness *LibraryHarness) UnpackSumStoredSpendable(data []byte) (SumStoredSpendableOutput, error) {
	out, err := libraryHarness.abi.Unpack("sumStoredSpendable", data)
	outstruct := new(SumStoredSpendableOutput)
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
	ABI: "[{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"depth\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"pinHeight\",\"type\":\"uint32\"}],\"name\":\"InvalidReorgDepth\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"OutputNotUnspent\",\"type\":\"error\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"blockHash\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"externalHeight\",\"type\":\"uint32\"}],\"name\":\"AnchorAccepted\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"blockHash\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"externalHeight\",\"type\":\"uint32\"}],\"name\":\"AnchorConflict\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"blockHash\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"externalHeight\",\"type\":\"uint32\"}],\"name\":\"AnchorOrphaned\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"index\",\"type\":\"uint64\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"oldPinHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"oldPinHeight\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"newPinHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"newPinHeight\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"forkHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"forkHeight\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"depth\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"deep\",\"type\":\"bool\"}],\"indexed\":false,\"internalType\":\"structIExternalChain.Reorg\",\"name\":\"reorg\",\"type\":\"tuple\"}],\"name\":\"ExternalReorg\",\"type\":\"event\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"bytes\",\"name\":\"script\",\"type\":\"bytes\"}],\"name\":\"addCoinbaseOutput\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"bytes\",\"name\":\"script\",\"type\":\"bytes\"}],\"name\":\"addOutput\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"}],\"name\":\"getConfirmations\",\"outputs\":[{\"internalType\":\"uint32\",\"name\":\"confirmations\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"found\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"txids\",\"type\":\"bytes32[]\"}],\"name\":\"getConfirmationsBatch\",\"outputs\":[{\"internalType\":\"uint256[]\",\"name\":\"confirmations\",\"type\":\"uint256[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"}],\"name\":\"getHeader\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"blockHash\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"header\",\"type\":\"bytes\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"}],\"name\":\"getOutput\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"enumIExternalChain.Status\",\"name\":\"status\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"scriptHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"confirmations\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"coinbase\",\"type\":\"bool\"},{\"internalType\":\"uint32\",\"name\":\"spentHeight\",\"type\":\"uint32\"}],\"internalType\":\"structIExternalChain.Output\",\"name\":\"output\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"outpoints\",\"type\":\"bytes\"}],\"name\":\"getOutputBatch\",\"outputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"packed\",\"type\":\"bytes32[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"getOutputById\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"enumIExternalChain.Status\",\"name\":\"status\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"scriptHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"confirmations\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"coinbase\",\"type\":\"bool\"},{\"internalType\":\"uint32\",\"name\":\"spentHeight\",\"type\":\"uint32\"}],\"internalType\":\"structIExternalChain.Output\",\"name\":\"output\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"outputIds\",\"type\":\"bytes32[]\"}],\"name\":\"getOutputByIdBatch\",\"outputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"packed\",\"type\":\"bytes32[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getPin\",\"outputs\":[{\"components\":[{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"blockHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint256\",\"name\":\"work\",\"type\":\"uint256\"},{\"internalType\":\"uint64\",\"name\":\"movedAt\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"reorgCount\",\"type\":\"uint64\"}],\"internalType\":\"structIExternalChain.Pin\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"index\",\"type\":\"uint64\"}],\"name\":\"getReorg\",\"outputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"oldPinHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"oldPinHeight\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"newPinHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"newPinHeight\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"forkHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"forkHeight\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"depth\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"deep\",\"type\":\"bool\"}],\"internalType\":\"structIExternalChain.Reorg\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getSuperfinalHeight\",\"outputs\":[{\"internalType\":\"uint64\",\"name\":\"\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"blockHash\",\"type\":\"bytes32\"}],\"name\":\"isOnPinnedChain\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"isUnspent\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"outputIds\",\"type\":\"bytes32[]\"}],\"name\":\"isUnspentBatch\",\"outputs\":[{\"internalType\":\"uint256[]\",\"name\":\"bitmap\",\"type\":\"uint256[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"count\",\"type\":\"uint256\"}],\"name\":\"mineBlocks\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"transaction\",\"type\":\"bytes\"}],\"name\":\"mineTransaction\",\"outputs\":[{\"components\":[{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"transactionIndex\",\"type\":\"uint32\"},{\"internalType\":\"bytes32[]\",\"name\":\"branch\",\"type\":\"bytes32[]\"},{\"internalType\":\"bytes32\",\"name\":\"coinbasePreimage\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32[]\",\"name\":\"coinbaseBranch\",\"type\":\"bytes32[]\"}],\"internalType\":\"structExternalChain.TransactionProof\",\"name\":\"proof\",\"type\":\"tuple\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"depth\",\"type\":\"uint32\"}],\"name\":\"reorganizeChain\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"blockCount\",\"type\":\"uint32\"}],\"name\":\"setSpentWindow\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"}],\"name\":\"setSuperfinalHeight\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"spendOutput\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"}]",
	ID:  "MockExternalChain",
	Bin: "0x60808060405234601557611e51908161001a8239f35b5f80fdfe60806040526004361015610011575f80fd5b5f3560e01c80631900987314610eb05780631b5e97ce14610e5c5780631d9526c814610dd65780631f27b59f14610b55578063204ab92814610b255780634178e3bb14610ab35780634cc2439f1461092b57806352f0eb971461090d57806358e814ce146108c9578063598ee3aa1461088b5780635f20994d14610863578063785994c51461083a57806385dd73d3146104485780638a1e34ed146103e9578063969f8a83146103b7578063bcb806981461020b578063c2011f28146101d1578063c8c4b43d14610175578063e3b9d4ab14610151578063f0efc398146101225763f82de7b014610100575f80fd5b3461011e57602036600319011261011e5761011c600435611876565b005b5f80fd5b3461011e57602036600319011261011e5761014d61014160043561179a565b604051918291826110da565b0390f35b3461011e57602061016d610164366111d5565b939290926115de565b604051908152f35b3461011e575f36600319011261011e5760a061018f611516565b6001600160401b0360806040519263ffffffff815116845260208101516020850152604081015160408501528260608201511660608501520151166080820152f35b3461011e5760206101e4610164366111d5565b805f5260038252600460405f2001600160401b60ff60401b19825416179055604051908152f35b3461011e57602036600319011261011e576102246111bf565b5f61010060405161023481611248565b8281528260208201528260408201528260608201528260808201528260a08201528260c08201528260e082015201526005546001600160401b038216106040908151906102818383611264565b601b82527f72656f726720696e646578206973206f7574206f662072616e67650000000000602083015215610390575061010063ffffffff80806102c761012096611376565b508551906102d482611248565b826001600160401b0382541680845260018301549860208501998a528260028501541690808601918252836003860154926060880193845281600488015416946080890195865260ff600660058a01549960a08c019a8b5201549d8a8f9b60c0019b8681168d5260e082019e8f9160201c169052019d851c1615158d52602084519e8f928352519101525116908b01525160608a0152511660808801525160a0870152511660c0850152511660e0830152511515610100820152f35b905162461bcd60e51b8152602060048201529081906103b390602483019061102b565b0390fd5b3461011e57602036600319011261011e5760406103d560043561149a565b63ffffffff83519216825215156020820152f35b3461011e576103f73661104f565b9061040182611313565b915f5b818110610419576040518061014d86826110a1565b8063ffffffff61043561042f6001948688611345565b3561149a565b50166104418287611362565b5201610404565b3461011e57602036600319011261011e576004356001600160401b03811161011e57610478903690600401611192565b90606060806040516104898161122d565b5f81525f60208201528260408201525f8382015201526040906104cb82516104b18482611264565b6008815267636f696e6261736560c01b6020820152611c47565b926001600160401b03811161080c578251906104f1601f8201601f191660200183611264565b808252368184011161011e576020815f92610513958386013783010152611c47565b9061053781518460208201528383820152828152610532606082611264565b611c47565b5f54610820575f905b600554908351925f6020850152602484015260448301525f606483015263ffffffff60e01b9060e01b16606c8201526050815261057e607082611264565b61058f61058a82611c47565b611ca6565b90815f526001602052825f20908051906001600160401b03821161080c576105b783546112c4565b601f81116107bb575b50602090601f83116001146107535761061d949392915f9183610748575b50508160011b915f199060031b1c19161790555b63ffffffff5f5416815f52600260205263ffffffff845f20911663ffffffff198254161790556115a3565b6001600160401b0342166001600160401b03196006541617600655610640611a66565b9080519361064e8286611264565b60018552601f198201938436602088013760205f6008855167636f696e6261736560c01b815260025afa1561073e5761014d9363ffffffff9693878097946106f2610725955f51988551986106a3878b611264565b60018a523660208b013785519b8c976106bb8961122d565b1687526106ec6106e66020890195600187526080898b019a858c52606081019e8f52019b8c52611ca6565b91611355565b52611ca6565b6106fc8751611355565b528251998a9960208b52511660208a01525116908701525160a0606087015260c086019061115f565b9151608085015251838203601f190160a085015261115f565b82513d5f823e3d90fd5b0151905088806105de565b90601f19831691845f52815f20925f5b8181106107a3575091600193918561061d989796941061078b575b505050811b0190556105f2565b01515f1960f88460031b161c1916905588808061077e565b92936020600181928786015181550195019301610763565b828111156105c057835f5260205f20601f840160051c9060208510610804575b81601f9101920160051c03905f5b8281106107f75750506105c0565b5f828201556001016107e9565b5f91506107db565b634e487b7160e01b5f52604160045260245ffd5b610834602061082d611516565b0151611ca6565b90610540565b3461011e575f36600319011261011e5760206001600160401b0360065460401c16604051908152f35b3461011e57602036600319011261011e576020610881600435611478565b6040519015158152f35b3461011e57602036600319011261011e576108a4611018565b6006805463ffffffff60801b191660809290921b63ffffffff60801b16919091179055005b3461011e57602036600319011261011e576108e26111bf565b67ffffffffffffffff60401b6006549160401b169067ffffffffffffffff60401b1916176006555f80f35b3461011e57602036600319011261011e576020610881600435611430565b3461011e57602036600319011261011e576004356001600160401b03811161011e5761095b903690600401611192565b9060405161096a604082611264565b600f81526e1b585b199bdc9b5959081a5b9c1d5d608a1b602082015260248306610a8f57506001600160ff1b0382168203610a65576109ae60248360011b04611313565b5f5b815160011c811015610a7957602481029080820460241481151715610a655784821161011e5781840191850382359260208210610a53575b8160201161011e57600193610a2a926020610a239301359063ffffffff60e01b8216916004601f19830110610a30575b505060e01c906113f7565b8285611ad8565b016109b0565b6001600160e01b031960049290920360200160031b82901b161690508980610a18565b925f198260200360031b1b16926109e8565b634e487b7160e01b5f52601160045260245ffd5b6040516020808252819061014d9082018561115f565b60405162461bcd60e51b8152602060048201529081906103b390602483019061102b565b3461011e57610ac13661104f565b906001600160ff1b0382168203610a6557610ade8260011b611313565b915f5b818110610afe576040516020808252819061014d9082018761115f565b80610b1f610b18610b126001948688611345565b3561179a565b8287611ad8565b01610ae1565b3461011e57604036600319011261011e5760243563ffffffff8116810361011e5761014161014d916004356113f7565b3461011e57602036600319011261011e57610b6e611018565b63ffffffff811680151580610dbf575b610b86611a66565b9015610da35750600554600160401b81101561080c57806001610bac9201600555611376565b506006808201805468ff000000000000000019169184101560401b60ff60401b169190911781559092815467ffffffff000000001916602082811b67ffffffff0000000016919091178355845467ffffffffffffffff1916436001600160401b0316178555610c19611516565b015192610c24611a66565b90600186019463ffffffff60028801931663ffffffff1984541617835585555f5b818110610d61575050610c8b63ffffffff610c856020610c63611516565b015194610c6e611a66565b958360058b01971684198954161788558655611392565b16611876565b6020610c95611516565b0151610c9f611a66565b9163ffffffff60048801931663ffffffff19845416178355816003880155600554955f198701968711610a655760405197546001600160401b031688525460208801525463ffffffff16604087015260608601525463ffffffff1660808501525460a08401525463ffffffff811660c08401528060201c63ffffffff1660e084015260401c60ff1615156101008301526001600160401b0316906101207fbfc9dc19e2501e86ca2339bce373789aa0d8db7bee25b29e4b815273637c4b9c91a2005b5f54908115610d8f576001915f1901610d7981611285565b8154905f199060031b1b191690555f5501610c45565b634e487b7160e01b5f52603160045260245ffd5b63ffffffff91634e9d3a3160e01b5f526004521660245260445ffd5b5063ffffffff610dcd611a66565b16811115610b7e565b3461011e57610de43661104f565b9060ff8201808311610a6557610dfc9060081c611313565b915f5b818110610e14576040518061014d86826110a1565b80610e2b610e256001938587611345565b35611478565b610e36575b01610dff565b8060081c610e568360ff84161b610e4d8389611362565b51179187611362565b52610e30565b3461011e57602036600319011261011e57600435610e7981611478565b15610e9e576020610e88611516565b0151905f526003602052600360405f2001555f80f35b634306f2d160e01b5f5260045260245ffd5b3461011e57602036600319011261011e57610ec9611018565b5f5463ffffffff82161090604091825190610ee48483611264565b601782527f6865696768742069732061626f7665207468652070696e000000000000000000602083015215610ff55750610f2d610f2082611285565b90549060031b1c91611285565b90549060031b1c5f526001602052815f208251905f90805490610f4f826112c4565b8085529160018116908115610fce5750600114610f8e575b505090610f798161014d930382611264565b8351938493845280602085015283019061102b565b5f90815260208120939250905b808210610fb457509091508101602001610f7982610f67565b919260018160209254838588010152019101909291610f9b565b60ff191660208087019190915292151560051b85019092019250610f799150839050610f67565b825162461bcd60e51b8152602060048201529081906103b390602483019061102b565b6004359063ffffffff8216820361011e57565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b90602060031983011261011e576004356001600160401b03811161011e578260238201121561011e578060040135926001600160401b03841161011e5760248460051b8301011161011e576024019190565b60206040818301928281528451809452019201905f5b8181106110c45750505090565b82518452602093840193909201916001016110b7565b81518152602082015161010082019392600482101561114b5760e063ffffffff91819360208601526001600160401b036040820151166040860152606081015160608601528260808201511660808601528260a08201511660a086015260c0810151151560c0860152015116910152565b634e487b7160e01b5f52602160045260245ffd5b90602080835192838152019201905f5b81811061117c5750505090565b825184526020938401939092019160010161116f565b9181601f8401121561011e578235916001600160401b03831161011e576020838186019501011161011e57565b600435906001600160401b038216820361011e57565b90608060031983011261011e576004359160243563ffffffff8116810361011e57916044356001600160401b038116810361011e5791606435906001600160401b03821161011e5761122991600401611192565b9091565b60a081019081106001600160401b0382111761080c57604052565b61012081019081106001600160401b0382111761080c57604052565b90601f801991011681019081106001600160401b0382111761080c57604052565b5f5481101561129b575f805260205f2001905f90565b634e487b7160e01b5f52603260045260245ffd5b805482101561129b575f5260205f2001905f90565b90600182811c921680156112f2575b60208310146112de57565b634e487b7160e01b5f52602260045260245ffd5b91607f16916112d3565b6001600160401b03811161080c5760051b60200190565b9061131d826112fc565b61132a6040519182611264565b828152809261133b601f19916112fc565b0190602036910137565b919081101561129b5760051b0190565b80511561129b5760200190565b805182101561129b5760209160051b010190565b60055481101561129b5760055f52600760205f20910201905f90565b63ffffffff60019116019063ffffffff8211610a6557565b6040519061010082018281106001600160401b0382111761080c576040525f60e0838281528260208201528260408201528260608201528260808201528260a08201528260c08201520152565b91909161140c6114056113aa565b9382611a9e565b90815f52600360205260405f2054146114225750565b61142d91925061179a565b90565b805f52600260205263ffffffff60405f2054165f54119081611450575090565b8091505f52600260205261146d63ffffffff60405f205416611285565b90549060031b1c1490565b5f52600360205261148b60405f20611bdb565b600481101561114b5760011490565b5f805b825f52600460205260405f2054821080611508575b156114f85750815f52600460205263ffffffff60a06114e36114d78460405f206112af565b90549060031b1c61179a565b015116905f198114610a65576001019061149d565b9291505063ffffffff8216151590565b5063ffffffff8116156114b2565b5f60806040516115258161122d565b8281528260208201528260408201528260608201520152611544611a66565b61155461154f611a66565b611285565b90549060031b1c5f546001600160401b0360065416906001600160401b03600554169263ffffffff604051956115898761122d565b168552602085015260408401526060830152608082015290565b5f54600160401b81101561080c576115c48160016115da93015f555f6112af565b819391549060031b91821b915f19901b19161790565b9055565b92906115ed9095949584611a9e565b9481356001600160f81b031981169060018310611760575b506001600160f81b031916603560f91b14918215611754575b815f9160209360405192839283378101838152039060025afa15611749575f516020611648611516565b01519060405160e08101928184106001600160401b0385111761080c5760046001600160401b0392839261170296604052898252602082019586526040820190815260608201905f825284608084019a168a5260a08301965f885260c084019915158a528d5f52600360205260405f209351845551600184015551600283015551600382015501955116166001600160401b0319855416178455511515839060ff60401b825491151560401b169060ff60401b1916179055565b51151560ff60481b82549160481b169060ff60481b19161790555f52600460205260405f208054600160401b81101561080c576115c481859360016115da940181556112af565b6040513d5f823e3d90fd5b6127108211925061161e565b6001600160f81b0319600184900360031b81901b9091161690505f611605565b9063ffffffff8091169116039063ffffffff8211610a6557565b906117a36113aa565b91805f52600360205260405f20906117ba82611bdb565b600481101561114b5780602086015215611872576001820154606085015283526001600160401b03600482015460ff8160401c16151560c086015216604084015260028101545f52600260205263ffffffff6118376118328260405f2054166080870190815283611829611a66565b91511690611780565b611392565b1660a08401526020830151600481101561114b576002146118555750565b600301545f52600260205263ffffffff60405f20541660e0830152565b5050565b426001600160401b0316905f5b81811061188f57505050565b5f54611a54575f5b600554604051915f602084015260248301525f60448301525f606483015263ffffffff60e01b9060e01b16606c820152605081526118d6607082611264565b6118e261058a82611c47565b90815f52600160205260405f20908051906001600160401b03821161080c5761190b83546112c4565b601f8111611a03575b50602090601f8311600114611998579180611975949260019796945f9261198d575b50505f19600383901b1c191690861b1790555b63ffffffff5f5416815f52600260205263ffffffff60405f20911663ffffffff198254161790556115a3565b836001600160401b0319600654161760065501611883565b015190505f80611936565b90601f19831691845f52815f20925f5b8181106119eb575092600197969491928893836119759896106119d3575b505050811b019055611949565b01515f1960f88460031b161c191690555f80806119c6565b929360206001819287860151815501950193016119a8565b8281111561191457835f5260205f20601f840160051c9060208510611a4c575b81601f9101920160051c03905f5b828110611a3f575050611914565b5f82820155600101611a31565b5f9150611a23565b611a61602061082d611516565b611897565b5f545f198101908111610a655763ffffffff1690565b602081519101519060208110611a90575090565b5f199060200360031b1b1690565b61142d916040519163ffffffff1916602083015263ffffffff60e01b9060e01b16603c82015260208152611ad3604082611264565b611a7c565b60e08084015160a0850151608086015160405192841b6001600160e01b03199081166020850190815292851b81166024850152931b9092166028820152600c815292939192611b28602c82611264565b60c08301511515602084015191600483101561114b57602c611ad392600892611b9b966040890151916040519788945f602087015260f81b602a86015260f81b602b8501525180918585015e8201906001600160401b0360c01b9060c01b16838201520301601719810184520182611264565b600184901b939091906001600160ff1b03811603610a6557606091611bc08585611362565b5201519160018101809111610a6557611bd891611362565b52565b6002810154611be981611430565b15611c415760ff600483015460481c16611c2d575060030154611c0b81611430565b15611c2757611c1990611e0c565b15611c2357600290565b5f90565b50600190565b611c379150611e0c565b15611c2357600390565b50505f90565b5f60208092604051918183925191829101835e8101838152039060025afa156117495760205f8051604051838101918252838152611c86604082611264565b604051918291518091835e8101838152039060025afa15611749575f5190565b77ffffffffffffffff0000000000000000ffffffffffffffff8160081c9160081b917cff000000ff000000ff000000ff000000ff000000ff000000ff000000ff7dff000000ff000000ff000000ff000000ff000000ff000000ff000000ff007fff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff0085167eff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff84161760101c941691161760101b9179ffff000000000000ffff000000000000ffff000000000000ffff7bffffffff00000000ffffffff00000000ffffffff00000000ffffffff847dffff0000ffff0000ffff0000ffff0000ffff0000ffff0000ffff0000ffff84161760201c941691161760201b7bffffffff00000000ffffffff00000000ffffffff00000000ffffffff82821673ffffffff000000000000000000000000ffffffff85161760401b93161760401c16178060801b9060801c1790565b611e3190611e18611a66565b905f52600260205263ffffffff60405f20541690611780565b63ffffffff8060065460801c169116109056fea164736f6c6343000825000a",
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
	if bytes.Equal(raw[:4], mockExternalChain.abi.Errors["InvalidReorgDepth"].ID.Bytes()[:4]) {
		return mockExternalChain.UnpackInvalidReorgDepthError(raw[4:])
	}
	if bytes.Equal(raw[:4], mockExternalChain.abi.Errors["OutputNotUnspent"].ID.Bytes()[:4]) {
		return mockExternalChain.UnpackOutputNotUnspentError(raw[4:])
	}
	return nil, errors.New("Unknown error")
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
