package scenario

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"time"
)

const (
	// MainStream is the name of the stream that the top-level keys load and phase describe.
	MainStream     = "main"
	maxStreamCount = 32
)

// streamNamePattern makes a stream's name usable as the prefix of a figure's name.
var streamNamePattern = regexp.MustCompile(`^[a-z][a-z0-9_]{0,39}$`)

// Stream is a source of requests with its own schedule, clients and connections.
type Stream struct {
	Name string `toml:"name"`
	// KeyCount, unless 0, is the number of accounts that send for this stream and for no other.
	// The streams with 0 share the remaining accounts.
	KeyCount int `toml:"keys"`
	// Wallet, unless empty, is the library whose requests the stream's accounts make. It needs KeyCount.
	Wallet WalletLibrary `toml:"wallet"`
	// Changes holds the keys of Load that differ from newStreamLoad. They apply until the first of Phases.
	Changes map[string]any `toml:"load"`
	Phases  []Phase        `toml:"phase"`

	load Load
}

// WalletLibrary is a JavaScript library on its default settings.
type WalletLibrary string

// The wallet libraries.
const (
	Viem   WalletLibrary = "viem"
	Ethers WalletLibrary = "ethers"
)

// Phase changes the load of a stream from At on.
type Phase struct {
	At Duration `toml:"at"`
	// Ramp is the time over which the rate moves linearly from that of the previous phase.
	Ramp Duration `toml:"ramp"`
	// Changes holds the keys of Load that differ from the previous phase.
	Changes map[string]any `toml:"load"`

	load Load
}

// Stage is an interval in which a stream has one Load.
type Stage struct {
	Load
	From, To time.Duration

	initialRate float64
	ramp        time.Duration
}

// newStreamLoad has no rate and no mix, so a stream sends only what its table names.
func newStreamLoad() Load {
	load := newDefaultLoad()
	load.Rate, load.Mix = 0, Mix{}
	return load
}

// ListStreams returns MainStream, and then s.Streams.
func (s *Scenario) ListStreams() []Stream {
	return append([]Stream{{Name: MainStream, Phases: s.Phases, load: s.Load}}, s.Streams...)
}

// ListStages returns the consecutive stages of stream from the start of the warm-up to the end of the run.
// Their rates include RateScale.
func (s *Scenario) ListStages(stream Stream) []Stage {
	stages := []Stage{{Load: s.scaleRates(stream.load), From: -s.WarmUp.Duration, To: s.Duration.Duration}}
	for _, phase := range stream.Phases {
		previous := &stages[len(stages)-1]
		previous.To = phase.At.Duration
		stages = append(stages, Stage{s.scaleRates(phase.load), phase.At.Duration, s.Duration.Duration, previous.Rate, phase.Ramp.Duration})
	}
	return stages
}

func (s *Scenario) scaleRates(load Load) Load {
	load.Rate *= s.RateScale
	load.Clients.ReadRate *= s.RateScale
	load.BurstSize = int(math.Ceil(float64(load.BurstSize) * s.RateScale))
	return load
}

// GetRate returns the rate of Poisson arrivals at offset, which is in [From, To).
func (s *Stage) GetRate(offset time.Duration) float64 {
	elapsed := offset - s.From
	switch {
	case s.Off.Duration > 0 && elapsed%(s.On.Duration+s.Off.Duration) >= s.On.Duration:
		return 0
	case elapsed < s.ramp:
		return s.initialRate + (s.Rate-s.initialRate)*float64(elapsed)/float64(s.ramp)
	}
	return s.Rate
}

// GetPeakRate returns an upper bound of GetRate.
func (s *Stage) GetPeakRate() float64 { return max(s.Rate, s.initialRate) }

// resolveStreams computes and validates the complete load of each stream and phase.
func (s *Scenario) resolveStreams() error {
	if err := cmp.Or(CheckRange("the length of stream", len(s.Streams), 0, maxStreamCount), s.resolvePhases(s.ListStreams()[0])); err != nil {
		return err
	}
	names := []string{MainStream}
	for index := range s.Streams {
		stream := &s.Streams[index]
		if !streamNamePattern.MatchString(stream.Name) || slices.Contains(names, stream.Name) {
			return fmt.Errorf("stream %d: name is %q, expected a match of %s other than %q", index, stream.Name, streamNamePattern, names)
		}
		names, stream.load = append(names, stream.Name), newStreamLoad()
		err := DecodeTable(stream.Changes, &stream.load)
		if err := cmp.Or(err, CheckRange("keys", stream.KeyCount, 0, s.Dataset.AccountCount), s.resolvePhases(*stream)); err != nil {
			return fmt.Errorf("stream %q: %w", stream.Name, err)
		}
	}
	return nil
}

// resolvePhases stores the complete load in each element of stream.Phases.
func (s *Scenario) resolvePhases(stream Stream) error {
	load, earliest := stream.load, -s.WarmUp.Duration
	if err := cmp.Or(s.validateLoad(&load, stream.KeyCount), stream.validateWallet(&load)); err != nil {
		return err
	}
	for index := range stream.Phases {
		phase := &stream.Phases[index]
		err := DecodeTable(phase.Changes, &load)
		if err := cmp.Or(err, s.validateLoad(&load, stream.KeyCount), stream.validateWallet(&load),
			CheckRange("at", phase.At.Duration, earliest, s.Duration.Duration),
			CheckRange("ramp", phase.Ramp.Duration, 0, s.Duration.Duration-phase.At.Duration),
		); err != nil {
			return fmt.Errorf("phase %d: %w", index, err)
		}
		phase.load, earliest = load, phase.At.Duration+phase.Ramp.Duration
	}
	return nil
}

// validateWallet refuses the keys of load that a wallet would ignore.
func (s Stream) validateWallet(load *Load) error {
	clients := load.Clients
	switch {
	case s.Wallet == "":
		return nil
	case s.Wallet != Viem && s.Wallet != Ethers:
		return fmt.Errorf("wallet is %q, expected %q or %q", s.Wallet, Viem, Ethers)
	case s.KeyCount == 0:
		return fmt.Errorf("wallet is %q, but keys is 0: a wallet cannot share its nonces with other streams", s.Wallet)
	case load.Fees != newDefaultLoad().Fees || clients.StockShare+clients.DuplicateShare+clients.InvalidShare > 0 || clients.RetryRefused || clients.DropRefused:
		return fmt.Errorf("wallet is %q, which excludes load.fees and the keys stock_share, duplicate_share, invalid_share, retry_refused and drop_refused", s.Wallet)
	}
	return nil
}
