// Package superfinality checks, offline and with only the genesis file, a proof that a transaction
// is superfinal. `pinchain verify transaction --export` writes such proofs.
//
// A proof shows that the receipt is in a block, that a quorum certified a descendant of that block,
// and that the certificate is deep in a valid chain of external headers. It cannot show that this
// chain has the most work, or that no earlier anchor conflicts. So compare Result.ExternalTip with
// your own view of the external chain, or run `pinchain verify`, which checks both.
package superfinality

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/bitcoin/merkle"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/anchorscript"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof"
)

const (
	formatVersion = 1
	// MaxProofBytes bounds an encoded proof. It has room for 3 million external headers.
	MaxProofBytes = 256 << 20
)

// ErrInvalidProof is wrapped by every error of Verifier.VerifyProof.
var ErrInvalidProof = errors.New("superfinality proof failed verification")

// Proof is the decoded form of:
//
//	| format version, 1 byte | RLP of Proof |
type Proof struct {
	TransactionHash common.Hash
	// ReceiptProof is the result of client.Client.GetReceiptProof. Its epoch ends also lead to the signers of
	// the anchor, because the last block of each epoch is anchored.
	ReceiptProof []byte
	// LocalHeaders runs from the child of the transaction's block to the anchored block.
	LocalHeaders []*types.Header
	// AnchorTransaction is serialized without witnesses. Its output AnchorVout is the anchor.
	AnchorTransaction []byte
	AnchorVout        uint32
	// AnchorBranch proves that AnchorTransaction is at AnchorIndex in the external block at AnchorHeight.
	AnchorHeight, AnchorIndex uint32
	AnchorBranch              []chainhash.Hash
	// ExternalHeaders starts at height 1, because the difficulty of a header depends on its ancestors.
	ExternalHeaders []protocol.RawHeader
}

// Encode returns the file format of p.
func (p *Proof) Encode() []byte {
	return append([]byte{formatVersion}, protocol.MustEncodeRLP(p)...)
}

// Result is what a valid proof establishes.
type Result struct {
	// Receipt has the fields that client.Verifier.VerifyReceipt proves. The caller must compare its
	// TxHash with the transaction that it expects.
	Receipt *types.Receipt
	// AnchoredHeight is the height of the local block that the anchor certifies.
	AnchoredHeight uint64
	Anchor         pinapi.Outpoint
	// AnchorBlock holds the anchor, and ExternalTip is the last header of the proof.
	AnchorBlock, ExternalTip pinapi.ExternalBlock
}

// Verifier checks proofs against a genesis file. It is safe for concurrent use.
type Verifier struct {
	network *protocol.Network
}

// LoadVerifier reads the genesis file at genesisPath, which must come from a trusted source.
func LoadVerifier(genesisPath string) (*Verifier, error) {
	network, err := protocol.LoadNetwork(genesisPath)
	if err != nil {
		return nil, err
	}
	return &Verifier{network: network}, nil
}

// VerifyProof checks the result of Proof.Encode.
func (v *Verifier) VerifyProof(encoding []byte) (*Result, error) {
	result, err := v.verifyEncoding(encoding)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	return result, nil
}

