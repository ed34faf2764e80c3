package client_test

import (
	"crypto/ecdsa"
	"net/http/httptest"
	"os"
	"path/filepath"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof/prooftest"
)

// exampleNode is the only validator of a network. It certifies any transaction without executing it.
type exampleNode struct {
	fixture *protocoltest.Fixture
}

func (n exampleNode) GetStatus() pinapi.NodeStatus {
	return pinapi.NodeStatus{GenesisHash: n.fixture.Network.GenesisHash}
}

func (n exampleNode) SendRawTransactionWithProof(raw hexutil.Bytes) []byte {
	block := prooftest.NewBlock(n.fixture.Network, 1)
	block.Transactions[0] = new(types.Transaction)
	panicOnError(block.Transactions[0].UnmarshalBinary(raw))
	block.Seal()
	prover, err := receiptproof.NewProver(block.Header, block.Transactions, block.Receipts)
	panicOnError(err)
	return prover.ProveReceipt(block.ProveBlock(n.fixture, 0), 0)
}

func startExampleNode() (url, genesisPath string, accountKey *ecdsa.PrivateKey, stopNode func()) {
	keys := protocol.DeriveValidatorKeys([32]byte{})
	genesis := protocol.NewGenesis(1337, 1, bitcoin.Regtest, bitcoin.BlockRef{Hash: [32]byte{1}, Work: common.Big1}, []protocol.Validator{keys.Validator()})
	network, err := protocol.NewNetwork(genesis)
	panicOnError(err)
	signer, err := network.ValidatorSet.NewSigner(keys.BLS)
	panicOnError(err)
	accountKey, err = crypto.GenerateKey()
	panicOnError(err)

	directory, err := os.MkdirTemp("", "pinchain-example")
	panicOnError(err)
	genesisPath = filepath.Join(directory, "genesis.json")
	panicOnError(configfile.WriteJSON(genesisPath, genesis, 0o644))

	handler := rpc.NewServer()
	panicOnError(handler.RegisterName("pin", exampleNode{&protocoltest.Fixture{Network: network, Signers: []*quorum.Signer{signer}}}))
	server := httptest.NewServer(handler)
	return server.URL, genesisPath, accountKey, func() {
		server.Close()
		panicOnError(os.RemoveAll(directory))
	}
}

func panicOnError(err error) {
	if err != nil {
		panic(err)
	}
}
