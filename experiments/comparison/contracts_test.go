package comparison

import (
	"encoding/json"
	"flag"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/accounts"
	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution/abiword"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/protocol"
)

var packageDirectory = flag.String("packages", "", "node_modules with @uniswap/v2-core 1.0.1, @safe-global/safe-contracts 1.4.1 and @account-abstraction/contracts 0.7.0")

const (
	callsPerBlock = 100
	// callGasLimit is below protocol.Rules.MinParallelGas, as the estimate of each call is.
	callGasLimit = 900_000
)

// artifact is a compiled contract of Hardhat or Waffle.
type artifact struct {
	ABI      abi.ABI `json:"abi"`
	Bytecode string  `json:"bytecode"`
}

// deployment is a chain on which account 0 owns all tokens.
type deployment struct {
	*executiontest.Harness
	b     *testing.B
	token *artifact
}

func newDeployment(b *testing.B) *deployment {
	if *packageDirectory == "" {
		b.Skip("-packages is not set")
	}
	d := &deployment{Harness: executiontest.NewHarness(b, func(genesis *protocol.Genesis) { genesis.Limits.Gas = blockGasLimit }), b: b}
	d.token, d.Config.CacheBytes = d.loadArtifact("@uniswap/v2-core/build/ERC20.json"), 256<<20
	d.Reopen()
	return d
}

func (d *deployment) loadArtifact(path string) *artifact {
	content, err := os.ReadFile(filepath.Join(*packageDirectory, path))
	require.NoError(d.b, err)
	loaded := new(artifact)
	require.NoError(d.b, json.Unmarshal(content, loaded))
	return loaded
}

func (d *deployment) packCall(contract *artifact, method string, arguments ...any) []byte {
	input, err := contract.ABI.Pack(method, arguments...)
	require.NoError(d.b, err)
	return input
}

// executeCall runs one transaction of account 0, which must succeed.
func (d *deployment) executeCall(recipient *common.Address, input []byte) *types.Receipt {
	receipts := d.ExecuteBlock(nil, d.SignCall(d.Accounts[0], recipient, input)).Receipts
	require.Equal(d.b, types.ReceiptStatusSuccessful, receipts[len(receipts)-1].Status)
	return receipts[len(receipts)-1]
}

func (d *deployment) deployContract(contract *artifact, arguments ...any) common.Address {
	return d.executeCall(nil, append(common.FromHex(contract.Bytecode), d.packCall(contract, "", arguments...)...)).ContractAddress
}

func (d *deployment) deployToken() common.Address {
	return d.deployContract(d.token, new(big.Int).Lsh(common.Big1, 100))
}

func (d *deployment) packTransfer(recipient common.Address, amount int64) []byte {
	return d.packCall(d.token, "transfer", recipient, big.NewInt(amount))
}

// packPayment transfers one unit to an account that depends on index.
func (d *deployment) packPayment(index int) []byte {
	return d.packTransfer(common.BigToAddress(big.NewInt(int64(1<<20+index))), 1)
}

func (d *deployment) signHash(signer *executiontest.Account, hash []byte) []byte {
	signature, err := crypto.Sign(hash, signer.Key)
	require.NoError(d.b, err)
	signature[crypto.RecoveryIDOffset] += 27
	return signature
}

// measureCalls times b.N blocks of the calls of account 0 that buildCall returns. Each must succeed, and emit logCount logs on average.
func (d *deployment) measureCalls(logCount int, buildCall func(index int) (common.Address, []byte)) {
	blocks, sender := make([][][]byte, d.b.N), d.Accounts[0]
	for index := range d.b.N * callsPerBlock {
		recipient, input := buildCall(index)
		call := &types.DynamicFeeTx{Nonce: sender.Nonce + uint64(index), Gas: callGasLimit, GasFeeCap: big.NewInt(params.Ether / 1000), To: &recipient, Data: input}
		blocks[index/callsPerBlock] = append(blocks[index/callsPerBlock], d.SignTransaction(sender, call))
	}
	measureBlocks(d.b, d.Harness, blocks)
	actualCount := 0
	for _, receipt := range d.Chain.Head().Load().Receipts {
		require.Equal(d.b, types.ReceiptStatusSuccessful, receipt.Status)
		actualCount += len(receipt.Logs)
	}
	require.Equal(d.b, logCount*callsPerBlock, actualCount)
}

// BenchmarkExchangePool alternates between a transfer to a Uniswap V2 pair and the swap that it pays for.
func BenchmarkExchangePool(b *testing.B) {
	d := newDeployment(b)
	pair, tokens := d.loadArtifact("@uniswap/v2-core/build/UniswapV2Pair.json"), []common.Address{d.deployToken(), d.deployToken()}
	factory := d.loadArtifact("@uniswap/v2-core/build/UniswapV2Factory.json")
	slices.SortFunc(tokens, common.Address.Cmp)
	creation := d.executeCall(new(d.deployContract(factory, common.Address{})), d.packCall(factory, "createPair", tokens[0], tokens[1]))
	pairAddress := common.BytesToAddress(creation.Logs[0].Data[:common.HashLength])
	for _, token := range tokens {
		d.executeCall(&token, d.packTransfer(pairAddress, 1e18))
	}
	d.executeCall(&pairAddress, d.packCall(pair, "mint", d.Accounts[0].Address))
	d.measureCalls(2, func(index int) (common.Address, []byte) {
		if index%2 == 0 {
			return tokens[0], d.packTransfer(pairAddress, 1000)
		}
		return pairAddress, d.packCall(pair, "swap", new(big.Int), big.NewInt(900), d.Accounts[index%len(d.Accounts)].Address, []byte{})
	})
}

