package e2e

import (
	"context"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/node/consensus/simplex"
	"github.com/pinchain/pinchain/internal/testtools/bench/dataset"
	"github.com/pinchain/pinchain/internal/testtools/corepool"
)

const (
	// lieTestExtraTimeout quadruples the margins of the timeouts. A stall of the machine then ends no term, so each
	// lie is judged by a single term. test/consensus and the scenarios run the lies on the default timeouts.
	lieTestExtraTimeout = 1200 * time.Millisecond
	// keptTermDuration exceeds the time in which a missed deadline ends a term.
	keptTermDuration = 3*time.Second + lieTestExtraTimeout
	// caseDuration is an estimate, with which the lists of cases start before shorter tests.
	caseDuration = 15 * time.Second
)

var (
	provenFaultPattern = regexp.MustCompile("signed conflicting votes|rejected a proposal")
	termStartPattern   = regexp.MustCompile(` term=(\d+) leader=\d cause=(\S+)`)
)

type lieCase struct {
	lies         string
	checkOutcome func(*lyingNetwork)
	// expectedLog is what an honest validator must log. If it is empty, none may log provenFaultPattern.
	expectedLog string
}

func TestHonestValidatorsTolerateEachLie(t *testing.T) {
	t.Parallel()
	// The cases of one list share a network. A validator logs conflicting votes only once, so a list has at most one such case.
	for name, cases := range map[string][]lieCase{
		"invalid proposals": {
			{"unknown_pin", expectTermEnd(consensus.CauseInvalid), "signature does not match the pinchain/pin-attestation"},
			{"underlagged_pin", expectTermEnd(consensus.CauseInvalid), "signature does not match the pinchain/pin-attestation"},
			{"backward_pin", expectTermEnd(consensus.CauseInvalid), "the parent's pin"},
			{"extreme_payloads", expectTermEnd(consensus.CauseInvalid), "payload header has"},
			{"bad_shards", expectTermEnd(consensus.CauseInvalid), ""},
			{"equivocating_proposals", expectTermEnd(consensus.CauseInvalid), "signed conflicting votes"},
		},
		"missed deadlines": {
			{"censorship", expectTermEnd(consensus.CauseTransaction), ""},
			{"censored_sender", expectTermEnd(consensus.CauseTransaction), ""},
			{"censored_entry", expectTermEnd(consensus.CauseTransaction), ""},
			{"costly_payloads", expectTermEnd(consensus.CauseTransaction), ""},
			{"frozen_pin", expectTermEnd(consensus.CausePin), ""},
			{"omitted_anchors", expectTermEnd(consensus.CauseAnchor), ""},
			{"withheld_proposals", expectTermEnd(consensus.CauseTimeout), ""},
			{"withheld_payloads", expectTermEnd(consensus.CauseTimeout), ""},
			{"equivocating_votes", checkHonestLeaderKeepsItsTerm, "signed conflicting votes"},
		},
		"slow leaders": {
			{"delayed_transactions", checkDelayingLeaderKeepsItsTerm, ""},
			{"false_requests", checkDelayingLeaderKeepsItsTerm, ""},
			{"leading_junk", expectTermEnd(consensus.CauseTransaction, consensus.CauseTimeout), ""},
			{"junk_payloads", checkReceiptsInLiarTerm, ""},
			{"padded_payloads", checkReceiptsInLiarTerm, ""},
			{"late_proposals", checkReceiptsInLiarTerm, ""},
			{"withheld_shards", checkReceiptsInLiarTerm, ""},
		},
		"voters and entry validators": {
			// A twin resigns once it sees a notarization of the other, which can precede every voter's proof.
			{"twins", expectTermEnd(consensus.CauseInvalid, consensus.CauseResigned), "signed conflicting votes"},
			{"silent_collector", checkHonestLeaderKeepsItsTerm, ""},
			{"selective_collector", checkHonestLeaderKeepsItsTerm, ""},
			{"withheld_batches,false_complaints", checkWithheldBatchesAreExecuted, ""},
			{"dropped_transactions", checkMultiClientGetsReceipts, ""},
			{"false_attestations,false_checkpoint_votes,false_anchors", checkReceiptsInLiarTerm, ""},
			{"forged_votes", checkHonestLeaderKeepsItsTerm, ""},
			{"extreme_messages", checkHonestLeaderKeepsItsTerm, "dropped an invalid message"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			corepool.RunInParallel(t, coresPerNetwork, time.Duration(len(cases))*caseDuration)
			network := startNetworkWithExtraTimeout(t, lieTestExtraTimeout)
			for index, next := range cases {
				if index > 0 {
					network.restartValidators()
				}
				network.startLiar(network.findSuccessor(), next.lies)
				network.checkCase(next)
				network.checkHonestValidators()
			}
		})
	}
}

