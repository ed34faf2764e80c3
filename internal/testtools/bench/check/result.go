package check

import (
	"fmt"
	"slices"
	"time"
)

// The promises of the protocol.
const (
	Agreement      = "agreement"
	Replay         = "replay"
	NoLoss         = "no_loss"
	PinMonotonic   = "pin_monotonic"
	CreditOnce     = "credit_once"
	ReorgVisible   = "reorg_visible"
	Superfinal     = "superfinal"
	BlocksContinue = "blocks_continue"
	PinRecovery    = "pin_recovery"
)

// The further checks that a run must pass.
const (
	QueryAnswers     = "query_answers"
	ScriptAnswers    = "script_answers"
	ContractOutcomes = "contract_outcomes"
	PinFreshness     = "pin_freshness"
	ReadFreshness    = "read_freshness"
	Convergence      = "convergence"
	ReceiptProofs    = "receipt_proofs"
	PayoutOnce       = "payout_once"
)

// maxListedViolations bounds Verdict.Violations.
const maxListedViolations = 10

// Verdict is the result of one check. A check that the run did not exercise has Passed set and a
// CheckedCount of 0.
type Verdict struct {
	Passed         bool   `json:"passed"`
	CheckedCount   uint64 `json:"checked_count"`
	ViolationCount uint64 `json:"violation_count,omitempty"`
	// Violations describes the first violations.
	Violations []string `json:"violations,omitempty"`
}

// Sample is a measurement of something that started at Time.
type Sample[Value any] struct {
	Time  time.Time
	Value Value
}

// BlockMetrics describes a block that was finalized while the monitor ran.
type BlockMetrics struct {
	Height uint64
	// SeenAt is the time at which an honest validator first reported the block or a descendant.
	SeenAt time.Time
	// Gap is the time since the SeenAt of the parent.
	Gap                 time.Duration
	QueryCount, GasUsed uint64
}

// Result is the judgment of a record, and the measurements derived from it.
type Result struct {
	// Promises has the nine promises, and Checks the further checks, by name.
	Promises, Checks map[string]Verdict

	Blocks []BlockMetrics
	// PinDelays has, for each external block h+pin_lag, the time from its release to a final pin at h.
	PinDelays []Sample[time.Duration]
	// PinRecoveries has the time from each heal of a split until the pin caught up.
	PinRecoveries []Sample[time.Duration]
	// SuperfinalDistances has, for each block that became superfinal, the growth of the external tip's
	// height since the block was finalized.
	SuperfinalDistances []Sample[int]
	// UnreadyPolls has the node index of each poll that found a node without a fault not serving.
	UnreadyPolls []Sample[int]
	// LeaderChanges has the size of each rise of the highest term that an honest node reported.
	LeaderChanges []Sample[int]
	// HonestLeaderReplacements has an element for each term that ended unplanned while its leader had no fault.
	HonestLeaderReplacements []Sample[int]
}

// verdictTable accumulates the verdicts.
type verdictTable map[string]*Verdict

var (
	promiseNames = []string{Agreement, Replay, NoLoss, PinMonotonic, CreditOnce, ReorgVisible, Superfinal, BlocksContinue, PinRecovery}
	checkNames   = []string{QueryAnswers, ScriptAnswers, ContractOutcomes, PinFreshness, ReadFreshness, Convergence, ReceiptProofs, PayoutOnce}
)

func newVerdictTable() verdictTable {
	table := make(verdictTable)
	for _, name := range slices.Concat(promiseNames, checkNames) {
		table[name] = &Verdict{Passed: true}
	}
	return table
}

func (s verdictTable) addChecked(name string, count int) { s[name].CheckedCount += uint64(count) }

func (s verdictTable) addViolation(name, format string, arguments ...any) {
	verdict := s[name]
	verdict.Passed = false
	if verdict.ViolationCount++; verdict.ViolationCount <= maxListedViolations {
		verdict.Violations = append(verdict.Violations, fmt.Sprintf(format, arguments...))
	}
}

func (s verdictTable) selectVerdicts(names []string) map[string]Verdict {
	verdicts := make(map[string]Verdict)
	for _, name := range names {
		verdicts[name] = *s[name]
	}
	return verdicts
}
