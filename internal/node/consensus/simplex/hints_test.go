package simplex

import (
	"bytes"
	"crypto/sha256"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus/dispersal"
)

// hashHints uses the hash of a payload as its hints.
type hashHints struct{ matchCount, mismatchCount atomic.Int64 }

func (*hashHints) BuildHints(payload []byte) []byte { return new(sha256.Sum256(payload))[:] }

func (h *hashHints) AddHints(payloadHash common.Hash, hints []byte) {
	if bytes.Equal(payloadHash[:], hints) {
		h.matchCount.Add(1)
	} else {
		h.mismatchCount.Add(1)
	}
}

func TestHintsReachVotersAndAreNotDelivered(t *testing.T) {
	c := newTestCluster(t, 4)
	c.startValidators(0, 1, 2)
	c.waitForBlocks(40, 0, 1, 2)
	// Validator 3 fetches the earlier payloads without their hints.
	c.startValidators(3)
	c.waitForBlocks(1, 0, 3)
	var (
		parent   []byte
		hasCoded bool
	)
	for _, payload := range c.validators[3].chain.delivered.Load() {
		expected, err := new(hashChain).BuildPayload(t.Context(), parent)
		require.NoError(t, err)
		require.Equal(t, expected, payload)
		parent, hasCoded = payload, hasCoded || len(payload) > sha256.Size
	}
	require.True(t, hasCoded)
	var matchCount int64
	for _, validator := range c.validators {
		require.Zero(t, validator.hints.mismatchCount.Load())
		matchCount += validator.hints.matchCount.Load()
	}
	require.GreaterOrEqual(t, matchCount, int64(40))
}

func TestHintedProposalMustStartWithItsPayload(t *testing.T) {
	for content, isValid := range map[string]bool{"payload+hints": true, "another+hints": false, "pay": false} {
		h := newHarness(t, 4)
		block, _ := h.newBlock(GetFirstView(h.machine.getTerm()), BlockRef{}, "payload")
		block.Header.HintedPayload = dispersal.CommitDirect([]byte(content))
		h.receiveMessage(block.Header.Leader, &Proposal{h.signHeader(block.Header), []byte(content)})
		require.Equal(t, isValid, len(h.listSentBallots(Notarize)) > 0, content)
		for _, call := range listEffects[VerifyPayload](h) {
			require.Equal(t, []string{"payload", "+hints"}, []string{string(call.Payload), string(call.Hints)})
		}
	}
}
