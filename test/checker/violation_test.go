package checker

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/testtools/bench/check"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

// requireViolation runs a subtest in which corrupt makes the check with checkName report message.
func (s *script) requireViolation(t *testing.T, name, checkName, message string, corrupt func(*history)) {
	t.Run(name, func(t *testing.T) {
		h := s.history.clone(t)
		corrupt(h)
		_, verdicts := s.checkHistory(t, h)
		require.Contains(t, strings.Join(verdicts[checkName].Violations, "\n"), message)
		require.False(t, verdicts[checkName].Passed)
	})
}

// requireTolerated runs a subtest in which every check passes after change.
func (s *script) requireTolerated(t *testing.T, name string, change func(*history)) {
	t.Run(name, func(t *testing.T) {
		h := s.history.clone(t)
		change(h)
		s.requirePass(t, h)
	})
}

func (h *history) getTransaction(height uint64) *record.Transaction {
	return &h.Blocks[height].Transactions[0]
}

// getLowByte returns the last byte of a data word of the first log in a block.
func (h *history) getLowByte(height uint64, wordIndex int) *byte {
	return &h.getTransaction(height).Logs[0].Data[(wordIndex+1)*common.HashLength-1]
}

func (h *history) copyOutcome(sourceHeight, targetHeight uint64) {
	source, target := h.getTransaction(sourceHeight), h.getTransaction(targetHeight)
	target.Succeeded, target.Logs = source.Succeeded, source.Logs
}

// addFault adds a fault that starts at a block. A duration of 0 means no repair.
func (h *history) addFault(effect record.Effect, height uint64, duration time.Duration, validators ...uint) {
	fault := &record.Fault{Effect: effect, Validators: validators, Start: getPollTime(height)}
	if duration > 0 {
		fault.End = fault.Start.Add(duration)
	}
	h.Faults = append(h.Faults, fault)
}

func TestAgreement(t *testing.T) {
	s := runScript(t)
	forgeHash := func(h *history) { h.Statuses[s.loan][2].CertifiedHash[0]++ }
	restartExecution := func(h *history) { h.Statuses[s.loan][2].ExecutedHeight = 0 }
	s.requireViolation(t, "different block hash", check.Agreement, "validator 2 reported block", forgeHash)
	s.requireViolation(t, "different finalized block", check.Agreement, "returned the finalized block", func(h *history) { h.Probes[s.loan].FinalizedHash[0]++ })
	s.requireViolation(t, "different pin", check.Agreement, "validator 1 reported block", func(h *history) { h.Statuses[s.loan][1].Pin.Height++ })
	s.requireViolation(t, "resynchronization", check.Agreement, "without an injected fault", restartExecution)
	s.requireTolerated(t, "recomputation after an injected corruption", func(h *history) {
		restartExecution(h)
		h.addFault(record.EffectCorruption, s.loan, time.Second, 2)
	})
	s.requireViolation(t, "second recomputation after one corruption", check.Agreement, "without an injected fault", func(h *history) {
		restartExecution(h)
		h.Statuses[s.loan+2][2].ExecutedHeight = 0
		h.addFault(record.EffectCorruption, s.loan, time.Minute, 2)
	})
	s.requireViolation(t, "different state root", check.Agreement, "contradicts", func(h *history) { h.Blocks[s.loan].Header.Root[0]++ })
	s.requireViolation(t, "another genesis", check.Agreement, "commits to genesis hash", func(h *history) { h.Network.GenesisHash[0]++ })
	s.requireViolation(t, "repeated timestamp", check.Agreement, "has timestamp", func(h *history) { h.Blocks[2].TimestampMs = h.Blocks[1].TimestampMs })
	s.requireViolation(t, "block of a fork", check.Agreement, "has parent hash", func(h *history) {
		block := h.Blocks[s.loan]
		block.Header.Root[0]++
		block.Hash = block.Header.Hash()
	})
	s.requireViolation(t, "invalid proof", check.Agreement, "honest validator 0", func(h *history) {
		h.Submissions[0].Receipt, h.Submissions[0].Error = nil, client.ErrInvalidProof.Error()
	})
	s.requireViolation(t, "invalid proof just before a lie", check.Agreement, "honest validator 0", func(h *history) {
		h.Submissions[0].Receipt, h.Submissions[0].Error = nil, client.ErrInvalidProof.Error()
		h.Faults = append(h.Faults, &record.Fault{Effect: record.EffectLying, Validators: []uint{0}, Start: h.Submissions[0].AnsweredAt.Add(time.Millisecond)})
	})
	s.requireViolation(t, "lie after its fault", check.Agreement, "validator 2", func(h *history) {
		forgeHash(h)
		h.addFault(record.EffectLying, 1, blockInterval, 2)
	})
	s.requireViolation(t, "lie of an unavailable validator", check.Agreement, "validator 2", func(h *history) {
		forgeHash(h)
		h.addFault(record.EffectUnavailable, 1, 0, 2)
	})
	s.requireViolation(t, "resynchronization while cut off", check.Agreement, "without an injected fault", func(h *history) {
		restartExecution(h)
		h.addFault(record.EffectUnreachable, s.loan-1, time.Second, 2)
	})
	s.requireTolerated(t, "declared liar", func(h *history) {
		forgeHash(h)
		h.addFault(record.EffectLying, s.loan, blockInterval, 2)
	})
	s.requireTolerated(t, "declared restart", func(h *history) {
		restartExecution(h)
		h.addFault(record.EffectUnavailable, s.loan-1, time.Millisecond, 2)
	})
}

