package fault

import (
	"regexp"
	"strconv"

	"github.com/pinchain/pinchain/internal/node/consensus"
)

var termStartPattern = regexp.MustCompile(`"term started".* term=(\d+) leader=(\d+) cause=(\S+)`)

// termStart is a validator's log line at the start of a term.
type termStart struct {
	term   uint64
	leader int
	// previousEndCause is why the term of the preceding line ended.
	previousEndCause consensus.Cause
}

// termLog has the terms that one validator has seen, in order.
type termLog []termStart

func parseTermLog(log []byte) (terms termLog) {
	for _, match := range termStartPattern.FindAllSubmatch(log, -1) {
		term, _ := strconv.ParseUint(string(match[1]), 10, 64) // The pattern admits only digits.
		leader, _ := strconv.Atoi(string(match[2]))
		terms = append(terms, termStart{term, leader, consensus.Cause(match[3])})
	}
	return terms
}

// findLastTerm returns 0 if leader has had no term.
func (l termLog) findLastTerm(leader int) (term uint64) {
	for _, start := range l {
		if start.leader == leader {
			term = start.term
		}
	}
	return term
}

// hasResigned reports whether a term of leader, from firstTerm on, has ended by resignation.
func (l termLog) hasResigned(leader int, firstTerm uint64) bool {
	for index := 1; index < len(l); index++ {
		if ended := l[index-1]; ended.leader == leader && ended.term >= firstTerm && l[index].previousEndCause == consensus.CauseResigned {
			return true
		}
	}
	return false
}
