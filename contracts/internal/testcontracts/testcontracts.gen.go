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
	Bin: "0x60808060405234601557611ea6908161001a8239f35b5f80fdfe60806040526004361015610011575f80fd5b5f3560e01c80632589644614610c6b5780632946be3d14610c265780635e02f83914610b5d578063654f917b14610a285780636c8e5119146109cf578063c72f2aeb14610849578063d4500402146106af578063e4211a501461026e578063f207329d146102035763f8f16c3614610087575f80fd5b346101ff5760403660031901126101ff576004356001600160401b0381116101ff576100b7903690600401611318565b60ff811691602435915f5b8481106101c7575050506040516303a56daf60e51b81523060048201525f602482015282604482015281606482015260405f608483610b7c5afa60403d1416156101bf57505f519060205192606060405161011c8161145b565b5261012681611543565b9061013460405192836114ad565b808252610143601f1991611543565b01366020830137805160051b81015f825b8281106101ad575050509061016b61017092611964565b611ad4565b90821490816101a3575b501561018f5760409182519182526020820152f35b634e487b7160e01b5f52600160045260245ffd5b905082145f61017a565b60206001910191805483520190610154565b3d5f823e3d90fd5b818110156101eb576101008110156101eb578060019160051b8401358155016100c2565b634e487b7160e01b5f52603260045260245ffd5b5f80fd5b346101ff5760403660031901126101ff576004356001600160401b0381116101ff5761026261025563ffffffff61025a61024360409536906004016112c7565b939061024d6113ed565b94369161150d565b611a66565b911690611ad4565b82519182526020820152f35b346101ff5760403660031901126101ff576004356001600160401b0381116101ff5761029e9036906004016112c7565b602435916001600160401b0383116101ff5760a060031984360301126101ff576102c991369161150d565b90604051916102d783611476565b6102e382600401611400565b83526102f160248301611400565b906020840191825260448301356001600160401b0381116101ff5761031c9060043691860101611697565b92604085019384526060850190606481013582526084810135906001600160401b0382116101ff5760046103539236920101611697565b906080860191825260408351146106a05763ffffffff86511660405190631900987360e01b825260048201525f81602481610b7c5afa90811561050f576103d8916103d2915f9161067c575b5080519060206024808418908411028318806103c36103be8287611b77565b6117d9565b9403920101602083015e611a44565b93611c9f565b945180518351511494856105cb575b505083610529575b5050501561051a5761040090611cfe565b9060405163c8c4b43d60e01b815260a081600481610b7c5afa90811561050f575f91610489575b5063ffffffff80915116915116900363ffffffff81116104755763ffffffff60019116019063ffffffff8211610475576040805191825263ffffffff909216602082015290819081015b0390f35b634e487b7160e01b5f52601160045260245ffd5b905060a0813d60a011610507575b816104a460a093836114ad565b810103126101ff5763ffffffff80916104fb6080604051926104c584611476565b6104ce816115d2565b845260208101516020850152604081015160408501526104f0606082016115be565b6060850152016115be565b60808201529150610427565b3d9150610497565b6040513d5f823e3d90fd5b63582f497d60e11b5f5260045ffd5b60209193505f90959294955160405183810191825283815261054c6040826114ad565b604051918291518091835e8101838152039060025afa1561050f575f51915191935f945b83518610156105bc576105b460019161059261058c8988611683565b51611cfe565b6040519160208301526040820152604081526105af6060826114ad565b611c9f565b950194610570565b919450929150148380806103ef565b63ffffffff91949550969295919651169581948785511c61051a575f955b8551871015610668576105ff61058c8888611683565b9089881c6001166106375761062e906001926040519160208301526040820152604081526105af6060826114ad565b965b01956105e9565b81811461051a57600191610662916040519160208301526040820152604081526105af6060826114ad565b96610630565b9195509350839195929650149286806103e7565b61069891503d805f833e61069081836114ad565b8101906119da565b90508961039f565b63647ecfd960e01b5f5260045ffd5b346101ff5760403660031901126101ff576004356001600160401b0381116101ff576106e26106f4913690600401611318565b91906106ec6113ed565b92369161155a565b906106fd6116cf565b508151905f808360051b604051956303b2a4d960e31b8752602060048801526020820190602488015e8160448288010152601f801991011660440185610b7c5afa156108405763ffffffff903d601f1981016020863e8401601f190160408190529261076884611411565b835260208301938452169161077c83611543565b9261078a60405194856114ad565b80845261079681611543565b602085019390601f19013685375f5b8281106107f2578486604051918291602083019060208452518091526040830191905f5b8181106107d7575050500390f35b825115158452859450602093840193909201916001016107c9565b81518082101561082a57506001908161081086518360081c90611683565b5160ff83161c1615156108238289611683565b52016107a5565b9063c0276d1960e01b5f5260045260245260445ffd5b823d5f823e3d90fd5b346101ff5760403660031901126101ff5761089f6101006108686113ed565b6108706115a6565b50604051630409572560e31b8152600480359082015263ffffffff909116602482015291829081906044820190565b0381610b7c5afa90811561050f575f916109a0575b506108bd6115a6565b5060208101805160048110156109765760011490811561098a575b519060048210156109765715610964575063ffffffff6080820151169060405191631900987360e01b835260048301525f82602481610b7c5afa90811561050f576040925f92610947575b5051906020835161093381611411565b838152019081528251918252516020820152f35b61095c9192503d805f833e61069081836114ad565b509083610923565b635e75247960e01b5f5260045260245ffd5b634e487b7160e01b5f52602160045260245ffd5b80915051600481101561097657600214906108d8565b6109c291506101003d81116109c8575b6109ba81836114ad565b8101906115f0565b816108b4565b503d6109b0565b346101ff5760203660031901126101ff576004356001600160401b0381116101ff57610a1c610a17610a12610a0b610471943690600401611318565b369161155a565b611964565b61180b565b60405191829182611348565b346101ff5760203660031901126101ff576004356001600160401b0381116101ff57366023820112156101ff578060040135906001600160401b0382116101ff5760248260061b8201013681116101ff57610a8283611543565b92610a9060405194856114ad565b83526024602084019201915b818310610b2557836060604051610ab28161145b565b52805160248102908082046024149015171561047557610ad1906117d9565b905f5b8151811015610b165780610aea60019284611683565b5151602063ffffffff81610afe8588611683565b51015116602484028701906024820152015201610ad4565b610471610a1c610a1785611a66565b6040833603126101ff5760206040918251610b3f81611411565b85358152610b4e838701611400565b83820152815201920191610a9c565b346101ff5760203660031901126101ff576004356001600160401b0381116101ff57610a0b610b90913690600401611318565b5f80825160051b60405193638a1e34ed60e01b8552602060048601526020820190602486015e8160448286010152601f801991011660440183610b7c5afa156101bf573d601f1981016020833e8101601f198101604081905260208082528351808452919384938201929101905f5b818110610c0d575050500390f35b8251845285945060209384019390920191600101610bff565b346101ff5760403660031901126101ff57610c58604051610c4681611411565b600435815260243560208201526116e8565b6040516003821015610976576020918152f35b346101ff5760203660031901126101ff576004356001600160401b0381116101ff57610c9e610cae9136906004016112c7565b610ca66114ce565b50369161150d565b610cb66114ce565b9060405191610cc483611411565b8183526004602084018181528351909491929083116112b55763ffffffff610d16610d11845188519060208151928380821091180280841893141583028318806103c36103be8287611b77565b611cfe565b168152610d4e610d11610d498751610d3e81610d3181611c60565b808c5288515110156116b5565b855190895191611e64565b611a44565b9060fd821015611241575b60298202828104602914831517156111fe57610d8790610d7d855151895190611b77565b10158751906116b5565b610d9082611543565b91610d9e60405193846114ad565b808352610dad601f1991611543565b015f5b818110611211575050610dcf60208201928084525115158751906116b5565b5f5b82518051821015610ebe5781610de691611683565b51875160208101808211610eab57610d11610d4983610e156001979695858f96610e2097528c515110156116b5565b8951908d5191611e64565b815263ffffffff610e58610d11610d498c8051610e4e818d610e4182611c52565b90818652515110156116b5565b8b51915191611e64565b166020820152610e70610e6a87611b84565b87611c6e565b6040820152606063ffffffff610ea1610d11610d498d8b610e9782518092610e4182611c52565b8c51915191611e64565b1691015201610dd1565b601188634e487b7160e01b5f525260245ffd5b8483878a8a88610ef4610d11610d498551610ee981610edc81611c60565b808a528c515110156116b5565b895190875191611e64565b9460fd86101561119d575b600986028681046009148715171561118a57610f2d90610f23895151875190611b77565b10158551906116b5565b610f3686611543565b95610f4460405197886114ad565b808752610f53601f1991611543565b015f5b818110611173575050604081019586525f5b86518051821015610ff25781610f7d91611683565b51855160088101808211610fdf57610fbf610d11610d49848e610fb56001999897878f986001600160401b03995283515110156116b5565b51908c5191611e64565b1681526020610fd6610fd08c611b84565b8c611c6e565b91015201610f68565b601189634e487b7160e01b5f525260245ffd5b505085611044859463ffffffff611031610d11610d498d8a5190611027828d61101a82611c52565b80915283515110156116b5565b51908b5191611e64565b16956060850196875251905181146116b5565b604051926020845263ffffffff60a085019351166020850152519160806040850152825180915260c0840190602060c08260051b8701019401915f905b82821061111557505050505190601f19838203016060840152815180825260208201916020808360051b8301019401925f915b8383106110ce57875163ffffffff16608088015286860387f35b9091929394602080611106600193601f198682030187526040838b516001600160401b038151168452015191818582015201906112f4565b970193019301919392906110b4565b9091929460208060019260bf198a82030185528851908151815263ffffffff838301511683820152606063ffffffff8161115e60408601516080604087015260808601906112f4565b94015116910152970192019201909291611081565b60209061117e6116cf565b82828b01015201610f56565b601186634e487b7160e01b5f525260245ffd5b9460fc1981019081116111fe576002901b946111bf610d11610d49888a611c6e565b95600281036111df57506111da60fd5b8551908810156116b5565b610eff565b6001600160fe1b038116810361118a5760016111da9160021b1b6111cf565b601185634e487b7160e01b5f525260245ffd5b60209060405161122081611440565b5f81525f83820152606060408201525f606082015282828701015201610db0565b9060fc1981019081116112a2576002901b90611263610d11610d498486611c6e565b9160028103611283575061127e60fd5b8751908410156116b5565b610d59565b6001600160fe1b03811681036111fe57600161127e9160021b1b611273565b601184634e487b7160e01b5f525260245ffd5b5f836324bfbbf960e21b82525260245ffd5b9181601f840112156101ff578235916001600160401b0383116101ff57602083818601950101116101ff57565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b9181601f840112156101ff578235916001600160401b0383116101ff576020808501948460051b0101116101ff57565b60206040818301928281528451809452019201905f5b81811061136b5750505090565b90919283518051825260208101516004811015610976578263ffffffff60e0602094610100948660019801526001600160401b036040820151166040850152606081015160608501528260808201511660808501528260a08201511660a085015260c0810151151560c085015201511660e0820152019401910191909161135e565b6024359063ffffffff821682036101ff57565b359063ffffffff821682036101ff57565b604081019081106001600160401b0382111761142c57604052565b634e487b7160e01b5f52604160045260245ffd5b608081019081106001600160401b0382111761142c57604052565b602081019081106001600160401b0382111761142c57604052565b60a081019081106001600160401b0382111761142c57604052565b61010081019081106001600160401b0382111761142c57604052565b90601f801991011681019081106001600160401b0382111761142c57604052565b604051906114db82611440565b5f6060838281528160208201528160408201520152565b6001600160401b03811161142c57601f01601f191660200190565b929192611519826114f2565b9161152760405193846114ad565b8294818452818301116101ff578281602093845f960137010152565b6001600160401b03811161142c5760051b60200190565b92919061156681611543565b9361157460405195866114ad565b602085838152019160051b81019283116101ff57905b82821061159657505050565b813581526020918201910161158a565b604051906115b382611411565b5f6020838281520152565b51906001600160401b03821682036101ff57565b519063ffffffff821682036101ff57565b519081151582036101ff57565b90816101009103126101ff576040519061160982611491565b80518252602081015160048110156101ff5761167b9160e0916020850152611633604082016115be565b60408501526060810151606085015261164e608082016115d2565b608085015261165f60a082016115d2565b60a085015261167060c082016115e3565b60c0850152016115d2565b60e082015290565b80518210156101eb5760209160051b010190565b9080601f830112156101ff578160206116b29335910161155a565b90565b156116bd5750565b6324bfbbf960e21b5f5260045260245ffd5b604051906116dc82611411565b60606020835f81520152565b805160405190631e1df87360e31b8252600482015261010081602481610b7c5afa801561050f576020915f916117ba575b500151600481101561097657600181146117b4576002146117ae5760200151604051906352f0eb9760e01b82526004820152602081602481610b7c5afa90811561050f575f91611774575b501561176f57600190565b600290565b90506020813d6020116117a6575b8161178f602093836114ad565b810103126101ff576117a0906115e3565b5f611764565b3d9150611782565b50600190565b50505f90565b6117d391506101003d81116109c8576109ba81836114ad565b5f611719565b906117e3826114f2565b6117f060405191826114ad565b8281528092611801601f19916114f2565b0190602036910137565b9081515160011c61181b81611543565b9061182960405192836114ad565b808252611838601f1991611543565b015f5b81811061191d575050805f5b8251811015611917578451600182901b91906001600160ff1b0382168203610475578261187391611683565b519160ff8360a01c169060048210156109765787519360018201809211610475576118a563ffffffff92600196611683565b51604051936118b385611491565b5f855260208501526001600160401b03821660408501526060840152818160401c166080840152818160601c1660a0840152848160a81c16151560c084015260801c1660e08201526119058286611683565b526119108185611683565b5001611847565b50925050565b60209060405161192c81611491565b5f81525f838201525f60408201525f60608201525f60808201525f60a08201525f60c08201525f60e08201528282860101520161183b565b60606040516119728161145b565b525f80825160051b60405193634178e3bb60e01b8552602060048601526020820190602486015e8160448286010152601f801991011660440183610b7c5afa156101bf573d601f1981016020833e8101601f19016040819052906119d58261145b565b815290565b91906040838203126101ff578251926020810151906001600160401b0382116101ff570181601f820112156101ff57805190611a15826114f2565b92611a2360405194856114ad565b828452602083830101116101ff57815f9260208093018386015e8301015290565b602081519101519060208110611a58575090565b5f199060200360031b1b1690565b6060604051611a748161145b565b525f80825160405193634cc2439f60e01b8552602060048601526020820190602486015e8160448286010152601f801991011660440183610b7c5afa156101bf573d601f1981016020833e8101601f19016040819052906119d58261145b565b90915f925f9261020081515111611b605751906020825160051b8301019060208301925b828410611b055750505050565b90919295865163ffffffff8160601c16606485821091108260a81c16600183600b1a181717611b46576001600160401b031601956040905b01929190611af8565b5095946040906001601f198489030160061c1b1795611b3d565b515160011c63bb27a8e960e01b5f5260045260245ffd5b9190820391821161047557565b906020820191611bba610d11610d498551611baf81611ba281611c60565b808a5287515110156116b5565b845190875191611e64565b9260fd841015611bf1575b838015818004600114171561047557611be5611bef935151835190611b77565b10159051906116b5565b565b9260fc198101908111610475576002901b92611c13610d11610d498685611c6e565b9360028103611c335750611c2e60fd5b8251908610156116b5565b611bc5565b6001600160fe1b0381168103610475576001611c2e9160021b1b611c23565b906004820180921161047557565b906001820180921161047557565b90602082019081519081019283821161047557611c9682856116b296865283515110156116b5565b51915191611e64565b5f60208092604051918183925191829101835e8101838152039060025afa1561050f5760205f8051604051838101918252838152611cde6040826114ad565b604051918291518091835e8101838152039060025afa1561050f575f5190565b77ffffffffffffffff0000000000000000ffffffffffffffff8160081c9160081b917cff000000ff000000ff000000ff000000ff000000ff000000ff000000ff7dff000000ff000000ff000000ff000000ff000000ff000000ff000000ff007fff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff0085167eff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff84161760101c941691161760101b9179ffff000000000000ffff000000000000ffff000000000000ffff7bffffffff00000000ffffffff00000000ffffffff00000000ffffffff847dffff0000ffff0000ffff0000ffff0000ffff0000ffff0000ffff0000ffff84161760201c941691161760201b7bffffffff00000000ffffffff00000000ffffffff00000000ffffffff82821673ffffffff000000000000000000000000ffffffff85161760401b93161760401c16178060801b9060801c1790565b909160209082519081808210911802189283808210911802831880611e8c6103be8287611b77565b9403920101602083015e9056fea164736f6c6343000825000a",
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
	ABI: "[{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"count\",\"type\":\"uint256\"}],\"name\":\"BatchTooLargeForMask\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"depth\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"pinHeight\",\"type\":\"uint32\"}],\"name\":\"InvalidReorgDepth\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"OutputNotUnspent\",\"type\":\"error\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"blockHash\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"externalHeight\",\"type\":\"uint32\"}],\"name\":\"AnchorAccepted\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"blockHash\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"externalHeight\",\"type\":\"uint32\"}],\"name\":\"AnchorConflict\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"blockHash\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"externalHeight\",\"type\":\"uint32\"}],\"name\":\"AnchorOrphaned\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"index\",\"type\":\"uint64\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"oldPinHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"oldPinHeight\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"newPinHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"newPinHeight\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"forkHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"forkHeight\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"depth\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"deep\",\"type\":\"bool\"}],\"indexed\":false,\"internalType\":\"structIExternalChain.Reorg\",\"name\":\"reorg\",\"type\":\"tuple\"}],\"name\":\"ExternalReorg\",\"type\":\"event\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"bytes\",\"name\":\"script\",\"type\":\"bytes\"}],\"name\":\"addCoinbaseOutput\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"bytes\",\"name\":\"script\",\"type\":\"bytes\"}],\"name\":\"addOutput\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"}],\"name\":\"getConfirmations\",\"outputs\":[{\"internalType\":\"uint32\",\"name\":\"confirmations\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"found\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"txids\",\"type\":\"bytes32[]\"}],\"name\":\"getConfirmationsBatch\",\"outputs\":[{\"internalType\":\"uint256[]\",\"name\":\"confirmations\",\"type\":\"uint256[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"}],\"name\":\"getHeader\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"blockHash\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"header\",\"type\":\"bytes\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"}],\"name\":\"getOutput\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"enumIExternalChain.Status\",\"name\":\"status\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"scriptHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"confirmations\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"coinbase\",\"type\":\"bool\"},{\"internalType\":\"uint32\",\"name\":\"spentHeight\",\"type\":\"uint32\"}],\"internalType\":\"structIExternalChain.Output\",\"name\":\"output\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"outpoints\",\"type\":\"bytes\"}],\"name\":\"getOutputBatch\",\"outputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"packed\",\"type\":\"bytes32[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"getOutputById\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"enumIExternalChain.Status\",\"name\":\"status\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"scriptHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"confirmations\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"coinbase\",\"type\":\"bool\"},{\"internalType\":\"uint32\",\"name\":\"spentHeight\",\"type\":\"uint32\"}],\"internalType\":\"structIExternalChain.Output\",\"name\":\"output\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"outputIds\",\"type\":\"bytes32[]\"}],\"name\":\"getOutputByIdBatch\",\"outputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"packed\",\"type\":\"bytes32[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getPin\",\"outputs\":[{\"components\":[{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"blockHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint256\",\"name\":\"work\",\"type\":\"uint256\"},{\"internalType\":\"uint64\",\"name\":\"movedAt\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"reorgCount\",\"type\":\"uint64\"}],\"internalType\":\"structIExternalChain.Pin\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"index\",\"type\":\"uint64\"}],\"name\":\"getReorg\",\"outputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"oldPinHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"oldPinHeight\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"newPinHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"newPinHeight\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"forkHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"forkHeight\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"depth\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"deep\",\"type\":\"bool\"}],\"internalType\":\"structIExternalChain.Reorg\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getSuperfinalHeight\",\"outputs\":[{\"internalType\":\"uint64\",\"name\":\"\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"blockHash\",\"type\":\"bytes32\"}],\"name\":\"isOnPinnedChain\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"isUnspent\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"outputIds\",\"type\":\"bytes32[]\"}],\"name\":\"isUnspentBatch\",\"outputs\":[{\"internalType\":\"uint256[]\",\"name\":\"bitmap\",\"type\":\"uint256[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"count\",\"type\":\"uint256\"}],\"name\":\"mineBlocks\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"transaction\",\"type\":\"bytes\"}],\"name\":\"mineTransaction\",\"outputs\":[{\"components\":[{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"transactionIndex\",\"type\":\"uint32\"},{\"internalType\":\"bytes32[]\",\"name\":\"branch\",\"type\":\"bytes32[]\"},{\"internalType\":\"bytes32\",\"name\":\"coinbasePreimage\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32[]\",\"name\":\"coinbaseBranch\",\"type\":\"bytes32[]\"}],\"internalType\":\"structExternalChain.TransactionProof\",\"name\":\"proof\",\"type\":\"tuple\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"depth\",\"type\":\"uint32\"}],\"name\":\"reorganizeChain\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"blockCount\",\"type\":\"uint32\"}],\"name\":\"setSpentWindow\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"localHeight\",\"type\":\"uint64\"}],\"name\":\"setSuperfinalHeight\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"}],\"name\":\"spendOutput\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"firstSlot\",\"type\":\"bytes32\"},{\"internalType\":\"uint8\",\"name\":\"count\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"minConfirmations\",\"type\":\"uint256\"}],\"name\":\"sumStoredSpendable\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"excludedMask\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"}]",
	ID:  "MockExternalChain",
	Bin: "0x6080806040523460155761207f908161001a8239f35b5f80fdfe60806040526004361015610011575f80fd5b5f3560e01c806319009873146110ce5780631b5e97ce1461107a5780631d9526c814610ff45780631f27b59f14610d73578063204ab92814610d435780634178e3bb14610cd15780634cc2439f14610b4957806352f0eb9714610b2b57806358e814ce14610ae7578063598ee3aa14610aa95780635f20994d14610a8157806374adb5e01461086e578063785994c51461084557806385dd73d3146104535780638a1e34ed146103f4578063969f8a83146103c2578063bcb8069814610216578063c2011f28146101dc578063c8c4b43d14610180578063e3b9d4ab1461015c578063f0efc3981461012d5763f82de7b01461010b575f80fd5b3461012957602036600319011261012957610127600435611aa4565b005b5f80fd5b346101295760203660031901126101295761015861014c6004356119c8565b604051918291826112f8565b0390f35b3461012957602061017861016f366113f3565b93929092611817565b604051908152f35b34610129575f3660031901126101295760a061019a61174f565b6001600160401b0360806040519263ffffffff815116845260208101516020850152604081015160408501528260608201511660608501520151166080820152f35b346101295760206101ef61016f366113f3565b805f5260038252600460405f2001600160401b60ff60401b19825416179055604051908152f35b346101295760203660031901126101295761022f6113dd565b5f61010060405161023f81611481565b8281528260208201528260408201528260608201528260808201528260a08201528260c08201528260e082015201526005546001600160401b0382161060409081519061028c838361149d565b601b82527f72656f726720696e646578206973206f7574206f662072616e6765000000000060208301521561039b575061010063ffffffff80806102d2610120966115af565b508551906102df82611481565b826001600160401b0382541680845260018301549860208501998a528260028501541690808601918252836003860154926060880193845281600488015416946080890195865260ff600660058a01549960a08c019a8b5201549d8a8f9b60c0019b8681168d5260e082019e8f9160201c169052019d851c1615158d52602084519e8f928352519101525116908b01525160608a0152511660808801525160a0870152511660c0850152511660e0830152511515610100820152f35b905162461bcd60e51b8152602060048201529081906103be906024830190611249565b0390fd5b346101295760203660031901126101295760406103e06004356116d3565b63ffffffff83519216825215156020820152f35b34610129576104023661126d565b9061040c8261154c565b915f5b818110610424576040518061015886826112bf565b8063ffffffff61044061043a600194868861157e565b356116d3565b501661044c828761159b565b520161040f565b34610129576020366003190112610129576004356001600160401b038111610129576104839036906004016113b0565b906060608060405161049481611466565b5f81525f60208201528260408201525f8382015201526040906104d682516104bc848261149d565b6008815267636f696e6261736560c01b6020820152611e75565b926001600160401b038111610817578251906104fc601f8201601f19166020018361149d565b8082523681840111610129576020815f9261051e958386013783010152611e75565b906105428151846020820152838382015282815261053d60608261149d565b611e75565b5f5461082b575f905b600554908351925f6020850152602484015260448301525f606483015263ffffffff60e01b9060e01b16606c8201526050815261058960708261149d565b61059a61059582611e75565b611ed4565b90815f526001602052825f20908051906001600160401b038211610817576105c283546114fd565b601f81116107c6575b50602090601f831160011461075e57610628949392915f9183610753575b50508160011b915f199060031b1c19161790555b63ffffffff5f5416815f52600260205263ffffffff845f20911663ffffffff198254161790556117dc565b6001600160401b0342166001600160401b0319600654161760065561064b611c94565b90805193610659828661149d565b60018552601f198201938436602088013760205f6008855167636f696e6261736560c01b815260025afa15610749576101589363ffffffff9693878097946106fd610730955f51988551986106ae878b61149d565b60018a523660208b013785519b8c976106c689611466565b1687526106f76106f16020890195600187526080898b019a858c52606081019e8f52019b8c52611ed4565b9161158e565b52611ed4565b610707875161158e565b528251998a9960208b52511660208a01525116908701525160a0606087015260c086019061137d565b9151608085015251838203601f190160a085015261137d565b82513d5f823e3d90fd5b0151905088806105e9565b90601f19831691845f52815f20925f5b8181106107ae57509160019391856106289897969410610796575b505050811b0190556105fd565b01515f1960f88460031b161c19169055888080610789565b9293602060018192878601518155019501930161076e565b828111156105cb57835f5260205f20601f840160051c906020851061080f575b81601f9101920160051c03905f5b8281106108025750506105cb565b5f828201556001016107f4565b5f91506107e6565b634e487b7160e01b5f52604160045260245ffd5b61083f602061083861174f565b0151611ed4565b9061054b565b34610129575f3660031901126101295760206001600160401b0360065460401c16604051908152f35b34610129576080366003190112610129576004356001600160a01b0381169081900361012957602435906044359060ff821680920361012957606435916108b48161154c565b935f5b8281106109e857858560606040516108ce8161144b565b525f80835160051b60405194634178e3bb60e01b8652602060048701526020820190602487015e8160448287010152601f801991011660440184610b7c5afa156109df573d601f1981016020843e8201601f190160408190526109308161144b565b8281525f915f916102008551116109c8576040945051906020825160051b8301019060208301925b82841061096f575050505082519182526020820152f35b90919294855163ffffffff8160601c16606485821091108260a81c16600183600b1a1817176109af576001600160401b0316019486905b01929190610958565b50949386906001601f198488030160061c1b17946109a6565b845160011c63bb27a8e960e01b5f5260045260245ffd5b503d5f823e3d90fd5b604051630667f9d760e41b815260048101859052828201602482015290602082604481737109709ecfa91a80626ff3989d68f67f5b1dd12d5afa8015610a76575f90610a44575b60019250610a3d828961159b565b52016108b7565b506020823d8211610a6e575b81610a5d6020938361149d565b810103126101295760019151610a2f565b3d9150610a50565b6040513d5f823e3d90fd5b34610129576020366003190112610129576020610a9f6004356116b1565b6040519015158152f35b3461012957602036600319011261012957610ac2611236565b6006805463ffffffff60801b191660809290921b63ffffffff60801b16919091179055005b3461012957602036600319011261012957610b006113dd565b67ffffffffffffffff60401b6006549160401b169067ffffffffffffffff60401b1916176006555f80f35b34610129576020366003190112610129576020610a9f600435611669565b34610129576020366003190112610129576004356001600160401b03811161012957610b799036906004016113b0565b90604051610b8860408261149d565b600f81526e1b585b199bdc9b5959081a5b9c1d5d608a1b602082015260248306610cad57506001600160ff1b0382168203610c8357610bcc60248360011b0461154c565b5f5b815160011c811015610c9757602481029080820460241481151715610c83578482116101295781840191850382359260208210610c71575b8160201161012957600193610c48926020610c419301359063ffffffff60e01b8216916004601f19830110610c4e575b505060e01c90611630565b8285611d06565b01610bce565b6001600160e01b031960049290920360200160031b82901b161690508980610c36565b925f198260200360031b1b1692610c06565b634e487b7160e01b5f52601160045260245ffd5b604051602080825281906101589082018561137d565b60405162461bcd60e51b8152602060048201529081906103be906024830190611249565b3461012957610cdf3661126d565b906001600160ff1b0382168203610c8357610cfc8260011b61154c565b915f5b818110610d1c57604051602080825281906101589082018761137d565b80610d3d610d36610d30600194868861157e565b356119c8565b8287611d06565b01610cff565b346101295760403660031901126101295760243563ffffffff811681036101295761014c61015891600435611630565b3461012957602036600319011261012957610d8c611236565b63ffffffff811680151580610fdd575b610da4611c94565b9015610fc15750600554600160401b81101561081757806001610dca92016005556115af565b506006808201805468ff000000000000000019169184101560401b60ff60401b169190911781559092815467ffffffff000000001916602082811b67ffffffff0000000016919091178355845467ffffffffffffffff1916436001600160401b0316178555610e3761174f565b015192610e42611c94565b90600186019463ffffffff60028801931663ffffffff1984541617835585555f5b818110610f7f575050610ea963ffffffff610ea36020610e8161174f565b015194610e8c611c94565b958360058b019716841989541617885586556115cb565b16611aa4565b6020610eb361174f565b0151610ebd611c94565b9163ffffffff60048801931663ffffffff19845416178355816003880155600554955f198701968711610c835760405197546001600160401b031688525460208801525463ffffffff16604087015260608601525463ffffffff1660808501525460a08401525463ffffffff811660c08401528060201c63ffffffff1660e084015260401c60ff1615156101008301526001600160401b0316906101207fbfc9dc19e2501e86ca2339bce373789aa0d8db7bee25b29e4b815273637c4b9c91a2005b5f54908115610fad576001915f1901610f97816114be565b8154905f199060031b1b191690555f5501610e63565b634e487b7160e01b5f52603160045260245ffd5b63ffffffff91634e9d3a3160e01b5f526004521660245260445ffd5b5063ffffffff610feb611c94565b16811115610d9c565b34610129576110023661126d565b9060ff8201808311610c835761101a9060081c61154c565b915f5b818110611032576040518061015886826112bf565b80611049611043600193858761157e565b356116b1565b611054575b0161101d565b8060081c6110748360ff84161b61106b838961159b565b5117918761159b565b5261104e565b3461012957602036600319011261012957600435611097816116b1565b156110bc5760206110a661174f565b0151905f526003602052600360405f2001555f80f35b634306f2d160e01b5f5260045260245ffd5b34610129576020366003190112610129576110e7611236565b5f5463ffffffff82161090604091825190611102848361149d565b601782527f6865696768742069732061626f7665207468652070696e000000000000000000602083015215611213575061114b61113e826114be565b90549060031b1c916114be565b90549060031b1c5f526001602052815f208251905f9080549061116d826114fd565b80855291600181169081156111ec57506001146111ac575b5050906111978161015893038261149d565b83519384938452806020850152830190611249565b5f90815260208120939250905b8082106111d25750909150810160200161119782611185565b9192600181602092548385880101520191019092916111b9565b60ff191660208087019190915292151560051b850190920192506111979150839050611185565b825162461bcd60e51b8152602060048201529081906103be906024830190611249565b6004359063ffffffff8216820361012957565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b906020600319830112610129576004356001600160401b0381116101295782602382011215610129578060040135926001600160401b0384116101295760248460051b83010111610129576024019190565b60206040818301928281528451809452019201905f5b8181106112e25750505090565b82518452602093840193909201916001016112d5565b8151815260208201516101008201939260048210156113695760e063ffffffff91819360208601526001600160401b036040820151166040860152606081015160608601528260808201511660808601528260a08201511660a086015260c0810151151560c0860152015116910152565b634e487b7160e01b5f52602160045260245ffd5b90602080835192838152019201905f5b81811061139a5750505090565b825184526020938401939092019160010161138d565b9181601f84011215610129578235916001600160401b038311610129576020838186019501011161012957565b600435906001600160401b038216820361012957565b906080600319830112610129576004359160243563ffffffff8116810361012957916044356001600160401b03811681036101295791606435906001600160401b03821161012957611447916004016113b0565b9091565b602081019081106001600160401b0382111761081757604052565b60a081019081106001600160401b0382111761081757604052565b61012081019081106001600160401b0382111761081757604052565b90601f801991011681019081106001600160401b0382111761081757604052565b5f548110156114d4575f805260205f2001905f90565b634e487b7160e01b5f52603260045260245ffd5b80548210156114d4575f5260205f2001905f90565b90600182811c9216801561152b575b602083101461151757565b634e487b7160e01b5f52602260045260245ffd5b91607f169161150c565b6001600160401b0381116108175760051b60200190565b9061155682611535565b611563604051918261149d565b8281528092611574601f1991611535565b0190602036910137565b91908110156114d45760051b0190565b8051156114d45760200190565b80518210156114d45760209160051b010190565b6005548110156114d45760055f52600760205f20910201905f90565b63ffffffff60019116019063ffffffff8211610c8357565b6040519061010082018281106001600160401b03821117610817576040525f60e0838281528260208201528260408201528260608201528260808201528260a08201528260c08201520152565b91909161164561163e6115e3565b9382611ccc565b90815f52600360205260405f20541461165b5750565b6116669192506119c8565b90565b805f52600260205263ffffffff60405f2054165f54119081611689575090565b8091505f5260026020526116a663ffffffff60405f2054166114be565b90549060031b1c1490565b5f5260036020526116c460405f20611e09565b60048110156113695760011490565b5f805b825f52600460205260405f2054821080611741575b156117315750815f52600460205263ffffffff60a061171c6117108460405f206114e8565b90549060031b1c6119c8565b015116905f198114610c8357600101906116d6565b9291505063ffffffff8216151590565b5063ffffffff8116156116eb565b5f608060405161175e81611466565b828152826020820152826040820152826060820152015261177d611c94565b61178d611788611c94565b6114be565b90549060031b1c5f546001600160401b0360065416906001600160401b03600554169263ffffffff604051956117c287611466565b168552602085015260408401526060830152608082015290565b5f54600160401b811015610817576117fd81600161181393015f555f6114e8565b819391549060031b91821b915f19901b19161790565b9055565b92906118269095949584611ccc565b9481356001600160f81b03198116906001831061198e575b506001600160f81b031916603560f91b14918215611982575b815f9160209360405192839283378101838152039060025afa15610a76575f51602061188161174f565b01519060405160e08101928184106001600160401b038511176108175760046001600160401b0392839261193b96604052898252602082019586526040820190815260608201905f825284608084019a168a5260a08301965f885260c084019915158a528d5f52600360205260405f209351845551600184015551600283015551600382015501955116166001600160401b0319855416178455511515839060ff60401b825491151560401b169060ff60401b1916179055565b51151560ff60481b82549160481b169060ff60481b19161790555f52600460205260405f208054600160401b811015610817576117fd8185936001611813940181556114e8565b61271082119250611857565b6001600160f81b0319600184900360031b81901b9091161690505f61183e565b9063ffffffff8091169116039063ffffffff8211610c8357565b906119d16115e3565b91805f52600360205260405f20906119e882611e09565b60048110156113695780602086015215611aa0576001820154606085015283526001600160401b03600482015460ff8160401c16151560c086015216604084015260028101545f52600260205263ffffffff611a65611a608260405f2054166080870190815283611a57611c94565b915116906119ae565b6115cb565b1660a08401526020830151600481101561136957600214611a835750565b600301545f52600260205263ffffffff60405f20541660e0830152565b5050565b426001600160401b0316905f5b818110611abd57505050565b5f54611c82575f5b600554604051915f602084015260248301525f60448301525f606483015263ffffffff60e01b9060e01b16606c82015260508152611b0460708261149d565b611b1061059582611e75565b90815f52600160205260405f20908051906001600160401b03821161081757611b3983546114fd565b601f8111611c31575b50602090601f8311600114611bc6579180611ba3949260019796945f92611bbb575b50505f19600383901b1c191690861b1790555b63ffffffff5f5416815f52600260205263ffffffff60405f20911663ffffffff198254161790556117dc565b836001600160401b0319600654161760065501611ab1565b015190505f80611b64565b90601f19831691845f52815f20925f5b818110611c1957509260019796949192889383611ba3989610611c01575b505050811b019055611b77565b01515f1960f88460031b161c191690555f8080611bf4565b92936020600181928786015181550195019301611bd6565b82811115611b4257835f5260205f20601f840160051c9060208510611c7a575b81601f9101920160051c03905f5b828110611c6d575050611b42565b5f82820155600101611c5f565b5f9150611c51565b611c8f602061083861174f565b611ac5565b5f545f198101908111610c835763ffffffff1690565b602081519101519060208110611cbe575090565b5f199060200360031b1b1690565b611666916040519163ffffffff1916602083015263ffffffff60e01b9060e01b16603c82015260208152611d0160408261149d565b611caa565b60e08084015160a0850151608086015160405192841b6001600160e01b03199081166020850190815292851b81166024850152931b9092166028820152600c815292939192611d56602c8261149d565b60c08301511515602084015191600483101561136957602c611d0192600892611dc9966040890151916040519788945f602087015260f81b602a86015260f81b602b8501525180918585015e8201906001600160401b0360c01b9060c01b1683820152030160171981018452018261149d565b600184901b939091906001600160ff1b03811603610c8357606091611dee858561159b565b5201519160018101809111610c8357611e069161159b565b52565b6002810154611e1781611669565b15611e6f5760ff600483015460481c16611e5b575060030154611e3981611669565b15611e5557611e479061203a565b15611e5157600290565b5f90565b50600190565b611e65915061203a565b15611e5157600390565b50505f90565b5f60208092604051918183925191829101835e8101838152039060025afa15610a765760205f8051604051838101918252838152611eb460408261149d565b604051918291518091835e8101838152039060025afa15610a76575f5190565b77ffffffffffffffff0000000000000000ffffffffffffffff8160081c9160081b917cff000000ff000000ff000000ff000000ff000000ff000000ff000000ff7dff000000ff000000ff000000ff000000ff000000ff000000ff000000ff007fff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff0085167eff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff84161760101c941691161760101b9179ffff000000000000ffff000000000000ffff000000000000ffff7bffffffff00000000ffffffff00000000ffffffff00000000ffffffff847dffff0000ffff0000ffff0000ffff0000ffff0000ffff0000ffff0000ffff84161760201c941691161760201b7bffffffff00000000ffffffff00000000ffffffff00000000ffffffff82821673ffffffff000000000000000000000000ffffffff85161760401b93161760401c16178060801b9060801c1790565b61205f90612046611c94565b905f52600260205263ffffffff60405f205416906119ae565b63ffffffff8060065460801c169116109056fea164736f6c6343000825000a",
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