func TestReplay(t *testing.T) {
	s := runScript(t)
	s.requireViolation(t, "different hash", check.Replay, "does not contain", func(h *history) { h.Replay.BlockHash[0]++ })
	s.requireViolation(t, "failure", check.Replay, "block 7 differs", func(h *history) { h.Replay.Error = "block 7 differs" })
}

func TestNoLoss(t *testing.T) {
	s := runScript(t)
	for name, corrupt := range map[string]func(*history){
		"lost transaction":     func(h *history) { h.Blocks[s.loan].Transactions = nil },
		"lost blocks":          func(h *history) { h.Blocks = h.Blocks[:s.impairment] },
		"replaced transaction": func(h *history) { h.Submissions[0].Transaction[9]++ },
		"different block hash": func(h *history) { h.Submissions[0].Receipt.BlockHash[0]++ },
		"different sender":     func(h *history) { h.Submissions[0].Sender[0]++ },
		"different status":     func(h *history) { h.Submissions[0].Receipt.Succeeded = false },
		"different logs":       func(h *history) { h.Submissions[0].Receipt.LogsHash[0]++ },
	} {
		s.requireViolation(t, name, check.NoLoss, "acknowledged transaction", corrupt)
	}
	s.requireViolation(t, "null receipt in a served block", check.NoLoss, "null receipt", func(h *history) { h.Probes[s.loan].DeniedHeight = s.loan })
	s.requireViolation(t, "missing first nonce", check.NoLoss, "has nonce 1", func(h *history) {
		h.Blocks[s.earlyClaim].Transactions, h.Submissions = nil, nil
	})
	s.requireViolation(t, "second execution", check.NoLoss, "has nonce", func(h *history) { h.Blocks[s.split].Transactions = h.Blocks[s.loan].Transactions })
}

func TestPinMonotonic(t *testing.T) {
	s := runScript(t)
	s.requireViolation(t, "lower pin", check.PinMonotonic, "moves the pin", func(h *history) { h.Blocks[s.loan].Pin = h.Blocks[s.earlyClaim].Pin })
	s.requireViolation(t, "sibling of equal work", check.PinMonotonic, "moves the pin", func(h *history) {
		h.Blocks[s.loan].Pin.ExternalBlock = s.mineTip(h.Blocks[s.earlyClaim].Pin.Hash, 1)
	})
	s.requireViolation(t, "unknown header", check.PinMonotonic, "no such header", func(h *history) { h.Blocks[s.loan].Pin.Hash[0]++ })
	s.requireViolation(t, "wrong work", check.PinMonotonic, "no such header", func(h *history) { h.Blocks[s.loan].Pin.Work.SetUint64(1 << 40) })
	s.requireViolation(t, "insufficient lag", check.PinMonotonic, "before it has 4 descendants", func(h *history) { h.Network.PinLag++ })
	s.requireTolerated(t, "descendants orphaned between two polls", func(h *history) {
		for _, status := range h.SimulatorStatuses[s.queries+1 : s.deepReorg] {
			status.Tips = h.SimulatorStatuses[s.deepReorg].Tips
		}
	})
}

