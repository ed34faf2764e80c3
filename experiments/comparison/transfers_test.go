package comparison

import (
	"crypto/ecdsa"
	"encoding/binary"
	"math"
	"math/big"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/consensus/beacon"
	"github.com/ethereum/go-ethereum/consensus/ethash"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm/runtime"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethdb/pebble"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	holderCount       = 1_000_000
	transfersPerBlock = 2000
	// transferBlockCount does not follow b.N, because the setup takes far longer than the blocks.
	transferBlockCount = 40
	blockGasLimit      = 1_200_000_000
)

var (
	tokenAddress  = common.Address{1}
	holderBalance = common.BigToHash(big.NewInt(1e15))
)

// transferLoad is LoanToken transfers whose senders and recipients follow Zipf's law with exponent 1.
type transferLoad struct {
	tokenCode []byte
	holders   []common.Address
	// blocks has the unsigned transactions, and keys their senders.
	blocks [transferBlockCount][transfersPerBlock]*types.DynamicFeeTx
	keys   map[*types.DynamicFeeTx]*ecdsa.PrivateKey
}

func newTransferLoad(b *testing.B) *transferLoad {
	binding := contracts.NewLoanToken()
	initCode := append(common.FromHex(contracts.LoanTokenMetaData.Bin), binding.PackConstructor(tokenAddress)...)
	code, _, _, err := runtime.Create(initCode, &runtime.Config{ChainConfig: params.MergedTestChainConfig, Random: &common.Hash{}})
	require.NoError(b, err)
	load := &transferLoad{tokenCode: code, holders: make([]common.Address, holderCount), keys: make(map[*types.DynamicFeeTx]*ecdsa.PrivateKey)}
	deriveSeed := func(index int) []byte { return crypto.Keccak256(binary.BigEndian.AppendUint64(nil, uint64(index))) }
	for index := range load.holders {
		load.holders[index] = common.BytesToAddress(deriveSeed(index))
	}
	drawHolder := func() int { return int(math.Pow(holderCount, rand.Float64())) - 1 }
	nonces, keys := make(map[int]uint64), make(map[int]*ecdsa.PrivateKey)
	for height := range load.blocks {
		for index := range transfersPerBlock {
			sender := drawHolder()
			if keys[sender] == nil {
				keys[sender] = crypto.ToECDSAUnsafe(deriveSeed(sender))
				load.holders[sender] = crypto.PubkeyToAddress(keys[sender].PublicKey)
			}
			transfer := &types.DynamicFeeTx{Nonce: nonces[sender], Gas: 100_000, GasFeeCap: big.NewInt(executiontest.GasFeeCap), To: &tokenAddress}
			load.blocks[height][index], load.keys[transfer] = transfer, keys[sender]
			nonces[sender]++
		}
	}
	for transfer := range load.keys {
		transfer.Data = binding.PackTransfer(load.holders[drawHolder()], big.NewInt(1+rand.Int64N(1000)))
	}
	return load
}

// computeBalanceSlot returns the slot of holder in the token's first mapping.
func computeBalanceSlot(holder common.Address) common.Hash {
	return crypto.Keccak256Hash(common.LeftPadBytes(holder[:], common.HashLength), make([]byte, common.HashLength))
}

// BenchmarkTransfers needs -benchtime 1x.
func BenchmarkTransfers(b *testing.B) {
	load := newTransferLoad(b)
	b.Run("Pinchain", load.measureExecution)
	b.Run("GoEthereum", load.measureImport)
}

func (l *transferLoad) measureExecution(b *testing.B) {
	process.AdviseHugeHeap() // as a node does
	h := executiontest.NewHarness(b, func(genesis *protocol.Genesis) {
		token := protocol.Account{Address: tokenAddress, Code: l.tokenCode}
		for _, holder := range l.holders {
			genesis.Accounts = append(genesis.Accounts, protocol.Account{Address: holder, Balance: uint256.NewInt(params.Ether * 10)})
			token.Storage = append(token.Storage, protocol.StorageSlot{Key: computeBalanceSlot(holder), Value: holderBalance})
		}
		genesis.Accounts, genesis.Limits.Gas = append(genesis.Accounts, token), blockGasLimit
	})
	h.Config.CacheBytes, h.Network.Accounts = 2<<30, nil
	h.Reopen()
	blocks := make([][][]byte, len(l.blocks))
	for height := range blocks {
		for _, transfer := range l.blocks[height] {
			blocks[height] = append(blocks[height], h.SignTransaction(&executiontest.Account{Key: l.keys[transfer]}, transfer))
		}
	}
	measureBlocks(b, h, blocks)
}

// measureImport uses an unmodified core.BlockChain on Pebble, with the path scheme and 3 GiB of caches.
func (l *transferLoad) measureImport(b *testing.B) {
	genesis, storage := core.DeveloperGenesisBlock(blockGasLimit, nil), make(map[common.Hash]common.Hash, holderCount)
	for _, holder := range l.holders {
		genesis.Alloc[holder], storage[computeBalanceSlot(holder)] = types.Account{Balance: new(big.Int).SetUint64(params.Ether * 10)}, holderBalance
	}
	genesis.Config, genesis.Alloc[tokenAddress] = params.MergedTestChainConfig, types.Account{Code: l.tokenCode, Storage: storage, Balance: new(big.Int)}
	engine, signer := beacon.New(ethash.NewFaker()), types.LatestSigner(genesis.Config)
	_, blocks, receipts := core.GenerateChainWithGenesis(genesis, engine, len(l.blocks), func(height int, block *core.BlockGen) {
		block.SetParentBeaconRoot(common.Hash{})
		for _, transfer := range l.blocks[height] {
			block.AddTx(types.MustSignNewTx(l.keys[transfer], signer, transfer))
		}
	})
	require.Equal(b, types.ReceiptStatusSuccessful, receipts[0][0].Status)
	encoding := protocol.MustEncodeRLP(blocks)

	store, err := pebble.New(b.TempDir(), 1024, 512, "", false)
	require.NoError(b, err)
	database, err := rawdb.Open(store, rawdb.OpenOptions{Ancient: b.TempDir()})
	require.NoError(b, err)
	defer database.Close()
	config := core.DefaultConfig().WithStateScheme(rawdb.PathScheme)
	config.TrieCleanLimit, config.SnapshotLimit = 1024, 1024
	chain, err := core.NewBlockChain(database, genesis, engine, config)
	require.NoError(b, err)
	defer chain.Stop()
	clear(genesis.Alloc)
	time.Sleep(10 * time.Second) // The generation of the flat state and the compactions run in the background.

	b.ResetTimer()
	var decoded types.Blocks // These have no cached senders.
	require.NoError(b, rlp.DecodeBytes(encoding, &decoded))
	_, err = chain.InsertChain(decoded)
	require.NoError(b, err)
	b.StopTimer()
	reportRate(b, transferBlockCount*transfersPerBlock)
}
