package client_test

import (
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof/prooftest"
)

func buildProof(t *testing.T, fixture *protocoltest.Fixture, block *prooftest.Block, index uint32, descendantCount int) *receiptproof.Proof {
	t.Helper()
	proof, err := receiptproof.Decode(block.NewProver(t).ProveReceipt(block.ProveBlock(fixture, descendantCount), index))
	require.NoError(t, err)
	return proof
}

func (n *fakeNode) requireRejected(t *testing.T, c *client.Client, proof *receiptproof.Proof, expectedCause string) {
	t.Helper()
	n.reply.Store(reply{result: proof.Encode()})
	_, sendErr := c.SendTransactionVerified(t.Context(), n.block.Transactions[targetIndex])
	_, getErr := c.GetVerifiedReceipt(t.Context(), n.block.Transactions[targetIndex].Hash())
	for _, err := range []error{sendErr, getErr} {
		require.ErrorIs(t, err, client.ErrInvalidProof)
		require.ErrorContains(t, err, expectedCause)
	}
	prooftest.Vector{TransactionHash: n.block.Transactions[targetIndex].Hash(), Proof: proof.Encode(), ExpectedCause: expectedCause}.Export(t, n.Network)
}

func TestForgedReceiptFieldIsRejected(t *testing.T) {
	type block = prooftest.Block
	node := startFakeNode(t)
	for field, forge := range map[string]func(*block, *types.Receipt){
		"status":              func(_ *block, r *types.Receipt) { r.Status = types.ReceiptStatusFailed },
		"type":                func(_ *block, r *types.Receipt) { r.Type = types.LegacyTxType },
		"cumulative gas":      func(_ *block, r *types.Receipt) { r.CumulativeGasUsed++ },
		"bloom":               func(_ *block, r *types.Receipt) { r.Bloom[0]++ },
		"log address":         func(_ *block, r *types.Receipt) { r.Logs[0].Address[1]++ },
		"log topic":           func(_ *block, r *types.Receipt) { r.Logs[0].Topics[1][0]++ },
		"log data":            func(_ *block, r *types.Receipt) { r.Logs[0].Data[0]++ },
		"log order":           func(_ *block, r *types.Receipt) { slices.Reverse(r.Logs) },
		"omitted log":         func(_ *block, r *types.Receipt) { r.Logs = r.Logs[:1] },
		"added log":           func(_ *block, r *types.Receipt) { r.Logs = append(r.Logs, r.Logs[0]) },
		"gas used":            func(b *block, _ *types.Receipt) { b.Receipts[targetIndex-1].CumulativeGasUsed++ },
		"effective gas price": func(b *block, _ *types.Receipt) { b.Header.BaseFee = common.Big1 },
		"block number":        func(b *block, _ *types.Receipt) { b.Header.Number = big.NewInt(99) },
		"block time":          func(b *block, _ *types.Receipt) { b.Header.Time++ },
		"block hash":          func(b *block, _ *types.Receipt) { b.Header.Extra = []byte{1} },
		"contract address":    func(b *block, _ *types.Receipt) { b.Transactions[targetIndex] = b.Transactions[targetIndex+4] },
	} {
		t.Run(field, func(t *testing.T) {
			c := node.dial(t)
			// A verifier that already trusts the real block must be no easier to deceive.
			node.requireAccepted(t, c)
			forgedBlock := prooftest.NewBlock(node.Network, transactionCount)
			forge(forgedBlock, forgedBlock.Receipts[targetIndex])
			forgedBlock.Seal()
			forged := buildProof(t, node.Fixture, forgedBlock, targetIndex, 0)

			forged.Certificate = prooftest.SignHeader(node.Fixture, forgedBlock.Header, node.Network.ValidatorSet.MaxFaulty())
			node.requireRejected(t, c, forged, "has 2 signers, expected at least 3")

			forged.Certificate = buildProof(t, node.Fixture, node.block, targetIndex, 0).Certificate
			node.requireRejected(t, c, forged, "aggregate signature does not match")

			honest := buildProof(t, node.Fixture, node.block, targetIndex, 1)
			forged.Certificate, forged.Headers = honest.Certificate, append(forged.Headers, honest.Headers[1])
			node.requireRejected(t, c, forged, "has parent hash")

			if forgedBlock.Header.TxHash != node.block.Header.TxHash || forgedBlock.Header.ReceiptHash != node.block.Header.ReceiptHash {
				forged.Headers = honest.Headers
				node.requireRejected(t, c, forged, "missing")
			}
		})
	}
}

func TestProofAssembledFromOtherSignedDataIsRejected(t *testing.T) {
	type proof = receiptproof.Proof
	node := startFakeNode(t)
	certifiedHeader := node.block.BuildHeaders(2)[2]
	otherNetwork := protocoltest.NewFixture(t, validatorCount, func(genesis *protocol.Genesis) { genesis.Timestamp++ })
	neighbor := buildProof(t, node.Fixture, node.block, targetIndex+1, 2)
	for _, test := range []struct {
		name, expectedCause string
		forge               func(*proof)
	}{
		{"receipt of another transaction", "proof is for transaction", func(p *proof) {
			p.Index, p.Nodes = neighbor.Index, append(p.Nodes, neighbor.Nodes...)
		}},
		{"index outside the block", "no such index", func(p *proof) { p.Index = 0x70 }},
		{"omitted preceding receipt", "preceding receipt", func(p *proof) { p.Nodes = p.Nodes[:len(p.Nodes)-1] }},
		{"empty descendant as the block", "bad proof node", func(p *proof) {
			p.Headers, p.Nodes = p.Headers[1:], append(p.Nodes, []byte{0x80})
		}},
		{"gap in the headers", "has parent hash", func(p *proof) { p.Headers = slices.Delete(p.Headers, 1, 2) }},
		{"certificate of another block", "does not match", func(p *proof) { p.Headers = p.Headers[:2] }},
		{"certificate of another network", "does not match", func(p *proof) {
			p.Certificate = prooftest.SignHeader(otherNetwork, certifiedHeader, validatorCount)
		}},
		{"signer bit without a signature", "does not match", func(p *proof) {
			p.Certificate = prooftest.SignHeader(node.Fixture, certifiedHeader, 2)
			p.Certificate.Signers[0] |= 1 << 2
		}},
		{"identity element as the signature", "does not match", func(p *proof) { p.Certificate.Signature = [48]byte{0xc0} }},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := node.dial(t)
			forged := buildProof(t, node.Fixture, node.block, targetIndex, 2)
			honest := forged.Encode()
			test.forge(forged)
			node.requireRejected(t, c, forged, test.expectedCause)

			_, err := c.Verifier().VerifyReceipt(node.block.Transactions[targetIndex].Hash(), honest)
			require.NoError(t, err, "a rejected proof must not be cached")
		})
	}
}