func TestCreditOnce(t *testing.T) {
	s := runScript(t)
	s.requireViolation(t, "second credit", check.CreditOnce, "a second time", func(h *history) { h.copyOutcome(s.claim, s.duplicateClaim) })
	s.requireViolation(t, "credited at genesis", check.CreditOnce, "a second time", func(h *history) {
		h.Book.Accounts = []record.Account{{Address: common.Address{1}, Deposits: h.Reads[0].Outpoints[:1]}}
	})
	s.requireViolation(t, "five confirmations", check.CreditOnce, "Confirmations:5", func(h *history) { h.copyOutcome(s.claim, s.earlyClaim) })
	s.requireViolation(t, "orphaned output", check.CreditOnce, "Confirmations:0", func(h *history) { h.copyOutcome(s.claim, s.impairment) })
	s.requireViolation(t, "wrong value", check.CreditOnce, "100000001 satoshis", func(h *history) { *h.getLowByte(s.claim, 2)++ })
	s.requireViolation(t, "refused valid claim", check.CreditOnce, "credits nothing", func(h *history) { h.copyOutcome(s.earlyClaim, s.claim) })
}

func TestReorgVisible(t *testing.T) {
	s := runScript(t)
	for name, corrupt := range map[string]func(*history){
		"no event":            func(h *history) { h.Blocks[s.deepReorg].Transactions = nil },
		"event without reorg": func(h *history) { h.Blocks[s.split].Transactions = h.Blocks[s.deepReorg].Transactions },
		"wrong fork point":    func(h *history) { *h.getLowByte(s.deepReorg, 5)++ },
		"wrong depth":         func(h *history) { *h.getLowByte(s.deepReorg, 7)-- },
		"not marked deep":     func(h *history) { *h.getLowByte(s.deepReorg, 8) = 0 },
		"wrong count":         func(h *history) { h.Blocks[s.split].Pin.ReorgCount = 0 },
		"event after a user transaction": func(h *history) {
			h.Blocks[s.deepReorg].Transactions = slices.Concat(h.Blocks[s.impairment].Transactions, h.Blocks[s.deepReorg].Transactions)
		},
	} {
		s.requireViolation(t, name, check.ReorgVisible, "has reorg count", corrupt)
	}
	s.requireViolation(t, "not in state", check.ReorgVisible, "pin_getReorgs", func(h *history) { h.ReorgList.Reorgs = nil })
	s.requireViolation(t, "anchor removed silently", check.ReorgVisible, "without an AnchorOrphaned event", func(h *history) {
		h.getTransaction(s.deepReorg).Logs = h.getTransaction(s.deepReorg).Logs[:1]
	})
}

func TestSuperfinal(t *testing.T) {
	s := runScript(t)
	s.requireViolation(t, "reported early", check.Superfinal, "reported superfinal height", func(h *history) { h.Statuses[s.anchor-1][0].SuperfinalHeight = s.queries })
	s.requireViolation(t, "falls in a reorg", check.Superfinal, "reported superfinal height", func(h *history) { h.Statuses[s.deepReorg][0].SuperfinalHeight = 0 })
	s.requireViolation(t, "anchored after a reorg", check.Superfinal, "anchored height", func(h *history) { h.Statuses[s.deepReorg][0].AnchoredHeight = s.queries })
	s.requireViolation(t, "insufficient depth", check.Superfinal, "6 confirmations", func(h *history) { h.Network.ConfirmationDepth++ })
	s.requireViolation(t, "anchor of another block", check.Superfinal, "not its ancestor", func(h *history) { *h.getLowByte(s.anchor, 0)++ })
	s.requireViolation(t, "unmined anchor", check.Superfinal, "no such anchor", func(h *history) { *h.getLowByte(s.anchor, 1)++ })
	s.requireViolation(t, "overstated depth", check.Superfinal, "no such anchor", func(h *history) { *h.getLowByte(s.anchor, 3)-- })
	s.requireViolation(t, "no quorum", check.Superfinal, "no such anchor", func(h *history) { h.Network.ValidatorCount = 7 })
	s.requireViolation(t, "reverted block", check.Superfinal, "has reverted", func(h *history) { h.Blocks = h.Blocks[:s.queries] })
}

