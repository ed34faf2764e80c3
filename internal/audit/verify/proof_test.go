package verify_test

import (
	"bytes"
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/client/superfinality"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/anchor/anchortest"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof/prooftest"
)

// buildProof returns the proof of a receipt whose anchor is descendantCount blocks above it.
func (f *fixture) buildProof(descendantCount int) (*superfinality.Proof, *types.Receipt, *superfinality.Verifier) {
	block := prooftest.NewBlock(f.Network, 3)
	height := int(block.Header.Number.Int64())
	local := history{block.Header}.forkHistory(height, height+descendantCount, "honest")
	f.MineEmptyBlocks(2)
	f.anchorBlocks(local.getBlock(height + descendantCount))
	prover := f.scanDeepAnchors()
	require.NoError(f.t, prover.ResolveAnchors(f.t.Context(), local))
	receiptProof := block.NewProver(f.t).ProveReceipt(block.ProveBlock(f.Fixture.Fixture, 0), 1)
	proof, err := prover.BuildProof(f.t.Context(), local, block.Receipts[1], receiptProof)
	require.NoError(f.t, err)
	verifier, err := superfinality.LoadVerifier(prooftest.WriteGenesis(f.t, f.Network))
	require.NoError(f.t, err)
	return proof, block.Receipts[1], verifier
}

func TestProofVerifiesOffline(t *testing.T) {
	for _, descendantCount := range []int{0, 1, pinapi.MaxPageLength + 1} {
		f := newFixture(t)
		proof, receipt, verifier := f.buildProof(descendantCount)
		result, err := verifier.VerifyProof(proof.Encode())
		require.NoError(t, err)
		require.Equal(t, receipt.TxHash, result.Receipt.TxHash)
		require.Equal(t, receipt.BlockNumber.Uint64()+uint64(descendantCount), result.AnchoredHeight)
		require.EqualValues(t, 3, result.AnchorBlock.Height)
		require.Equal(t, "0x"+f.Tip.Ref.Hash.String(), result.ExternalTip.Hash.Hex())
	}
}

func TestProofNeedsOnlyTheWorkOfAnOrphanedGenesisPin(t *testing.T) {
	for pinHeight, hasEnoughWork := range map[bitcoin.Height]bool{11: true, 12: false} {
		f := newFixture(t)
		orphaned := bitcoin.BlockRef{Hash: [32]byte{1}, Height: pinHeight, Work: big.NewInt(2 * int64(pinHeight+1))}
		f.Fixture = anchortest.NewFixture(t, 4, func(genesis *protocol.Genesis) { genesis.External.SetPin(orphaned) })
		f.MineEmptyBlocks(1)
		proof, _, verifier := f.buildProof(0)
		_, err := verifier.VerifyProof(proof.Encode())
		require.NoError(t, err)

		proof.AnchorHeight, proof.ExternalHeaders = 3, proof.ExternalHeaders[:11]
		_, err = verifier.VerifyProof(proof.Encode())
		require.Equal(t, !hasEnoughWork, strings.Contains(err.Error(), "that of the genesis pin"), err)
	}
}

func TestEachForgedPartOfAProofIsRejected(t *testing.T) {
	f := newFixture(t)
	valid, _, verifier := f.buildProof(3)
	anchored := protocol.Checkpoint{Height: protocol.Height(valid.LocalHeaders[2].Number.Uint64()), BlockHash: valid.LocalHeaders[2].Hash()}
	replaceSigners := func(signerCount int) func(*superfinality.Proof) {
		return func(p *superfinality.Proof) {
			p.AnchorTransaction = bytes.Replace(p.AnchorTransaction,
				f.Codec.EncodeScript(f.signBlock(anchored, 3)), f.Codec.EncodeScript(f.signBlock(anchored, signerCount)), 1)
		}
	}
	for expectedError, forge := range map[string]func(*superfinality.Proof){
		"proof is for transaction":               func(p *superfinality.Proof) { p.TransactionHash[0]++ },
		"has parent hash":                        func(p *superfinality.Proof) { p.LocalHeaders = p.LocalHeaders[1:] },
		"does not anchor block":                  func(p *superfinality.Proof) { p.LocalHeaders = p.LocalHeaders[:2] },
		"has no output 1":                        func(p *superfinality.Proof) { p.AnchorVout++ },
		"no valid quorum certificate":            replaceSigners(2),
		"is not in external block 3":             replaceSigners(4),
		"is not in external block 2":             func(p *superfinality.Proof) { p.AnchorHeight-- },
		"end at height 10, expected at least 11": func(p *superfinality.Proof) { p.ExternalHeaders = p.ExternalHeaders[:10] },
		"external headers: invalid": func(p *superfinality.Proof) {
			p.ExternalHeaders = slices.Concat(p.ExternalHeaders[:10], p.ExternalHeaders[9:10])
		},
	} {
		forged := *valid
		forge(&forged)
		_, err := verifier.VerifyProof(forged.Encode())
		require.ErrorIs(t, err, superfinality.ErrInvalidProof)
		require.ErrorContains(t, err, expectedError)
	}
}

func FuzzVerifyProof(f *testing.F) {
	proof, receipt, verifier := newFixture(f).buildProof(1)
	f.Add(proof.Encode())
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, encoding []byte) {
		if result, err := verifier.VerifyProof(encoding); err == nil {
			require.Equal(t, receipt.BlockHash, result.Receipt.BlockHash)
		}
	})
}
