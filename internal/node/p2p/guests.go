package p2p

import (
	"errors"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// MaxGuests bounds the followers that SetGuests admits.
const MaxGuests = 512

var errGuestRemoved = errors.New("the peer is no longer admitted")

// guestTable assigns the last MaxGuests peer indexes to identity keys.
type guestTable struct {
	firstIndex quorum.ValidatorIndex
	mutex      sync.Mutex
	// keys is empty at a free index.
	keys                [MaxGuests]string
	isRetired, isSource map[string]bool
	// Retired guests hold one of these while they wait for a limiter, so together they get the share of one request.
	retiredUploadMutex, retiredDownloadMutex sync.Mutex
}

func (g *guestTable) findIndex(key string) (index quorum.ValidatorIndex, isKnown bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	offset := slices.Index(g.keys[:], key)
	return g.firstIndex + quorum.ValidatorIndex(offset), offset >= 0 && key != ""
}

func (g *guestTable) isRetiredPeer(index quorum.ValidatorIndex) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return index >= g.firstIndex && g.isRetired[g.keys[index-g.firstIndex]]
}

func (g *guestTable) isSourcePeer(index quorum.ValidatorIndex) bool {
	if index < g.firstIndex {
		return false
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.isSource[g.keys[index-g.firstIndex]]
}

// SetGuests admits the first MaxGuests of joiningKeys, retiredKeys and Config.SourceKeys as followers, beside Config.FollowerKeys.
// It disconnects earlier guests that are not among them.
func (m *Mesh) SetGuests(joiningKeys, retiredKeys []hexutil.Bytes) {
	keys := slices.Concat(joiningKeys, retiredKeys, m.config.SourceKeys)
	isMissing, guests := make(map[string]bool), &m.authenticator.guests
	for _, key := range keys[:min(len(keys), MaxGuests)] {
		isMissing[string(key)] = true
	}
	guests.mutex.Lock()
	defer guests.mutex.Unlock()
	guests.isRetired, guests.isSource = make(map[string]bool), make(map[string]bool)
	for index, key := range slices.Backward(keys) {
		guests.isRetired[string(key)] = index >= len(joiningKeys)
		guests.isSource[string(key)] = index >= len(joiningKeys)+len(retiredKeys)
	}
	for offset, key := range guests.keys {
		if !isMissing[key] {
			guests.keys[offset] = ""
			for lane := range laneCount {
				if link := m.getLink(guests.firstIndex+quorum.ValidatorIndex(offset), lane); link != nil {
					link.close(errGuestRemoved)
				}
			}
		}
		delete(isMissing, key)
	}
	for key := range isMissing {
		guests.keys[slices.Index(guests.keys[:], "")] = key
	}
}

// Followers is a mesh's links to its followers, for a service with IsServedByFollowers.
type Followers struct{ Mesh *Mesh }

// IsReceivingResponse is Mesh.IsReceivingResponse.
func (f Followers) IsReceivingResponse(from quorum.ValidatorIndex) bool {
	return f.Mesh.IsReceivingResponse(from)
}

// ListConnectedPeers is Mesh.ListConnectedPeers for followers.
func (f Followers) ListConnectedPeers() []quorum.ValidatorIndex {
	return listConnected(f.Mesh.peers[len(f.Mesh.config.PeerAddresses):])
}

// ListConnectedKeys returns those of Config.FollowerKeys that are connected.
func (f Followers) ListConnectedKeys() (keys []hexutil.Bytes) {
	for index, key := range f.Mesh.config.FollowerKeys {
		if f.Mesh.peers[int(GetFollowerSelf(f.Mesh.config.Network))+index].isConnected() {
			keys = append(keys, key)
		}
	}
	return keys
}