func TestBlocksContinue(t *testing.T) {
	s := runScript(t)
	s.requireViolation(t, "stall in a split", check.BlocksContinue, "no block for 10.1s", func(h *history) { h.delayPolls(s.heal, 10*time.Second) })
	s.requireViolation(t, "stall until the end", check.BlocksContinue, "no block for", func(h *history) {
		last := h.SimulatorStatuses[len(h.SimulatorStatuses)-1]
		last.Time = last.Time.Add(time.Minute)
	})
	s.requireViolation(t, "stall with f faulty", check.BlocksContinue, "no block for", func(h *history) {
		h.delayPolls(s.heal, time.Minute)
		h.addFault(record.EffectUnavailable, s.split, time.Minute, 1)
		h.addFault(record.EffectLying, s.split, time.Minute, 1)
		h.addFault(record.EffectFeedLoss, s.split, time.Minute, 0, 2, 3)
	})
	s.requireViolation(t, "stall after an outage", check.BlocksContinue, "no block for 20.1s", func(h *history) {
		h.delayPolls(s.heal, time.Minute)
		h.addFault(record.EffectUnavailable, s.split, 10*time.Second, 0, 1)
	})
	s.requireViolation(t, "stall after graceful restarts", check.BlocksContinue, "no block for 11.1s", func(h *history) {
		h.delayPolls(s.heal, 12*time.Second)
		h.addFault(record.EffectRestart, s.split, time.Second, 0, 1)
	})
	s.requireViolation(t, "stall after the first block after an outage", check.BlocksContinue, "no block for 12.1s", func(h *history) {
		h.delayPolls(s.heal+1, 12*time.Second)
		h.addFault(record.EffectUnavailable, s.split, time.Millisecond, 0, 1)
	})
	s.requireTolerated(t, "stall with more than f faulty", func(h *history) {
		h.delayPolls(s.heal, time.Minute)
		h.addFault(record.EffectUnavailable, s.split, time.Minute, 0, 1)
	})
}

func TestEpochs(t *testing.T) {
	s := runScript(t)
	addEpoch := func(h *history, firstHeight uint64, members ...uint) {
		h.Epochs = append(h.Epochs, &record.Epoch{Reporter: uint(len(h.Epochs)), Epoch: 1, FirstHeight: firstHeight, Members: members})
	}
	s.requireViolation(t, "two boundaries", check.Agreement, "started epoch 1 at height", func(h *history) {
		addEpoch(h, s.split, 0, 1, 2, 3)
		addEpoch(h, s.split+1, 0, 1, 2, 3)
	})
	s.requireViolation(t, "anchor by retired keys", check.Superfinal, "no such anchor", func(h *history) { addEpoch(h, s.queries, 0, 1, 2, 3) })
	s.requireViolation(t, "last anchor without the change", check.Superfinal, "no such anchor", func(h *history) { addEpoch(h, s.queries+1, 0, 1, 2, 3) })
	for name, members := range map[string][]uint{"stall with f of a larger set": {0, 1, 2, 3, 4, 5, 6}, "stall with a faulty former validator": {1, 2, 3, 4}} {
		s.requireViolation(t, name, check.BlocksContinue, "no block for", func(h *history) {
			addEpoch(h, s.split, members...)
			h.delayPolls(s.heal, time.Minute)
			h.addFault(record.EffectUnavailable, s.split, time.Minute, 0, 1)
		})
	}
}

func TestPinRecovery(t *testing.T) {
	s := runScript(t)
	s.requireTolerated(t, "recovery in 29.9 s", func(h *history) { s.delayRecovery(h, 29*time.Second) })
	s.requireViolation(t, "recovery in 30.1 s", check.PinRecovery, "for 30.1s", func(h *history) { s.delayRecovery(h, 29200*time.Millisecond) })
	s.requireViolation(t, "pin on the losing branch", check.PinRecovery, "trailed the lagged tip", func(h *history) {
		winningTip := s.mineTip(h.Blocks[s.split].Pin.Hash, 9)
		for _, status := range h.SimulatorStatuses[s.heal:] {
			status.Tips = append(status.Tips, winningTip.Hash)
		}
		h.delayPolls(s.recovery+1, time.Minute)
	})
	s.requireTolerated(t, "lagged tip is not a successor yet", func(h *history) {
		s.delayRecovery(h, time.Minute)
		lowerTip := s.mineTip(h.Blocks[s.claim].Pin.Hash, 1)
		for _, status := range h.SimulatorStatuses[s.heal : s.recovery-1] {
			status.Tips = []common.Hash{lowerTip.Hash}
		}
	})
	s.requireTolerated(t, "second split before the recovery", func(h *history) {
		s.delayRecovery(h, time.Minute)
		for _, status := range h.SimulatorStatuses[s.heal+1 : s.recovery-1] {
			status.IsSplit = true
		}
	})
	s.requireTolerated(t, "withheld blocks", func(h *history) {
		s.delayRecovery(h, time.Minute)
		for _, status := range h.SimulatorStatuses[s.heal : s.recovery-1] {
			status.IsWithholding = true
		}
	})
	s.requireTolerated(t, "more than f without a feed", func(h *history) {
		s.delayRecovery(h, time.Minute)
		h.addFault(record.EffectFeedLoss, s.split, time.Minute, 0, 1)
	})
}

