package consensus

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/ordering"
	"github.com/pinchain/pinchain/internal/node/transactionpath"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/simulation"
	"github.com/pinchain/pinchain/internal/simulation/pathcheck"
)

// plantedBug is a Path with a defect. Each nil field leaves that part of the Path unchanged.
type plantedBug struct {
	transactionpath.Path
	// submit replaces every 50th call of SubmitTransaction.
	submit       func(path transactionpath.Path, raw []byte) (transactionpath.Submission, error)
	editOrdering func(*transactionpath.Ordering)
	isUnfit      bool
	submitCount  int
}

func (b *plantedBug) SubmitTransaction(raw []byte) (transactionpath.Submission, error) {
	b.submitCount++
	if b.submit != nil && b.submitCount%50 == 0 {
		return b.submit(b.Path, raw)
	}
	return b.Path.SubmitTransaction(raw)
}

func (b *plantedBug) NewOrdering(epoch transactionpath.Epoch) transactionpath.Ordering {
	result := b.Path.NewOrdering(epoch)
	if b.editOrdering != nil {
		b.editOrdering(&result)
	}
	return result
}

func (b *plantedBug) IsUnfitToLead() bool { return b.isUnfit || b.Path.IsUnfitToLead() }

// fixedSubmission reports success once it is closed.
type fixedSubmission chan struct{}

func (s fixedSubmission) Done() <-chan struct{} { return s }
func (fixedSubmission) Err() error              { return nil }

// limitedMempool proposes at most maxCount transactions.
type limitedMempool struct {
	ordering.Mempool
	maxCount int
}

func (m limitedMempool) SelectTransactions(parent *protocol.SealedPayload, timestamp protocol.Timestamp, acknowledgedHeight protocol.Height) protocol.TransactionLists {
	lists := m.Mempool.SelectTransactions(parent, timestamp, acknowledgedHeight)
	selected := slices.Concat(lists[:]...)
	return protocol.TransactionLists{selected[:min(len(selected), m.maxCount)]}
}

func setDutyWait(wait time.Duration) func(*transactionpath.Ordering) {
	return func(edited *transactionpath.Ordering) {
		edited.FindOldestDuty = func(time.Duration) consensus.Duty {
			return consensus.Duty{Cause: consensus.CauseTransaction, Wait: wait}
		}
	}
}

func TestPathPropertiesCatchPlantedBugs(t *testing.T) {
	t.Parallel()
	const duration = 6 * second
	newScenario := func(rate float64, faults ...fault) scenario {
		return scenario{
			Seed: *firstSeed, Machines: repeatMachine(4, 8, 1), TransactionScale: 32, Duration: duration,
			Streams: []stream{{Name: "users", To: duration, Rate: rate, SenderCount: 1_000_000, Tip: idleTip}}, Faults: faults,
		}
	}
	for name, test := range map[string]struct {
		scenario
		bug               plantedBug
		expectedViolation string
	}{
		"submission without an answer": {newScenario(missionRate), plantedBug{submit: func(transactionpath.Path, []byte) (transactionpath.Submission, error) {
			return make(fixedSubmission), nil
		}}, `property 1: .* got no answer`},
		"receipt before execution": {newScenario(missionRate), plantedBug{submit: func(transactionpath.Path, []byte) (transactionpath.Submission, error) {
			done := make(fixedSubmission)
			close(done)
			return done, nil
		}}, `property 1: .* was in no certified block`},
		"refusal after forwarding": {newScenario(missionRate), plantedBug{submit: func(path transactionpath.Path, raw []byte) (transactionpath.Submission, error) {
			_, _ = path.SubmitTransaction(raw)
			return nil, mempool.ErrOverloaded
		}}, `property 1: .* was refused, but executed`},
		"voters that tolerate censorship": {
			newScenario(missionRate, fault{To: duration, LeaderCount: 1, PayloadLies: simulation.Censorship}),
			plantedBug{editOrdering: setDutyWait(0)},
			`property 2: .* used 0% of the capacity`,
		},
		"voters that always complain": {newScenario(missionRate), plantedBug{editOrdering: setDutyWait(time.Hour)}, `property 3: .* cause transaction`},
		"leaders that always resign":  {newScenario(missionRate), plantedBug{isUnfit: true}, `property 3: .* cause resigned`},
		"refusal at a light load": {newScenario(missionRate), plantedBug{submit: func(transactionpath.Path, []byte) (transactionpath.Submission, error) {
			return nil, mempool.ErrOverloaded
		}}, `property 4: `},
		"small blocks in an overload": {newScenario(18_000), plantedBug{editOrdering: func(edited *transactionpath.Ordering) {
			edited.Application.Mempool = limitedMempool{edited.Application.Mempool, 22}
		}}, `property 5: in an overload`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.NoError(t, runScenario(t, test.scenario).Check(pathcheck.ListProperties()...), "without the bug")
			test.NewPath = func(config mempool.Config, environment mempool.Environment) transactionpath.Path {
				bug := test.bug
				bug.Path = designs[*designName](config, environment)
				return &bug
			}
			err := runScenario(t, test.scenario).Check(pathcheck.ListProperties()...)
			require.Error(t, err)
			require.Regexp(t, test.expectedViolation, err.Error())
		})
	}
}

// TestPathCasesNoticeDisabledMechanisms switches off one mechanism of the node's path at a time.
func TestPathCasesNoticeDisabledMechanisms(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		mutation
		caseName, expectedFailure string
	}{
		"idle counter": {
			mutation{"node/mempool/inclusion/counters.go", "c.idle += block.duration", ""}, "three censoring leaders", "property 2",
		},
		"order counter": {
			mutation{"node/mempool/inclusion/counters.go", "return c.idle + c.order", "return c.idle"}, "costly leader", "property 2",
		},
		"duty to acknowledge": {
			mutation{"node/duty/duty.go", "source: config.Acknowledgements}", "source: nil}"}, "6 stale acknowledgements", "property 2",
		},
		"memory of the succession": {
			mutation{"node/consensus/leadership/succession.go", "failed := history.listFailedLeaders()", "var failed []quorum.ValidatorIndex"},
			"7 the best placed region lies", "leads again",
		},
	} {
		t.Run(name, func(t *testing.T) {
			output, err := runMutated(t, test.mutation, "-run", "^TestPathCases$/^"+strings.ReplaceAll(test.caseName, " ", "_")+"$")
			require.Error(t, err, output)
			require.Regexp(t, test.expectedFailure, output)
		})
	}
}
