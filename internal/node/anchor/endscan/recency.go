package endscan

import (
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/external/observer"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
)

// maxPinAgeAtGenesis is how much older than the genesis file its pin can be on a chain whose timestamps follow the clock.
const maxPinAgeAtGenesis = 24 * time.Hour

// The timestamps of this many blocks must be recent, with and without evidence that a peer still receives blocks.
// Six blocks that are dated 2 hours ahead raise the median time, which forces the dates of about 12 more ahead.
const (
	liveTimestampCount = 6
	idleTimestampCount = 18
)

// growthDetector finds the last time at which a synced peer announced a new best block. A peer that has stopped never does.
type growthDetector struct {
	// peers are those of the last call of recordPeers, at recordTime.
	peers      []observer.PeerChain
	recordTime time.Time
	// growthTime is a local time, or zero. Other goroutines may read it.
	growthTime watch.Value[time.Time]
}

func (d *growthDetector) recordPeers(peers []observer.PeerChain, indexedTip *headertree.Node, now time.Time) {
	for index, previous := range d.peers {
		if peer := peers[index]; previous.IsComplete && peer.IsComplete && peer.Tip.HasMoreWork(previous.Tip) && !indexedTip.HasMoreWork(peer.Tip) {
			d.growthTime.Store(d.recordTime)
		}
	}
	d.peers, d.recordTime = slices.Clone(peers), now
}

// getProtectedPeriod returns the mean time in which an end anchor becomes deep. Retired keys count against f for that long.
func getProtectedPeriod(network *protocol.Network) time.Duration {
	return time.Duration(network.External.SuperfinalDepth()) * network.External.Network.BlockInterval()
}

// findTipTime returns the latest time at which block is known to have been near the external tip, or the zero time.
//
// A peer that lags or is cut off cannot be told from a current one by its messages, so the evidence is a timestamp.
// Timestamps say nothing on a chain that is mined on demand. There the evidence is the word of every configured peer.
// growthTime is that of a growthDetector, on the clock of now.
func findTipTime(network *protocol.Network, block, indexedTip *headertree.Node, peers []observer.PeerChain, growthTime, now time.Time) time.Time {
	isNear := func(tip *headertree.Node) bool {
		return !tip.HasMoreWork(block) || block.Contains(findDeepBlock(network, tip))
	}
	agrees := func(peer observer.PeerChain) bool { return peer.IsComplete && isNear(peer.Tip) }
	if !isNear(indexedTip) || !slices.ContainsFunc(peers, agrees) {
		return time.Time{}
	}
	if isMinedOnDemand(network, block) && !slices.ContainsFunc(peers, func(peer observer.PeerChain) bool { return !agrees(peer) }) {
		return now
	}
	if !slices.ContainsFunc(peers, func(peer observer.PeerChain) bool { return agrees(peer) && peer.Tip.Contains(block) }) {
		return time.Time{}
	}
	activeTime := slices.MaxFunc([]time.Time{growthTime, estimateBlockTime(network, block, idleTimestampCount)}, time.Time.Compare)
	return slices.MinFunc([]time.Time{now, activeTime, estimateBlockTime(network, block, liveTimestampCount)}, time.Time.Compare)
}

// estimateBlockTime returns a time at which block probably existed or was about to. A miner can date a block 2 hours ahead, so it is the
// earliest of the timestamps of block and its parent, and of the times at which block was expected after each of the next ancestors.
// Without that allowance, the ordinary age of those ancestors would make one start in eight wait for a block.
func estimateBlockTime(network *protocol.Network, block *headertree.Node, timestampCount int) time.Time {
	times := []time.Time{block.Header().Timestamp}
	for ancestor := block.Parent(); ancestor != nil && len(times) < timestampCount; ancestor = ancestor.Parent() {
		var allowance time.Duration
		if distance := len(times); distance > 1 {
			allowance = time.Duration(distance) * network.External.Network.BlockInterval()
		}
		times = append(times, ancestor.Header().Timestamp.Add(allowance))
	}
	return slices.MinFunc(times, time.Time.Compare)
}

// isMinedOnDemand reports whether the chain of block is a private one that serves a devnet, or has timestamps unrelated to the clock.
func isMinedOnDemand(network *protocol.Network, block *headertree.Node) bool {
	pin := block.Ancestor(min(block.Height(), network.External.PinHeight))
	pinAge := time.UnixMilli(int64(network.Timestamp)).Sub(pin.Header().Timestamp)
	return !network.External.Network.IsPublic() && (network.IsDevnet() || pinAge > maxPinAgeAtGenesis)
}

// findDeepBlock returns the highest block in which an end anchor is deep under tip, or else the genesis block.
func findDeepBlock(network *protocol.Network, tip *headertree.Node) *headertree.Node {
	return tip.Ancestor(tip.Height() - min(tip.Height(), bitcoin.Height(network.External.SuperfinalDepth()-1)))
}
