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
	Bin: "0x60808060405234601557611f51908161001a8239f35b5f80fdfe60806040526004361015610011575f80fd5b5f3560e01c80632589644614610ca25780632946be3d14610c5d5780635e02f83914610b94578063654f917b14610a5f5780636c8e511914610a065780639590474e14610857578063c72f2aeb146106d1578063d450040214610537578063e4211a50146100f65763f207329d14610087575f80fd5b346100f25760403660031901126100f2576004356001600160401b0381116100f2576100e66100d963ffffffff6100de6100c760409536906004016112fe565b93906100d1611424565b943691611544565b611ad1565b911690611a11565b82519182526020820152f35b5f80fd5b346100f25760403660031901126100f2576004356001600160401b0381116100f2576101269036906004016112fe565b602435916001600160401b0383116100f25760a060031984360301126100f257610151913691611544565b906040519161015f836114ad565b61016b82600401611437565b835261017960248301611437565b906020840191825260448301356001600160401b0381116100f2576101a490600436918601016116ce565b92604085019384526060850190606481013582526084810135906001600160401b0382116100f25760046101db92369201016116ce565b906080860191825260408351146105285763ffffffff86511660405190631900987360e01b825260048201525f81602481610b7c5afa908115610397576102609161025a915f91610504575b50805190602060248084189084110283188061024b6102468287611b3f565b611810565b9403920101602083015e611aaf565b93611d4a565b94518051835151149485610453575b5050836103b1575b505050156103a25761028890611da9565b9060405163c8c4b43d60e01b815260a081600481610b7c5afa908115610397575f91610311575b5063ffffffff80915116915116900363ffffffff81116102fd5763ffffffff60019116019063ffffffff82116102fd576040805191825263ffffffff909216602082015290819081015b0390f35b634e487b7160e01b5f52601160045260245ffd5b905060a0813d60a01161038f575b8161032c60a093836114e4565b810103126100f25763ffffffff809161038360806040519261034d846114ad565b61035681611609565b84526020810151602085015260408101516040850152610378606082016115f5565b6060850152016115f5565b608082015291506102af565b3d915061031f565b6040513d5f823e3d90fd5b63582f497d60e11b5f5260045ffd5b60209193505f9095929495516040518381019182528381526103d46040826114e4565b604051918291518091835e8101838152039060025afa15610397575f51915191935f945b83518610156104445761043c60019161041a61041489886116ba565b51611da9565b6040519160208301526040820152604081526104376060826114e4565b611d4a565b9501946103f8565b91945092915014838080610277565b63ffffffff91949550969295919651169581948785511c6103a2575f955b85518710156104f05761048761041488886116ba565b9089881c6001166104bf576104b6906001926040519160208301526040820152604081526104376060826114e4565b965b0195610471565b8181146103a2576001916104ea916040519160208301526040820152604081526104376060826114e4565b966104b8565b91955093508391959296501492868061026f565b61052091503d805f833e61051881836114e4565b810190611a45565b905089610227565b63647ecfd960e01b5f5260045ffd5b346100f25760403660031901126100f2576004356001600160401b0381116100f25761056a61057c91369060040161134f565b9190610574611424565b923691611591565b90610585611706565b508151905f808360051b604051956303b2a4d960e31b8752602060048801526020820190602488015e8160448288010152601f801991011660440185610b7c5afa156106c85763ffffffff903d601f1981016020863e8401601f19016040819052926105f084611448565b83526020830193845216916106048361157a565b9261061260405194856114e4565b80845261061e8161157a565b602085019390601f19013685375f5b82811061067a578486604051918291602083019060208452518091526040830191905f5b81811061065f575050500390f35b82511515845285945060209384019390920191600101610651565b8151808210156106b257506001908161069886518360081c906116ba565b5160ff83161c1615156106ab82896116ba565b520161062d565b9063c0276d1960e01b5f5260045260245260445ffd5b823d5f823e3d90fd5b346100f25760403660031901126100f2576107276101006106f0611424565b6106f86115dd565b50604051630409572560e31b8152600480359082015263ffffffff909116602482015291829081906044820190565b0381610b7c5afa908115610397575f91610828575b506107456115dd565b5060208101805160048110156107fe57600114908115610812575b519060048210156107fe57156107ec575063ffffffff6080820151169060405191631900987360e01b835260048301525f82602481610b7c5afa908115610397576040925f926107cf575b505190602083516107bb81611448565b838152019081528251918252516020820152f35b6107e49192503d805f833e61051881836114e4565b5090836107ab565b635e75247960e01b5f5260045260245ffd5b634e487b7160e01b5f52602160045260245ffd5b8091505160048110156107fe5760021490610760565b61084a91506101003d8111610850575b61084281836114e4565b810190611627565b8161073c565b503d610838565b346100f25760403660031901126100f2576004356001600160401b0381116100f25761088790369060040161134f565b906024359160ff8116915f5b8381106109ce575050604051634178e3bb60e01b8152602060048201526024810183905290819060051b611fe016810160448082019083015f5b8282106109b95750505060445f928392030183610b7c5afa156109b157826108fd91601f193d016020823e611c67565b929091606060405161090e81611492565b526109188161157a565b9061092660405192836114e4565b808252610935601f199161157a565b01366020830137805160051b81015f825b82811061099f575050509061095d6109629261199b565b611a11565b9082149081610995575b50156109815760409182519182526020820152f35b634e487b7160e01b5f52600160045260245ffd5b905082148361096c565b60206001910191805483520190610946565b3d5f823e3d90fd5b805482528594506020909101906001016108cd565b828110156109f2576101008110156109f2578060019160051b830135815501610893565b634e487b7160e01b5f52603260045260245ffd5b346100f25760203660031901126100f2576004356001600160401b0381116100f257610a53610a4e610a49610a426102f994369060040161134f565b3691611591565b61199b565b611842565b6040519182918261137f565b346100f25760203660031901126100f2576004356001600160401b0381116100f257366023820112156100f2578060040135906001600160401b0382116100f25760248260061b8201013681116100f257610ab98361157a565b92610ac760405194856114e4565b83526024602084019201915b818310610b5c57836060604051610ae981611492565b5280516024810290808204602414901517156102fd57610b0890611810565b905f5b8151811015610b4d5780610b21600192846116ba565b5151602063ffffffff81610b3585886116ba565b51015116602484028701906024820152015201610b0b565b6102f9610a53610a4e85611ad1565b6040833603126100f25760206040918251610b7681611448565b85358152610b85838701611437565b83820152815201920191610ad3565b346100f25760203660031901126100f2576004356001600160401b0381116100f257610a42610bc791369060040161134f565b5f80825160051b60405193638a1e34ed60e01b8552602060048601526020820190602486015e8160448286010152601f801991011660440183610b7c5afa156109b1573d601f1981016020833e8101601f198101604081905260208082528351808452919384938201929101905f5b818110610c44575050500390f35b8251845285945060209384019390920191600101610c36565b346100f25760403660031901126100f257610c8f604051610c7d81611448565b6004358152602435602082015261171f565b60405160038210156107fe576020918152f35b346100f25760203660031901126100f2576004356001600160401b0381116100f257610cd5610ce59136906004016112fe565b610cdd611505565b503691611544565b610ced611505565b9060405191610cfb83611448565b8183526004602084018181528351909491929083116112ec5763ffffffff610d4d610d488451885190602081519283808210911802808418931415830283188061024b6102468287611b3f565b611da9565b168152610d85610d48610d808751610d7581610d6881611c28565b808c5288515110156116ec565b855190895191611f0f565b611aaf565b9060fd821015611278575b602982028281046029148315171561123557610dbe90610db4855151895190611b3f565b10158751906116ec565b610dc78261157a565b91610dd560405193846114e4565b808352610de4601f199161157a565b015f5b818110611248575050610e0660208201928084525115158751906116ec565b5f5b82518051821015610ef55781610e1d916116ba565b51875160208101808211610ee257610d48610d8083610e4c6001979695858f96610e5797528c515110156116ec565b8951908d5191611f0f565b815263ffffffff610e8f610d48610d808c8051610e85818d610e7882611c1a565b90818652515110156116ec565b8b51915191611f0f565b166020820152610ea7610ea187611b4c565b87611c36565b6040820152606063ffffffff610ed8610d48610d808d8b610ece82518092610e7882611c1a565b8c51915191611f0f565b1691015201610e08565b601188634e487b7160e01b5f525260245ffd5b8483878a8a88610f2b610d48610d808551610f2081610f1381611c28565b808a528c515110156116ec565b895190875191611f0f565b9460fd8610156111d4575b60098602868104600914871517156111c157610f6490610f5a895151875190611b3f565b10158551906116ec565b610f6d8661157a565b95610f7b60405197886114e4565b808752610f8a601f199161157a565b015f5b8181106111aa575050604081019586525f5b865180518210156110295781610fb4916116ba565b5185516008810180821161101657610ff6610d48610d80848e610fec6001999897878f986001600160401b03995283515110156116ec565b51908c5191611f0f565b168152602061100d6110078c611b4c565b8c611c36565b91015201610f9f565b601189634e487b7160e01b5f525260245ffd5b50508561107b859463ffffffff611068610d48610d808d8a519061105e828d61105182611c1a565b80915283515110156116ec565b51908b5191611f0f565b16956060850196875251905181146116ec565b604051926020845263ffffffff60a085019351166020850152519160806040850152825180915260c0840190602060c08260051b8701019401915f905b82821061114c57505050505190601f19838203016060840152815180825260208201916020808360051b8301019401925f915b83831061110557875163ffffffff16608088015286860387f35b909192939460208061113d600193601f198682030187526040838b516001600160401b0381511684520151918185820152019061132b565b970193019301919392906110eb565b9091929460208060019260bf198a82030185528851908151815263ffffffff838301511683820152606063ffffffff81611195604086015160806040870152608086019061132b565b940151169101529701920192019092916110b8565b6020906111b5611706565b82828b01015201610f8d565b601186634e487b7160e01b5f525260245ffd5b9460fc198101908111611235576002901b946111f6610d48610d80888a611c36565b9560028103611216575061121160fd5b8551908810156116ec565b610f36565b6001600160fe1b03811681036111c15760016112119160021b1b611206565b601185634e487b7160e01b5f525260245ffd5b60209060405161125781611477565b5f81525f83820152606060408201525f606082015282828701015201610de7565b9060fc1981019081116112d9576002901b9061129a610d48610d808486611c36565b91600281036112ba57506112b560fd5b8751908410156116ec565b610d90565b6001600160fe1b03811681036112355760016112b59160021b1b6112aa565b601184634e487b7160e01b5f525260245ffd5b5f836324bfbbf960e21b82525260245ffd5b9181601f840112156100f2578235916001600160401b0383116100f257602083818601950101116100f257565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b9181601f840112156100f2578235916001600160401b0383116100f2576020808501948460051b0101116100f257565b60206040818301928281528451809452019201905f5b8181106113a25750505090565b909192835180518252602081015160048110156107fe578263ffffffff60e0602094610100948660019801526001600160401b036040820151166040850152606081015160608501528260808201511660808501528260a08201511660a085015260c0810151151560c085015201511660e08201520194019101919091611395565b6024359063ffffffff821682036100f257565b359063ffffffff821682036100f257565b604081019081106001600160401b0382111761146357604052565b634e487b7160e01b5f52604160045260245ffd5b608081019081106001600160401b0382111761146357604052565b602081019081106001600160401b0382111761146357604052565b60a081019081106001600160401b0382111761146357604052565b61010081019081106001600160401b0382111761146357604052565b90601f801991011681019081106001600160401b0382111761146357604052565b6040519061151282611477565b5f6060838281528160208201528160408201520152565b6001600160401b03811161146357601f01601f191660200190565b92919261155082611529565b9161155e60405193846114e4565b8294818452818301116100f2578281602093845f960137010152565b6001600160401b0381116114635760051b60200190565b92919061159d8161157a565b936115ab60405195866114e4565b602085838152019160051b81019283116100f257905b8282106115cd57505050565b81358152602091820191016115c1565b604051906115ea82611448565b5f6020838281520152565b51906001600160401b03821682036100f257565b519063ffffffff821682036100f257565b519081151582036100f257565b90816101009103126100f25760405190611640826114c8565b80518252602081015160048110156100f2576116b29160e091602085015261166a604082016115f5565b60408501526060810151606085015261168560808201611609565b608085015261169660a08201611609565b60a08501526116a760c0820161161a565b60c085015201611609565b60e082015290565b80518210156109f25760209160051b010190565b9080601f830112156100f2578160206116e993359101611591565b90565b156116f45750565b6324bfbbf960e21b5f5260045260245ffd5b6040519061171382611448565b60606020835f81520152565b805160405190631e1df87360e31b8252600482015261010081602481610b7c5afa8015610397576020915f916117f1575b50015160048110156107fe57600181146117eb576002146117e55760200151604051906352f0eb9760e01b82526004820152602081602481610b7c5afa908115610397575f916117ab575b50156117a657600190565b600290565b90506020813d6020116117dd575b816117c6602093836114e4565b810103126100f2576117d79061161a565b5f61179b565b3d91506117b9565b50600190565b50505f90565b61180a91506101003d81116108505761084281836114e4565b5f611750565b9061181a82611529565b61182760405191826114e4565b8281528092611838601f1991611529565b0190602036910137565b9081515160011c6118528161157a565b9061186060405192836114e4565b80825261186f601f199161157a565b015f5b818110611954575050805f5b825181101561194e578451600182901b91906001600160ff1b03821682036102fd57826118aa916116ba565b519160ff8360a01c169060048210156107fe57875193600182018092116102fd576118dc63ffffffff926001966116ba565b51604051936118ea856114c8565b5f855260208501526001600160401b03821660408501526060840152818160401c166080840152818160601c1660a0840152848160a81c16151560c084015260801c1660e082015261193c82866116ba565b5261194781856116ba565b500161187e565b50925050565b602090604051611963816114c8565b5f81525f838201525f60408201525f60608201525f60808201525f60a08201525f60c08201525f60e082015282828601015201611872565b60606040516119a981611492565b525f80825160051b60405193634178e3bb60e01b8552602060048601526020820190602486015e8160448286010152601f801991011660440183610b7c5afa156109b1573d601f1981016020833e8101601f1901604081905290611a0c82611492565b815290565b919061020083515111611a2d57611a29919251611c67565b9091565b82515160011c63bb27a8e960e01b5f5260045260245ffd5b91906040838203126100f2578251926020810151906001600160401b0382116100f2570181601f820112156100f257805190611a8082611529565b92611a8e60405194856114e4565b828452602083830101116100f257815f9260208093018386015e8301015290565b602081519101519060208110611ac3575090565b5f199060200360031b1b1690565b6060604051611adf81611492565b525f80825160405193634cc2439f60e01b8552602060048601526020820190602486015e8160448286010152601f801991011660440183610b7c5afa156109b1573d601f1981016020833e8101601f1901604081905290611a0c82611492565b919082039182116102fd57565b906020820191611b82610d48610d808551611b7781611b6a81611c28565b808a5287515110156116ec565b845190875191611f0f565b9260fd841015611bb9575b83801581800460011417156102fd57611bad611bb7935151835190611b3f565b10159051906116ec565b565b9260fc1981019081116102fd576002901b92611bdb610d48610d808685611c36565b9360028103611bfb5750611bf660fd5b8251908610156116ec565b611b8d565b6001600160fe1b03811681036102fd576001611bf69160021b1b611beb565b90600482018092116102fd57565b90600182018092116102fd57565b9060208201908151908101928382116102fd57611c5e82856116e996865283515110156116ec565b51915191611f0f565b90915f925f925f8260601b600160a01b17601f198301601f19845160051b850101915b818311611d29575050508260201c9060801c17611ca5575050565b91925092505f905f936020825160051b8301019060208301925b828410611cce57505050509190565b90919293845163ffffffff8160601c16606485821091108260a81c16600183600b1a181717611d0f576001600160401b031601936040905b01929190611cbf565b5093956040906001601f19848a030160061c1b1796611d06565b9091976001600160401b038951948386031794160197603f19019190611c8a565b5f60208092604051918183925191829101835e8101838152039060025afa156103975760205f8051604051838101918252838152611d896040826114e4565b604051918291518091835e8101838152039060025afa15610397575f5190565b77ffffffffffffffff0000000000000000ffffffffffffffff8160081c9160081b917cff000000ff000000ff000000ff000000ff000000ff000000ff000000ff7dff000000ff000000ff000000ff000000ff000000ff000000ff000000ff007fff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff0085167eff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff84161760101c941691161760101b9179ffff000000000000ffff000000000000ffff000000000000ffff7bffffffff00000000ffffffff00000000ffffffff00000000ffffffff847dffff0000ffff0000ffff0000ffff0000ffff0000ffff0000ffff0000ffff84161760201c941691161760201b7bffffffff00000000ffffffff00000000ffffffff00000000ffffffff82821673ffffffff000000000000000000000000ffffffff85161760401b93161760401c16178060801b9060801c1790565b909160209082519081808210911802189283808210911802831880611f376102468287611b3f565b9403920101602083015e9056fea164736f6c6343000825000a",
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
