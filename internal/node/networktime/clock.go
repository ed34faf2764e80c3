package networktime

import (
	"bytes"
	"context"
	"encoding/binary"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	sampleInterval = 3 * time.Second
	// messageBytes is the size of a message on p2p.ChannelClock:
	//
	//	| uncorrected clock in nanoseconds since the Unix epoch, 8 big-endian |
	messageBytes = 8
	// minLoggedCorrection keeps the delay of a slow link out of the log.
	minLoggedCorrection = 500 * time.Millisecond
	// genesisPollInterval is the period at which WaitForGenesis reads the clock, which can step.
	genesisPollInterval = 100 * time.Millisecond
)

// Config holds the dependencies of a Clock.
type Config struct {
	Network        *protocol.Network
	Self           quorum.ValidatorIndex
	Mesh           *p2p.Mesh
	ReadLocalClock func() time.Time
	Logger         *slog.Logger
}

// Clock connects an Estimator to the other validators. A follower gets no samples, and so no correction.
// It is safe for concurrent use.
type Clock struct {
	config    Config
	channel   *p2p.Channel
	startTime time.Time

	mutex     sync.Mutex
	estimator *Estimator
}

// New registers with config.Mesh, which must not run yet. previous is the clock of the node's previous epoch, or nil.
func New(config Config, previous *Clock) *Clock {
	c := &Clock{config: config, startTime: time.Now(), estimator: NewEstimator(config.Network.ValidatorSet, config.Self)}
	if previous != nil {
		c.inheritClocks(previous)
	}
	c.channel = config.Mesh.OpenChannel(p2p.ChannelConfig{ID: p2p.ChannelClock, MaxMessageBytes: messageBytes, Handle: c.receiveSample})
	config.Mesh.OnConnect(func(peer quorum.ValidatorIndex) { c.channel.Send(peer, c.encodeSample()) })
	config.Mesh.OnDisconnect(c.discardSamples)
	return c
}

func (c *Clock) inheritClocks(previous *Clock) {
	previous.mutex.Lock()
	defer previous.mutex.Unlock()
	c.startTime = previous.startTime
	for index, keys := range c.config.Network.Validators {
		hasIdentity := func(other protocol.Validator) bool { return bytes.Equal(other.IdentityKey, keys.IdentityKey) }
		if previousIndex := slices.IndexFunc(previous.config.Network.Validators, hasIdentity); previousIndex >= 0 {
			c.estimator.InheritClock(quorum.ValidatorIndex(index), previous.estimator, quorum.ValidatorIndex(previousIndex))
		}
	}
}

// Now returns the corrected time. It can step in either direction.
func (c *Clock) Now() time.Time {
	localTime := c.config.ReadLocalClock()
	return localTime.Add(c.getCorrection(localTime))
}

// Run sends this validator's clock to the others until ctx ends.
func (c *Clock) Run(ctx context.Context) error {
	warning := rate.Sometimes{Interval: time.Minute}
	for concurrency.Sleep(ctx, sampleInterval) {
		c.channel.Broadcast(c.encodeSample())
		if correction := c.getCorrection(c.config.ReadLocalClock()); correction.Abs() >= minLoggedCorrection {
			warning.Do(func() {
				c.config.Logger.Warn("the system clock differs from the median of the validators; check its synchronization", "correction", correction)
			})
		}
	}
	return nil
}

// WaitForGenesis returns once the corrected time reaches genesisTime, or hasBlocks returns true. Before
// genesisTime, timestamps could advance by only 1 ms for each block, and the work budget with them.
func (c *Clock) WaitForGenesis(ctx context.Context, genesisTime time.Time, hasBlocks func() bool) error {
	warning := rate.Sometimes{Interval: time.Minute}
	for c.Now().Before(genesisTime) && !hasBlocks() {
		warning.Do(func() {
			c.config.Logger.Warn("consensus waits for timestamp_ms of the genesis file; if it is wrong, create the file again on a host with a synchronized clock",
				"genesis_time", genesisTime.UTC(), "network_time", c.Now().UTC())
		})
		if !concurrency.Sleep(ctx, genesisPollInterval) {
			return ctx.Err()
		}
	}
	return nil
}

func (c *Clock) getCorrection(localTime time.Time) time.Duration {
	elapsed, peers := time.Since(c.startTime), c.config.Mesh.ListConnectedPeers()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.estimator.GetCorrection(peers, localTime, elapsed)
}

func (c *Clock) encodeSample() []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(c.config.ReadLocalClock().UnixNano()))
}

func (c *Clock) receiveSample(peer quorum.ValidatorIndex, message []byte) {
	if len(message) != messageBytes {
		c.channel.ReportInvalid(peer, errkind.Invalidf("clock sample has %d bytes, expected %d", len(message), messageBytes))
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.estimator.AddSample(peer, time.Unix(0, int64(binary.BigEndian.Uint64(message))), time.Since(c.startTime))
}

func (c *Clock) discardSamples(peer quorum.ValidatorIndex) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.estimator.DiscardSamples(peer, time.Since(c.startTime))
}
