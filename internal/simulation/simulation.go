// Package simulation runs the production consensus, transaction path, pin and checkpoint state machines of many
// validators on one thread, with a fake clock, network, disk and signature scheme.
//
// A Config and the calls made on a Simulation determine the whole run. A checker that shares no
// logic with the machines inspects every effect, and the first violation ends the run.
package simulation

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/node/mempool/mempooltest"
	"github.com/pinchain/pinchain/internal/node/transactionpath"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const genesisTimestamp = 1_700_000_000_000

// Config describes the validators and their environment without faults.
type Config struct {
	Seed           uint64
	ValidatorCount int
	// A change selects up to MaxValidatorCount of the validators and of FollowerCount other hosts. Zero disables changes.
	MaxValidatorCount, FollowerCount int
	leadership.Settings
	MaxDirectBytes int

	// GetDelay returns the one-way delay of a link, to which up to Jitter is added.
	GetDelay func(from, to quorum.ValidatorIndex) time.Duration
	Jitter   time.Duration
	// TransactionBytesPerSecond is the rate at which payloads fill, besides the transactions of MeasureWindow.
	TransactionBytesPerSecond int
	// TransactionsPerSecond is the load of MeasureWindow, in transactions of about 56 bytes. PayloadScale is how many
	// bytes on a link one byte of a transaction or payload stands for. Zero selects a default.
	TransactionsPerSecond, PayloadScale int
	// SyncTime is the duration of an fsync, and PayloadTime that of building or verifying a payload.
	SyncTime, PayloadTime time.Duration
	ExecutionTimePerByte  time.Duration

	// Machines, unless nil, has the hardware of each host. CPU time is then charged, the base fee follows the rules, the
	// limit on a payload's bytes follows PayloadScale, and TransactionBytesPerSecond and ExecutionTimePerByte do not apply.
	Machines []Machine
	// TransactionScale is the number of real transactions for which one stands, in its work and CPU time. Zero selects 1.
	TransactionScale int
	// RulesVersion is that of the genesis. Zero selects the default.
	RulesVersion uint32
	// NewPath selects the design of the transaction path. Nil selects NewNodePath.
	NewPath transactionpath.Constructor
	// ExecuteEntries is that of mempooltest.Ledger, for a design that changes what a block executes.
	ExecuteEntries func(*mempooltest.BlockBuilder)

	// Trace, if not nil, receives a line for each effect and fault.
	Trace io.Writer
}

// Simulation is one run.
type Simulation struct {
	config Config
	random *rand.Rand
	// epoch is epochs[0]. In a process, its own epoch shadows it.
	*epoch
	epochs []*epoch

	now   time.Duration
	queue taskQueue
	job   job
	// hosts is indexed by key. Twins follow.
	hosts             []*host
	diskLosers        []*host
	links             linkFaults
	external          *externalChain
	payloads          payloadRegistry
	history           history
	workload          workload
	observer          observer
	ledger            *mempooltest.Ledger
	hasBoundaryFaults bool
	// violation is the first failed check.
	violation error
}

// New returns a simulation whose validators start at time 0 with empty disks.
func New(config Config) *Simulation {
	config.PayloadScale = cmp.Or(config.PayloadScale, defaultPayloadScale)
	config.TransactionScale = max(config.TransactionScale, 1)
	if config.NewPath == nil {
		config.NewPath = NewNodePath
	}
	s := &Simulation{config: config, random: rand.New(rand.NewPCG(config.Seed, 1)), external: newExternalChain()}
	genesis := protocol.NewGenesis(1, genesisTimestamp, bitcoin.Regtest, s.external.tree.Genesis().Ref(), nil)
	genesis.InitialRulesVersion = cmp.Or(config.RulesVersion, genesis.InitialRulesVersion)
	if genesis.InitialRulesVersion >= protocol.MinWindowRulesVersion {
		genesis.SetLimits(protocol.BlockLimits{BlockIntervalMilliseconds: uint64(config.BlockInterval.Milliseconds())})
	}
	if config.Machines != nil {
		genesis.Limits.TransactionBytes /= uint64(config.PayloadScale)
	}
	set, _ := quorum.NewSetWithScheme(config.ValidatorCount, chargingScheme{simulation: s}, nil)
	network := &protocol.Network{Genesis: *genesis, GenesisHash: [32]byte{byte(config.Seed), byte(config.Seed >> 8)}, ValidatorSet: set}
	var keys []keyID
	for key := range keyID(config.ValidatorCount + config.FollowerCount) {
		keys = append(keys, key)
	}
	s.epoch = s.addEpoch(network.CopyGenesisEpoch(), keys[:config.ValidatorCount])
	s.payloads = newPayloadRegistry(s.network)
	s.ledger, s.workload.nonces = mempooltest.NewLedger(s.network), make(map[uint64]uint64)
	s.ledger.HasFeeMarket, s.ledger.ExecuteEntries = config.Machines != nil, config.ExecuteEntries
	s.ledger.Rules, s.violation = protocol.GetRules(network.GetRulesVersion())
	for _, key := range keys {
		s.addHost(key)
	}
	s.mineExternalBlocks()
	return s
}

// ListGenesisLeaders returns the order of the leaders before the first seed.
func (s *Simulation) ListGenesisLeaders() []quorum.ValidatorIndex {
	return leadership.NewSuccession(s.config.ValidatorCount, s.network.GenesisHash, leadership.Seed{}, leadership.History{}).ListLeaders(1)
}

// RunFor advances the clock by duration, and returns the first violation.
func (s *Simulation) RunFor(duration time.Duration) error {
	end := s.now + duration
	for s.violation == nil && s.queue.getNextTime() <= end {
		next := s.queue.popTask()
		s.now = next.at
		switch p := next.process; {
		case p == nil:
			next.run(nil)
		case p.host.process != p: // The process has crashed.
		case p.host.pausedUntil > s.now:
			s.queue.pushTask(p.host.pausedUntil, p, next.run)
		default:
			next.run(p)
		}
	}
	s.now = end
	return s.violation
}

// runUntil runs until check returns nil, and fails with the error of check after timeout.
func (s *Simulation) runUntil(timeout time.Duration, check func() error) error {
	const checkInterval = 100 * time.Millisecond
	for deadline := s.now + timeout; check() != nil; {
		if s.now > deadline {
			return fmt.Errorf("liveness timeout of %s expired at %s: %w", timeout, s.now, check())
		}
		if err := s.RunFor(checkInterval); err != nil {
			return err
		}
	}
	return nil
}

func (s *Simulation) scheduleAfter(delay time.Duration, run func()) {
	s.queue.pushTask(s.now+delay, nil, func(*process) { run() })
}

func (s *Simulation) recordViolation(h *host, err error) {
	if err != nil && s.violation == nil {
		s.violation = fmt.Errorf("safety violation by %s at %s: %w", h, s.now, err)
	}
}

func (s *Simulation) writeTrace(format string, args ...any) {
	if s.config.Trace != nil {
		fmt.Fprintf(s.config.Trace, "%12s %s\n", s.now.Round(time.Microsecond), fmt.Sprintf(format, args...))
	}
}

// drawDuration returns a uniform duration from 0 to limit.
func (s *Simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

func shuffleElements[T any](random *rand.Rand, elements []T) []T {
	shuffled := slices.Clone(elements)
	random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	return shuffled
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}
