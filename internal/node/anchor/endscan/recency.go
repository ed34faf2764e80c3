package endscan

import (
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/external/observer"
	"github.com/pinchain/pinchain/internal/protocol"
)

// maxPinAgeAtGenesis is how much older than the genesis file its pin can be on a chain whose timestamps follow the clock.
const maxPinAgeAtGenesis = 24 * time.Hour

// comparedTimestampCount is the number of consecutive blocks that must be dated ahead to make an old tip seem recent.
const comparedTimestampCount = 6

// getProtectedPeriod returns the mean time in which an end anchor becomes deep. Retired keys count against f for that long.
func getProtectedPeriod(network *protocol.Network) time.Duration {
	return time.Duration(network.External.SuperfinalDepth()) * network.External.Network.BlockInterval()
}

// findTipTime returns the latest time at which block is known to have been near the external tip, or the zero time.
//
// A peer that lags or is cut off cannot be told from a current one by its messages, so the evidence is a timestamp.
// Timestamps say nothing on a chain that is mined on demand. There the evidence is the word of every configured peer.
func findTipTime(network *protocol.Network, block, indexedTip *headertree.Node, peers []observer.PeerChain, now time.Time) time.Time {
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
	return slices.MinFunc([]time.Time{now, estimateBlockTime(network, block)}, time.Time.Compare)
}

// estimateBlockTime returns a time at which block probably existed or was about to. A miner can date a block 2 hours ahead, so it is the
// earliest of the timestamps of block and its parent, and of the times at which block was expected after each of the next ancestors.
// Without that allowance, the ordinary age of those ancestors would make one start in eight wait for a block.
func estimateBlockTime(network *protocol.Network, block *headertree.Node) time.Time {
	times := []time.Time{block.Header().Timestamp}
	for ancestor := block.Parent(); ancestor != nil && len(times) < comparedTimestampCount; ancestor = ancestor.Parent() {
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
