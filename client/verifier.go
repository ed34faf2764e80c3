package client

import (
	"fmt"
	"math/big"
	"sync/atomic"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof"
)

// Verifier checks receipt proofs against the validators of a genesis file, and those of the later
// epochs that it has verified from them. It remembers recent certified blocks,
// so all receipts of a block cost one pairing check, whichever nodes sent them.
// It is safe for concurrent use.
type Verifier struct {
	network *protocol.Network
	trust   atomic.Pointer[trustState]
	// store is nil unless v is from OpenVerifier.
	store *epochStore
}

// trustState is what a Verifier has derived from its genesis file or last checkpoint.
type trustState struct {
	// network is the first epoch whose signatures suffice for a receipt.
	network   *protocol.Network
	proofs    *receiptproof.Verifier
	ancestors ancestorCache
}

func newVerifier(network *protocol.Network) *Verifier {
	verifier := &Verifier{network: network}
	verifier.startAtEpoch(network)
	return verifier
}

func (v *Verifier) startAtEpoch(network *protocol.Network) {
	v.trust.Store(&trustState{network: network, proofs: receiptproof.NewVerifier(network)})
}

// LoadVerifier reads the genesis file at genesisPath, which must come from a trusted source.
// The verifier forgets later epochs when the process ends. OpenVerifier keeps them.
func LoadVerifier(genesisPath string) (*Verifier, error) {
	network, err := protocol.LoadNetwork(genesisPath)
	if err != nil {
		return nil, err
	}
	return newVerifier(network), nil
}

// CopyAtGenesis returns a verifier of the same genesis file that knows no later epoch.
func (v *Verifier) CopyAtGenesis() *Verifier { return newVerifier(v.network.CopyGenesisEpoch()) }

// TrustCheckpoint replaces the epochs that v knows with those of checkpoint, the content of a file from
// `pinchain verify --export-checkpoint`. The keys of earlier epochs can then forge no receipt: a Client
// checks an older receipt by the headers up to the end of its epoch, and VerifyReceipt refuses it.
// A verifier from OpenVerifier keeps the stored epochs that follow those of checkpoint.
func (v *Verifier) TrustCheckpoint(checkpoint []byte) error {
	network, err := v.network.DecodeTrustedCheckpoint(checkpoint)
	if err != nil {
		return err
	}
	return v.trustEpoch(network)
}

func (v *Verifier) trustEpoch(network *protocol.Network) (err error) {
	if v.store != nil {
		if network, err = v.store.mergeEpoch(network, true); err != nil {
			return err
		}
	}
	v.startAtEpoch(network)
	return nil
}

// Epoch returns the latest epoch that v has verified. The network may be in a later one.
func (v *Verifier) Epoch() uint32 {
	return uint32(v.trust.Load().network.Epochs.Latest().Load().Epoch())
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

// ConfirmationDepth returns the genesis file's external.confirmation_depth.
func (v *Verifier) ConfirmationDepth() uint32 { return v.network.External.ConfirmationDepth }

// VerifyReceipt returns the receipt that proof establishes for transactionHash. Every error wraps
// ErrInvalidProof.
//
// Status, CumulativeGasUsed, TransactionIndex, the block's hash, number and time, and the logs'
// addresses, topics, data and order are proven. GasUsed is derived from the proven preceding
// receipt; Type, TxHash, ContractAddress and EffectiveGasPrice from the proven transaction and
// header; Bloom from the logs. Log.Index, the position of a log in its block, cannot be proven
// without every earlier receipt. It is (TransactionIndex+1)<<32 plus the log's position in the receipt, which
// is unique and ascending in the block, and differs from every index that eth_getLogs returns.
func (v *Verifier) VerifyReceipt(transactionHash common.Hash, proof []byte) (*types.Receipt, error) {
	decoded, err := receiptproof.Decode(proof)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	trust := v.trust.Load()
	if decoded.Epoch < trust.network.Epoch() {
		return nil, fmt.Errorf("%w: their epoch is %d, and that of the checkpoint is %d", ErrRetiredEpoch, decoded.Epoch, trust.network.Epoch())
	}
	receipt, err := trust.proofs.VerifyProof(transactionHash, decoded)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	return receipt, nil
}
