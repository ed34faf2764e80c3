package powsim

import (
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// peerIdentity is what a peer's user agent says about it.
type peerIdentity struct {
	// isNode marks another node of the cluster, at nodeIndex. Every other peer is an observer.
	isNode       bool
	nodeIndex    int
	observerName string
}

// snapshot is what a node held when a fault began. A peer that the fault affects sees no more.
type snapshot struct {
	tip *headertree.Node
	// liveBlockCount is the length of archive.live.
	liveBlockCount int
}

// partition assigns nodes and observers to groups. Node i is in group i mod len(groups), and an
// observer that no group names is in group 0.
type partition struct {
	groups          [][]string
	groupByObserver map[string]int
}

func newPartition(groups [][]string, nodeCount int) (*partition, error) {
	if len(groups) < 2 || len(groups) > nodeCount {
		return nil, errkind.Invalidf("group count is %d, expected at least 2 and at most the node count, %d", len(groups), nodeCount)
	}
	groupByObserver := make(map[string]int)
	for group, names := range groups {
		for _, name := range names {
			if _, exists := groupByObserver[name]; exists {
				return nil, errkind.Invalidf("observer %q is named twice", name)
			}
			groupByObserver[name] = group
		}
	}
	return &partition{groups, groupByObserver}, nil
}

func (p *partition) getGroup(peer peerIdentity) int {
	if peer.isNode {
		return peer.nodeIndex % len(p.groups)
	}
	return p.groupByObserver[peer.observerName]
}

// visibility is an immutable description of what one node shows to each peer.
type visibility struct {
	self peerIdentity
	tip  *headertree.Node
	// deliveredTip follows tip after Settings.DeliveryDelay.
	deliveredTip *headertree.Node
	// withheld is set while the node withholds blocks from observers.
	withheld *snapshot
	// partition and beforeSplit are set during a split.
	partition   *partition
	beforeSplit *snapshot
	// defectiveBranch, if set, is announced to observers in addition to the tip.
	defectiveBranch *defectiveBranch
}

// canReach reports whether peer is on this node's side of the split, if there is one.
func (v visibility) canReach(peer peerIdentity) bool {
	return v.partition == nil || v.partition.getGroup(peer) == v.partition.getGroup(v.self)
}

// findLimit returns the snapshot of the oldest fault that affects peer, or nil.
func (v visibility) findLimit(peer peerIdentity) *snapshot {
	var limit *snapshot
	if !peer.isNode {
		limit = v.withheld
	}
	if !v.canReach(peer) && (limit == nil || v.beforeSplit.liveBlockCount < limit.liveBlockCount) {
		limit = v.beforeSplit
	}
	return limit
}

// getTip returns the end of the chain that peer may see.
func (v visibility) getTip(peer peerIdentity) *headertree.Node {
	if limit := v.findLimit(peer); limit != nil {
		return limit.tip
	}
	if peer.isNode {
		return v.tip
	}
	return v.deliveredTip
}
