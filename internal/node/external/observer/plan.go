package observer

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/external/outputindex"
)

const (
	// downloadWindow is the number of blocks by which downloads run ahead of the index.
	downloadWindow = 256
	// maxLookaheadBlocks is the number of blocks by which the index runs ahead of an execution that is catching
	// up. Nothing above the executed pin is pruned, so this bounds the disk use of a catch-up: 1.5 GB of full blocks.
	maxLookaheadBlocks = 1024
	// maxIndexBatch bounds the blocks that the indexer connects before it reconsiders priorities.
	maxIndexBatch = 16
	// maxDetachedHeaders bounds the backward walk from an attested hash. For a deeper fork the
	// pin proof brings the headers. No proof has those of the genesis pin, so a finalized pin has no bound.
	maxDetachedHeaders = 1024
)

// effects is the output of one scheduler step.
type effects struct {
	tip      *headertree.Node
	requests []request
	// headerChains link to the header tree, and are to be added to it.
	headerChains [][]wire.BlockHeader
}

// indexTask is a block to connect. Its body is stored.
type indexTask struct {
	node *headertree.Node
	mode outputindex.Mode
	// target is the tip of the branch that needs node.
	target *headertree.Node
}

// planStep applies timeouts and the fork choice, and assigns missing bodies to sources.
func (s *scheduler) planStep(now time.Time) effects {
	s.updateTip()
	s.removeFinishedBranches(now)
	s.mergeAttestedBranches()
	s.expireRequests(now)
	result := effects{tip: s.tip}
	round := s.newRequestRound(now)
	allHeadersKnown := true
	for _, b := range s.branches {
		if tip := s.headers.Get(b.tipHash); tip != nil {
			round.assignBodies(b, s.listMissingBodies(b, tip))
			continue
		}
		allHeadersKnown = false
		headers, parentHash := s.walkDetachedHeaders(b.tipHash)
		if s.headers.Get(parentHash) != nil {
			result.headerChains = append(result.headerChains, headers)
		} else if b.kind != attested || b.ignoresDetachedLimit || len(s.detachedHeaders) < maxDetachedHeaders {
			round.assignBodies(b, []chainhash.Hash{parentHash})
		}
	}
	if allHeadersKnown {
		clear(s.detachedHeaders)
	}
	result.requests, s.unservedBlock, s.withheldBlocks = round.requests, round.unservedBlock, round.withheldBlocks
	return result
}

// addDetachedHeaders keeps the longest suffix of headers that is an unknown chain and ends at hash.
func (s *scheduler) addDetachedHeaders(hash chainhash.Hash, headers []wire.BlockHeader) {
	for _, header := range slices.Backward(headers) {
		if s.headers.Get(hash) != nil || header.BlockHash() != hash || len(s.detachedHeaders) >= maxDetachedHeaders {
			return
		}
		s.detachedHeaders[hash], hash = header, header.PrevBlock
	}
}

// walkDetachedHeaders returns the detached chain that ends at hash, and the hash that precedes it.
func (s *scheduler) walkDetachedHeaders(hash chainhash.Hash) ([]wire.BlockHeader, chainhash.Hash) {
	var headers []wire.BlockHeader
	for {
		header, found := s.detachedHeaders[hash]
		if !found {
			slices.Reverse(headers)
			return headers, hash
		}
		headers, hash = append(headers, header), header.PrevBlock
	}
}

// listMissingBodies returns the bodies to download for b, lowest first.
func (s *scheduler) listMissingBodies(b *branch, tip *headertree.Node) []chainhash.Hash {
	var missing []chainhash.Hash
	nodes, _ := s.listNextBlocks(b, tip)
	for _, node := range nodes {
		if len(missing) < downloadWindow && s.lacksBody(node) {
			missing = append(missing, node.Hash())
		}
	}
	return missing
}

func (s *scheduler) lacksBody(node *headertree.Node) bool { return !s.bodies.HasBody(node.Hash()) }

