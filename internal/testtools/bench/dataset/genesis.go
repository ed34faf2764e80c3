package dataset

import (
	"context"
	"maps"
	"math/big"
	"runtime"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/protocol"
)

const accountFileName = "accounts.rlp"

var (
	// accountBalance, in wei, covers the fee cap of every transaction that an account can have pooled.
	accountBalance = uint256.MustFromDecimal("1000000000000000000000000000000")

	lendBinding  = contracts.NewDolmenLend()
	tokenBinding = contracts.NewLoanToken()
)

// writeGenesisAccounts runs the real contracts to obtain their storage, and sets genesis.AccountFile.
// Each shard of accounts runs on its own copy of the deployed contracts.
func (d *Dataset) writeGenesisAccounts(ctx context.Context, genesis *protocol.Genesis, deployment []lend.Call, view bitcoin.View) error {
	deployed, err := state.New(types.EmptyRootHash, state.NewDatabaseForTesting())
	if err != nil {
		return err
	}
	deployer, operator := newMachine(genesis, deployed, view), d.Addresses[d.OperatorIndex()]
	for nonce, call := range deployment {
		deployed.SetNonce(operator, uint64(nonce), tracing.NonceChangeUnspecified)
		deployer.runCall(operator, call)
	}
	// Each shard sets the same two prices, and so leaves the contract's record of recent prices unchanged.
	price := d.GetParameters().Price
	deployer.runCall(operator, lend.Call{To: &d.Deployment.Lend, Data: lendBinding.PackSetPrice(new(big.Int).Lsh(price, 1))})
	deployer.runCall(operator, lend.Call{To: &d.Deployment.Lend, Data: lendBinding.PackSetPrice(price)})
	if deployer.err != nil {
		return deployer.err
	}
	storage := newMergedStorage(deployer.state.writes)
	lister := newMachine(genesis, deployed.Copy(), view)
	if d.listBorrowers(lister, 0, len(d.Positions)); lister.err != nil {
		return lister.err
	}
	storage.addShard(lister.state.writes)
	if err := concurrency.RunParallel(ctx, countShards(d.Config.AccountCount), runtime.GOMAXPROCS(0), func(_ context.Context, shard int) error {
		machine := newMachine(genesis, deployed.Copy(), view)
		d.setUpAccounts(machine, shard*shardAccountCount, min((shard+1)*shardAccountCount, d.Config.AccountCount))
		storage.addShard(machine.state.writes)
		return machine.err
	}); err != nil {
		return err
	}

	accounts := make([]protocol.Account, len(d.Addresses))
	for index, address := range d.Addresses {
		accounts[index] = protocol.Account{Address: address, Balance: accountBalance}
	}
	accounts[d.OperatorIndex()].Nonce = d.OperatorNonce
	for nonce, call := range deployment {
		if call.To == nil {
			address := crypto.CreateAddress(operator, uint64(nonce))
			accounts = append(accounts, protocol.Account{Address: address, Nonce: 1, Code: deployed.GetCode(address), Storage: storage.listSlots(address)})
			// A contract that a constructor creates has no storage.
			for childNonce := uint64(1); childNonce < deployed.GetNonce(address); childNonce++ {
				child := crypto.CreateAddress(address, childNonce)
				accounts = append(accounts, protocol.Account{Address: child, Nonce: 1, Code: deployed.GetCode(child)})
			}
		}
	}
	serviceAccounts, err := d.createServiceAccounts()
	if err != nil {
		return err
	}
	genesis.AccountFile, err = protocol.WriteAccountFile(d.joinPath(accountFileName), slices.Values(append(accounts, serviceAccounts...)))
	return err
}

// setUpAccounts funds the accounts in [firstIndex, endIndex), and opens their positions. It lends at
// twice the price, so that some debts exceed the liquidation threshold afterwards.
func (d *Dataset) setUpAccounts(machine *machine, firstIndex, endIndex int) {
	operator, price := d.Addresses[d.OperatorIndex()], d.GetParameters().Price
	callLend := func(sender common.Address, input []byte) {
		machine.runCall(sender, lend.Call{To: &d.Deployment.Lend, Data: input})
	}
	callToken := func(sender common.Address, input []byte) {
		machine.runCall(sender, lend.Call{To: &d.Deployment.Token, Data: input})
	}

	d.listBorrowers(machine, firstIndex, endIndex)
	clear(machine.state.writes)
	callLend(operator, lendBinding.PackSetPrice(new(big.Int).Lsh(price, 1)))
	for index := firstIndex; index < endIndex; index++ {
		callLend(operator, lendBinding.PackMintTokens(d.Addresses[index], big.NewInt(AccountTokenBalance)))
		d.fillWatchlist(machine, index)
	}
	for index := firstIndex; index < min(endIndex, len(d.Positions)); index++ {
		borrower := d.Addresses[index]
		callToken(borrower, tokenBinding.PackApprove(d.Deployment.Lend, math.MaxBig256))
		for _, deposit := range d.Positions[index].Deposits {
			callLend(borrower, d.PackClaim(deposit))
		}
		callLend(borrower, lendBinding.PackBorrow(big.NewInt(d.Positions[index].Principal)))
	}
	callLend(operator, lendBinding.PackSetPrice(price))
}

// PackClaim returns the input of the call that claims deposit.
func (d *Dataset) PackClaim(deposit Deposit) []byte {
	return lendBinding.PackClaimDeposit(d.Addresses[deposit.AccountIndex], 0, bitcoin.ToDisplayOrder(deposit.Outpoint.Hash), deposit.Outpoint.Index)
}

// mergedStorage combines the writes of all shards. Two shards share only slots that the deployment
// wrote, and those that they change are sums: the token supply and the pool's balance. A node
// refuses a genesis that lists any other slot twice.
type mergedStorage struct {
	deployed map[slotID]common.Hash

	mutex           sync.Mutex
	shared          map[slotID]common.Hash
	slotsByContract map[common.Address][]protocol.StorageSlot
}

func newMergedStorage(deployed map[slotID]common.Hash) *mergedStorage {
	return &mergedStorage{deployed: deployed, shared: maps.Clone(deployed), slotsByContract: make(map[common.Address][]protocol.StorageSlot)}
}

func (s *mergedStorage) addShard(writes map[slotID]common.Hash) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, value := range writes {
		if initial, isShared := s.deployed[id]; isShared {
			change := new(big.Int).Sub(value.Big(), initial.Big())
			s.shared[id] = common.BigToHash(change.Add(change, s.shared[id].Big()))
		} else {
			s.slotsByContract[id.address] = append(s.slotsByContract[id.address], protocol.StorageSlot{Key: id.key, Value: value})
		}
	}
}

// listSlots returns the storage of contract in key order.
func (s *mergedStorage) listSlots(contract common.Address) []protocol.StorageSlot {
	slots := s.slotsByContract[contract]
	for id, value := range s.shared {
		if id.address == contract {
			slots = append(slots, protocol.StorageSlot{Key: id.key, Value: value})
		}
	}
	slices.SortFunc(slots, func(a, b protocol.StorageSlot) int { return a.Key.Cmp(b.Key) })
	return slots
}
