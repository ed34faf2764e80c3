package leadership

import (
	"encoding/binary"
	"slices"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// indexBytes is the size of a validator index in History.FailedLeaders.
const indexBytes = 2

// History accompanies a Seed in each block, from rules version 4 on. It is comparable.
type History struct {
	// FailedLeaders has the latest f validators whose terms ended without a handover, oldest first, as big-endian indexes.
	// It changes only together with the seed.
	FailedLeaders string
	// IsHandover is set once the leader of the seed has asked to end its term. The finalization of that block ends the term.
	IsHandover bool
}

// ComputeMaxHistoryBytes bounds the length of History.FailedLeaders.
func ComputeMaxHistoryBytes(set *quorum.Set) int { return indexBytes * set.MaxFaulty() }

func (h History) listFailedLeaders() (leaders []quorum.ValidatorIndex) {
	for index := range slices.Chunk([]byte(h.FailedLeaders[:len(h.FailedLeaders)/indexBytes*indexBytes]), indexBytes) {
		leaders = append(leaders, quorum.ValidatorIndex(binary.BigEndian.Uint16(index)))
	}
	return leaders
}

// ComputeNextHistory returns the history that accompanies next, if the seed of s and previous are those of the parent block.
// The terms between the two seeds ended before their leaders could renew the seed, so all of those leaders failed.
func (s Succession) ComputeNextHistory(previous History, next Seed) History {
	failed := previous.listFailedLeaders()
	addLeader := func(leader quorum.ValidatorIndex) {
		failed = append(slices.DeleteFunc(failed, func(other quorum.ValidatorIndex) bool { return other == leader }), leader)
	}
	if s.Seed.Term > 0 && !previous.IsHandover {
		addLeader(s.Seed.Leader)
	}
	// One round of the order has every validator.
	for term := max(s.Seed.Term+1, next.Term-min(next.Term, Term(len(s.order)))); term < next.Term; term++ {
		addLeader(s.GetLeader(term))
	}
	failed = slices.DeleteFunc(failed, func(leader quorum.ValidatorIndex) bool { return leader == next.Leader })
	var encoding []byte
	for _, leader := range failed[max(len(failed)-quorum.ComputeMaxFaulty(len(s.order)), 0):] {
		encoding = binary.BigEndian.AppendUint16(encoding, uint16(leader))
	}
	return History{FailedLeaders: string(encoding)}
}
