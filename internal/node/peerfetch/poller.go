package peerfetch

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// retestInterval separates the duplicate requests of a poller.
const retestInterval = time.Second

// NewPoller returns a fetcher for requests that ask for the successor of the last reply. A validator that is behind answers
// those as promptly as one that is not, so a poller keeps testing the validators that once failed.
func NewPoller(mesh Mesh, service Service) *Fetcher {
	fetcher := New(mesh, service)
	fetcher.isPoller = true
	return fetcher
}

// retestPeer duplicates request to one validator with failed requests, if that is due. A reply within the hedge delay
// restores its rank. The reply is not verified, because an invalid one at its next turn lowers the rank again.
func (f *Fetcher) retestPeer(ctx context.Context, request []byte) {
	peers, timeout := f.mesh.ListConnectedPeers(), f.getHedgeDelay()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	peers = slices.DeleteFunc(peers, func(peer quorum.ValidatorIndex) bool { return f.unansweredCounts[peer] == f.openCounts[peer] })
	if len(peers) == 0 || time.Since(f.retestedAt) < retestInterval {
		return
	}
	f.retestedAt = time.Now()
	peer := peers[rand.IntN(len(peers))]
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
		defer cancel()
		if _, err := f.service.Request(ctx, peer, request); err == nil {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.unansweredCounts[peer] = f.openCounts[peer]
		}
	}()
}
