// Package monitor records what the validators and the simulator report.
//
// During a run it polls only statuses and probes, at a bounded rate. It fetches the blocks afterwards:
// that keeps the transfer out of the measurement, and it makes the checker compare each receipt with
// the chain that the validators hold after the last fault.
package monitor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/bench/check/chainmodel"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

const (
	// pollSpacing is the time from the poll of one validator to that of the next. It is the resolution
	// of a block's first-seen time.
	pollSpacing = 10 * time.Millisecond
	// minValidatorPollInterval bounds the load on each validator of a small network.
	minValidatorPollInterval = 100 * time.Millisecond
	// followerProbeInterval is short, because a follower that resumes passes through old blocks within milliseconds.
	followerProbeInterval  = 10 * time.Millisecond
	pollsPerValidatorProbe = 10
	simulatorPollInterval  = 25 * time.Millisecond
	pollTimeout            = 2 * time.Second
)

// Config describes the network to monitor.
type Config struct {
	GenesisPath string
	// URLs has the RPC endpoint of each validator of any epoch, by node index, and then of FollowerCount followers.
	URLs          []string
	FollowerCount int
	HasCustodian  bool
	// ChecksReceiptProofs makes CollectBlocks request receipt proofs from every node.
	ChecksReceiptProofs bool
	// GetSimulatorStatus polls the simulator. The monitor sets the result's Time.
	GetSimulatorStatus func(context.Context) (record.SimulatorStatus, error)
	// ExternalBlocks supplies the keys of the probes by script. Nil disables them.
	ExternalBlocks chainmodel.Source
	Writer         *record.Writer
}

// Monitor observes one run. Call Run, then CollectBlocks, then Close.
type Monitor struct {
	config   Config
	verifier *client.Verifier
	// clients[i] is nil until validator i first answers. Only its poller writes it.
	clients []atomic.Pointer[client.Client]

	mutex    sync.Mutex
	statuses []record.ValidatorStatus
	// finalTransactions has transactions that probes have seen, in the order of their seenAt.
	finalTransactions []finalTransaction
	// scriptSamples is only appended to, so a copy of it stays valid.
	scriptSamples []scriptSample
}

// New returns a monitor, and writes the record.Network entry. It connects to no validator yet.
func New(config Config) (*Monitor, error) {
	network, err := protocol.LoadNetwork(config.GenesisPath)
	if err != nil {
		return nil, err
	}
	verifier, err := client.LoadVerifier(config.GenesisPath)
	if err != nil {
		return nil, err
	}
	count := len(config.URLs)
	if minCount := len(network.Validators) + config.FollowerCount; count < minCount {
		return nil, fmt.Errorf("there are %d URLs for the %d nodes of %s", count, minCount, config.GenesisPath)
	}
	rules := network.External
	config.Writer.Write(&record.Network{
		GenesisHash: network.GenesisHash, ChainID: network.ChainID, ValidatorCount: uint(len(network.Validators)),
		FollowerCount: uint(count - len(network.Validators)), HasCustodian: config.HasCustodian,
		PinLag: rules.PinLag, ConfirmationDepth: rules.ConfirmationDepth, SpentWindow: rules.SpentWindow,
	})
	return &Monitor{
		config: config, verifier: verifier,
		clients: make([]atomic.Pointer[client.Client], count), statuses: make([]record.ValidatorStatus, count),
	}, nil
}

// Close releases the connections.
func (m *Monitor) Close() {
	for index := range m.clients {
		if node := m.clients[index].Load(); node != nil {
			node.Close()
		}
	}
}

// Run polls until ctx ends, and returns nil. A validator that is paused or down delays no other.
func (m *Monitor) Run(ctx context.Context) error {
	var group sync.WaitGroup
	count := time.Duration(len(m.clients))
	interval := max(minValidatorPollInterval, count*pollSpacing)
	for index := range m.clients {
		offset := interval * time.Duration(index) / count
		group.Go(func() { runPeriodically(ctx, offset, interval, func() { m.pollValidator(ctx, index) }) })
		probeInterval := pollsPerValidatorProbe * interval
		group.Go(func() {
			runPeriodically(ctx, pollsPerValidatorProbe*offset, pollsPerValidatorProbe*interval, func() { m.probeScripts(ctx, index) })
		})
		if index >= len(m.clients)-m.config.FollowerCount {
			probeInterval = followerProbeInterval
		}
		group.Go(func() {
			runPeriodically(ctx, pollsPerValidatorProbe*offset, probeInterval, func() { m.probeNode(ctx, index) })
		})
	}
	if m.config.ExternalBlocks != nil {
		group.Go(func() { m.sampleScripts(ctx) })
	}
	runPeriodically(ctx, 0, simulatorPollInterval, func() { m.pollSimulator(ctx) })
	group.Wait()
	return nil
}

// GetStatuses returns the latest poll of each validator, with a zero Time if there is none yet. It
// is safe to call during Run.
func (m *Monitor) GetStatuses() []record.ValidatorStatus {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.statuses)
}

func runPeriodically(ctx context.Context, offset, interval time.Duration, poll func()) {
	if !concurrency.Sleep(ctx, offset) {
		return
	}
	for ticks := time.Tick(interval); ; {
		poll()
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

// pollSimulator omits a failed poll: the simulator does not answer while it builds a deep reorg.
func (m *Monitor) pollSimulator(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	if status, err := m.config.GetSimulatorStatus(ctx); err == nil {
		status.Time = record.Now()
		m.config.Writer.Write(&status)
	}
}

func (m *Monitor) pollValidator(ctx context.Context, index int) {
	answer, err := m.requestStatus(ctx, index)
	if errors.Is(err, context.Canceled) {
		return
	}
	status := record.ValidatorStatus{
		Validator: uint(index), Time: record.Now(), Syncing: answer.Syncing, Epoch: answer.Epoch, Term: answer.Term,
		CertifiedHeight: answer.CertifiedHeight, ExecutedHeight: answer.ExecutedHeight, CertifiedHash: answer.CertifiedHash,
		SuperfinalHeight: answer.SuperfinalHeight, AnchoredHeight: answer.AnchoredHeight,
		Pin: answer.Pin.ExternalBlock, ObserverTip: answer.ObserverTip, FollowsPlannedEnd: answer.TermEndCause == "planned",
	}
	if answer.Leader != nil {
		status.Leader, status.HasLeader = uint(*answer.Leader), true
	}
	if err != nil {
		status.Error = err.Error()
	}
	m.config.Writer.Write(&status)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.statuses[index] = status
}

func (m *Monitor) requestStatus(ctx context.Context, index int) (status pinapi.NodeStatus, err error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	node := m.clients[index].Load()
	if node == nil {
		if node, err = client.DialWithVerifier(ctx, m.config.URLs[index], m.verifier); err != nil {
			return status, err
		}
		m.clients[index].Store(node)
	}
	return node.GetStatus(ctx)
}
