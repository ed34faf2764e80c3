package client

import (
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof/prooftest"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

// epochNode serves one receipt proof, the headers above its block, and the ends of epochs.
type epochNode struct {
	proof   []byte
	headers []*types.Header
	epochs  []*protocoltest.Fixture
	// recertifiedProof and servedHeaderCount may be nil.
	recertifiedProof  []byte
	servedHeaderCount *atomic.Int64
}

func (n epochNode) GetReceiptProof(common.Hash) []byte               { return n.proof }
func (n epochNode) SendRawTransactionWithProof(hexutil.Bytes) []byte { return n.proof }

func (n epochNode) GetRecertifiedReceiptProof(common.Hash) []byte { return n.recertifiedProof }

func (n epochNode) GetHeaders(firstHeight, count uint64) []hexutil.Bytes {
	encodings := []hexutil.Bytes{}
	for _, header := range n.headers {
		if height := header.Number.Uint64(); height >= firstHeight && height < firstHeight+count {
			encodings = append(encodings, protocol.MustEncodeRLP(header))
		}
	}
	if n.servedHeaderCount != nil {
		n.servedHeaderCount.Add(int64(len(encodings)))
	}
	return encodings
}

func (n epochNode) GetEpochProofs(firstEpoch, _ int) []hexutil.Bytes {
	if firstEpoch >= len(n.epochs) {
		return []hexutil.Bytes{}
	}
	return []hexutil.Bytes{protocol.MustEncodeRLP(n.epochs[firstEpoch].Network.PreviousEnd)}
}

func (n epochNode) dialClient(t *testing.T, verifier *Verifier) *Client {
	server := rpc.NewServer()
	require.NoError(t, server.RegisterName("pin", n))
	connection := NewClient(rpc.DialInProc(server), verifier)
	t.Cleanup(connection.Close)
	return connection
}

// proveBlock returns a block at height with one transaction, and the proof of its receipt by signers.
func proveBlock(t testing.TB, signers *protocoltest.Fixture, height int64) (*prooftest.Block, []byte) {
	block := prooftest.NewBlock(signers.Network, 1)
	block.Header.Number.SetInt64(height)
	block.Seal()
	return block, block.NewProver(t).ProveReceipt(block.ProveBlock(signers, 0), 0)
}

func TestClientFollowsChangesAndExportsProofsThatVerifyOffline(t *testing.T) {
	genesis := protocoltest.NewFixture(t, 4)
	first := genesis.EndEpoch(t, 10, protocoltest.DeriveKeys(10, 10))
	second := first.EndEpoch(t, 20, protocoltest.DeriveKeys(20, 1))
	block, proof := proveBlock(t, second, 25)
	hash, verifier := block.Transactions[0].Hash(), newVerifier(genesis.Network)

	for _, ends := range [][]*protocoltest.Fixture{nil, {second}, {first, first}} {
		_, err := epochNode{proof: proof, epochs: ends}.dialClient(t, verifier).GetVerifiedReceipt(t.Context(), hash)
		require.ErrorIs(t, err, ErrInvalidProof)
	}
	honest := epochNode{proof: proof, epochs: []*protocoltest.Fixture{first, second}}.dialClient(t, verifier)
	receipt, err := honest.SendTransactionVerified(t.Context(), block.Transactions[0])
	require.NoError(t, err)
	require.Equal(t, block.Header.Hash(), receipt.BlockHash)
	require.EqualValues(t, 2, verifier.Epoch())

	exported, err := honest.GetReceiptProof(t.Context(), hash)
	require.NoError(t, err)
	_, err = verifier.CopyAtGenesis().VerifyReceipt(hash, exported)
	require.NoError(t, err)
	for height, isValid := range map[int64]bool{10: false, 11: true, 20: true, 21: false} {
		_, proof := proveBlock(t, first, height)
		_, err := verifier.VerifyReceipt(hash, proof)
		require.Equal(t, isValid, err == nil, "height %d: %v", height, err)
	}
}

// endEpochAtHeader makes header the last one of the epoch of genesis, and returns the next epoch.
func endEpochAtHeader(t *testing.T, genesis *protocoltest.Fixture, header *types.Header) *protocol.Network {
	last := genesis.Network.GenesisPayload().NewLastChild(1, genesis.SignChange(protocoltest.DeriveKeys(10, 4)))
	last.Height = protocol.Height(header.Number.Uint64())
	header.MixDigest = last.Seal().Hash
	next, err := genesis.Network.VerifyEnd(genesis.SignEnd(last.Seal(), header))
	require.NoError(t, err)
	return next
}

// proveAncestor returns the proof of the receipt of block that names epoch, with the votes of signers.
func proveAncestor(t *testing.T, block *prooftest.Block, epoch quorum.Epoch, signers *protocoltest.Fixture) []byte {
	claim := protocol.BlockClaim{Checkpoint: protocol.Checkpoint{Height: protocol.Height(block.Header.Number.Uint64()), BlockHash: block.Header.Hash()}, IsAncestor: true}
	proof := block.ProveBlock(signers, 0)
	proof.Epoch, proof.Certificate = epoch, signers.SignCertificate(claim.Statement(), signers.Network.ValidatorSet.WeakQuorum())
	return block.NewProver(t).ProveReceipt(proof, 0)
}

func TestCachedAncestorCertificateProvesOnlyItsOwnEpoch(t *testing.T) {
	genesis := protocoltest.NewFixture(t, 4)
	first := genesis.EndEpoch(t, 10, protocoltest.DeriveKeys(10, 4))
	second := first.EndEpoch(t, 20, protocoltest.DeriveKeys(20, 4))
	block, _ := proveBlock(t, genesis, 7)
	hash, verifier := block.Transactions[0].Hash(), newVerifier(genesis.Network)
	node := epochNode{proof: proveAncestor(t, block, 1, first), epochs: []*protocoltest.Fixture{first, second}}
	_, err := node.dialClient(t, verifier).GetVerifiedReceipt(t.Context(), hash)
	require.NoError(t, err)
	node.proof = proveAncestor(t, block, 2, first)
	_, err = node.dialClient(t, verifier).GetVerifiedReceipt(t.Context(), hash)
	require.ErrorIs(t, err, ErrInvalidProof)
}

func TestResendOfAnEarlierEpochDoesNotDownloadEveryLaterHeader(t *testing.T) {
	const laterBlockCount = 2 * pinapi.MaxPageLength
	genesis := protocoltest.NewFixture(t, 4)
	block, proof := proveBlock(t, genesis, 7)
	headers, verifier := block.BuildHeaders(laterBlockCount), newVerifier(genesis.Network)
	next := endEpochAtHeader(t, genesis, headers[laterBlockCount])
	require.NoError(t, verifier.TrustCheckpoint(protocol.EncodeTrustedCheckpoint([]*protocol.Network{genesis.Network, next})))
	node := epochNode{proof: proof, headers: headers[1:], servedHeaderCount: new(atomic.Int64)}
	current := &protocoltest.Fixture{Network: next}
	for _, keys := range protocoltest.DeriveKeys(10, 4) {
		signer, err := next.ValidatorSet.NewSigner(keys.BLS)
		require.NoError(t, err)
		current.Signers = append(current.Signers, signer)
	}
	node.recertifiedProof = proveAncestor(t, block, 1, current)
	receipt, err := node.dialClient(t, verifier).SendTransactionVerified(t.Context(), block.Transactions[0])
	require.NoError(t, err)
	require.Equal(t, block.Header.Hash(), receipt.BlockHash)
	require.Zero(t, node.servedHeaderCount.Load())

	// The verifier caches the checkpoint of forgedProof before it reads the second proof.
	forged, forgedProof := proveBlock(t, genesis, 8)
	for _, recertifiedProof := range [][]byte{forgedProof, proveAncestor(t, forged, 1, genesis)} {
		_, err := epochNode{proof: forgedProof, recertifiedProof: recertifiedProof}.dialClient(t, verifier).SendTransactionVerified(t.Context(), block.Transactions[0])
		require.ErrorIs(t, err, ErrRetiredEpoch)
	}

	node.recertifiedProof = nil // The node cannot obtain f+1 new votes.
	_, err = node.dialClient(t, verifier).SendTransactionVerified(t.Context(), block.Transactions[0])
	require.NoError(t, err)
	require.LessOrEqual(t, node.servedHeaderCount.Load(), int64(laterBlockCount), "a header was downloaded twice")
	knownbug.ExpectFailure(t, "downloaded headers", func(t testing.TB) {
		require.Less(t, node.servedHeaderCount.Load(), int64(laterBlockCount/2), "downloaded headers")
	})
}

func TestResendOfAnEarlierEpochContinuesAnInterruptedDownload(t *testing.T) {
	const laterBlockCount = 3*pinapi.MaxPageLength + 5
	genesis := protocoltest.NewFixture(t, 4)
	block, proof := proveBlock(t, genesis, 7)
	headers, verifier := block.BuildHeaders(laterBlockCount), newVerifier(genesis.Network)
	epochs := []*protocol.Network{genesis.Network, endEpochAtHeader(t, genesis, headers[laterBlockCount])}
	require.NoError(t, verifier.TrustCheckpoint(protocol.EncodeTrustedCheckpoint(epochs)))
	// Each node serves one page, and only the last attempt completes.
	for end := len(headers); end > 0; end -= pinapi.MaxPageLength {
		node := epochNode{proof: proof, headers: headers[max(0, end-pinapi.MaxPageLength):end]}
		_, err := node.dialClient(t, verifier).SendTransactionVerified(t.Context(), block.Transactions[0])
		require.Equal(t, end < pinapi.MaxPageLength, err == nil, "headers below index %d: %v", end, err)
	}
	_, forgedProof := proveBlock(t, genesis, 12)
	_, err := epochNode{proof: forgedProof, headers: headers}.dialClient(t, verifier).SendTransactionVerified(t.Context(), block.Transactions[0])
	require.ErrorIs(t, err, ErrRetiredEpoch, "the cache has the hash of block 12")
}

func TestRetiredKeysForgeNoReceiptForAClientWithACheckpoint(t *testing.T) {
	genesis := protocoltest.NewFixture(t, 4)
	block, proof := proveBlock(t, genesis, 7)
	headers := block.BuildHeaders(3)
	next := endEpochAtHeader(t, genesis, headers[3])
	transaction, verifier := block.Transactions[0], newVerifier(genesis.Network)

	forgedEpoch := genesis.EndEpoch(t, 10, protocoltest.DeriveKeys(20, 1))
	_, forkedProof := proveBlock(t, forgedEpoch, 15)
	forkedNode := epochNode{proof: forkedProof, epochs: []*protocoltest.Fixture{forgedEpoch}}
	_, err := forkedNode.dialClient(t, verifier).GetVerifiedReceipt(t.Context(), transaction.Hash())
	require.NoError(t, err, "the genesis file alone cannot show which change is true")

	require.NoError(t, verifier.TrustCheckpoint(protocol.EncodeTrustedCheckpoint([]*protocol.Network{genesis.Network, next})))
	_, hidingProof := proveBlock(t, genesis, 15)
	_, backdatedProof := proveBlock(t, genesis, 8)
	for _, node := range []epochNode{forkedNode, {proof: hidingProof}, {proof: backdatedProof}, {proof: backdatedProof, headers: headers[2:]}} {
		connection := node.dialClient(t, verifier)
		_, err = connection.SendTransactionVerified(t.Context(), transaction)
		require.ErrorIs(t, err, ErrInvalidProof)
		_, err = connection.GetVerifiedReceipt(t.Context(), transaction.Hash())
		require.ErrorIs(t, err, ErrInvalidProof)
		_, err = verifier.VerifyReceipt(transaction.Hash(), node.proof)
		require.ErrorIs(t, err, ErrInvalidProof)
	}
	_, err = epochNode{proof: proof, headers: headers[1:]}.dialClient(t, verifier).GetVerifiedReceipt(t.Context(), transaction.Hash())
	require.NoError(t, err, "an old receipt verifies by its headers")
}

// The verifier knew epoch 1 when the transaction was sent, and then got a checkpoint of epoch 0.
func TestCheckpointOfAnEarlierEpochDuringASendCausesNoPanic(t *testing.T) {
	genesis := protocoltest.NewFixture(t, 4)
	block, proof := proveBlock(t, genesis, 7)
	_, err := epochNode{}.dialClient(t, newVerifier(genesis.Network)).verifyReceipt(t.Context(), 1, block.Transactions[0].Hash(), proof)
	require.ErrorIs(t, err, ErrInvalidProof)
}

func FuzzTrustCheckpoint(f *testing.F) {
	genesis := protocoltest.NewFixture(f, 1)
	next := genesis.EndEpoch(f, 10, protocoltest.DeriveKeys(1, 1)).Network
	f.Add(protocol.EncodeTrustedCheckpoint([]*protocol.Network{genesis.Network, next}))
	f.Fuzz(func(t *testing.T, checkpoint []byte) {
		if verifier := newVerifier(genesis.Network); verifier.TrustCheckpoint(checkpoint) == nil && verifier.Epoch() > 0 {
			require.Equal(t, next.ParentCheckpoint, verifier.trust.Load().network.ParentCheckpoint)
		}
	})
}