func TestPinFreshness(t *testing.T) {
	s := runScript(t)
	s.requireViolation(t, "stall without a split", check.PinFreshness, "could be pinned", func(h *history) {
		h.SimulatorStatuses[s.split].IsSplit = false
		s.delayRecovery(h, 30*time.Second)
	})
	s.requireViolation(t, "stall until the end", check.PinFreshness, "could be pinned", func(h *history) {
		s.delayRecovery(h, time.Minute)
		h.Statuses = h.Statuses[:s.recovery]
	})
}

func TestScriptAnswers(t *testing.T) {
	s := runScript(t)
	requireViolation := func(name, message string, corrupt func(*record.ScriptRead, *history)) {
		s.requireViolation(t, name, check.ScriptAnswers, message, func(h *history) { corrupt(h.ScriptReads[0], h) })
	}
	requireViolation("wrong value", "the value and count", func(read *record.ScriptRead, _ *history) { read.Value++ })
	requireViolation("too few confirmations", "the value and count", func(read *record.ScriptRead, _ *history) { read.MinConfirmations++ })
	requireViolation("omitted output", "a page of", func(read *record.ScriptRead, _ *history) { read.Outputs = nil })
	requireViolation("output below the cursor", "a page of", func(read *record.ScriptRead, _ *history) { read.Cursor = common.MaxHash })
	requireViolation("cursor after the end", "the next cursor", func(read *record.ScriptRead, _ *history) { read.NextCursor[0]++ })
	requireViolation("wrong input", "the spender", func(read *record.ScriptRead, _ *history) { read.Spender.InputIndex++ })
	requireViolation("pin of another block", "does not contain", func(read *record.ScriptRead, _ *history) { read.LocalHeight = s.earlyClaim })
	for _, message := range []string{"the value and count", "a page of", "the spender"} {
		requireViolation("orphaned payment in "+message, message, func(read *record.ScriptRead, h *history) {
			read.LocalHeight, read.PinHash = s.deepReorg, h.Blocks[s.deepReorg].Pin.Hash
		})
	}
	s.requireTolerated(t, "declared liar", func(h *history) {
		h.ScriptReads[0].Value++
		h.addFault(record.EffectLying, s.claim, blockInterval, 2)
	})
}

func TestQueryAnswers(t *testing.T) {
	s := runScript(t)
	forgeStatus := func(h *history) { h.Reads[0].Outputs[0].Status = pinapi.StatusRecentlySpent }
	s.requireViolation(t, "wrong status", check.QueryAnswers, "RECENTLY_SPENT", forgeStatus)
	s.requireViolation(t, "wrong confirmations", check.QueryAnswers, "7 confirmations", func(h *history) { h.Reads[0].Confirmations[0]++ })
	s.requireViolation(t, "missing answer", check.QueryAnswers, "2 answers for 4", func(h *history) { h.Reads[0].Outputs = nil })
	s.requireViolation(t, "pin of another block", check.QueryAnswers, "does not contain", func(h *history) { h.Reads[0].LocalHeight = s.earlyClaim })
	s.requireViolation(t, "wrong digest", check.QueryAnswers, "outcome of 4 queries", func(h *history) { *h.getLowByte(s.queries, 0)++ })
	s.requireViolation(t, "overstated count", check.QueryAnswers, "5 queries, expected 4", func(h *history) { h.Blocks[s.queries].QueryCount++ })
	s.requireTolerated(t, "answer of a declared liar", func(h *history) {
		forgeStatus(h)
		h.addFault(record.EffectLying, 0, 0, 2)
	})
}

