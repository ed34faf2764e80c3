package p2p

import (
	"errors"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// lane selects one of the links to a peer.
type lane int

const (
	lanePriority lane = iota
	// laneBulk carries bulk channels and all services.
	laneBulk
	laneCount
)

func (l lane) String() string { return [laneCount]string{"priority", "bulk"}[l] }

var errReplaced = errors.New("the peer opened a newer link")

// peer is the state for another validator that outlives its links.
type peer struct {
	index quorum.ValidatorIndex
	links [laneCount]atomic.Pointer[link]
	// inherited holds links of an earlier epoch's mesh, until their handover starts.
	inherited [laneCount]*link
	// attachMutex makes only the later of two simultaneous links complete the connection.
	attachMutex sync.Mutex
	// retryMutex lets only one lane at a time repeat a failed dial.
	retryMutex sync.Mutex
	// requestSlots and serveSlots bound the open requests to and from the peer.
	requestSlots, serveSlots *semaphore.Weighted
	limits                   *peerLimits
	isQuarantined            atomic.Bool
	// hasRefusedKey is set if the last dial failed because the peer does not admit this node.
	hasRefusedKey atomic.Bool
}

func newPeer(index quorum.ValidatorIndex) *peer {
	return &peer{
		index:        index,
		limits:       newPeerLimits(),
		requestSlots: semaphore.NewWeighted(maxRequestsPerPeer),
		serveSlots:   semaphore.NewWeighted(maxRequestsPerPeer),
	}
}

func (p *peer) isConnected() bool {
	return p.links[lanePriority].Load() != nil && p.links[laneBulk].Load() != nil
}

// attachLink makes link current. The newer link wins, because a restarted peer dials before its
// old link has timed out. Waiting for the old reader keeps the peer's messages in order.
func (p *peer) attachLink(link *link) (isConnected bool) {
	p.attachMutex.Lock()
	previous := p.links[link.lane].Swap(link)
	isConnected = p.isConnected()
	p.attachMutex.Unlock()
	if previous != nil {
		previous.close(errReplaced)
		<-previous.detached
	}
	return isConnected
}

// detachLink is called once link delivers no further message.
func (p *peer) detachLink(link *link) {
	p.links[link.lane].CompareAndSwap(link, nil)
	close(link.detached)
}
