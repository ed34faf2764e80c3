package client

import (
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof/prooftest"
)

// exportVerdict requires that a new client with checkpoint accepts the node's receipt, or else refuses it with expectedCause.
func (n epochNode) exportVerdict(t *testing.T, genesis *protocol.Network, checkpoint []byte, hash common.Hash, expectedCause string) {
	verifier := newVerifier(genesis.CopyGenesisEpoch())
	if checkpoint != nil {
		require.NoError(t, verifier.TrustCheckpoint(checkpoint))
	}
	receipt, err := n.dialClient(t, verifier).GetVerifiedReceipt(t.Context(), hash)
	if expectedCause == "" {
		require.NoError(t, err)
	} else {
		require.ErrorContains(t, err, expectedCause)
	}
	vector := prooftest.Vector{
		Checkpoint: checkpoint, TransactionHash: hash, Proof: n.proof, RecertifiedProof: n.recertifiedProof,
		HeaderByHeight: make(map[uint64]hexutil.Bytes), Receipt: receipt, ExpectedCause: expectedCause,
	}
	for epoch := range n.epochs {
		vector.EpochEnds = append(vector.EpochEnds, n.GetEpochProofs(epoch, 1)...)
	}
	for _, header := range n.headers {
		vector.HeaderByHeight[header.Number.Uint64()] = protocol.MustEncodeRLP(header)
	}
	vector.Export(t, genesis)
}

func TestVectorsOfValidReceipts(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 10, func(genesis *protocol.Genesis) {
		genesis.Limits.WindowMilliseconds = 700
		genesis.Accounts = []protocol.Account{
			{Address: common.Address{1}, Balance: new(uint256.Int).SetAllOne(), Nonce: 128, Code: []byte{0}, Storage: []protocol.StorageSlot{{Value: common.Hash{1}}}},
			{Address: common.Address{2}},
		}
		genesis.AccountFile = &protocol.AccountFile{Name: "accounts.rlp", SHA256: common.Hash{3}}
	})
	for transactionCount, indexes := range map[int][]uint32{1: {0}, 300: {0, 1, 2, 4, 127, 128, 256, 299}} {
		block := prooftest.NewBlock(fixture.Network, transactionCount)
		prover, blockProof := block.NewProver(t), block.ProveBlock(fixture, transactionCount/100)
		for _, index := range indexes {
			t.Run(fmt.Sprintf("index %d of %d", index, transactionCount), func(t *testing.T) {
				epochNode{proof: prover.ProveReceipt(blockProof, index)}.exportVerdict(t, fixture.Network, nil, block.Transactions[index].Hash(), "")
			})
		}
	}
}

func TestVectorsAcrossEpochs(t *testing.T) {
	type epochs = []*protocoltest.Fixture
	genesis := protocoltest.NewFixture(t, 4, func(genesis *protocol.Genesis) { genesis.InitialRulesVersion = 0 })
	old, oldProof := proveBlock(t, genesis, 7)
	_, forgedProof := proveBlock(t, genesis, 8)
	headers := old.BuildHeaders(1200)
	first := protocoltest.NewEpochFixture(t, endEpochAtHeader(t, genesis, headers[1200]), protocoltest.DeriveKeys(10, 4))
	second := first.EndEpoch(t, 2000, protocoltest.DeriveKeys(20, 7))
	_, lateProof := proveBlock(t, genesis, 1208)
	_, secondProof := proveBlock(t, second, 2001)
	checkpoint := protocol.EncodeTrustedCheckpoint([]*protocol.Network{genesis.Network, first.Network})
	forgeEnd := func(forge func(*protocol.EpochEnd)) epochs {
		network, end := *first.Network, *first.Network.PreviousEnd
		forge(&end)
		network.PreviousEnd = &end
		return epochs{{Network: &network}, second}
	}
	weakEnd := forgeEnd(func(end *protocol.EpochEnd) {
		end.Certificate = genesis.SignCertificate(first.Network.ParentCheckpoint.Statement(), genesis.Network.ValidatorSet.WeakQuorum())
	})
	otherChange := forgeEnd(func(end *protocol.EpochEnd) {
		end.Payload = genesis.EndEpoch(t, 1207, protocoltest.DeriveKeys(30, 4)).Network.PreviousEnd.Payload
	})
	for name, test := range map[string]struct {
		node          epochNode
		checkpoint    []byte
		expectedCause string
	}{
		"two changes":                     {epochNode{proof: secondProof, epochs: epochs{first, second}}, nil, ""},
		"change after the checkpoint":     {epochNode{proof: secondProof, epochs: epochs{first, second}}, checkpoint, ""},
		"withheld end":                    {epochNode{proof: secondProof, epochs: epochs{first}}, nil, "does not prove the end of epoch 1"},
		"repeated end":                    {epochNode{proof: secondProof, epochs: epochs{first, first}}, nil, "does not end epoch 1"},
		"end with f+1 votes":              {epochNode{proof: secondProof, epochs: weakEnd}, nil, "has 2 signers, expected at least 3"},
		"end with another change":         {epochNode{proof: secondProof, epochs: otherChange}, nil, "payload"},
		"old receipt with headers":        {epochNode{proof: oldProof, headers: headers}, checkpoint, ""},
		"old receipt with few headers":    {epochNode{proof: oldProof, headers: headers[100:]}, checkpoint, "no ancestor"},
		"old receipt, recertified":        {epochNode{proof: oldProof, recertifiedProof: proveAncestor(t, old, 1, first)}, checkpoint, ""},
		"recertified by retired keys":     {epochNode{proof: oldProof, recertifiedProof: proveAncestor(t, old, 1, genesis)}, checkpoint, "no ancestor"},
		"old proof as the recertified":    {epochNode{proof: oldProof, recertifiedProof: oldProof}, checkpoint, "no ancestor"},
		"retired keys within their epoch": {epochNode{proof: forgedProof, headers: headers}, checkpoint, "no ancestor"},
		"retired keys after their epoch":  {epochNode{proof: lateProof}, checkpoint, "is certified by epoch 0, expected epoch 1"},
		"unlinked headers":                {epochNode{proof: forgedProof, headers: append([]*types.Header{headers[2]}, headers[:1200]...)}, checkpoint, "no ancestor"},
	} {
		t.Run(name, func(t *testing.T) {
			test.node.exportVerdict(t, genesis.Network, test.checkpoint, old.Transactions[0].Hash(), test.expectedCause)
		})
	}
}
