package readiness

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/protocol"
)

// This file keeps a follower from answering from blocks that a restore of the whole network has discarded. Their certificates
// stay valid, and a follower sees no live votes, so only the signed replies of a round show it which history the validators have.

// payloadRef identifies a finalized payload.
type payloadRef struct {
	Height protocol.Height
	Hash   common.Hash
}

// blockRef identifies an executed block.
type blockRef payloadRef

// matchesHistory reports whether the quorum in proof, which answers r, extends this follower's chain.
// votedHeight is the highest in proof. The node must have executed it.
func (p *Prober) matchesHistory(r *round, proof *heightProof, votedHeight protocol.Height) bool {
	// Every quorum has an honest validator that voted for the last block that was final at the start of r.
	isMatch := votedHeight >= r.finalizedHeight && p.countForeignPayloads(proof.Replies) <= p.config.Network.ValidatorSet.MaxFaulty()
	if !isMatch {
		p.historyWarning.Do(func() {
			p.config.Logger.Warn("not answering clients, because the validators lack blocks of this node: if the network was restored from an older backup, "+
				"move data_directory, derived_directory and key.json.epochs aside, and restart the node",
				"finalized_height", r.finalizedHeight, "validators_height", votedHeight)
		})
	}
	return isMatch
}

// countForeignPayloads returns the number of replies whose last payload is at an executed height, but is not known to be in this node's chain.
// A validator that is catching up can name a payload that this node has pruned. Its last block then decides, whose hash the state records.
func (p *Prober) countForeignPayloads(replies []signedHeight) (foreignCount int) {
	executedHeight, ownHashByHeight := p.config.Monitor.config.GetExecutedHeight(), make(map[protocol.Height]common.Hash)
	for _, reply := range replies {
		ref := reply.LastPayload
		if ref.Height == 0 || ref.Height > executedHeight {
			continue
		}
		ownHash, isStored := ownHashByHeight[ref.Height]
		if !isStored {
			var err error
			if ownHash, err = p.config.GetPayloadHash(ref.Height); err == nil {
				ownHashByHeight[ref.Height], isStored = ownHash, true
			}
		}
		if isStored && ownHash != ref.Hash || !isStored && !p.isBlockRecorded(reply.LastBlock) {
			foreignCount++
		}
	}
	return foreignCount
}

// isBlockRecorded reports whether block, which may be nil, is the genesis or has its hash in this node's state.
func (p *Prober) isBlockRecorded(block *blockRef) bool {
	if block == nil {
		return false
	}
	recorded, err := p.config.FindRecordedBlock(block.Height)
	return block.Height == 0 || err == nil && *block == blockRef{recorded.Height, recorded.BlockHash}
}
