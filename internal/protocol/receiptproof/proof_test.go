package receiptproof_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof/prooftest"
)

func newVerifier(fixture *protocoltest.Fixture) *receiptproof.Verifier {
	return receiptproof.NewVerifier(fixture.Network)
}

func TestEveryIndexVerifiesToItsReceipt(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 4)
	verifier := newVerifier(fixture)
	// The trie changes shape at these counts, where the RLP of an index gains a nibble or a byte.
	for descendantCount, transactionCount := range []int{1, 2, 3, 16, 17, 128, 129, 130, 256, 257, 600} {
		t.Run(fmt.Sprintf("%d transactions", transactionCount), func(t *testing.T) {
			block := prooftest.NewBlock(fixture.Network, transactionCount)
			prover, blockProof := block.NewProver(t), block.ProveBlock(fixture, descendantCount)
			for index, expected := range block.Receipts {
				receipt, err := verifier.VerifyReceipt(expected.TxHash, prover.ProveReceipt(blockProof, uint32(index)))
				require.NoError(t, err)
				require.Equal(t, expected, receipt)
			}
		})
	}
}

func TestProverRefusesReceiptsThatDifferFromTheHeader(t *testing.T) {
	block := prooftest.NewBlock(protocoltest.NewFixture(t, 1).Network, 3)
	block.Receipts[1].CumulativeGasUsed++
	_, err := receiptproof.NewProver(block.Header, block.Transactions, block.Receipts)
	require.ErrorIs(t, err, errkind.ErrCorrupt)
}

func TestDecodeRefusesListsPastTheirLimits(t *testing.T) {
	for expectedMessage, proof := range map[string]receiptproof.Proof{
		"has 0 headers":     {},
		"has 1025 headers":  {BlockProof: receiptproof.BlockProof{Headers: make([][]byte, receiptproof.MaxHeaders+1)}},
		"has 28 trie nodes": {BlockProof: receiptproof.BlockProof{Headers: make([][]byte, 1)}, Nodes: make([][]byte, 28)},
	} {
		_, err := receiptproof.Decode(proof.Encode())
		require.ErrorIs(t, err, errkind.ErrInvalid)
		require.ErrorContains(t, err, expectedMessage)
	}
}

// countingScheme accepts every signature, after about the time of a pairing check.
type countingScheme struct {
	quorum.Scheme
	pairingCount atomic.Int64
}

func (s *countingScheme) Verify([]byte, quorum.CompressedSignature, []quorum.ValidatorIndex) bool {
	s.pairingCount.Add(1)
	time.Sleep(2 * time.Millisecond)
	return true
}

func TestConcurrentProofsWithDifferentCertificatesCostOnePairing(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 4)
	scheme, network := new(countingScheme), *fixture.Network
	set, _ := quorum.NewSetWithScheme(4, scheme, nil)
	network.ValidatorSet = set
	verifier := receiptproof.NewVerifier(network.CopyGenesisEpoch())
	block := prooftest.NewBlock(fixture.Network, 700)
	start := make(chan struct{})
	var group errgroup.Group
	for signerCount := set.WeakQuorum(); signerCount <= set.Size(); signerCount++ {
		prover, blockProof := block.NewProver(t), block.ProveBlock(fixture, 0)
		blockProof.Certificate = prooftest.SignHeader(fixture, block.Header, signerCount)
		for index, transaction := range block.Transactions {
			group.Go(func() error {
				<-start
				_, err := verifier.VerifyReceipt(transaction.Hash(), prover.ProveReceipt(blockProof, uint32(index)))
				return err
			})
		}
	}
	close(start)
	require.NoError(t, group.Wait())
	require.EqualValues(t, 1, scheme.pairingCount.Load())
}

// FuzzVerifyReceipt checks soundness: whatever the input, the only accepted receipt is the real one.
func FuzzVerifyReceipt(f *testing.F) {
	fixture := protocoltest.NewFixture(f, 4)
	verifier := newVerifier(fixture)
	block := prooftest.NewBlock(fixture.Network, 20)
	for descendantCount, index := range []uint8{0, 2, 17} {
		f.Add(index, block.NewProver(f).ProveReceipt(block.ProveBlock(fixture, descendantCount), uint32(index)))
	}
	f.Fuzz(func(t *testing.T, index uint8, encoding []byte) {
		expected := block.Receipts[int(index)%len(block.Receipts)]
		receipt, err := verifier.VerifyReceipt(expected.TxHash, encoding)
		if err != nil {
			require.ErrorIs(t, err, errkind.ErrInvalid)
			return
		}
		require.Equal(t, expected, receipt)
	})
}

func BenchmarkBlockOf1000Transactions(b *testing.B) {
	const index = 500
	fixture := protocoltest.NewFixture(b, 4)
	block := prooftest.NewBlock(fixture.Network, 1000)
	prover, blockProof := block.NewProver(b), block.ProveBlock(fixture, 0)
	b.Run("NewProver", func(b *testing.B) {
		for b.Loop() {
			_, err := receiptproof.NewProver(block.Header, block.Transactions, block.Receipts)
			require.NoError(b, err)
		}
	})
	proof := prover.ProveReceipt(blockProof, index)
	b.Run("ProveReceipt", func(b *testing.B) {
		for b.Loop() {
			prover.ProveReceipt(blockProof, index)
		}
		b.ReportMetric(float64(len(proof)), "proof-bytes")
	})
	b.Run("VerifyReceipt", func(b *testing.B) {
		verifier := newVerifier(fixture)
		for b.Loop() {
			_, err := verifier.VerifyReceipt(block.Receipts[index].TxHash, proof)
			require.NoError(b, err)
		}
	})
}
