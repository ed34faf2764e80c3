// Package hostile generates the costliest traffic that a wallet or an RPC client can send, to test
// the limits of the nodes of a benchmark run.
package hostile

import (
	"bytes"
	"crypto/ecdsa"
	"encoding/binary"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/node/execution/system"
)

// TransactionKind names the cost that a transaction maximizes.
type TransactionKind string

// The values of TransactionKind.
const (
	// CostlyCode multiplies a BLS12-381 point until its gas ends.
	CostlyCode TransactionKind = "costly_code"
	// UnusedGas is a plain transfer with a high gas limit.
	UnusedGas TransactionKind = "unused_gas"
	// LargeLogs logs 2 MB, or 1/2 to 1/32 of that, so that some succeed at any price of a byte.
	LargeLogs TransactionKind = "large_logs"
	// AddressQueries asks for the balance of another script each time, so that its block needs the script index at its pin.
	AddressQueries TransactionKind = "address_queries"
)

// TransactionKinds lists every TransactionKind.
var TransactionKinds = []TransactionKind{CostlyCode, UnusedGas, LargeLogs, AddressQueries}

const (
	unusedGasLimit       = 15_000_000
	addressQueryGasLimit = 100_000
	// maxLogCount repetitions of logCode fit the gas limit of a transaction.
	maxLogCount  = 61
	logSizeCount = 6
)

var (
	// costlyCode reads the sender's balance, so that the transactions of one wallet conflict. It maps 0 to a
	// G1 point, stores the largest scalar after it, and calls G1MSM in a loop.
	costlyCode = common.FromHex("323150" + "60805f60405f60105afa50" + "5f19608052" + "5b5f5f60a05f600c5afa50601356")
	// logCode is a LOG0 of 32 KiB.
	logCode = common.FromHex("6180005fa0")
)

// GetGasLimit returns the gas that a transaction of kind k declares.
func (k TransactionKind) GetGasLimit() uint64 {
	switch k {
	case UnusedGas:
		return unusedGasLimit
	case AddressQueries:
		return addressQueryGasLimit
	default:
		return params.MaxTxGas
	}
}

// Wallet signs transactions. Its fees are in wei.
type Wallet struct {
	Key         *ecdsa.PrivateKey
	Signer      types.Signer
	Tip, FeeCap *big.Int
}

// GetAddress returns the sender of the transactions of w.
func (w Wallet) GetAddress() common.Address { return crypto.PubkeyToAddress(w.Key.PublicKey) }

// SignTransaction returns the encoding of a transaction. Code runs as a contract creation, so it needs no deployment.
func (w Wallet) SignTransaction(kind TransactionKind, nonce uint64) []byte {
	fields := &types.DynamicFeeTx{Nonce: nonce, Gas: kind.GetGasLimit(), GasTipCap: w.Tip, GasFeeCap: w.FeeCap}
	switch kind {
	case CostlyCode:
		fields.Data = costlyCode
	case UnusedGas:
		fields.To = new(w.GetAddress())
	case LargeLogs:
		fields.Data = bytes.Repeat(logCode, maxLogCount>>(nonce%logSizeCount))
	case AddressQueries:
		scriptHash := crypto.Keccak256Hash(binary.BigEndian.AppendUint64(w.GetAddress().Bytes(), nonce))
		fields.To, fields.Data = new(system.Address), contracts.NewIExternalChain().PackGetBalance(scriptHash, 1)
	}
	encoding, _ := types.MustSignNewTx(w.Key, w.Signer, fields).MarshalBinary() // It fails only for a negative fee.
	return encoding
}