// listNextBlocks returns the blocks whose bodies b needs next, lowest first, and whether the index
// should connect them.
//
// Connecting from below the index's floor lowers it, or else starts a rebuild. A branch must not
// cause either unless it can still be pinned and its bodies exist.
func (s *scheduler) listNextBlocks(b *branch, tip *headertree.Node) (nodes []*headertree.Node, connectable bool) {
	if b.kind == damaged {
		return []*headertree.Node{tip}, false
	}
	if b.kind == backfilled {
		return b.missing.listNeeded(s.lacksBody), false
	}
	if s.isSuspended || (b.kind != announced && b.kind != orphaned && s.isBelowExecutedPin(b.tipHash)) {
		return nil, false
	}
	base := s.index.FindConnectedAncestor(tip)
	if b.kind == orphaned && base.Height() == 0 {
		return nil, false
	}
	if b.kind == announced && base.Height() == 0 {
		if tip.Ref().Work.Cmp(s.getExecutedPin().Work) < 0 {
			return nil, false
		}
		if replacement := s.listReplacementBlocks(tip); slices.ContainsFunc(replacement, s.lacksBody) {
			return replacement, false
		}
	}
	if base.Height() == 0 {
		// The indexer may have restored the fork since base was read. It is then connected, and no longer restorable.
		base = cmp.Or(s.index.FindRestorableFork(tip), s.index.FindConnectedAncestor(tip))
	}
	nodes = headertree.ListPath(base, tip.Ancestor(min(tip.Height(), base.Height()+downloadWindow)))
	if s.isExecutionCaughtUp || b.kind == certified || (b.kind == announced && s.outweighsTipChain(tip)) {
		return nodes, true
	}
	return s.limitLookahead(nodes), true
}

// limitLookahead returns the nodes of path up to the first maxLookaheadBlocks successors of the pin of execution.
func (s *scheduler) limitLookahead(path []*headertree.Node) []*headertree.Node {
	pin := s.getExecutedPin()
	if requested := s.headers.Get(s.requestedPinHash); requested != nil && requested.Ref().IsSuccessorOf(pin) {
		pin = requested.Ref()
	}
	return path[:sort.Search(len(path), func(index int) bool {
		height := path[index].Height()
		return height > maxLookaheadBlocks && path[index].Ancestor(height-maxLookaheadBlocks).Ref().IsSuccessorOf(pin)
	})]
}

// outweighsTipChain reports whether target has more work than every announced branch through the tip.
// Its branch may then exceed the lookahead until it has replaced the tip, which may be at that limit.
func (s *scheduler) outweighsTipChain(target *headertree.Node) bool {
	return !slices.ContainsFunc(s.branches, func(b *branch) bool {
		competitor := s.headers.Get(b.tipHash)
		return b.kind == announced && competitor.Contains(s.tip) && !target.HasMoreWork(competitor)
	})
}

// listReplacementBlocks returns the blocks toward target from its fork with the tip, up to the
// first with more work than the tip.
func (s *scheduler) listReplacementBlocks(target *headertree.Node) []*headertree.Node {
	path := headertree.ListPath(headertree.FindFork(s.tip, target), target)
	return path[:1+slices.IndexFunc(path, func(node *headertree.Node) bool { return node.HasMoreWork(s.tip) })]
}

// planIndexBatch returns consecutive blocks to connect, from the first branch that has any.
func (s *scheduler) planIndexBatch() []indexTask {
	executedPin := s.headers.Get(s.executedPinHash)
	for _, b := range s.branches {
		tip := s.headers.Get(b.tipHash)
		if tip == nil {
			continue
		}
		nodes, connectable := s.listNextBlocks(b, tip)
		var batch []indexTask
		for _, node := range nodes {
			if !connectable || len(batch) == maxIndexBatch || s.lacksBody(node) {
				break
			}
			mode := outputindex.Validate
			if b.kind == certified || b.kind == orphaned || (executedPin != nil && executedPin.Contains(node)) {
				mode = outputindex.Certified
			}
			batch = append(batch, indexTask{node, mode, tip})
		}
		if len(batch) > 0 {
			return batch
		}
	}
	return nil
}
