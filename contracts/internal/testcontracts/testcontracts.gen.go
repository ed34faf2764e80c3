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
