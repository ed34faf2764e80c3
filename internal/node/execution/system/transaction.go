package system

import (
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
)

// senderKey is public by design: its signature only makes the system transaction a standard one.
var senderKey = crypto.ToECDSAUnsafe(crypto.Keccak256([]byte("pinchain/system-sender")))

// Sender signs system transactions, and has no privilege in the EVM. Execution leaves out every
// payload transaction from Sender, so no user transaction can have a system transaction's hash.
var Sender = crypto.PubkeyToAddress(senderKey.PublicKey)

// NewTransaction returns the transaction whose receipt carries the system logs of the block with
// the given header. It is never executed. Its signature is deterministic (RFC 6979), and its data
// is the payload hash, which makes it unique.
func NewTransaction(signer types.Signer, header *types.Header, gasLimit uint64) *types.Transaction {
	return types.MustSignNewTx(senderKey, signer, &types.DynamicFeeTx{
		ChainID:   signer.ChainID(),
		Nonce:     header.Number.Uint64(),
		Gas:       gasLimit,
		GasFeeCap: header.BaseFee,
		To:        &Address,
		Data:      header.MixDigest[:],
	})
}
