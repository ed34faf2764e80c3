package verify

import (
	"bytes"
	"context"
	"slices"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/client/superfinality"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/chainreader"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/bitcoin/merkle"
	"github.com/pinchain/pinchain/internal/protocol"
)

// Prover is a Verifier at a fixed external tip, which can also build proofs.
type Prover struct {
	*Verifier
	Tip   *headertree.Node
	chain *chainreader.Reader
}

// ScanAnchors collects the anchors from the genesis pin to the tip of chain. It resolves none.
func ScanAnchors(ctx context.Context, network *protocol.Network, chain *chainreader.Reader) (*Prover, error) {
	verifier := New(network)
	tip, err := chain.Scan(ctx, new(chainreader.NewCursor(network.External.Pin())), verifier)
	if err != nil {
		return nil, err
	}
	verifier.TipHeight = tip.Height()
	return &Prover{Verifier: verifier, Tip: tip, chain: chain}, nil
}

// BuildProof returns the proof that receipt, which receiptProof establishes, is superfinal.
func (p *Prover) BuildProof(ctx context.Context, source HeaderSource, receipt *types.Receipt, receiptProof []byte) (*superfinality.Proof, error) {
	block := GetReceiptBlock(receipt)
	covering, err := p.CheckSuperfinal(ctx, source, block)
	if err != nil {
		return nil, err
	}
	var pages [][]*types.Header
	for last := covering.Checkpoint; last.Height > block.Height; {
		page, err := fetchHeaderPage(ctx, source, last, block.Height)
		if err != nil {
			return nil, err
		}
		pages = slices.Insert(pages, 0, page)
		last = protocol.Checkpoint{Height: last.Height - protocol.Height(len(page)), BlockHash: page[0].ParentHash}
	}
	proof := &superfinality.Proof{TransactionHash: receipt.TxHash, ReceiptProof: receiptProof, LocalHeaders: slices.Concat(pages...)}
	return proof, p.addAnchor(ctx, proof, covering)
}

// addAnchor fills the external fields of proof.
func (p *Prover) addAnchor(ctx context.Context, proof *superfinality.Proof, covering Anchor) error {
	block, err := p.chain.FetchBlock(ctx, p.Tip.Ancestor(covering.ExternalHeight))
	if err != nil {
		return err
	}
	transactions := block.Transactions()
	index := slices.IndexFunc(transactions, func(transaction *btcutil.Tx) bool { return *transaction.Hash() == covering.Outpoint.Hash })
	var encoding bytes.Buffer
	if err := transactions[index].MsgTx().SerializeNoWitness(&encoding); err != nil {
		return err
	}
	proof.AnchorTransaction, proof.AnchorVout = encoding.Bytes(), covering.Outpoint.Index
	proof.AnchorHeight, proof.AnchorIndex = uint32(covering.ExternalHeight), uint32(index)
	proof.AnchorBranch = merkle.BuildBranch(transactions, proof.AnchorIndex)
	last := p.Tip.Ancestor(covering.ExternalHeight + bitcoin.Height(p.network.External.SuperfinalDepth()) - 1)
	for last != p.Tip && last.Ref().Work.Cmp(p.network.External.Pin().Work) < 0 { // A reorg can put an anchor below the genesis pin.
		last = p.Tip.Ancestor(last.Height() + 1)
	}
	for _, node := range headertree.ListPath(last.Ancestor(0), last) {
		proof.ExternalHeaders = append(proof.ExternalHeaders, protocol.EncodeHeader(node.Header()))
	}
	return nil
}
