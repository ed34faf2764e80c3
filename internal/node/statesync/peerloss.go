package statesync

import (
	"errors"
	"io/fs"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// peerLosses holds, for each current or former validator, the heights that this node had given up, and that the last report of that one lacked.
// So a validator does not become their possible holder by stopping. It can have regained them only from outside the
// network, so its entry is deleted when it connects again, and when any peer serves one of the heights.
type peerLosses struct {
	// saveMutex serializes the writes of Config.PeerLossFile, and guards saved, its content.
	saveMutex sync.Mutex
	saved     map[string]gaps.Set

	mutex sync.Mutex
	// byKey has no empty set.
	byKey           map[string]gaps.Set
	connectionCount uint64
}

// loadPeerLosses does nothing on a follower, which would not notice that a validator outside its upstream has restarted.
func (s *Syncer) loadPeerLosses() {
	l := &s.losses
	l.byKey = make(map[string]gaps.Set)
	if s.config.Signer == nil {
		return
	}
	if err := configfile.ReadJSON(s.config.PeerLossFile, &l.saved); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.config.Logger.Warn("ignoring the saved list of the blocks that other validators lack", "error", err)
		l.saved = nil
	}
	maps.Copy(l.byKey, l.saved)
	s.config.Mesh.OnConnect(func(peer quorum.ValidatorIndex) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.connectionCount++
		delete(l.byKey, s.getIdentityKey(peer).String())
	})
}

// getPeerLoss returns the entry of peerLosses for an index of gapReport.Retentions.
func (s *Syncer) getPeerLoss(index quorum.ValidatorIndex) gaps.Set {
	s.losses.mutex.Lock()
	defer s.losses.mutex.Unlock()
	return s.losses.byKey[s.getIdentityKey(index).String()]
}

func (l *peerLosses) countConnections() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.connectionCount
}

// storePoll updates lastPoll and peerLosses. connectionCount is the result of countConnections before reports were requested.
func (s *Syncer) storePoll(reports gapReports, connectionCount uint64) gapPoll {
	poll := s.combineGapReports(reports)
	lost := s.listLostBlocks(poll.gapReport)
	uncertifiable, unretained := s.listCertificatesBelowLoss(poll, lost), gaps.Range{First: 1, Last: s.getPruneLimit()}
	s.updatePeerLosses(func(l *peerLosses) {
		for index, report := range reports {
			// lost also has the blocks that this node cannot verify, which the sender may hold.
			shared := lost.IntersectSet(s.listLostBlocks(report)).AddSet(uncertifiable).RemoveRange(unretained)
			switch key := s.getIdentityKey(index).String(); {
			case len(report.Retentions) == 0: // The request has failed.
			case len(shared) == 0 || l.connectionCount != connectionCount:
				delete(l.byKey, key)
			default:
				l.byKey[key] = shared
			}
		}
	})
	s.lastPoll.Store(poll)
	return poll
}

// deletePeerLosses deletes the entries that overlap served, of which a peer has served some heights.
func (s *Syncer) deletePeerLosses(served gaps.Range) {
	s.updatePeerLosses(func(l *peerLosses) {
		maps.DeleteFunc(l.byKey, func(_ string, lost gaps.Set) bool { return lost.CheckStored(served.First, served.Last) != nil })
	})
}

func (s *Syncer) updatePeerLosses(update func(*peerLosses)) {
	if s.config.Signer == nil {
		return
	}
	l := &s.losses
	l.saveMutex.Lock()
	defer l.saveMutex.Unlock()
	l.mutex.Lock()
	update(l)
	byKey := maps.Clone(l.byKey)
	l.mutex.Unlock()
	if maps.EqualFunc(byKey, l.saved, slices.Equal) {
		return
	}
	if err := configfile.WriteJSON(s.config.PeerLossFile, byKey, 0o644); err != nil {
		s.config.Logger.Warn("cannot save the list of the blocks that other validators lack", "error", err)
		return
	}
	l.saved = byKey
}

// listOfflineGaps returns the heights that no other validator without a report retains, or that it is known to lack.
func (s *Syncer) listOfflineGaps(reports gapReports) gaps.Set {
	shared := gaps.Set{{First: 1, Last: math.MaxInt64}}
	for _, offline := range s.listOfflineValidators(reports) {
		shared = shared.IntersectSet(s.getPeerLoss(offline).AddRange(gaps.Range{First: 1, Last: s.findStatedPruneLimit(offline, reports)}))
	}
	return shared
}