// restartValidators resets the timeouts, which failed terms have doubled.
func (n *lyingNetwork) restartValidators() {
	n.stopValidators()
	n.startValidators(n.t, string(n.directory))
}

// findSuccessor waits until the leader has renewed the seed.
func (n *lyingNetwork) findSuccessor() int {
	start := waitForStatus(n.t, n.nodes[0], hasLeader)
	return *waitForStatus(n.t, n.nodes[0], func(status pinapi.NodeStatus) bool {
		if status.Term != start.Term {
			start = status
		}
		return status.CertifiedHeight > start.CertifiedHeight+simplex.SeedRenewalPosition+1
	}).NextLeader
}

func (n *lyingNetwork) checkCase(c lieCase) {
	c.checkOutcome(n)
	n.waitForEvidence()
	if c.expectedLog == "" {
		require.Len(n.t, provenFaultPattern.FindAllString(n.readHonestLogs(), -1), len(provenFaultPattern.FindAllString(n.earlierLogs, -1)), "side effects of %s", c.lies)
		return
	}
	n.transferUntil("the log line "+c.expectedLog, func() bool {
		return strings.Count(n.readHonestLogs(), c.expectedLog) > strings.Count(n.earlierLogs, c.expectedLog)
	})
}

// pauseLeadersUntilLiarLeads returns the liar's term, which cannot end while an honest validator is paused unless the liar complains too.
func (n *lyingNetwork) pauseLeadersUntilLiarLeads() uint64 {
	status := n.getStatus()
	for *status.Leader != n.liarIndex {
		leader, term := *status.Leader, status.Term
		witness := n.honest[slices.IndexFunc(n.honest, func(node *client.Client) bool { return node != n.nodes[leader] })]
		require.NoError(n.t, syscall.Kill(n.childPIDs[leader], syscall.SIGSTOP))
		func() {
			defer func() { require.NoError(n.t, syscall.Kill(n.childPIDs[leader], syscall.SIGCONT)) }()
			status = waitForStatus(n.t, witness, func(status pinapi.NodeStatus) bool { return status.Term > term })
		}()
	}
	return status.Term
}

func (n *lyingNetwork) getStatus() pinapi.NodeStatus {
	return waitForStatus(n.t, n.honest[0], hasLeader)
}

// measureTransfers sends transfers in turn until one has a receipt and isDone holds. It returns their extreme latencies.
func (n *lyingNetwork) measureTransfers(description string, isDone func() bool) (shortest, longest time.Duration) {
	shortest, sentAt := waitTimeout, time.Now()
	n.transferUntil(description, func() bool {
		latency := time.Since(sentAt).Round(time.Millisecond)
		shortest, longest = min(shortest, latency), max(longest, latency)
		defer func() { sentAt = time.Now().Add(pollInterval) }()
		return isDone()
	})
	n.t.Logf("%v: receipts after %s to %s", n.lies, shortest, longest)
	return shortest, longest
}

// transferForTerm returns the shortest latency in keptTermDuration.
func (n *lyingNetwork) transferForTerm() time.Duration {
	start := time.Now()
	shortest, _ := n.measureTransfers("receipts", func() bool { return time.Since(start) > keptTermDuration })
	return shortest
}

// listEndCauses returns why term ended, from each honest validator that has started a later term. That is not
// always the next one, because validators skip an unreachable successor.
func (n *lyingNetwork) listEndCauses(term uint64) (causes []consensus.Cause) {
	for index := range n.nodes {
		log, err := os.ReadFile(n.getLogPath(index))
		require.NoError(n.t, err)
		for _, match := range termStartPattern.FindAllStringSubmatch(string(log), -1) {
			startedTerm, err := strconv.ParseUint(match[1], 10, 64)
			require.NoError(n.t, err)
			if startedTerm > term {
				causes = append(causes, consensus.Cause(match[2]))
				break
			}
		}
	}
	return causes
}

