package e2e

import (
	"os"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/operator/netchange"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof"
)

func TestCurrentValidatorsProveAReceiptWhoseCertificatesAreLost(t *testing.T) {
	runInParallel(t)
	n := &epochNetwork{syncNetwork: startSyncNetwork(t, 1, 1000, func(*node.Config) {}, setBlockInterval(10*time.Millisecond))}
	old, prover := n.sendTransfer(0), n.Validators[0].Client
	var encoding []byte
	requestProof := func(hash common.Hash) error {
		return prover.Client.Client().Call(&encoding, "pin_getRecertifiedReceiptProof", hash)
	}
	require.ErrorContains(t, requestProof(old.TxHash), "is of the current epoch")
	require.NoError(t, requestProof(common.Hash{}))
	require.Nil(t, encoding)

	n.waitForBlocks(0, receiptproof.MaxHeaders)
	require.NoError(t, n.signChange(netchange.Edits{}, 1, 0)(t.Context()))
	n.requireValidators(0)
	n.killValidator(0)
	require.NoError(t, os.RemoveAll(n.loadConfig(0).GetCheckpointDirectory()))
	n.startValidator(0)
	n.waitUntil(0, isCurrent)
	nextNonce := n.nonce
	n.nonce = 0
	require.Equal(t, old.BlockHash, n.sendTransfer(0).BlockHash, "block of the resent transaction")
	n.nonce = nextNonce

	// No validator can sign the lost certificates of epoch 0 again.
	require.Contains(t, n.giveUpMissingHistory(0).Sync.History.GivenUp, "certificates:1-")

	// The node has cached the proof of epoch 1.
	require.NoError(t, n.signChange(netchange.Edits{}, 1, 0)(t.Context()))
	n.requireValidators(0)
	requireProvable(t, prover, old)
	require.NoError(t, requestProof(old.TxHash))
	proof, err := receiptproof.Decode(encoding)
	require.NoError(t, err)
	require.EqualValues(t, 2, proof.Epoch)
}
