package cometbft

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	testTimeout       = 2 * time.Minute
	testBlockInterval = 50 * time.Millisecond
)

// chainApplication orders payloads that start with the hash of their parent and end with a label.
type chainApplication struct {
	label string
	// beforeCall, if set, can fail the method that it names.
	beforeCall    func(ctx context.Context, method string) error
	delivered     watch.Value[[][]byte]
	rejectedCount atomic.Int32
}

const invalidLabel = "invalid"

func (a *chainApplication) runHook(ctx context.Context, method string) error {
	if a.beforeCall == nil {
		return nil
	}
	return a.beforeCall(ctx, method)
}

func isChild(parent, payload []byte) bool {
	parentHash := sha256.Sum256(parent)
	return bytes.HasPrefix(payload, parentHash[:])
}

func (a *chainApplication) BuildPayload(ctx context.Context, parent []byte) ([]byte, error) {
	parentHash := sha256.Sum256(parent)
	return append(parentHash[:], a.label...), a.runHook(ctx, "build")
}

func (a *chainApplication) VerifyPayload(ctx context.Context, parent, payload []byte) error {
	if !isChild(parent, payload) || bytes.HasSuffix(payload, []byte(invalidLabel)) {
		a.rejectedCount.Add(1)
		return errkind.Invalidf("test payload")
	}
	return a.runHook(ctx, "verify")
}

// DeliverPayload fails the engine if a payload is repeated or skipped.
func (a *chainApplication) DeliverPayload(ctx context.Context, payloads ...[]byte) error {
	for _, payload := range payloads {
		if height, parent := a.LastDelivered(); !isChild(parent, payload) {
			return fmt.Errorf("the payload is not a child of height %d", height)
		}
		if err := a.runHook(ctx, "deliver"); err != nil {
			return err
		}
		a.delivered.Store(append(slices.Clip(a.delivered.Load()), payload))
	}
	return nil
}

func (a *chainApplication) LastDelivered() (protocol.Height, []byte) {
	payloads := a.delivered.Load()
	if len(payloads) == 0 {
		return 0, nil
	}
	return protocol.Height(len(payloads)), payloads[len(payloads)-1]
}

func (a *chainApplication) ReadPayload(height protocol.Height) ([]byte, error) {
	return a.delivered.Load()[height-1], nil
}

// testValidator keeps its application and directory across restarts.
type testValidator struct {
	*chainApplication
	t      *testing.T
	config Config
	cancel context.CancelFunc
	// result is nil unless the engine has been started and not awaited.
	result chan error
}

func newValidators(t *testing.T, count int, edits ...func(*protocol.Genesis)) []*testValidator {
	fixture := protocoltest.NewFixture(t, count, edits...)
	addresses, err := process.ReserveAddresses(count)
	require.NoError(t, err)
	var validators []*testValidator
	for index, keys := range fixture.Keys {
		application := &chainApplication{label: fmt.Sprint(index)}
		validator := &testValidator{chainApplication: application, t: t, config: Config{
			Network: fixture.Network, Self: quorum.ValidatorIndex(index), Identity: keys.Identity, Directory: t.TempDir(),
			ListenAddress: addresses[index], PeerAddresses: addresses, BlockInterval: testBlockInterval, Application: application,
			Logger: slog.New(slog.NewTextHandler(t.Output(), nil)).With("validator", index),
		}}
		t.Cleanup(func() { stopValidators(validator) })
		validators = append(validators, validator)
	}
	return validators
}

func startValidators(validators ...*testValidator) {
	for _, v := range validators {
		engine, err := New(v.config)
		require.NoError(v.t, err)
		ctx, cancel := context.WithCancel(v.t.Context())
		result := make(chan error, 1)
		v.cancel, v.result = cancel, result
		go func() { result <- engine.Run(ctx) }()
	}
}

func stopValidators(validators ...*testValidator) {
	running := slices.DeleteFunc(slices.Clone(validators), func(v *testValidator) bool { return v.result == nil })
	for _, v := range running {
		v.cancel()
	}
	for _, v := range running {
		require.NoError(v.t, v.waitForResult())
	}
}

func (v *testValidator) waitForResult() error {
	result := v.result
	v.result = nil
	select {
	case err := <-result:
		return err
	case <-time.After(testTimeout):
		v.t.Fatalf("Run of validator %d did not return", v.config.Self)
		return nil
	}
}

func (v *testValidator) getHeight() int { return len(v.delivered.Load()) }

// waitForHeight returns the first height payloads.
func (v *testValidator) waitForHeight(height int) [][]byte {
	v.t.Helper()
	timeout := time.After(testTimeout)
	for {
		payloads, changed := v.delivered.Watch()
		if len(payloads) >= height {
			return payloads[:height]
		}
		select {
		case <-changed:
		case err := <-v.result:
			v.result = nil
			v.t.Fatalf("Run of validator %d returned %v", v.config.Self, err)
		case <-timeout:
			v.t.Fatalf("validator %d is at height %d, expected %d", v.config.Self, len(payloads), height)
		}
	}
}

// requireProgress waits until validators have all delivered the same payloads, up to blockCount
// above the highest height that any has now.
func requireProgress(t *testing.T, blockCount int, validators ...*testValidator) [][]byte {
	t.Helper()
	height := 0
	for _, v := range validators {
		height = max(height, v.getHeight()+blockCount)
	}
	expected := validators[0].waitForHeight(height)
	for _, v := range validators[1:] {
		require.Equal(t, expected, v.waitForHeight(height))
	}
	return expected
}

func listLabels(payloads [][]byte) []string {
	var labels []string
	for _, payload := range payloads {
		labels = append(labels, string(payload[sha256.Size:]))
	}
	return labels
}