func expectTermEnd(expectedCauses ...consensus.Cause) func(*lyingNetwork) {
	return func(n *lyingNetwork) {
		term := n.pauseLeadersUntilLiarLeads()
		n.measureTransfers("the end of the liar's term", func() bool { return n.getStatus().Term > term })
		n.transferUntil("a later term on every honest validator", func() bool { return len(n.listEndCauses(term)) == len(n.honest) })
		causes := n.listEndCauses(term)
		n.t.Logf("%v: causes of the end of term %d: %v", n.lies, term, causes)
		require.True(n.t, slices.ContainsFunc(causes, func(cause consensus.Cause) bool { return slices.Contains(expectedCauses, cause) }),
			"lies %v: term %d ended with the causes %v, expected one of %v", n.lies, term, causes, expectedCauses)
	}
}

// requireTermContinues returns the shortest latency in keptTermDuration, during which term must not end.
func (n *lyingNetwork) requireTermContinues(term uint64) time.Duration {
	shortestLatency := n.transferForTerm()
	require.Equal(n.t, term, n.getStatus().Term, "lies %v: term %d ended with the causes %v", n.lies, term, n.listEndCauses(term))
	return shortestLatency
}

func checkDelayingLeaderKeepsItsTerm(n *lyingNetwork) {
	require.Greater(n.t, n.requireTermContinues(n.pauseLeadersUntilLiarLeads()), leadership.InclusionDeadline/2)
}

// checkReceiptsInLiarTerm is for lies under which the speed of the machine decides whether the term ends.
func checkReceiptsInLiarTerm(n *lyingNetwork) {
	term := n.pauseLeadersUntilLiarLeads()
	n.transferForTerm()
	require.True(n.t, n.hasTold(n.lies[0]), "%s was not told in term %d, which has the end causes %v", n.lies[0], term, n.listEndCauses(term))
}

func checkHonestLeaderKeepsItsTerm(n *lyingNetwork) {
	start := waitForStatus(n.t, n.honest[0], func(status pinapi.NodeStatus) bool { return hasLeader(status) && *status.Leader != n.liarIndex })
	n.requireTermContinues(start.Term)
}

// checkWithheldBatchesAreExecuted also requires that the voters relay the liar's transactions to the leader.
func checkWithheldBatchesAreExecuted(n *lyingNetwork) {
	checkHonestLeaderKeepsItsTerm(n)
	key, err := crypto.LoadECDSA(n.directory.AccountKeyPath(dataset.LiarAccountName))
	require.NoError(n.t, err)
	readNonce := func() uint64 {
		nonce, err := n.honest[0].NonceAt(n.t.Context(), crypto.PubkeyToAddress(key.PublicKey), nil)
		require.NoError(n.t, err)
		return nonce
	}
	firstNonce := readNonce()
	n.transferUntil("the execution of a withheld transaction", func() bool { return readNonce() > firstNonce })
}

// checkMultiClientGetsReceipts uses new clients until one has selected the liar as its entry node.
func checkMultiClientGetsReceipts(n *lyingNetwork) {
	urls, err := n.directory.ReadRPCURLs()
	require.NoError(n.t, err)
	ctx, cancel := context.WithTimeout(n.t.Context(), waitTimeout)
	defer cancel()
	for !n.hasTold(n.lies[0]) {
		nodes, err := client.NewMultiClient([]string{urls[n.liarIndex], urls[(n.liarIndex+1)%len(urls)]}, n.honest[0].Verifier(), 1)
		require.NoError(n.t, err)
		start := time.Now()
		_, err = nodes.SendTransactionVerified(ctx, n.signTransfer(), client.SendOptions{})
		nodes.Close()
		require.NoError(n.t, err)
		n.nonce++
		n.t.Logf("%v: receipt after %s", n.lies, time.Since(start).Round(time.Millisecond))
	}
}
