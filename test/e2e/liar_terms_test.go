package e2e

import (
	"context"
	"flag"
	"fmt"
	"regexp"
	"slices"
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
	// keptTermDuration exceeds the time in which a missed deadline ends a term.
	keptTermDuration = 3 * time.Second
	// caseDuration is an estimate, with which the lists of cases start before shorter tests.
	caseDuration = 15 * time.Second
	// coresPerCostlyNetwork gives each validator the 4 cores for which the work budget is sized.
	coresPerCostlyNetwork = 16
)

// maxFailedTermCount exceeds 1 by default, because on a busy machine a timeout can end any term.
var maxFailedTermCount = flag.Int("max-failed-terms", 5, "number of terms with an unexpected outcome at which the check of a lie fails")

var provenFaultPattern = regexp.MustCompile("signed conflicting votes|rejected a proposal")

type liarRole int

const (
	roleVoter liarRole = iota
	roleLeader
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
			{"frozen_pin", expectTermEnd(consensus.CausePin), ""},
			{"stale_acknowledgements", expectTermEnd(consensus.CauseAcknowledgement), ""},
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
			{"twins", expectTermEnd(consensus.CauseInvalid), "signed conflicting votes"},
			{"silent_collector", checkHonestLeaderKeepsItsTerm, ""},
			{"selective_collector", checkHonestLeaderKeepsItsTerm, ""},
			{"withheld_batches,false_complaints", checkWithheldBatchesAreExecuted, ""},
			{"dropped_transactions", checkMultiClientGetsReceipts, ""},
			{"false_attestations,false_checkpoint_votes,false_anchors", checkReceiptsInLiarTerm, ""},
			{"forged_votes", checkHonestLeaderKeepsItsTerm, ""},
			{"extreme_messages", checkHonestLeaderKeepsItsTerm, "dropped an invalid message"},
		},
	} {
		t.Run(name, func(t *testing.T) { runLieCases(t, coresPerNetwork, cases...) })
	}
	// Without cores for the liar's work, a timeout ends its term before the deadline of a transaction does.
	t.Run("costly leader", func(t *testing.T) {
		runLieCases(t, coresPerCostlyNetwork, lieCase{"costly_payloads", expectTermEnd(consensus.CauseTransaction), ""})
	})
}

func runLieCases(t *testing.T, coreCount int, cases ...lieCase) {
	corepool.RunInParallel(t, coreCount, time.Duration(len(cases))*caseDuration)
	network := startHonestNetwork(t)
	for index, next := range cases {
		if index > 0 {
			network.restartValidators()
		}
		network.startLiar(network.findSuccessor(), next.lies)
		network.checkCase(next)
		network.checkHonestValidators()
	}
}

