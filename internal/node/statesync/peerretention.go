package statesync

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math"
	"slices"
	"sync/atomic"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// retention is the number of blocks that a validator keeps. It is 0 if unknown.
type retention uint64

const (
	fullRetention retention = math.MaxUint64
	// ownKeyRetention is what a node states for a former key of its own, which therefore has no separate history.
	ownKeyRetention = fullRetention - 1
)

// peerRetentions holds what each validator stated on its last connection, so that one that prunes is not
// taken for the holder of old blocks while it is offline. The setting changes only with a restart.
type peerRetentions struct {
	// Both have the indexes of gapReport.Retentions.
	known   watch.Value[[]retention]
	isStale []atomic.Bool
}

// loadPeerRetentions leaves them unknown if the file is unreadable.
func (s *Syncer) loadPeerRetentions() {
	var byKey map[string]retention
	if err := configfile.ReadJSON(s.config.RetentionFile, &byKey); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.config.Logger.Warn("ignoring the saved retention of the validators", "error", err)
		byKey = nil
	}
	var known []retention
	for _, key := range s.listRetentionKeys() {
		known = append(known, byKey[key])
	}
	s.retentions.known.Store(slices.Clone(known))
	for offset, former := range s.config.FormerValidators {
		if former.IsOwn {
			known[s.getFormerIndex(offset)] = ownKeyRetention // The saved value outlasts the key file.
		}
	}
	s.savePeerRetentions(known)
	s.retentions.isStale = make([]atomic.Bool, len(known))
	s.config.Mesh.OnConnect(func(peer quorum.ValidatorIndex) { s.retentions.isStale[peer].Store(true) })
}

// listRetentionKeys returns the identity key for each index of gapReport.Retentions.
func (s *Syncer) listRetentionKeys() (keys []string) {
	for index := range s.getFormerIndex(len(s.config.FormerValidators)) {
		keys = append(keys, s.getIdentityKey(index).String())
	}
	return keys
}

// listRetentions returns gapReport.Retentions.
func (s *Syncer) listRetentions() []retention {
	known := slices.Clone(s.retentions.known.Load())
	if s.config.Signer != nil {
		known[s.config.Signer.Index()] = cmp.Or(retention(s.config.RetainedBlocks), fullRetention)
	}
	return known
}

// trackPeerRetentions asks each validator once for each connection. It learns from them the retention of a former
// validator to which this node was never connected, so that this knowledge outlasts the replacement of all validators.
func (s *Syncer) trackPeerRetentions(ctx context.Context) error {
	reports := make(gapReports)
	for concurrency.Sleep(ctx, pollInterval) {
		known := slices.Clone(s.retentions.known.Load())
		for _, peer := range s.config.Mesh.ListConnectedPeers() {
			if !s.retentions.isStale[peer].Swap(false) {
				continue
			}
			report, err := requestReply[gapReport](ctx, s.pruneLimitService, peer, pruneLimitRequest{IsForGaps: true})
			if known[peer] = report.getRetention(peer); err != nil {
				s.retentions.isStale[peer].Store(true)
			}
			reports[peer] = report
		}
		for index := s.getFormerIndex(0); int(index) < len(known); index++ {
			if known[index] == 0 {
				known[index] = s.findStatedRetention(index, reports)
			}
		}
		if ctx.Err() == nil {
			s.savePeerRetentions(known)
		}
	}
	return ctx.Err()
}

func (s *Syncer) savePeerRetentions(known []retention) {
	if slices.Equal(known, s.retentions.known.Load()) {
		return
	}
	byKey := make(map[string]retention)
	for index, key := range s.listRetentionKeys() {
		byKey[key] = known[index]
	}
	if err := configfile.WriteJSON(s.config.RetentionFile, byKey, 0o644); err != nil {
		s.config.Logger.Warn("cannot save the retention of the validators", "error", err)
	}
	s.retentions.known.Store(known)
}

// findOfflinePruneLimit returns the height up to which no other validator without a report retains a block.
func (s *Syncer) findOfflinePruneLimit(reports gapReports) protocol.Height {
	limit := protocol.Height(math.MaxInt64)
	for _, offline := range s.listOfflineValidators(reports) {
		limit = min(limit, s.findStatedPruneLimit(offline, reports))
	}
	return limit
}

// listOfflineValidators returns the other validators without a report.
func (s *Syncer) listOfflineValidators(reports gapReports) (offline []quorum.ValidatorIndex) {
	for index := range quorum.ValidatorIndex(s.config.Network.ValidatorSet.Size()) {
		if _, hasReport := reports[index]; !hasReport && (s.config.Signer == nil || index != s.config.Signer.Index()) {
			offline = append(offline, index)
		}
	}
	return offline
}

// findStatedPruneLimit returns the height up to which the node at index offline of gapReport.Retentions retains no block.
func (s *Syncer) findStatedPruneLimit(offline quorum.ValidatorIndex, reports gapReports) protocol.Height {
	networkHeight := s.config.Readiness.GetHeights().Network
	return networkHeight - min(networkHeight, protocol.Height(cmp.Or(s.findStatedRetention(offline, reports), fullRetention)))
}

// findStatedRetention returns the longest retention that is stated for offline, or 0 unless f+1 validators know one.
func (s *Syncer) findStatedRetention(offline quorum.ValidatorIndex, reports gapReports) retention {
	var statements []retention
	if s.config.Signer != nil {
		statements = append(statements, s.retentions.known.Load()[offline])
	}
	for _, report := range reports {
		statements = append(statements, report.getRetention(offline))
	}
	statements = slices.DeleteFunc(statements, func(stated retention) bool { return stated == 0 || stated == ownKeyRetention })
	if len(statements) < s.config.Network.ValidatorSet.WeakQuorum() {
		return 0
	}
	return slices.Max(statements)
}
