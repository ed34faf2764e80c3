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
	ABI: "[{\"inputs\":[],\"name\":\"AmbiguousTransactionLength\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"index\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"count\",\"type\":\"uint256\"}],\"name\":\"BatchIndexOutOfRange\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"count\",\"type\":\"uint256\"}],\"name\":\"BatchTooLargeForMask\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"InvalidMerkleProof\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"offset\",\"type\":\"uint256\"}],\"name\":\"MalformedTransaction\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"enumIExternalChain.Status\",\"name\":\"status\",\"type\":\"uint8\"}],\"name\":\"OutputNotObservable\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"outputIds\",\"type\":\"bytes32[]\"},{\"internalType\":\"uint32\",\"name\":\"readCount\",\"type\":\"uint32\"}],\"name\":\"checkUnspent\",\"outputs\":[{\"internalType\":\"bool[]\",\"name\":\"answers\",\"type\":\"bool[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"data\",\"type\":\"bytes\"}],\"name\":\"decodeTransaction\",\"outputs\":[{\"components\":[{\"internalType\":\"uint32\",\"name\":\"version\",\"type\":\"uint32\"},{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"},{\"internalType\":\"bytes\",\"name\":\"script\",\"type\":\"bytes\"},{\"internalType\":\"uint32\",\"name\":\"sequence\",\"type\":\"uint32\"}],\"internalType\":\"structExternalTransaction.Input[]\",\"name\":\"inputs\",\"type\":\"tuple[]\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"bytes\",\"name\":\"script\",\"type\":\"bytes\"}],\"internalType\":\"structExternalTransaction.Output[]\",\"name\":\"outputs\",\"type\":\"tuple[]\"},{\"internalType\":\"uint32\",\"name\":\"lockTime\",\"type\":\"uint32\"}],\"internalType\":\"structExternalTransaction.Transaction\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"pure\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"txids\",\"type\":\"bytes32[]\"}],\"name\":\"getConfirmations\",\"outputs\":[{\"internalType\":\"uint256[]\",\"name\":\"\",\"type\":\"uint256[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"}],\"internalType\":\"structExternalChain.Outpoint[]\",\"name\":\"keys\",\"type\":\"tuple[]\"}],\"name\":\"getOutputs\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"enumIExternalChain.Status\",\"name\":\"status\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"scriptHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"confirmations\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"coinbase\",\"type\":\"bool\"},{\"internalType\":\"uint32\",\"name\":\"spentHeight\",\"type\":\"uint32\"}],\"internalType\":\"structIExternalChain.Output[]\",\"name\":\"\",\"type\":\"tuple[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32[]\",\"name\":\"outputIds\",\"type\":\"bytes32[]\"}],\"name\":\"getOutputsById\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"enumIExternalChain.Status\",\"name\":\"status\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"value\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"scriptHash\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"confirmations\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"coinbase\",\"type\":\"bool\"},{\"internalType\":\"uint32\",\"name\":\"spentHeight\",\"type\":\"uint32\"}],\"internalType\":\"structIExternalChain.Output[]\",\"name\":\"\",\"type\":\"tuple[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"blockHash\",\"type\":\"bytes32\"}],\"internalType\":\"structExternalChain.Observation\",\"name\":\"seen\",\"type\":\"tuple\"}],\"name\":\"getSpendState\",\"outputs\":[{\"internalType\":\"enumExternalChain.SpendState\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"vout\",\"type\":\"uint32\"}],\"name\":\"observeOutput\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"outputId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"blockHash\",\"type\":\"bytes32\"}],\"internalType\":\"structExternalChain.Observation\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"outpoints\",\"type\":\"bytes\"},{\"internalType\":\"uint32\",\"name\":\"minConfirmations\",\"type\":\"uint32\"}],\"name\":\"sumSpendable\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"mask\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"transaction\",\"type\":\"bytes\"},{\"components\":[{\"internalType\":\"uint32\",\"name\":\"height\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"transactionIndex\",\"type\":\"uint32\"},{\"internalType\":\"bytes32[]\",\"name\":\"branch\",\"type\":\"bytes32[]\"},{\"internalType\":\"bytes32\",\"name\":\"coinbasePreimage\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32[]\",\"name\":\"coinbaseBranch\",\"type\":\"bytes32[]\"}],\"internalType\":\"structExternalChain.TransactionProof\",\"name\":\"proof\",\"type\":\"tuple\"}],\"name\":\"verifyTransaction\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"txid\",\"type\":\"bytes32\"},{\"internalType\":\"uint32\",\"name\":\"confirmations\",\"type\":\"uint32\"}],\"stateMutability\":\"view\",\"type\":\"function\"}]",
	ID:  "LibraryHarness",
	Bin: "0x60808060405234601557611d33908161001a8239f35b5f80fdfe60806040526004361015610011575f80fd5b5f3560e01c80632589644614610bf85780632946be3d14610bb35780635e02f83914610aea578063654f917b146109b05780636c8e5119146108e3578063c72f2aeb1461075d578063d4500402146105c3578063e4211a50146101825763f207329d1461007c575f80fd5b3461017e57604036600319011261017e576004356001600160401b03811161017e5763ffffffff6100ce6100b76100c9933690600401611254565b93906100c161137a565b94369161149a565b611991565b91165f905f9083519061020082511161016657604094506020825160051b8301019060208301925b82841061010d575050505082519182526020820152f35b90919294855163ffffffff8160601c16606485821091108260a81c16600183600b1a18171761014d576001600160401b0316019486905b019291906100f6565b50949386906001601f198488030160061c1b1794610144565b84515160011c63bb27a8e960e01b5f5260045260245ffd5b5f80fd5b3461017e57604036600319011261017e576004356001600160401b03811161017e576101b2903690600401611254565b602435916001600160401b03831161017e5760a0600319843603011261017e576101dd91369161149a565b90604051916101eb83611403565b6101f78260040161138d565b83526102056024830161138d565b906020840191825260448301356001600160401b03811161017e576102309060043691860101611638565b92604085019384526060850190606481013582526084810135906001600160401b03821161017e5760046102679236920101611638565b906080860191825260408351146105b45763ffffffff86511660405190631900987360e01b825260048201525f81602481610b7c5afa908115610423576102ec916102e6915f91610590575b5080519060206024808418908411028318806102d76102d28287611a04565b61177a565b9403920101602083015e61196f565b93611b2c565b945180518351511494856104df575b50508361043d575b5050501561042e5761031490611b8b565b9060405163c8c4b43d60e01b815260a081600481610b7c5afa908115610423575f9161039d575b5063ffffffff80915116915116900363ffffffff81116103895763ffffffff60019116019063ffffffff8211610389576040805191825263ffffffff909216602082015290819081015b0390f35b634e487b7160e01b5f52601160045260245ffd5b905060a0813d60a01161041b575b816103b860a0938361143a565b8101031261017e5763ffffffff809161040f6080604051926103d984611403565b6103e28161155f565b845260208101516020850152604081015160408501526104046060820161154b565b60608501520161154b565b6080820152915061033b565b3d91506103ab565b6040513d5f823e3d90fd5b63582f497d60e11b5f5260045ffd5b60209193505f90959294955160405183810191825283815261046060408261143a565b604051918291518091835e8101838152039060025afa15610423575f51915191935f945b83518610156104d0576104c86001916104a66104a08988611610565b51611b8b565b6040519160208301526040820152604081526104c360608261143a565b611b2c565b950194610484565b91945092915014838080610303565b63ffffffff91949550969295919651169581948785511c61042e575f955b855187101561057c576105136104a08888611610565b9089881c60011661054b57610542906001926040519160208301526040820152604081526104c360608261143a565b965b01956104fd565b81811461042e57600191610576916040519160208301526040820152604081526104c360608261143a565b96610544565b9195509350839195929650149286806102fb565b6105ac91503d805f833e6105a4818361143a565b810190611905565b9050896102b3565b63647ecfd960e01b5f5260045ffd5b3461017e57604036600319011261017e576004356001600160401b03811161017e576105f66106089136906004016112a5565b919061060061137a565b9236916114e7565b90610611611670565b508151905f808360051b604051956303b2a4d960e31b8752602060048801526020820190602488015e8160448288010152601f801991011660440185610b7c5afa156107545763ffffffff903d601f1981016020863e8401601f190160408190529261067c8461139e565b8352602083019384521691610690836114d0565b9261069e604051948561143a565b8084526106aa816114d0565b602085019390601f19013685375f5b828110610706578486604051918291602083019060208452518091526040830191905f5b8181106106eb575050500390f35b825115158452859450602093840193909201916001016106dd565b81518082101561073e57506001908161072486518360081c90611610565b5160ff83161c1615156107378289611610565b52016106b9565b9063c0276d1960e01b5f5260045260245260445ffd5b823d5f823e3d90fd5b3461017e57604036600319011261017e576107b361010061077c61137a565b610784611533565b50604051630409572560e31b8152600480359082015263ffffffff909116602482015291829081906044820190565b0381610b7c5afa908115610423575f916108b4575b506107d1611533565b50602081018051600481101561088a5760011490811561089e575b5190600482101561088a5715610878575063ffffffff6080820151169060405191631900987360e01b835260048301525f82602481610b7c5afa908115610423576040925f9261085b575b505190602083516108478161139e565b838152019081528251918252516020820152f35b6108709192503d805f833e6105a4818361143a565b509083610837565b635e75247960e01b5f5260045260245ffd5b634e487b7160e01b5f52602160045260245ffd5b80915051600481101561088a57600214906107ec565b6108d691506101003d81116108dc575b6108ce818361143a565b81019061157d565b816107c8565b503d6108c4565b3461017e57602036600319011261017e576004356001600160401b03811161017e5761091661091d9136906004016112a5565b36916114e7565b606060405161092b816113e8565b525f80825160051b60405193634178e3bb60e01b8552602060048601526020820190602486015e8160448286010152601f801991011660440183610b7c5afa156109a85761099c610385913d601f1981016020833e8101601f1901604081905290610995826113e8565b81526117ac565b604051918291826112d5565b3d5f823e3d90fd5b3461017e57602036600319011261017e576004356001600160401b03811161017e573660238201121561017e578060040135906001600160401b03821161017e5760248260061b82010136811161017e57610a0a836114d0565b92610a18604051948561143a565b83526024602084019201915b818310610ab257836060604051610a3a816113e8565b52805160248102908082046024149015171561038957610a599061177a565b905f5b8151811015610a9e5780610a7260019284611610565b5151602063ffffffff81610a868588611610565b51015116602484028701906024820152015201610a5c565b61038561099c610aad85611991565b6117ac565b60408336031261017e5760206040918251610acc8161139e565b85358152610adb83870161138d565b83820152815201920191610a24565b3461017e57602036600319011261017e576004356001600160401b03811161017e57610916610b1d9136906004016112a5565b5f80825160051b60405193638a1e34ed60e01b8552602060048601526020820190602486015e8160448286010152601f801991011660440183610b7c5afa156109a8573d601f1981016020833e8101601f198101604081905260208082528351808452919384938201929101905f5b818110610b9a575050500390f35b8251845285945060209384019390920191600101610b8c565b3461017e57604036600319011261017e57610be5604051610bd38161139e565b60043581526024356020820152611689565b604051600382101561088a576020918152f35b3461017e57602036600319011261017e576004356001600160401b03811161017e57610c2b610c3b913690600401611254565b610c3361145b565b50369161149a565b610c4361145b565b9060405191610c518361139e565b8183526004602084018181528351909491929083116112425763ffffffff610ca3610c9e845188519060208151928380821091180280841893141583028318806102d76102d28287611a04565b611b8b565b168152610cdb610c9e610cd68751610ccb81610cbe81611aed565b808c528851511015611656565b855190895191611cf1565b61196f565b9060fd8210156111ce575b602982028281046029148315171561118b57610d1490610d0a855151895190611a04565b1015875190611656565b610d1d826114d0565b91610d2b604051938461143a565b808352610d3a601f19916114d0565b015f5b81811061119e575050610d5c6020820192808452511515875190611656565b5f5b82518051821015610e4b5781610d7391611610565b51875160208101808211610e3857610c9e610cd683610da26001979695858f96610dad97528c51511015611656565b8951908d5191611cf1565b815263ffffffff610de5610c9e610cd68c8051610ddb818d610dce82611adf565b9081865251511015611656565b8b51915191611cf1565b166020820152610dfd610df787611a11565b87611afb565b6040820152606063ffffffff610e2e610c9e610cd68d8b610e2482518092610dce82611adf565b8c51915191611cf1565b1691015201610d5e565b601188634e487b7160e01b5f525260245ffd5b8483878a8a88610e81610c9e610cd68551610e7681610e6981611aed565b808a528c51511015611656565b895190875191611cf1565b9460fd86101561112a575b600986028681046009148715171561111757610eba90610eb0895151875190611a04565b1015855190611656565b610ec3866114d0565b95610ed1604051978861143a565b808752610ee0601f19916114d0565b015f5b818110611100575050604081019586525f5b86518051821015610f7f5781610f0a91611610565b51855160088101808211610f6c57610f4c610c9e610cd6848e610f426001999897878f986001600160401b0399528351511015611656565b51908c5191611cf1565b1681526020610f63610f5d8c611a11565b8c611afb565b91015201610ef5565b601189634e487b7160e01b5f525260245ffd5b505085610fd1859463ffffffff610fbe610c9e610cd68d8a5190610fb4828d610fa782611adf565b8091528351511015611656565b51908b5191611cf1565b1695606085019687525190518114611656565b604051926020845263ffffffff60a085019351166020850152519160806040850152825180915260c0840190602060c08260051b8701019401915f905b8282106110a257505050505190601f19838203016060840152815180825260208201916020808360051b8301019401925f915b83831061105b57875163ffffffff16608088015286860387f35b9091929394602080611093600193601f198682030187526040838b516001600160401b03815116845201519181858201520190611281565b97019301930191939290611041565b9091929460208060019260bf198a82030185528851908151815263ffffffff838301511683820152606063ffffffff816110eb6040860151608060408701526080860190611281565b9401511691015297019201920190929161100e565b60209061110b611670565b82828b01015201610ee3565b601186634e487b7160e01b5f525260245ffd5b9460fc19810190811161118b576002901b9461114c610c9e610cd6888a611afb565b956002810361116c575061116760fd5b855190881015611656565b610e8c565b6001600160fe1b03811681036111175760016111679160021b1b61115c565b601185634e487b7160e01b5f525260245ffd5b6020906040516111ad816113cd565b5f81525f83820152606060408201525f606082015282828701015201610d3d565b9060fc19810190811161122f576002901b906111f0610c9e610cd68486611afb565b9160028103611210575061120b60fd5b875190841015611656565b610ce6565b6001600160fe1b038116810361118b57600161120b9160021b1b611200565b601184634e487b7160e01b5f525260245ffd5b5f836324bfbbf960e21b82525260245ffd5b9181601f8401121561017e578235916001600160401b03831161017e576020838186019501011161017e57565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b9181601f8401121561017e578235916001600160401b03831161017e576020808501948460051b01011161017e57565b60206040818301928281528451809452019201905f5b8181106112f85750505090565b9091928351805182526020810151600481101561088a578263ffffffff60e0602094610100948660019801526001600160401b036040820151166040850152606081015160608501528260808201511660808501528260a08201511660a085015260c0810151151560c085015201511660e082015201940191019190916112eb565b6024359063ffffffff8216820361017e57565b359063ffffffff8216820361017e57565b604081019081106001600160401b038211176113b957604052565b634e487b7160e01b5f52604160045260245ffd5b608081019081106001600160401b038211176113b957604052565b602081019081106001600160401b038211176113b957604052565b60a081019081106001600160401b038211176113b957604052565b61010081019081106001600160401b038211176113b957604052565b90601f801991011681019081106001600160401b038211176113b957604052565b60405190611468826113cd565b5f6060838281528160208201528160408201520152565b6001600160401b0381116113b957601f01601f191660200190565b9291926114a68261147f565b916114b4604051938461143a565b82948184528183011161017e578281602093845f960137010152565b6001600160401b0381116113b95760051b60200190565b9291906114f3816114d0565b93611501604051958661143a565b602085838152019160051b810192831161017e57905b82821061152357505050565b8135815260209182019101611517565b604051906115408261139e565b5f6020838281520152565b51906001600160401b038216820361017e57565b519063ffffffff8216820361017e57565b5190811515820361017e57565b908161010091031261017e57604051906115968261141e565b805182526020810151600481101561017e576116089160e09160208501526115c06040820161154b565b6040850152606081015160608501526115db6080820161155f565b60808501526115ec60a0820161155f565b60a08501526115fd60c08201611570565b60c08501520161155f565b60e082015290565b80518210156116245760209160051b010190565b634e487b7160e01b5f52603260045260245ffd5b9080601f8301121561017e57816020611653933591016114e7565b90565b1561165e5750565b6324bfbbf960e21b5f5260045260245ffd5b6040519061167d8261139e565b60606020835f81520152565b805160405190631e1df87360e31b8252600482015261010081602481610b7c5afa8015610423576020915f9161175b575b500151600481101561088a57600181146117555760021461174f5760200151604051906352f0eb9760e01b82526004820152602081602481610b7c5afa908115610423575f91611715575b501561171057600190565b600290565b90506020813d602011611747575b816117306020938361143a565b8101031261017e5761174190611570565b5f611705565b3d9150611723565b50600190565b50505f90565b61177491506101003d81116108dc576108ce818361143a565b5f6116ba565b906117848261147f565b611791604051918261143a565b82815280926117a2601f199161147f565b0190602036910137565b9081515160011c6117bc816114d0565b906117ca604051928361143a565b8082526117d9601f19916114d0565b015f5b8181106118be575050805f5b82518110156118b8578451600182901b91906001600160ff1b0382168203610389578261181491611610565b519160ff8360a01c1690600482101561088a57875193600182018092116103895761184663ffffffff92600196611610565b51604051936118548561141e565b5f855260208501526001600160401b03821660408501526060840152818160401c166080840152818160601c1660a0840152848160a81c16151560c084015260801c1660e08201526118a68286611610565b526118b18185611610565b50016117e8565b50925050565b6020906040516118cd8161141e565b5f81525f838201525f60408201525f60608201525f60808201525f60a08201525f60c08201525f60e0820152828286010152016117dc565b919060408382031261017e578251926020810151906001600160401b03821161017e570181601f8201121561017e578051906119408261147f565b9261194e604051948561143a565b8284526020838301011161017e57815f9260208093018386015e8301015290565b602081519101519060208110611983575090565b5f199060200360031b1b1690565b606060405161199f816113e8565b525f80825160405193634cc2439f60e01b8552602060048601526020820190602486015e8160448286010152601f801991011660440183610b7c5afa156109a8573d601f1981016020833e8101601f19016040819052906119ff826113e8565b815290565b9190820391821161038957565b906020820191611a47610c9e610cd68551611a3c81611a2f81611aed565b808a528751511015611656565b845190875191611cf1565b9260fd841015611a7e575b838015818004600114171561038957611a72611a7c935151835190611a04565b1015905190611656565b565b9260fc198101908111610389576002901b92611aa0610c9e610cd68685611afb565b9360028103611ac05750611abb60fd5b825190861015611656565b611a52565b6001600160fe1b0381168103610389576001611abb9160021b1b611ab0565b906004820180921161038957565b906001820180921161038957565b90602082019081519081019283821161038957611b2382856116539686528351511015611656565b51915191611cf1565b5f60208092604051918183925191829101835e8101838152039060025afa156104235760205f8051604051838101918252838152611b6b60408261143a565b604051918291518091835e8101838152039060025afa15610423575f5190565b77ffffffffffffffff0000000000000000ffffffffffffffff8160081c9160081b917cff000000ff000000ff000000ff000000ff000000ff000000ff000000ff7dff000000ff000000ff000000ff000000ff000000ff000000ff000000ff007fff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff0085167eff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff00ff84161760101c941691161760101b9179ffff000000000000ffff000000000000ffff000000000000ffff7bffffffff00000000ffffffff00000000ffffffff00000000ffffffff847dffff0000ffff0000ffff0000ffff0000ffff0000ffff0000ffff0000ffff84161760201c941691161760201b7bffffffff00000000ffffffff00000000ffffffff00000000ffffffff82821673ffffffff000000000000000000000000ffffffff85161760401b93161760401c16178060801b9060801c1790565b909160209082519081808210911802189283808210911802831880611d196102d28287611a04565b9403920101602083015e9056fea164736f6c6343000825000a",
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