// restartValidators resets the timeouts, which failed terms have doubled.
func (n *lyingNetwork) restartValidators() {
	require.NoError(n.t, n.stop(syscall.SIGTERM))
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

// assignLiarRole pauses leaders until the liar has role, and returns that term.
// The liar's term cannot end while an honest validator is paused, unless the liar complains too.
func (n *lyingNetwork) assignLiarRole(role liarRole) uint64 {
	status := n.getStatus()
	for (*status.Leader == n.liarIndex) != (role == roleLeader) {
		status = n.pauseLeader(*status.Leader, status.Term)
	}
	return status.Term
}

// pauseLeader suspends the validator at index until another has left term, and returns the status of that one.
func (n *lyingNetwork) pauseLeader(index int, term uint64) pinapi.NodeStatus {
	pid := n.childPIDs[index]
	if index == n.liarIndex {
		pid = n.process.PID()
	}
	witness := n.honest[slices.IndexFunc(n.honest, func(node *client.Client) bool { return node != n.nodes[index] })]
	require.NoError(n.t, syscall.Kill(pid, syscall.SIGSTOP))
	defer func() { require.NoError(n.t, syscall.Kill(pid, syscall.SIGCONT)) }()
	return waitForStatus(n.t, witness, func(status pinapi.NodeStatus) bool { return status.Term > term })
}

// transferInRoleUntil is transferUntil for a condition that needs the liar in role. A timeout can
// end any term, so it assigns role again after each keptTermDuration without the condition.
func (n *lyingNetwork) transferInRoleUntil(description string, role liarRole, condition func() bool) {
	assignmentTime := time.Now()
	n.transferUntil(description, func() bool {
		if condition() {
			return true
		}
		if time.Since(assignmentTime) > keptTermDuration {
			n.assignLiarRole(role)
			assignmentTime = time.Now()
		}
		return false
	})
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

// listEndCauses returns why term ended, from each honest validator that has started the next term.
func (n *lyingNetwork) listEndCauses(term uint64) (causes []consensus.Cause) {
	pattern := regexp.MustCompile(fmt.Sprintf(` term=%d leader=\d cause=(\w+)`, term+1))
	for _, match := range pattern.FindAllStringSubmatch(n.readHonestLogs(), -1) {
		causes = append(causes, consensus.Cause(match[1]))
	}
	n.t.Logf("%v: causes of the end of term %d: %v", n.lies, term, causes)
	return causes
}

// checkMostTerms calls checkTerm until it has returned true margin times, and twice more for each time that it returned false. So
// repetitions hardly help a fault that shows in 4 of 5 terms: it passes in 20.7% of the runs with a margin of 1, and in 4.3% with 2,
// against 20% with a single term.
func (n *lyingNetwork) checkMostTerms(description string, margin int, checkTerm func() bool) {
	failureWeight := 2
	if n.lies[0] == "costly_payloads" { // This lie itself causes timeouts on a machine that is slower than the work rates.
		failureWeight = 1
	}
	for passedCount, failedCount := 0, 0; passedCount < failureWeight*failedCount+margin; {
		if checkTerm() {
			passedCount++
		} else {
			failedCount++
		}
		require.LessOrEqual(n.t, failedCount, margin*(*maxFailedTermCount-1), "lies %v: only %d of %d terms %s", n.lies, passedCount, passedCount+failedCount, description)
	}
}

// restartLiar also restarts the honest validators. The new process starts with the first variant of its lie again, which the expected log line belongs to.
func (n *lyingNetwork) restartLiar() {
	earlierLogs := n.earlierLogs
	n.stopLiar()
	n.restartValidators()
	n.startLiar(n.findSuccessor(), strings.Join(n.lies, ","))
	n.earlierLogs = earlierLogs
}

func expectTermEnd(expectedCauses ...consensus.Cause) func(*lyingNetwork) {
	return func(n *lyingNetwork) {
		hasLed := false
		n.checkMostTerms("ended with the expected cause", 1, func() bool {
			if hasLed {
				n.restartLiar()
			}
			hasLed = true
			term := n.assignLiarRole(roleLeader)
			n.measureTransfers("the end of the liar's term", func() bool { return n.getStatus().Term > term })
			return slices.ContainsFunc(n.listEndCauses(term), func(cause consensus.Cause) bool { return slices.Contains(expectedCauses, cause) })
		})
	}
}

func checkDelayingLeaderKeepsItsTerm(n *lyingNetwork) {
	n.checkMostTerms("continued", 1, func() bool {
		term := n.assignLiarRole(roleLeader)
		shortestLatency := n.transferForTerm()
		if n.getStatus().Term != term {
			n.listEndCauses(term)
			return false
		}
		require.Greater(n.t, shortestLatency, leadership.InclusionDeadline/2)
		return true
	})
}

// checkReceiptsInLiarTerm is for lies under which the speed of the machine decides whether the term ends.
func checkReceiptsInLiarTerm(n *lyingNetwork) {
	n.checkMostTerms("had a lie", 1, func() bool {
		term := n.assignLiarRole(roleLeader)
		n.transferForTerm()
		n.listEndCauses(term)
		return n.hasTold(n.lies[0])
	})
}

func checkHonestLeaderKeepsItsTerm(n *lyingNetwork) {
	n.checkMostTerms("continued", 2, func() bool {
		term := n.assignLiarRole(roleVoter)
		n.transferForTerm()
		require.NotContains(n.t, n.listEndCauses(term), consensus.CauseTransaction)
		return n.getStatus().Term == term
	})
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
	n.transferInRoleUntil("the execution of a withheld transaction", roleVoter, func() bool { return readNonce() > firstNonce })
}

// checkMultiClientGetsReceipts uses new clients until one has selected the liar as its entry node.
func checkMultiClientGetsReceipts(n *lyingNetwork) {
	urls, err := n.directory.ReadRPCURLs()
	require.NoError(n.t, err)
	ctx, cancel := context.WithTimeout(n.t.Context(), waitTimeout)
	defer cancel()
	for !n.hasTold(n.lies[0]) {
		n.assignLiarRole(roleVoter) // A leader forwards nothing, so it has nothing to drop.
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
