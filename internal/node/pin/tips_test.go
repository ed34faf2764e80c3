package pin

import (
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// prefetchRecorder holds the header count of each Prefetch, by hash.
type prefetchRecorder struct {
	fakeObserver
	headerCounts map[chainhash.Hash][]int
}

func (r *prefetchRecorder) Prefetch(hash chainhash.Hash, headers ...wire.BlockHeader) {
	r.headerCounts[hash] = append(r.headerCounts[hash], len(headers))
}

func TestTipOfAWeakQuorumIsPrefetchedBeforeItIsAttested(t *testing.T) {
	c, oldTip := newPinnedCluster(t, 4)
	observer := &prefetchRecorder{fakeObserver{tree: c.tree}, make(map[chainhash.Hash][]int)}
	service := NewService(Config{Network: c.Network, Signer: c.Signers[0], Mesh: p2ptest.NewCluster(t, c.Fixture).Meshes[0], Observer: observer})
	tip := c.mineBlocks(oldTip, 1)
	sendVotes := func(signer quorum.ValidatorIndex) {
		c.attesters[signer].Attest(c.finalized.PayloadHeader, tip)
		service.receiveVotes(signer, protocol.MustEncodeRLP(c.attesters[signer].OwnVotes()))
	}

	service.receiveVotes(1, protocol.MustEncodeRLP([]Vote{}))
	sendVotes(1)
	sendVotes(1)
	require.Empty(t, observer.headerCounts, "f validators must not cause a download")
	for _, signer := range []quorum.ValidatorIndex{2, 2, 3} {
		sendVotes(signer)
		require.Equal(t, []int{int(c.Network.External.PinLag) + 1}, observer.headerCounts[tip.Hash()])
	}
}
