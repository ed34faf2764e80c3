package prooftest

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
)

// Vector holds the replies of a node, and the Go client's verdict on them. The SDK's tests expect the same verdict.
type Vector struct {
	Name        string
	Genesis     *protocol.Genesis
	GenesisHash common.Hash
	// Checkpoint is empty if the client has only the genesis file.
	Checkpoint              hexutil.Bytes `json:",omitempty"`
	TransactionHash         common.Hash
	Proof, RecertifiedProof []byte
	EpochEnds               []hexutil.Bytes
	HeaderByHeight          map[uint64]hexutil.Bytes
	// Receipt is nil if the client refuses the proof, with ExpectedCause in its error.
	Receipt       *types.Receipt
	ExpectedCause string
}

// Export writes v, for network, to a new file in the directory that PROOF_VECTOR_DIRECTORY names, if that is set.
func (v Vector) Export(t testing.TB, network *protocol.Network) {
	t.Helper()
	directory := os.Getenv("PROOF_VECTOR_DIRECTORY")
	if directory == "" {
		return
	}
	v.Name, v.Genesis, v.GenesisHash = t.Name(), &network.Genesis, network.GenesisHash
	file, err := os.CreateTemp(directory, "*.json")
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, json.NewEncoder(file).Encode(v))
}
