package verify

import (
	"slices"

	"github.com/pinchain/pinchain/internal/protocol"
)

// SkipAnchor resolves the first pending anchor without the headers that link it to the accepted
// ones, which are pruned. It is accepted on its quorum certificate if it raises the superfinal
// height. A block that an earlier anchor covers is still checked against that one.
func (s *State) SkipAnchor() {
	if next := s.Pending[0]; len(s.Accepted) == 0 || next.Height > s.Accepted[len(s.Accepted)-1].Height {
		s.Accepted = append(s.Accepted, next)
	}
	s.Pending = s.Pending[1:]
}

// FindFirstAnchor returns the earliest accepted or pending anchor at or above height.
func (v *Verifier) FindFirstAnchor(height protocol.Height) (Anchor, bool) {
	if covering, isCovered := v.findCoveringAnchor(height); isCovered {
		return covering, true
	}
	if index := slices.IndexFunc(v.Pending, func(a Anchor) bool { return a.Height >= height }); index >= 0 {
		return v.Pending[index], true
	}
	return Anchor{}, false
}
