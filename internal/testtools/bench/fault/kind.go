// Package fault injects the faults of a scenario into real processes, and observes their effect.
//
// A Schedule is a function of the scenario alone. Each host of a run builds the same
// one, and its Injector applies only the local part: to the local validators' processes, to the
// connections that they dial, and to the simulator if it is local. Hosts exchange no commands.
//
// A fault has happened only if its evidence shows that. Evidence is read from the validators, the
// simulator and the proxy, and never inferred from a successful injection.
package fault

import (
	"context"
	"fmt"
	"slices"

	"github.com/pinchain/pinchain/internal/testtools/bench/record"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
	"github.com/pinchain/pinchain/internal/testtools/bench/supervisor"
)

// action holds the keys that are particular to a kind. It is a processAction, a linkAction, a
// coordinatorAction, a *networkChange, a slowdownAction or a *manual.
type action interface {
	// prepareFault validates the keys, and adds the evidence that fault requires.
	prepareFault(s *scenario.Scenario, fault *Fault) error
}

// processAction injects, observes and repairs a fault of one validator, to which it has exclusive access.
type processAction interface {
	applyToProcess(ctx context.Context, run *faultRun, validator *supervisor.Validator) error
}

// coordinatorAction injects, observes and repairs a fault of the external chain, the custodian or the clients.
type coordinatorAction interface {
	applyOnCoordinator(ctx context.Context, run *faultRun) error
}

type kind struct {
	newAction func() action
	// effect is recorded for the whole duration of a processAction. An action that leaves the validator
	// working for a part of that time has none, and records the other parts itself.
	effect record.Effect
	// resource names that to which a coordinatorAction needs exclusive access.
	resource string
	// isDurationOptional marks a kind that can be instantaneous.
	isDurationOptional bool
}

// randomKind is not in kinds: BuildSchedule replaces it with the faults that it draws.
const randomKind = "random"

var kinds = map[string]kind{
	"kill":               {newAction: func() action { return &kill{} }, effect: record.EffectUnavailable},
	"pause":              {newAction: func() action { return &pause{} }, effect: record.EffectUnreachable},
	"rolling_restart":    {newAction: func() action { return &rollingRestart{} }},
	"clock_skew":         {newAction: func() action { return &clockSkew{} }},
	"lie":                {newAction: func() action { return &lie{} }, effect: record.EffectLying},
	"manual":             {newAction: func() action { return &manual{} }, effect: record.EffectUnavailable},
	"empty_disk":         {newAction: func() action { return &emptyDisk{} }, effect: record.EffectUnavailable},
	"rolling_empty_disk": {newAction: func() action { return &rollingEmptyDisk{} }, effect: record.EffectUnavailable},
	"old_disk":           {newAction: func() action { return &oldDisk{} }},
	"full_disk":          {newAction: func() action { return &fullDisk{} }, effect: record.EffectUnavailable},
	"slow_disk":          {newAction: func() action { return &slowDisk{} }},
	"slow_cpu":           {newAction: func() action { return &slowCPU{} }},
	"rejoin":             {newAction: func() action { return &rejoin{} }},

	"network_change": {newAction: func() action { return &networkChange{} }, resource: "the validator set"},

	"cut":         {newAction: func() action { return &cut{} }},
	"lossy_link":  {newAction: func() action { return &lossyLink{} }},
	"silent_feed": {newAction: func() action { return &silentFeed{} }},
	"slow_feed":   {newAction: func() action { return &slowFeed{} }},

	"gap":               {newAction: func() action { return &gap{} }, resource: "the gap"},
	"reorg":             {newAction: func() action { return &reorg{} }, resource: "the branches", isDurationOptional: true},
	"split":             {newAction: func() action { return &split{} }, resource: "the branches"},
	"withhold":          {newAction: func() action { return &withhold{} }, resource: "withholding"},
	"defective_branch":  {newAction: func() action { return &defectiveBranch{} }, resource: "the defective branch"},
	"external_settings": {newAction: func() action { return &externalSettings{} }, resource: "the settings"},
	"spend_deposits":    {newAction: func() action { return &spendDeposits{} }, isDurationOptional: true},

	"hostile_transactions": {newAction: func() action { return &hostileTransactions{} }},
	"hostile_clients":      {newAction: func() action { return &hostileClients{} }},
	"kill_custodian":       {newAction: func() action { return &killCustodian{} }, resource: "the custodian"},
}

func checkChoice[Value ~string](key string, value Value, allowed ...Value) error {
	if slices.Contains(allowed, value) {
		return nil
	}
	return fmt.Errorf("%s is %q, expected one of %q", key, value, allowed)
}
