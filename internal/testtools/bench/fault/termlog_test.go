package fault

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus"
)

func TestResignationIsFoundAlthoughLaterTermsHaveEnded(t *testing.T) {
	var log bytes.Buffer
	logger := slog.New(slog.NewTextHandler(&log, nil)).With("epoch", 0)
	for _, start := range []termStart{{1, 2, ""}, {2, 0, consensus.CauseResigned}, {3, 1, consensus.CauseTimeout}, {4, 2, consensus.CauseResigned}, {5, 3, consensus.CauseTimeout}} {
		logger.Info("term started", "term", start.term, "leader", start.leader, "cause", start.previousEndCause)
	}
	terms := parseTermLog(log.Bytes())
	require.True(t, terms.hasResigned(1, terms.findLastTerm(1)))
	require.False(t, terms.hasResigned(0, terms.findLastTerm(0)), "a term that timed out")
	require.False(t, terms.hasResigned(2, terms.findLastTerm(2)), "a resignation before the last term")
	require.False(t, terms.hasResigned(3, terms.findLastTerm(3)), "a term that continues")
}
