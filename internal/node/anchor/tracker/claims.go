package tracker

import (
	"bytes"

	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/anchor"
	"github.com/pinchain/pinchain/internal/protocol"
)

// Claims is an immutable snapshot of the candidates that the executed state does not reflect.
// The zero value has none.
type Claims struct {
	rules      protocol.ExternalRules
	candidates []candidate
	// executed is the last executed block, and frontier that of its state.
	executed protocol.PayloadHeader
	frontier anchor.Frontier
}

// SnapshotClaims returns the current claims.
func (t *Tracker) SnapshotClaims() Claims {
	claims := Claims{rules: t.network.External, executed: t.executed, frontier: t.frontier}
	for _, c := range t.candidates {
		if t.frontier.IsRaisedBy(c.Anchor, c.block.Height()) || c.relation == relationConflicts {
			claims.candidates = append(claims.candidates, c)
		}
	}
	return claims
}

// SelectClaim returns the claim for the child of parent that has pin, or nil. It prefers the
// highest anchor that is deep under pin and above the parent's claim, and otherwise returns the
// first unrecorded conflict, so evidence never delays superfinality.
func (c Claims) SelectClaim(parent *protocol.SealedPayload, pin *headertree.Node) *protocol.AnchorClaim {
	claimed := c.findParentClaim(parent, pin)
	var heightToExceed protocol.Height
	if !claimed.isConflict(parent.Height) {
		heightToExceed = claimed.Height
	}
	var selected *protocol.AnchorClaim
	for _, candidate := range c.candidates {
		if candidate.Checkpoint == claimed.Checkpoint || !c.isDeep(candidate, pin, pin.Height()) {
			continue
		}
		if candidate.isConflict(parent.Height) {
			// Execution would take a conflict for a valid anchor once the block hash has left the state.
			isDetectable := candidate.isArchived || parent.Height+1 <= candidate.Height || parent.Height+1-candidate.Height <= params.HistoryServeWindow
			if selected == nil && isDetectable {
				selected = &candidate.claim
			}
		} else if candidate.Height > heightToExceed {
			selected, heightToExceed = &candidate.claim, candidate.Height
		}
	}
	return selected
}

// findParentClaim returns the candidate that parent claimed successfully, or the zero candidate.
// A claim that will fail does not count, so a Byzantine leader cannot suppress its successor's claim.
func (c Claims) findParentClaim(parent *protocol.SealedPayload, pin *headertree.Node) candidate {
	for _, candidate := range c.candidates {
		if candidate.isClaimedBy(parent.AnchorClaim) && c.isDeep(candidate, pin, parent.Pin.Height) {
			return candidate
		}
	}
	return candidate{}
}

func (c candidate) isClaimedBy(claim *protocol.AnchorClaim) bool {
	return claim != nil && c.claim.Outpoint == claim.Outpoint && bytes.Equal(c.claim.Script, claim.Script)
}

// isDeep reports whether the index shows candidate with the confirmation depth, for a pin at
// pinHeight on the chain of branch.
func (c Claims) isDeep(candidate candidate, branch *headertree.Node, pinHeight bitcoin.Height) bool {
	confirmations := int64(pinHeight) - int64(candidate.block.Height()) + 1
	return confirmations >= int64(c.rules.ConfirmationDepth) && confirmations <= int64(c.rules.SpentWindow) &&
		branch.Contains(candidate.block)
}

// isConflict reports whether c is known to contradict the chain whose last payload is at parentHeight.
func (c candidate) isConflict(parentHeight protocol.Height) bool {
	return c.relation == relationConflicts || c.Height > parentHeight
}
