package fault

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/testtools/bench/liar"
)

// Evidence holds observed counts by name. The counts of several hosts and validators are summed.
type Evidence map[string]int

// docs/testing/scenarios.md defines the counts.
const (
	unreachableCount    = "unreachable_count"
	restartedCount      = "restarted_count"
	recoveredCount      = "recovered_count"
	skewedCount         = "skewed_count"
	liarCount           = "liar_count"
	leaderCount         = "leader_count"
	handoverCount       = "handover_count"
	replacedLeaderCount = "replaced_leader_count"
	lostByteCount       = "lost_byte_count"
	stalledCount        = "stalled_count"
	slowedCount         = "slowed_count"
	delayedSyncCount    = "delayed_sync_count"
	suspendedMs         = "suspended_ms"
	redirectionCount    = "redirection_count"
	extensionMs         = "extension_ms"
	impairedByteCount   = "impaired_byte_count"
	switchedCount       = "switched_count"
	newKeyCount         = "new_key_count"

	missedBlockCount     = "missed_block_count"
	earlyVoterCount      = "early_voter_count"
	earlyLeaderCount     = "early_leader_count"
	resignedCount        = "resigned_count"
	neededBlockCount     = "needed_block_count"
	refusedQueryCount    = "refused_query_count"
	cachedQueryCount     = "cached_query_count"
	staleAnswerCount     = "stale_answer_count"
	earlyCheckpointCount = "early_checkpoint_count"
	equivocationCount    = "equivocation_count"
	orphanedPinCount     = "orphaned_pin_count"
	snapshotCount        = "snapshot_count"
	resumedCount         = "resumed_count"
	superfinalAdvance    = "superfinal_advance"

	removedBlockCount       = "removed_block_count"
	removedTransactionCount = "removed_transaction_count"
	orphanedAnchorCount     = "orphaned_anchor_count"
	orphanedDeepAnchorCount = "orphaned_deep_anchor_count"
	orphanedCreditCount     = "orphaned_credit_count"
	replacedPaymentCount    = "replaced_payment_count"
	pinnedBranchCount       = "pinned_branch_count"
	reorgEventCount         = "reorg_event_count"
	deepEventCount          = "deep_event_count"

	heldBranchCount     = "held_branch_count"
	ownBranchCount      = "own_branch_count"
	foreignBranchCount  = "foreign_branch_count"
	localBlockCount     = "local_block_count"
	pinAdvance          = "pin_advance"
	withheldBlockCount  = "withheld_block_count"
	requesterCount      = "requester_count"
	followerCount       = "follower_count"
	minedBlockCount     = "mined_block_count"
	excludedAnchorCount = "excluded_anchor_count"
	spentDepositCount   = "spent_deposit_count"

	sentCount     = "sent_count"
	acceptedCount = "accepted_count"
	refusedCount  = "refused_count"
	executedCount = "executed_count"
)

var evidenceNames = []string{
	unreachableCount, restartedCount, recoveredCount, skewedCount, liarCount, lostByteCount, stalledCount, impairedByteCount,
	missedBlockCount, earlyVoterCount, earlyLeaderCount, resignedCount, neededBlockCount, refusedQueryCount, cachedQueryCount, staleAnswerCount,
	earlyCheckpointCount, equivocationCount, orphanedPinCount, snapshotCount, resumedCount, superfinalAdvance,
	removedBlockCount, removedTransactionCount, orphanedAnchorCount, orphanedDeepAnchorCount, orphanedCreditCount, replacedPaymentCount,
	pinnedBranchCount, reorgEventCount, deepEventCount, heldBranchCount, ownBranchCount, foreignBranchCount, localBlockCount, pinAdvance,
	withheldBlockCount, requesterCount, followerCount, minedBlockCount, excludedAnchorCount, spentDepositCount,
	switchedCount, newKeyCount, leaderCount, handoverCount, replacedLeaderCount, redirectionCount, extensionMs,
	sentCount, acceptedCount, refusedCount, executedCount, slowedCount, delayedSyncCount, suspendedMs,
}

func (e Evidence) checkNames() error {
	for name := range e {
		if !slices.Contains(evidenceNames, name) && !slices.Contains(liar.ListLies(), name) {
			return fmt.Errorf("unknown evidence %q, expected a lie or one of %q", name, evidenceNames)
		}
	}
	return nil
}

func (f *Fault) requireEvidence(name string, minimum int) { f.Min[name] = max(f.Min[name], minimum) }

func (f *Fault) requireOfEachValidator(name string) { f.requireEvidence(name, len(f.validators)) }

// Observation is what one host saw of one fault.
type Observation struct {
	Name     string
	Evidence Evidence
	// Validators is nil unless the host has selected leaders.
	Validators []int
	// MaxRecovery is the longest time from a repair until the validator answered again.
	MaxRecovery time.Duration
	Rejoins     []Rejoin
	Errors      []string
}

// Result is the verdict on one fault.
type Result struct {
	Name          string   `json:"name"`
	Kind          string   `json:"kind"`
	AtMs          int64    `json:"at_ms"`
	DurationMs    int64    `json:"duration_ms"`
	Validators    []int    `json:"validators,omitempty"`
	Happened      bool     `json:"happened"`
	Evidence      Evidence `json:"evidence"`
	MaxRecoveryMs int64    `json:"max_recovery_ms,omitempty"`
	Rejoins       []Rejoin `json:"rejoins,omitempty"`
	// Failures is empty if and only if Happened is true.
	Failures []string `json:"failures,omitempty"`
}

// EvaluateFaults returns a Result for every fault of s, from the observations of all hosts.
func (s *Schedule) EvaluateFaults(observations []Observation) []Result {
	results := make([]Result, len(s.faults))
	for index, fault := range s.faults {
		result := Result{
			Name: fault.Name, Kind: fault.Kind, AtMs: fault.At.Milliseconds(), DurationMs: fault.Duration.Milliseconds(),
			Validators: fault.validators, Evidence: Evidence{},
		}
		var selected []int
		for _, observation := range observations {
			if observation.Name == fault.Name {
				result.addObservation(observation)
				selected = append(selected, observation.Validators...)
			}
		}
		if slices.Sort(selected); selected != nil {
			result.Validators = slices.Compact(selected)
		}
		if len(result.Validators) > len(fault.validators) {
			result.Failures = append(result.Failures, "the hosts selected different leaders")
		}
		result.checkBounds(fault)
		result.Happened = len(result.Failures) == 0
		results[index] = result
	}
	return results
}

func (r *Result) addObservation(observation Observation) {
	for name, count := range observation.Evidence {
		r.Evidence[name] += count
	}
	r.MaxRecoveryMs = max(r.MaxRecoveryMs, observation.MaxRecovery.Milliseconds())
	r.Rejoins = append(r.Rejoins, observation.Rejoins...)
	r.Failures = append(r.Failures, observation.Errors...)
}

func (r *Result) checkBounds(fault *Fault) {
	for _, name := range slices.Sorted(maps.Keys(fault.Min)) {
		if count := r.Evidence[name]; count < fault.Min[name] {
			r.Failures = append(r.Failures, fmt.Sprintf("%s is %d, expected at least %d", name, count, fault.Min[name]))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(fault.Max)) {
		if count, isObserved := r.Evidence[name]; !isObserved {
			r.Failures = append(r.Failures, name+" was not observed")
		} else if count > fault.Max[name] {
			r.Failures = append(r.Failures, fmt.Sprintf("%s is %d, expected at most %d", name, count, fault.Max[name]))
		}
	}
	if len(r.Evidence)+len(r.Failures) == 0 {
		r.Failures = []string{"no host observed it"}
	}
}
