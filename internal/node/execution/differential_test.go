package execution_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	gethstate "github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/abiword"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/node/execution/precompile"
	"github.com/pinchain/pinchain/internal/node/execution/state"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

// longGasLimit makes a transaction run optimistically.
const longGasLimit = 1_000_000

// referenceChain executes serially on go-ethereum's state.StateDB.
type referenceChain struct {
	config  execution.Config
	stateDB *gethstate.StateDB
	// recorder is stateDB, and adds each written account and slot to writtenSlots.
	recorder     vm.StateDB
	writtenSlots map[common.Address]map[common.Hash]bool
}

func newReferenceChain(t *rapid.T, config execution.Config) *referenceChain {
	stateDB, err := gethstate.New(types.EmptyRootHash, gethstate.NewDatabaseForTesting())
	require.NoError(t, err)
	r := &referenceChain{config: config, stateDB: stateDB, writtenSlots: make(map[common.Address]map[common.Hash]bool)}
	r.recorder = gethstate.NewHookedState(stateDB, &tracing.Hooks{
		OnBalanceChange: func(address common.Address, _, _ *big.Int, _ tracing.BalanceChangeReason) { r.recordAccount(address) },
		OnNonceChange:   func(address common.Address, _, _ uint64) { r.recordAccount(address) },
		OnStorageChange: func(address common.Address, slot, _, _ common.Hash) { r.recordAccount(address)[slot] = true },
	})
	for _, account := range append(system.ListGenesisAccounts(config.Network), config.Network.Accounts...) {
		if account.Balance != nil {
			r.recorder.AddBalance(account.Address, account.Balance, 0)
		}
		r.recorder.SetNonce(account.Address, account.Nonce, 0)
		r.recorder.SetCode(account.Address, account.Code, 0)
		for _, slot := range account.Storage {
			r.recorder.SetState(account.Address, slot.Key, slot.Value)
		}
	}
	return r
}

func (r *referenceChain) recordAccount(address common.Address) map[common.Hash]bool {
	if r.writtenSlots[address] == nil {
		r.writtenSlots[address] = make(map[common.Hash]bool)
	}
	return r.writtenSlots[address]
}

// computeRoot rebuilds the commitment from a dump of the whole state.
func (r *referenceChain) computeRoot(t *rapid.T) common.Hash {
	config := state.Config{FS: vfs.NewMem(), Directory: "state", Logger: slog.New(slog.DiscardHandler)}
	root, err := state.ImportGenesis(config, func(visit func(protocol.Account) error) error {
		for address, slots := range r.writtenSlots {
			account := protocol.Account{Address: address, Balance: r.stateDB.GetBalance(address), Nonce: r.stateDB.GetNonce(address), Code: r.stateDB.GetCode(address)}
			for slot := range slots {
				if value := r.stateDB.GetState(address, slot); value != (common.Hash{}) {
					account.Storage = append(account.Storage, protocol.StorageSlot{Key: slot, Value: value})
				}
			}
			require.NoError(t, visit(account))
		}
		return nil
	})
	require.NoError(t, err)
	return root
}

