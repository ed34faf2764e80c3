package anchor

import (
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/anchorscript"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// Frontier is the highest accepted anchor of an external chain, as far as it decides which anchors can follow.
// The zero value precedes every anchor.
type Frontier struct {
	Height protocol.Height
	// Epoch is the lowest epoch without an end anchor.
	Epoch quorum.Epoch
	// EpochExternalHeight is the external height of the end anchor of the epoch before it.
	EpochExternalHeight bitcoin.Height
}

// GetFrontier returns the frontier of the pinned chain.
func GetFrontier(storage Reader) Frontier {
	frontier := Frontier{Height: GetAnchoredHeight(storage), Epoch: getAnchoredEpoch(storage)}
	if frontier.Epoch > 0 {
		frontier.EpochExternalHeight, _ = GetEndAnchorHeight(storage, frontier.Epoch-1)
	}
	return frontier
}

// IsRaisedBy reports whether next, at externalHeight, can follow f. No anchor passes an end anchor, so that the
// external chain has the end of every epoch before the anchors of the following one.
func (f Frontier) IsRaisedBy(next anchorscript.Anchor, externalHeight bitcoin.Height) bool {
	return next.Height > f.Height && next.Epoch == f.Epoch && externalHeight >= f.EpochExternalHeight
}

// RaiseTo returns the frontier after next, for which IsRaisedBy holds.
func (f Frontier) RaiseTo(next anchorscript.Anchor, externalHeight bitcoin.Height) Frontier {
	if f.Height = next.Height; next.IsEnd() {
		f.Epoch, f.EpochExternalHeight = f.Epoch+1, externalHeight
	}
	return f
}

// IsRetired reports whether checkpoint, which the epoch before next signed, is above that epoch's last block,
// and that block is superfinal. Such an anchor is ignored: retired keys no longer count as validators.
func IsRetired(checkpoint protocol.Checkpoint, next *protocol.Network, superfinalHeight protocol.Height) bool {
	return checkpoint.Height >= next.GetFirstHeight() && superfinalHeight+1 >= next.GetFirstHeight()
}
