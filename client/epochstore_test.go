package client

import (
	"context"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof/prooftest"
)

func TestStoredEpochRefusesNewReceiptsOfEndedEpochsInALaterRun(t *testing.T) {
	genesis := protocoltest.NewFixture(t, 4)
	block, proof := proveBlock(t, genesis, 7)
	headers, transaction := block.BuildHeaders(3), block.Transactions[0]
	next := &protocoltest.Fixture{Network: endEpochAtHeader(t, genesis, headers[3])}
	genesisPath, directory := prooftest.WriteGenesis(t, genesis.Network), filepath.Join(t.TempDir(), "epochs")
	openVerifier := func() *Verifier {
		verifier, err := OpenVerifier(genesisPath, directory)
		require.NoError(t, err)
		return verifier
	}
	first := openVerifier()
	require.NoError(t, epochNode{epochs: []*protocoltest.Fixture{next}}.dialClient(t, first).fetchEpochs(t.Context(), first.trust.Load(), 1))

	for _, height := range []int64{8, 15} {
		_, forgedProof := proveBlock(t, genesis, height)
		for _, verifier := range []*Verifier{first, openVerifier()} {
			retired := epochNode{proof: forgedProof, headers: headers}.dialClient(t, verifier)
			_, err := retired.SendTransactionVerified(t.Context(), transaction)
			require.ErrorIs(t, err, ErrInvalidProof)
			_, err = retired.GetVerifiedReceipt(t.Context(), transaction.Hash())
			require.ErrorIs(t, err, ErrInvalidProof)
		}
	}
	receipt, err := epochNode{proof: proof, headers: headers[1:]}.dialClient(t, openVerifier()).SendTransactionVerified(t.Context(), transaction)
	require.NoError(t, err, "a resend of a transaction that executed in the ended epoch")
	require.Equal(t, block.Header.Hash(), receipt.BlockHash)

	path := filepath.Join(directory, first.GenesisHash().Hex())
	require.NoError(t, os.Truncate(path, 100))
	_, err = OpenVerifier(genesisPath, directory)
	require.ErrorContains(t, err, path)
}

func TestOnlyACheckpointOfAnotherHistoryRemovesStoredEpochs(t *testing.T) {
	genesis := protocoltest.NewFixture(t, 4)
	first, other := genesis.EndEpoch(t, 10, protocoltest.DeriveKeys(10, 1)), genesis.EndEpoch(t, 11, protocoltest.DeriveKeys(30, 1))
	second := first.EndEpoch(t, 20, protocoltest.DeriveKeys(20, 1))
	genesisPath, directory := prooftest.WriteGenesis(t, genesis.Network), t.TempDir()
	var verifiers [3]*Verifier
	for index := range verifiers {
		var err error
		verifiers[index], err = OpenVerifier(genesisPath, directory)
		require.NoError(t, err)
	}
	requireStored := func(expected *protocoltest.Fixture) {
		stored, err := verifiers[0].store.readEpoch()
		require.NoError(t, err)
		require.Equal(t, expected.Network.ParentCheckpoint, stored.ParentCheckpoint)
	}
	for index, epochs := range [][]*protocoltest.Fixture{{first, second}, {first}, {other}} {
		connection := epochNode{epochs: epochs}.dialClient(t, verifiers[index])
		require.NoError(t, connection.fetchEpochs(t.Context(), verifiers[index].trust.Load(), epochs[len(epochs)-1].Network.Epoch()))
		requireStored(second)
	}
	require.NoError(t, verifiers[1].TrustCheckpoint(protocol.EncodeTrustedCheckpoint([]*protocol.Network{genesis.Network, first.Network})))
	require.EqualValues(t, 2, verifiers[1].Epoch())
	require.NoError(t, verifiers[1].TrustCheckpoint(protocol.EncodeTrustedCheckpoint([]*protocol.Network{genesis.Network, other.Network})))
	require.EqualValues(t, 1, verifiers[1].Epoch())
	requireStored(other)
}