func (v *Verifier) verifyEncoding(encoding []byte) (*Result, error) {
	if len(encoding) > MaxProofBytes {
		return nil, fmt.Errorf("it exceeds the limit of %d bytes", MaxProofBytes)
	}
	if len(encoding) == 0 || encoding[0] != formatVersion {
		return nil, fmt.Errorf("it does not start with format version %d", formatVersion)
	}
	var proof Proof
	if err := rlp.DecodeBytes(encoding[1:], &proof); err != nil {
		return nil, err
	}
	network := v.network.CopyGenesisEpoch() // One proof must not affect the verdict on another.
	receipt, err := receiptproof.NewVerifier(network).VerifyReceipt(proof.TransactionHash, proof.ReceiptProof)
	if err != nil {
		return nil, fmt.Errorf("receipt: %w", err)
	}
	anchored := protocol.Checkpoint{Height: protocol.Height(receipt.BlockNumber.Uint64()), BlockHash: receipt.BlockHash}
	for _, header := range proof.LocalHeaders {
		if header.ParentHash != anchored.BlockHash {
			return nil, fmt.Errorf("local header %d has parent hash %s, expected %s", anchored.Height+1, header.ParentHash, anchored.BlockHash)
		}
		anchored = protocol.Checkpoint{Height: anchored.Height + 1, BlockHash: header.Hash()}
	}
	txid, err := verifyAnchor(network, &proof, anchored)
	if err != nil {
		return nil, err
	}
	tip, err := v.verifyExternalHeaders(&proof)
	if err != nil {
		return nil, err
	}
	block := tip.Ancestor(bitcoin.Height(proof.AnchorHeight))
	if !merkle.VerifyBranch(block.Header().MerkleRoot, txid, proof.AnchorIndex, proof.AnchorBranch) {
		return nil, fmt.Errorf("anchor transaction %s is not in external block %s", txid, block.Ref())
	}
	return &Result{
		Receipt: receipt, AnchoredHeight: uint64(anchored.Height),
		Anchor:      pinapi.Outpoint{Txid: bitcoin.ToDisplayOrder(txid), Vout: proof.AnchorVout},
		AnchorBlock: convertBlock(block), ExternalTip: convertBlock(tip),
	}, nil
}

// verifyAnchor returns the txid of the anchor. Its script makes the transaction longer than an
// inner Merkle node.
func verifyAnchor(network *protocol.Network, proof *Proof, expected protocol.Checkpoint) (txid chainhash.Hash, err error) {
	var transaction wire.MsgTx
	if err := transaction.DeserializeNoWitness(bytes.NewReader(proof.AnchorTransaction)); err != nil {
		return txid, fmt.Errorf("decode the anchor transaction: %w", err)
	}
	if int(proof.AnchorVout) >= len(transaction.TxOut) {
		return txid, fmt.Errorf("the anchor transaction has no output %d", proof.AnchorVout)
	}
	certified, isAnchor := anchorscript.NewCodec(network).DecodeScript(transaction.TxOut[proof.AnchorVout].PkScript)
	if !isAnchor || certified.Height != expected.Height || certified.BlockHash != expected.BlockHash {
		return txid, fmt.Errorf("output %d of the anchor transaction does not anchor block %d (%s)", proof.AnchorVout, expected.Height, expected.BlockHash)
	}
	if !certified.IsCertifiedBy(network.Epochs.GetByHeight(expected.Height)) {
		return txid, errors.New("the anchor has no valid quorum certificate")
	}
	return transaction.TxHash(), nil
}

// verifyExternalHeaders returns the last header, if it makes AnchorHeight deep.
func (v *Verifier) verifyExternalHeaders(proof *Proof) (*headertree.Node, error) {
	if minHeight := int(proof.AnchorHeight) + int(v.network.External.SuperfinalDepth()) - 1; len(proof.ExternalHeaders) < minHeight {
		return nil, fmt.Errorf("the external headers end at height %d, expected at least %d", len(proof.ExternalHeaders), minHeight)
	}
	tree := headertree.New(v.network.ExternalParams)
	nodes, err := tree.VerifyHeaders(tree.Genesis(), protocol.DecodeHeaders(proof.ExternalHeaders))
	if err != nil {
		return nil, fmt.Errorf("external headers: %w", err)
	}
	// Without this bound, a forger could mine the whole chain at the initial difficulty. The genesis pin itself may be orphaned.
	tip, pin := nodes[len(nodes)-1], v.network.External.Pin()
	if tip.Ref().Work.Cmp(pin.Work) < 0 {
		return nil, fmt.Errorf("the external headers have work %s, expected at least %s, that of the genesis pin", tip.Ref().Work, pin.Work)
	}
	return tip, nil
}

func convertBlock(node *headertree.Node) pinapi.ExternalBlock {
	return pinapi.ExternalBlock{Height: uint32(node.Height()), Hash: bitcoin.ToDisplayOrder(node.Hash())}
}
