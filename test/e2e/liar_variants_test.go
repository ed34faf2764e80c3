package e2e

import (
	"fmt"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/bench/liar"
)

// shortenTerms makes the validator at index ask for a new leader after every second, from its next start.
func (n *lyingNetwork) shortenTerms(index int) {
	config, err := node.LoadConfig(n.getConfigPath(index))
	require.NoError(n.t, err)
	config.Consensus.TermDuration.Duration = time.Second
	require.NoError(n.t, configfile.WriteTOML(n.getConfigPath(index), config, 0o600))
}

func (n *lyingNetwork) restartHonestValidator(index int) {
	command := []string{filepath.Join(binaryDirectory, "pinchain"), "node", "--config", n.killValidator(index)}
	child, err := process.Start(process.Spec{Name: "validator", Command: command, LogPath: n.getLogPath(index)})
	require.NoError(n.t, err)
	n.t.Cleanup(func() { process.Stop(child) })
}

// A term ends at its first invalid payload, so each variant needs a term of its own.
func TestHonestValidatorsRejectEveryVariantOfAnInvalidPayload(t *testing.T) {
	runInParallel(t)
	const liarIndex = 2
	n := startHonestNetwork(t)
	for _, index := range []int{1, 3} {
		n.shortenTerms(index)
		n.restartHonestValidator(index)
	}
	n.shortenTerms(liarIndex)
	n.startLiar(liarIndex, "invalid_payloads")
	getProposedHeight := func() uint64 {
		n.transferUntil("a receipt", func() bool { return true })
		activities, err := n.honest[0].GetValidators(t.Context())
		require.NoError(t, err)
		return activities[liarIndex].ProposedHeight
	}
	n.transferUntil("an invalid payload", func() bool { return n.hasTold("invalid_payloads") })
	lastHonestHeight := getProposedHeight()
	formatHeaderPattern := func(rulesVersion int) string { return fmt.Sprintf(`header is \{RulesVersion:%d `, rulesVersion) }
	for _, pattern := range []string{
		formatHeaderPattern(protocol.CurrentRulesVersion + 1), `more than one value`, `transaction 0 has no gas limit`, `does not exceed the parent's timestamp`,
		formatHeaderPattern(protocol.CurrentRulesVersion) + `Epoch:0 `, formatHeaderPattern(protocol.CurrentRulesVersion) + `Epoch:1 `,
	} {
		n.transferUntil("the rejection "+pattern, func() bool { return regexp.MustCompile(pattern).MatchString(n.readHonestLogs()) })
	}
	// The seventh has a timestamp in the future. That proves no fault, and only gets no vote.
	n.transferUntil("a term after all variants", func() bool {
		counts, err := liar.ReadEvidence(n.getConfigPath(liarIndex))
		return err == nil && counts["invalid_payloads"] > 7
	})
	require.Equal(t, lastHonestHeight, getProposedHeight())
	n.checkHonestValidators()
}