// delayedNode is an epochNode that reports its epoch, and takes roundTrip for a status or a send.
type delayedNode struct {
	epochNode
	genesis   *protocol.Network
	epoch     *atomic.Uint32
	roundTrip time.Duration
}

func (n delayedNode) GetStatus() pinapi.NodeStatus {
	time.Sleep(n.roundTrip)
	return pinapi.NodeStatus{GenesisHash: n.genesis.GenesisHash, Epoch: n.epoch.Load()}
}

func (n delayedNode) SendRawTransactionWithProof(hexutil.Bytes) []byte {
	time.Sleep(n.roundTrip)
	return n.proof
}

func TestMultiClientRefusesAnEpochWhoseEndAnyNodeProves(t *testing.T) {
	for _, isEndedAtStart := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			genesis := protocoltest.NewFixture(t, 4)
			block, proof := proveBlock(t, genesis, 15)
			next, verifier := genesis.EndEpoch(t, 10, protocoltest.DeriveKeys(10, 1)), newVerifier(genesis.Network.CopyGenesisEpoch())
			retired := delayedNode{epochNode{proof: proof}, genesis.Network, new(atomic.Uint32), 100 * time.Millisecond}
			current := delayedNode{epochNode{epochs: []*protocoltest.Fixture{next}}, genesis.Network, new(atomic.Uint32), 100 * time.Millisecond}
			if isEndedAtStart {
				current.epoch.Store(1)
				current.roundTrip = time.Second
			}
			var dials []dialFunc
			for _, node := range []delayedNode{retired, current} {
				server := rpc.NewServer()
				require.NoError(t, server.RegisterName("pin", node))
				dials = append(dials, func(context.Context) (*Client, error) { return NewClient(rpc.DialInProc(server), verifier), nil })
			}
			nodes := newMultiClient(dials, verifier, 1)
			defer time.Sleep(time.Minute) // Pending handlers end.
			defer nodes.Close()
			sendToRetiredNode := func() error {
				return nodes.CallNode(t.Context(), Route{NodeIndexes: []int{0}}, func(_ int, connection *Client) error {
					_, err := connection.SendTransactionVerified(t.Context(), block.Transactions[0])
					return err
				})
			}
			if !isEndedAtStart {
				startTime := time.Now()
				require.NoError(t, sendToRetiredNode())
				require.Equal(t, retired.roundTrip, time.Since(startTime), "a send takes one round trip")
				current.epoch.Store(1)
				time.Sleep(2 * epochPollInterval)
			}
			require.ErrorIs(t, sendToRetiredNode(), ErrInvalidProof)
		})
	}
}

func TestDialRemembersAnEndedEpoch(t *testing.T) {
	genesis := protocoltest.NewFixture(t, 4)
	genesisPath := prooftest.WriteGenesis(t, genesis.Network)
	next := genesis.EndEpoch(t, 10, protocoltest.DeriveKeys(10, 1))
	// The second node belongs to the retired validators.
	for index, node := range []epochNode{{epochs: []*protocoltest.Fixture{next}}, {}} {
		methods, epoch := rpc.NewServer(), new(atomic.Uint32)
		epoch.Store(uint32(len(node.epochs)))
		require.NoError(t, methods.RegisterName("pin", delayedNode{epochNode: node, genesis: genesis.Network, epoch: epoch}))
		server := httptest.NewServer(methods)
		t.Cleanup(server.Close)
		connection, err := Dial(t.Context(), server.URL, genesisPath)
		require.NoError(t, err)
		t.Cleanup(connection.Close)
		require.EqualValues(t, 1, connection.Verifier().Epoch(), "node %d", index)
		block, proof := proveBlock(t, genesis, 7)
		_, err = connection.Verifier().VerifyReceipt(block.Transactions[0].Hash(), proof)
		require.NoError(t, err, "an exported proof of the ended epoch")
	}
}
