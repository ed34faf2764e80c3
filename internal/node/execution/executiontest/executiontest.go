// Package executiontest runs a real execution.Chain in a temporary directory, on the views of an
// bitcointest.Chain. Its payloads have pin proofs without a certificate, which execution never reads.
package executiontest

import (
	"bytes"
	"crypto/ecdsa"
	"fmt"
	"log/slog"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

const (
	// ValidatorCount is the size of the network's validator set.
	ValidatorCount = 4
	// AccountCount is the number of funded accounts. Each has one million native tokens.
	AccountCount = 16
	// BlockInterval is the time in milliseconds from a payload to the child that NewPayload returns.
	BlockInterval = 1000
	// GasLimit is the gas limit of the transactions of SignCall.
	GasLimit = 10_000_000
	// GasFeeCap is their fee cap in wei.
	GasFeeCap = 10 * params.GWei
)

// Account is a funded account.
type Account struct {
	Key     *ecdsa.PrivateKey
	Address common.Address
	// Nonce is the nonce that SignCall uses next.
	Nonce uint64
}

// Harness is a chain with its inputs. Only the test's goroutine may call its methods.
type Harness struct {
	*protocoltest.Fixture
	Chain *execution.Chain
	// Config opened Chain. Changes take effect in Reopen.
	Config   execution.Config
	External *bitcointest.Chain
	Accounts []*Account

	t testing.TB
}

// NewHarness opens a chain that is pinned at the regtest genesis block, after applying edits to
// its genesis. The chain is closed when the test ends.
func NewHarness(t testing.TB, edits ...func(*protocol.Genesis)) *Harness {
	t.Helper()
	harness := &Harness{t: t}
	harness.Fixture = protocoltest.NewFixture(t, ValidatorCount, append([]func(*protocol.Genesis){harness.fundAccounts}, edits...)...)
	harness.External = bitcointest.NewChain(harness.Network.External.SpentWindow)
	harness.Config = execution.Config{
		Network:      harness.Network,
		Directory:    t.TempDir(),
		Transactions: execution.NewTransactionCache(harness.Network),
		Views:        harness.External,
		Logger:       slog.New(slog.DiscardHandler),
	}
	t.Cleanup(harness.CloseChain)
	harness.Reopen()
	return harness
}

func (h *Harness) fundAccounts(genesis *protocol.Genesis) {
	balance := new(uint256.Int).Mul(uint256.NewInt(1_000_000), uint256.NewInt(params.Ether))
	for index := range AccountCount {
		key := crypto.ToECDSAUnsafe(crypto.Keccak256(fmt.Appendf(nil, "executiontest/account/%d", index)))
		account := &Account{Key: key, Address: crypto.PubkeyToAddress(key.PublicKey)}
		h.Accounts = append(h.Accounts, account)
		genesis.Accounts = append(genesis.Accounts, protocol.Account{Address: account.Address, Balance: balance})
	}
}

// CloseChain closes Chain, if it is open, and sets it to nil.
func (h *Harness) CloseChain() {
	h.t.Helper()
	if chain := h.Chain; chain != nil {
		h.Chain = nil
		require.NoError(h.t, chain.Close())
	}
}

// Reopen closes Chain and opens it again with Config.
func (h *Harness) Reopen() {
	h.t.Helper()
	h.CloseChain()
	var err error
	h.Chain, err = execution.Open(h.Config)
	require.NoError(h.t, err)
}

// SignTransaction returns the encoding of data, signed by sender. It does not use or change sender.Nonce.
func (h *Harness) SignTransaction(sender *Account, data types.TxData) []byte {
	h.t.Helper()
	raw, err := types.MustSignNewTx(sender.Key, types.LatestSigner(execution.NewChainConfig(h.Network)), data).MarshalBinary()
	require.NoError(h.t, err)
	return raw
}

// SignCall returns the next transaction of sender. A nil recipient creates a contract.
func (h *Harness) SignCall(sender *Account, recipient *common.Address, data []byte) []byte {
	h.t.Helper()
	sender.Nonce++
	return h.SignTransaction(sender, &types.DynamicFeeTx{
		Nonce: sender.Nonce - 1, Gas: GasLimit, GasFeeCap: big.NewInt(GasFeeCap), To: recipient, Data: data,
	})
}

// GetHeadPayload returns the header and hash of the last executed payload.
func (h *Harness) GetHeadPayload() *protocol.SealedPayload {
	head := h.Chain.Head().Load()
	return &protocol.SealedPayload{Payload: protocol.Payload{PayloadHeader: head.Payload}, Hash: head.PayloadHash()}
}

// NewPayload returns an unsealed child of parent. A nil pin keeps the parent's; a pin on another
// branch is a reorg. The child acknowledges parent without a certificate, which execution does not read.
func (h *Harness) NewPayload(parent *protocol.SealedPayload, pin *bitcointest.Block, transactions ...[]byte) *protocol.Payload {
	h.t.Helper()
	payload := parent.NewChild(parent.Timestamp + BlockInterval)
	payload.Transactions = transactions
	if payload.RulesVersion >= protocol.MinWindowRulesVersion {
		payload.AcknowledgedHeight = parent.Height
	}
	if pin == nil || pin.Ref.Hash == parent.Pin.Hash {
		return payload
	}
	require.True(h.t, pin.Ref.IsSuccessorOf(parent.Pin.BlockRef), "pin %s is not a successor of %s", pin.Ref, parent.Pin.BlockRef)
	fork := h.External.GetBlock(parent.Pin.Hash)
	for pin.Ancestor(fork.Ref.Height).Ref.Hash != fork.Ref.Hash {
		fork = fork.Parent
	}
	payload.Pin.BlockRef, payload.PinProof = pin.Ref, &protocol.PinProof{}
	if fork.Ref.Hash != parent.Pin.Hash {
		payload.Pin.ReorgCount++
	}
	lagTip := h.External.MineEmptyBlocks(pin, int(h.Network.External.PinLag))
	for _, header := range lagTip.ListHeadersAbove(fork.Ref.Height) {
		var encoding bytes.Buffer
		require.NoError(h.t, header.Serialize(&encoding))
		payload.PinProof.Headers = append(payload.PinProof.Headers, protocol.RawHeader(encoding.Bytes()))
	}
	return payload
}

// ExecutePayload executes payload as finalized.
func (h *Harness) ExecutePayload(payload *protocol.SealedPayload) *execution.Block {
	h.t.Helper()
	block, err := h.Chain.Execute(h.t.Context(), payload)
	require.NoError(h.t, err)
	return block
}

// ExecuteBlock executes a child of the head with the given pin, which may be nil, and transactions.
func (h *Harness) ExecuteBlock(pin *bitcointest.Block, transactions ...[]byte) *execution.Block {
	h.t.Helper()
	return h.ExecutePayload(h.NewPayload(h.GetHeadPayload(), pin, transactions...).Seal())
}

// GetHeadState returns the state after the head.
func (h *Harness) GetHeadState() *execution.State {
	h.t.Helper()
	state, err := h.Chain.GetState(h.Chain.Head().Load().Height())
	require.NoError(h.t, err)
	return state
}