// executeBlock replaces every field of header that depends on execution, except the work report.
func (r *referenceChain) executeBlock(t *rapid.T, header *types.Header, payload *protocol.SealedPayload, works []protocol.TransactionWork) *execution.Block {
	chainConfig := execution.NewChainConfig(r.config.Network)
	view, err := r.config.Views.GetHistoricalView(context.Background(), payload.Pin.Hash)
	require.NoError(t, err)
	defer view.Release()
	evm := vm.NewEVM(vm.BlockContext{
		CanTransfer: core.CanTransfer, Transfer: core.Transfer, BlockNumber: header.Number, Time: header.Time, BaseFee: header.BaseFee, Random: &header.MixDigest,
	}, r.recorder, chainConfig, vm.Config{})
	queries := precompile.Install(evm, view, system.NewRecords(r.stateDB))
	rules, err := protocol.GetRules(payload.RulesVersion)
	require.NoError(t, err)
	if rules.RejectsPrecompileValue {
		queries.RejectValue()
	}
	if rules.RecordsPinStalls {
		queries.EnableVersion3Methods(r.config.Network.External.SpentWindow)
	}
	if rules.AnswersScriptQueries {
		queries.EnableScriptMethods()
	}
	core.ProcessParentBlockHash(header.ParentHash, evm, nil)

	block, body := &execution.Block{Payload: payload.PayloadHeader}, &types.Body{Withdrawals: types.Withdrawals{}}
	gasPool, digest := core.NewGasPool(header.GasLimit), sha256.New()
	for _, raw := range payload.Transactions {
		transaction, err := r.config.Transactions.Decode(raw)
		require.NoError(t, err)
		message, err := core.TransactionToMessage(transaction.Transaction, types.LatestSigner(chainConfig), header.BaseFee)
		require.NoError(t, err)
		r.stateDB.SetTxContext(transaction.Hash(), len(block.Receipts), 0)
		stateSnapshot, gasSnapshot := r.stateDB.Snapshot(), gasPool.Snapshot()
		result, err := core.ApplyMessage(evm, message, gasPool)
		if err != nil {
			r.stateDB.RevertToSnapshot(stateSnapshot)
			gasPool.Set(gasSnapshot)
			block.Skipped = append(block.Skipped, execution.SkippedTransaction{Hash: transaction.Hash(), Sender: transaction.Sender, Nonce: transaction.Nonce(), Cost: transaction.Cost(), AuthorizationCount: len(transaction.SetCodeAuthorizations()), Reason: err, ByteCount: int(transaction.Size()), IsDeferred: errors.Is(err, core.ErrNonceTooHigh) || errors.Is(err, core.ErrFeeCapTooLow) || errors.Is(err, core.ErrGasLimitReached)})
			continue
		}
		if work := uint64(works[len(block.Receipts)].Total); work > result.UsedGas {
			require.True(t, work <= message.GasLimit || result.Failed(), "the reference cannot fail a transaction for its work")
			extraGas := min(work, message.GasLimit) - result.UsedGas
			r.recorder.SubBalance(message.From, uint256.NewInt(extraGas*message.GasPrice.Uint64()), 0)
			r.recorder.AddBalance(header.Coinbase, uint256.NewInt(extraGas*(message.GasPrice.Uint64()-header.BaseFee.Uint64())), 0)
			require.NoError(t, errors.Join(gasPool.CheckGasLegacy(extraGas), gasPool.ChargeGasLegacy(0, extraGas)))
		}
		r.stateDB.Finalise(evm.GetRules())
		receipt := &types.Receipt{Type: transaction.Type(), CumulativeGasUsed: gasPool.CumulativeUsed()}
		if !result.Failed() {
			receipt.Status = types.ReceiptStatusSuccessful
		}
		receipt.Logs = append([]*types.Log{}, r.stateDB.GetLogs(transaction.Hash(), 0, common.Hash{}, 0)...)
		receipt.Bloom = types.CreateBloom(receipt)
		summary := queries.TakeSummary()
		digest.Write(summary.Digest)
		block.QueryCount += summary.LookupCount
		block.Receipts, block.Senders = append(block.Receipts, receipt), append(block.Senders, message.From)
		body.Transactions = append(body.Transactions, transaction.Transaction)
	}
	header.Root, header.GasUsed, header.Extra, header.Bloom = r.computeRoot(t), gasPool.Used(), digest.Sum(nil), types.Bloom{}
	block.Block = types.NewBlock(header, body, block.Receipts, trie.NewStackTrie(nil))
	require.NoError(t, block.Receipts.DeriveFields(chainConfig, block.Hash(), block.NumberU64(), block.Time(), block.BaseFee(), nil, body.Transactions))
	return block
}

// workloadGenerator builds a random genesis and random transactions on a few accounts.
type workloadGenerator struct {
	codeGenerator
	harness *executiontest.Harness
	senders []*executiontest.Account
}

func newWorkloadGenerator(h *executiontest.Harness, seed uint64) (*workloadGenerator, *protocol.Network) {
	g := &workloadGenerator{codeGenerator{Rand: rand.New(rand.NewPCG(seed, 0))}, h, h.Accounts[:4]}
	contracts := []common.Address{{0xc0}, {0xc1}, {0xc2}, {0xc3}, {0xc4}}
	identity, ripemd160 := common.BytesToAddress([]byte{4}), common.BytesToAddress([]byte{3})
	g.addresses = append(slices.Repeat(contracts, 4), common.Address{}, common.Address{0xee}, identity, ripemd160, system.Address)
	network := *h.Network
	network.Accounts, network.Limits.Gas = nil, drawElement[uint64](g.Rand, 3*longGasLimit, 100*longGasLimit, 100*longGasLimit)
	for index, sender := range g.senders {
		// The first sender can soon no longer afford a long transaction.
		balance := uint256.NewInt(executiontest.GasFeeCap * (longGasLimit + 20_000) * uint64(1+10*index))
		network.Accounts = append(network.Accounts, protocol.Account{Address: sender.Address, Balance: balance})
		g.addresses = append(g.addresses, sender.Address, crypto.CreateAddress(sender.Address, 2))
	}
	for _, address := range contracts {
		network.Accounts = append(network.Accounts, protocol.Account{
			Address: address, Balance: uint256.NewInt(g.Uint64N(4)), Nonce: g.Uint64N(2), Code: g.generateCode(2).Bytes(),
			Storage: []protocol.StorageSlot{{Value: abiword.FromUint[uint8](1)}},
		})
	}
	return g, &network
}