func TestContractOutcomes(t *testing.T) {
	s := runScript(t)
	s.requireViolation(t, "wrong debt", check.ContractOutcomes, "log 0 is", func(h *history) { *h.getLowByte(s.loan, 2)++ })
	s.requireViolation(t, "wrong revert", check.ContractOutcomes, "expected success", func(h *history) { h.copyOutcome(s.earlyClaim, s.loan) })
	s.requireViolation(t, "wrong success", check.ContractOutcomes, "DebtLimitExceeded", func(h *history) { h.Book.Parameters.LoanToValueBps = 1 })
	s.requireViolation(t, "missing transfer", check.ContractOutcomes, "1 logs, expected 2", func(h *history) {
		h.getTransaction(s.loan).Logs = h.getTransaction(s.loan).Logs[:1]
	})
	s.requireViolation(t, "unknown contract", check.ContractOutcomes, "calls no contract", func(h *history) { h.Book.Probe[0]++ })
	s.requireViolation(t, "unknown function", check.ContractOutcomes, "does not implement", func(h *history) { h.Book.Token = h.Book.Probe })
}

func TestReadFreshness(t *testing.T) {
	s := runScript(t)
	repeatPollLater := func(h *history, isSyncing bool) {
		status := *h.Statuses[len(h.Statuses)-1][1]
		status.Time, status.Syncing = status.Time.Add(11*time.Second), isSyncing
		h.Statuses = append(h.Statuses, []*record.ValidatorStatus{&status})
		h.addFault(record.EffectUnavailable, s.recovery, 0, 1)
	}
	s.requireViolation(t, "cut-off validator serves", check.ReadFreshness, "as the latest for 11s", func(h *history) { repeatPollLater(h, false) })
	s.requireViolation(t, "paused validator serves after a failed poll", check.ReadFreshness, "as the latest for 11s", func(h *history) {
		failed := &record.ValidatorStatus{Validator: 1, Time: getPollTime(s.recovery).Add(5 * time.Second), Error: "timeout"}
		repeatPollLater(h, false)
		h.Statuses, h.Faults[0].Effect = append(h.Statuses, []*record.ValidatorStatus{failed}), record.EffectUnreachable
	})
	s.requireViolation(t, "old block that is new to the validator", check.ReadFreshness, "returned a status without block", func(h *history) {
		status := *h.Statuses[s.loan][1]
		status.Time = status.Time.Add(20 * time.Second)
		h.Statuses = append(h.Statuses, []*record.ValidatorStatus{&status})
	})
	s.requireViolation(t, "lookup at an old block", check.ReadFreshness, "returned a lookup without block", func(h *history) {
		h.Reads[0].ScheduledAt = h.Reads[0].ScheduledAt.Add(11 * time.Second)
	})
	for _, answer := range []string{"a finalized block", "a null receipt"} {
		s.requireViolation(t, "paused follower returns "+answer, check.ReadFreshness, "node 4 returned "+answer, func(h *history) {
			probe := h.Probes[s.claim]
			probe.Validator, probe.DeniedHeight, probe.RequestedAt = 4, s.loan, probe.RequestedAt.Add(23*time.Second)
			h.addFault(record.EffectUnreachable, s.claim, time.Minute, 4)
		})
	}
	s.requireTolerated(t, "null receipt of a new block", func(h *history) { h.Probes[s.loan-1].DeniedHeight = s.loan })
	s.requireTolerated(t, "cut-off validator refuses", func(h *history) { repeatPollLater(h, true) })
}

func TestConvergence(t *testing.T) {
	s := runScript(t)
	stopValidator := func(h *history) { h.Statuses[len(h.Statuses)-1][1].Error = "connection refused" }
	s.requireViolation(t, "silent follower", check.Convergence, "node 4 ended", func(h *history) { h.Network.FollowerCount = 1 })
	s.requireViolation(t, "crashed validator", check.Convergence, "connection refused", stopValidator)
	s.requireViolation(t, "syncing validator", check.Convergence, "syncing=true", func(h *history) { h.Statuses[len(h.Statuses)-1][1].Syncing = true })
	s.requireViolation(t, "fault with a repair after the last poll", check.Convergence, "connection refused", func(h *history) {
		stopValidator(h)
		h.addFault(record.EffectUnavailable, s.recovery, time.Second, 1)
	})
	s.requireTolerated(t, "fault without a repair", func(h *history) {
		stopValidator(h)
		h.addFault(record.EffectUnavailable, s.recovery, 0, 1)
	})
}

func TestReceiptProofs(t *testing.T) {
	s := runScript(t)
	s.requireViolation(t, "lost certificate", check.ReceiptProofs, "cannot prove", func(h *history) {
		h.ReceiptProofs[0].Receipt, h.ReceiptProofs[0].Error = nil, "retry"
	})
	s.requireViolation(t, "different receipt", check.ReceiptProofs, "is not the last", func(h *history) { h.ReceiptProofs[0].Receipt.GasUsed++ })
}