// BenchmarkMultisigWallet transfers tokens from a Safe with two signatures.
func BenchmarkMultisigWallet(b *testing.B) {
	const directory = "@safe-global/safe-contracts/build/artifacts/contracts/"
	d := newDeployment(b)
	safe, factory := d.loadArtifact(directory+"Safe.sol/Safe.json"), d.loadArtifact(directory+"proxies/SafeProxyFactory.sol/SafeProxyFactory.json")
	owners := slices.SortedFunc(slices.Values(d.Accounts[1:3]), func(a, b *executiontest.Account) int { return a.Address.Cmp(b.Address) })
	token, none, zero := d.deployToken(), common.Address{}, new(big.Int)
	setup := d.packCall(safe, "setup", []common.Address{owners[0].Address, owners[1].Address}, common.Big2, none, []byte{}, none, none, zero, none)
	wallet := d.executeCall(new(d.deployContract(factory)), d.packCall(factory, "createProxyWithNonce", d.deployContract(safe), setup, zero)).Logs[0].Address
	d.executeCall(&token, d.packTransfer(wallet, 1e18))

	domainType := crypto.Keccak256Hash([]byte("EIP712Domain(uint256 chainId,address verifyingContract)"))
	domain := crypto.Keccak256(abiword.Join(domainType, abiword.FromUint(d.Network.ChainID), common.BytesToHash(wallet[:])))
	messageType := crypto.Keccak256Hash([]byte("SafeTx(address to,uint256 value,bytes data,uint8 operation,uint256 safeTxGas,uint256 baseGas," +
		"uint256 gasPrice,address gasToken,address refundReceiver,uint256 nonce)"))
	d.measureCalls(2, func(index int) (common.Address, []byte) {
		payment := d.packPayment(index)
		fields := [11][32]byte{messageType, common.BytesToHash(token[:]), 3: crypto.Keccak256Hash(payment), 10: abiword.FromUint(uint64(index))}
		hash := crypto.Keccak256([]byte{0x19, 0x01}, domain, crypto.Keccak256(abiword.Join(fields[:]...)))
		signatures := slices.Concat(d.signHash(owners[0], hash), d.signHash(owners[1], hash))
		return wallet, d.packCall(safe, "execTransaction", token, zero, payment, uint8(0), zero, zero, zero, none, none, signatures)
	})
}

// userOperation is PackedUserOperation of ERC-4337.
type userOperation struct {
	Sender                      common.Address
	Nonce                       *big.Int
	InitCode, CallData          []byte
	AccountGasLimits            [32]byte
	PreVerificationGas          *big.Int
	GasFees                     [32]byte
	PaymasterAndData, Signature []byte
}

// BenchmarkAccountBundle sends bundles of four token transfers of a SimpleAccount to an ERC-4337 entry point.
func BenchmarkAccountBundle(b *testing.B) {
	const directory, bundleLength = "@account-abstraction/contracts/artifacts/", 4
	d := newDeployment(b)
	entryPoint, factory := d.loadArtifact(directory+"EntryPoint.json"), d.loadArtifact(directory+"SimpleAccountFactory.json")
	account, owner := d.loadArtifact(directory+"SimpleAccount.json"), d.Accounts[1]
	token, entryAddress := d.deployToken(), d.deployContract(entryPoint)
	wallet := d.executeCall(new(d.deployContract(factory, entryAddress)), d.packCall(factory, "createAccount", owner.Address, new(big.Int))).Logs[0].Address
	d.executeCall(&token, d.packTransfer(wallet, 1e18))

	gasLimits, emptyHash := [32]byte{13: 1, 29: 1}, types.EmptyCodeHash // 65,536 gas for the verification and for the call, at no fee
	d.measureCalls(1+2*bundleLength, func(index int) (common.Address, []byte) {
		var operations []userOperation
		for nonce := index * bundleLength; len(operations) < bundleLength; nonce++ {
			call := d.packCall(account, "execute", token, new(big.Int), d.packPayment(nonce))
			fields := [8][32]byte{common.BytesToHash(wallet[:]), abiword.FromUint(uint64(nonce)), emptyHash, crypto.Keccak256Hash(call), gasLimits, 7: emptyHash}
			hash := crypto.Keccak256(crypto.Keccak256(abiword.Join(fields[:]...)), abiword.Join(common.BytesToHash(entryAddress[:]), abiword.FromUint(d.Network.ChainID)))
			operations = append(operations, userOperation{
				Sender: wallet, Nonce: big.NewInt(int64(nonce)), CallData: call, AccountGasLimits: gasLimits, PreVerificationGas: new(big.Int),
				Signature: d.signHash(owner, accounts.TextHash(hash)),
			})
		}
		return entryAddress, d.packCall(entryPoint, "handleOps", operations, d.Accounts[0].Address)
	})
}