// generateTransactions returns transactions of which most are valid, if nonces has the current nonces.
func (g *workloadGenerator) generateTransactions(t *rapid.T, nonces map[common.Address]uint64) (encodings [][]byte) {
	takeNonce := func(account *executiontest.Account, isConsumed bool) uint64 {
		nonce := nonces[account.Address]
		if isConsumed {
			nonces[account.Address]++
		}
		return nonce
	}
	for range g.IntN(40) {
		sender, recipient := drawElement(g.Rand, g.senders...), drawElement(g.Rand, g.addresses...)
		call := &types.DynamicFeeTx{
			Nonce: takeNonce(sender, g.IntN(40) > 0), Gas: drawElement[uint64](g.Rand, 80_000, longGasLimit, longGasLimit, longGasLimit),
			GasFeeCap: big.NewInt(executiontest.GasFeeCap), GasTipCap: big.NewInt(g.Int64N(2)),
			To: &recipient, Value: big.NewInt(g.Int64N(4) / 3), Data: make([]byte, g.IntN(3)),
		}
		var data types.TxData = call
		switch g.IntN(10) {
		case 0:
			call.To, call.Data = nil, g.generateCode(1).Bytes()
		case 1:
			authority := drawElement(g.Rand, g.senders...)
			delegate := drawElement(g.Rand, common.Address{}, recipient, recipient)
			authorization, err := types.SignSetCode(authority.Key, types.SetCodeAuthorization{Address: delegate, Nonce: takeNonce(authority, true)})
			require.NoError(t, err)
			data = &types.SetCodeTx{
				Nonce: call.Nonce, Gas: call.Gas, GasFeeCap: uint256.NewInt(executiontest.GasFeeCap),
				To: authority.Address, Data: call.Data, AuthList: []types.SetCodeAuthorization{authorization},
			}
		case 2:
			call.AccessList = types.AccessList{{Address: recipient, StorageKeys: []common.Hash{{}}}, {Address: drawElement(g.Rand, g.addresses...)}}
		}
		encodings = append(encodings, g.harness.SignTransaction(sender, data))
	}
	return encodings
}

// checksumView answers a query by id with the id's checksum as value, so that the query digest covers stored ids.
type checksumView struct{ bitcoin.View }

func (checksumView) GetOutputsByID(ids []bitcoin.OutputID, outputs []bitcoin.Output) error {
	for index, id := range ids {
		outputs[index] = bitcoin.Output{Status: bitcoin.StatusUnspent, Value: uint64(crc32.ChecksumIEEE(id[:])) << index}
	}
	return nil
}

func openInMemory(t *rapid.T, config execution.Config, threadCount int, cacheBytes int64) *execution.Chain {
	config.FS, config.ThreadCount, config.CacheBytes = vfs.NewMem(), threadCount, cacheBytes
	chain, err := execution.Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, chain.Close()) })
	return chain
}

func TestSerialAndParallelExecutionMatchGoEthereum(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	propertytest.Check(t, func(t *rapid.T) {
		generator, network := newWorkloadGenerator(h, rapid.Uint64Min(1<<32).Draw(t, "seed"))
		config := h.Config
		config.Network = network
		config.Views = viewsFunc(func(_ context.Context, pinHash chainhash.Hash) (bitcoin.View, error) {
			view, err := h.Config.Views.GetHistoricalView(context.Background(), pinHash)
			return checksumView{view}, err
		})
		reference, serial, parallel := newReferenceChain(t, config), openInMemory(t, config, 1, 0), openInMemory(t, config, 4, 1<<20)
		payload := h.GetHeadPayload()
		for index := range 4 {
			nonces := make(map[common.Address]uint64)
			for _, sender := range generator.senders {
				nonces[sender.Address] = reference.stateDB.GetNonce(sender.Address)
			}
			child := h.NewPayload(payload, nil, generator.generateTransactions(t, nonces)...)
			child.RulesVersion = uint32(1 + min(index, 1))
			payload = child.Seal()
			var expected *execution.Block
			for _, chain := range []*execution.Chain{serial, parallel} {
				actual, err := chain.Execute(t.Context(), payload)
				require.NoError(t, err)
				if expected == nil {
					expected = reference.executeBlock(t, actual.Header(), payload, actual.Works)
				}
				require.Equal(t, fmt.Sprint(expected.Skipped), fmt.Sprint(actual.Skipped))
				requireEqualBlocks(t, expected, actual)
			}
		}
	})
}
