package client

import (
	"fmt"
	"math/big"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof"
)

// Verifier checks receipt proofs against the validator set of a genesis file. It remembers recent
// certified blocks, so all receipts of a block cost one pairing check, whichever nodes sent them.
// It is safe for concurrent use.
type Verifier struct {
	network *protocol.Network
	proofs  *receiptproof.Verifier
}

// LoadVerifier reads the genesis file at genesisPath, which must come from a trusted source.
func LoadVerifier(genesisPath string) (*Verifier, error) {
	network, err := protocol.LoadNetwork(genesisPath)
	if err != nil {
		return nil, err
	}
	return &Verifier{network: network, proofs: receiptproof.NewVerifier(network.ValidatorSet, network.ChainID)}, nil
}

// GenesisHash returns the hash that identifies the network.
func (v *Verifier) GenesisHash() common.Hash { return v.network.GenesisHash }

// ChainID returns the EIP-155 chain ID in the genesis file.
func (v *Verifier) ChainID() *big.Int { return new(big.Int).SetUint64(v.network.ChainID) }

// Signer returns the signer for the network's transactions.
func (v *Verifier) Signer() types.Signer { return types.LatestSignerForChainID(v.ChainID()) }

// ExternalParams returns the parameters of the external chain, which determine its address
// encoding. The caller must not modify them.
func (v *Verifier) ExternalParams() *chaincfg.Params { return v.network.ExternalParams }

// VerifyReceipt returns the receipt that proof establishes for transactionHash. Every error wraps
// ErrInvalidProof.
//
// Status, CumulativeGasUsed, TransactionIndex, the block's hash, number and time, and the logs'
// addresses, topics, data and order are proven. GasUsed is derived from the proven preceding
// receipt; Type, TxHash, ContractAddress and EffectiveGasPrice from the proven transaction and
// header; Bloom from the logs. Log.Index, the position of a log in its block, cannot be proven
// without every earlier receipt, and is always zero.
func (v *Verifier) VerifyReceipt(transactionHash common.Hash, proof []byte) (*types.Receipt, error) {
	receipt, err := v.proofs.VerifyReceipt(transactionHash, proof)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	return receipt, nil
}
