package receiptproof

import (
	"errors"
	"hash/maphash"
	"math/big"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// checkpointCacheLength bounds the checkpoints that a Verifier remembers: minutes of blocks.
const checkpointCacheLength = 4096

// ErrUnknownEpoch means that a proof is signed in an epoch that the verifier has not reached.
var ErrUnknownEpoch = errors.New("the proof needs an unknown epoch")

// Verifier checks proofs, with one pairing check for each certified block. It is safe for
// concurrent use.
type Verifier struct {
	epochs *protocol.Epochs
	signer types.Signer
	hashes hashCache

	mutex       sync.Mutex
	checkpoints lru.BasicLRU[checkpointKey, *checkpointState]
}

// checkpointKey includes the epoch of the signers, so that a certificate of retired keys cannot prove a later epoch's.
type checkpointKey struct {
	claim protocol.BlockClaim
	epoch quorum.Epoch
}

// checkpointState serializes the pairing checks for one checkpoint. Only success is shared between
// callers: one server's bad certificate must not fail another server's proof.
type checkpointState struct {
	// verifySlot has a capacity of 1. Unlike a mutex, certified releases all waiting receipts at once.
	verifySlot, certified chan struct{}
}

// NewVerifier returns a verifier that trusts f+1 validators of the epoch of each block, or of a later one. It reads and
// extends network.Epochs.
func NewVerifier(network *protocol.Network) *Verifier {
	return &Verifier{
		epochs:      network.Epochs,
		signer:      types.LatestSignerForChainID(new(big.Int).SetUint64(network.ChainID)),
		hashes:      hashCache{seed: maphash.MakeSeed()},
		checkpoints: lru.NewBasicLRU[checkpointKey, *checkpointState](checkpointCacheLength),
	}
}

// VerifyReceipt returns the receipt that encoding proves for transactionHash. Every field is proven
// or derived from proven data, except Log.Index, which is that of EncodeLogIndex. Every error wraps errkind.ErrInvalid.
func (v *Verifier) VerifyReceipt(transactionHash common.Hash, encoding []byte) (*types.Receipt, error) {
	proof, err := Decode(encoding)
	if err != nil {
		return nil, err
	}
	return v.VerifyProof(transactionHash, proof)
}

// VerifyProof is VerifyReceipt for a result of Decode.
func (v *Verifier) VerifyProof(transactionHash common.Hash, proof *Proof) (*types.Receipt, error) {
	if len(proof.EpochEnds) > 0 {
		if err := v.epochs.AppendEncoded(proof.EpochEnds); err != nil {
			return nil, err
		}
	}
	// The header comes first, so that only authentic trie nodes are ever parsed.
	header, blockHash, err := v.verifyHeaders(proof)
	if err != nil {
		return nil, err
	}
	nodes := make(nodeSet, len(proof.Nodes))
	for position, node := range proof.Nodes {
		nodes[position] = hashedNode{v.hashes.computeHash(node), node}
	}
	transaction := new(types.Transaction)
	if err := nodes.decodeLeaf(header.TxHash, proof.Index, transaction.UnmarshalBinary); err != nil {
		return nil, errkind.Invalidf("transaction %d: %w", proof.Index, err)
	}
	if transaction.Hash() != transactionHash {
		return nil, errkind.Invalidf("proof is for transaction %s, expected %s", transaction.Hash(), transactionHash)
	}
	var receipt, preceding types.Receipt
	if err := nodes.decodeLeaf(header.ReceiptHash, proof.Index, receipt.UnmarshalBinary); err != nil {
		return nil, errkind.Invalidf("receipt %d: %w", proof.Index, err)
	}
	if proof.Index > 0 {
		if err := nodes.decodeLeaf(header.ReceiptHash, proof.Index-1, preceding.UnmarshalBinary); err != nil {
			return nil, errkind.Invalidf("preceding receipt %d: %w", proof.Index-1, err)
		}
	}
	receipt.DeriveFields(v.signer, types.DeriveReceiptContext{
		BlockHash:   blockHash,
		BlockNumber: header.Number.Uint64(),
		BlockTime:   header.Time,
		BaseFee:     header.BaseFee,
		GasUsed:     receipt.CumulativeGasUsed - preceding.CumulativeGasUsed,
		Tx:          transaction,
		TxIndex:     uint(proof.Index),
	})
	for position, log := range receipt.Logs {
		log.Index = EncodeLogIndex(receipt.TransactionIndex, position)
	}
	return &receipt, nil
}

// EncodeLogIndex returns the substitute for a log's index in its block, which depends on the earlier receipts that a proof omits.
// It is unique and ascending in the block as the index is, and it exceeds every index, so it identifies no other log of eth_getLogs.
func EncodeLogIndex(transactionIndex uint, position int) uint {
	return (transactionIndex+1)<<32 | uint(position)
}

// verifyHeaders returns the first header of proof and its hash, if the certificate covers it.
func (v *Verifier) verifyHeaders(proof *Proof) (first *types.Header, firstHash common.Hash, err error) {
	var last protocol.Checkpoint
	for position, encoding := range proof.Headers {
		header := new(types.Header)
		if err := rlp.DecodeBytes(encoding, header); err != nil {
			return nil, firstHash, errkind.Invalidf("decode header %d: %w", position, err)
		}
		hash := v.hashes.computeHash(encoding)
		if position == 0 {
			first, firstHash = header, hash
		} else if header.ParentHash != last.BlockHash {
			return nil, firstHash, errkind.Invalidf("header %d has parent hash %s, expected %s", position, header.ParentHash, last.BlockHash)
		}
		last = protocol.Checkpoint{Height: protocol.Height(header.Number.Uint64()), BlockHash: hash}
	}
	// The epoch of a height changes when an end becomes known, so this precedes the cache.
	if latest := v.epochs.Latest().Load().Epoch(); proof.Epoch > latest {
		return nil, firstHash, errkind.Invalidf("%w: its epoch is %d, and the latest known one is %d", ErrUnknownEpoch, proof.Epoch, latest)
	}
	epoch := v.epochs.GetByHeight(last.Height)
	if proof.Epoch < epoch.Epoch() {
		return nil, firstHash, errkind.Invalidf("block %d is certified by epoch %d, expected epoch %d", last.Height, proof.Epoch, epoch.Epoch())
	}
	last.ChangeHash = proof.ChangeHash
	claim := protocol.BlockClaim{Checkpoint: last, IsAncestor: proof.Epoch > epoch.Epoch()}
	return first, firstHash, v.verifyCheckpoint(v.epochs.List()[proof.Epoch].ValidatorSet, claim, proof.Certificate)
}

// verifyCheckpoint ignores certificate if an earlier one of validators has proven claim.
func (v *Verifier) verifyCheckpoint(validators *quorum.Set, claim protocol.BlockClaim, certificate quorum.Certificate) error {
	key := checkpointKey{claim, validators.Epoch()}
	v.mutex.Lock()
	state, exists := v.checkpoints.Get(key)
	if !exists {
		state = &checkpointState{verifySlot: make(chan struct{}, 1), certified: make(chan struct{})}
		v.checkpoints.Add(key, state)
	}
	v.mutex.Unlock()

	select {
	case <-state.certified:
		return nil
	case state.verifySlot <- struct{}{}:
	}
	err := validators.VerifyCertificate(claim.Statement(), certificate, validators.WeakQuorum())
	if err == nil {
		close(state.certified) // The slot stays taken, so nothing closes it again.
	} else {
		<-state.verifySlot
	}
	return err
}

// decodeLeaf calls decode with the value at index of the list whose trie has root.
func (s nodeSet) decodeLeaf(root common.Hash, index uint32, decode func([]byte) error) error {
	value, err := s.findValue(root, index)
	if err != nil {
		return err
	}
	return decode(value)
}
