package cometbft

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

var errInjected = errors.New("injected failure")

func TestValidatorsAgreeAcrossRestartsOfAll(t *testing.T) {
	t.Parallel()
	for count := 1; count <= 4; count++ {
		t.Run(fmt.Sprintf("%d validators", count), func(t *testing.T) {
			t.Parallel()
			validators := newValidators(t, count)
			for range 3 {
				startValidators(validators...)
				requireProgress(t, 4, validators...)
				stopValidators(validators...)
			}
		})
	}
}

func TestRejectedPayloadIsNeverDelivered(t *testing.T) {
	t.Parallel()
	validators := newValidators(t, 4)
	validators[2].label = invalidLabel
	startValidators(validators...)
	for validators[0].rejectedCount.Load() == 0 {
		requireProgress(t, 1, validators...)
	}
	require.NotContains(t, listLabels(requireProgress(t, 4, validators...)), invalidLabel)
}

func TestStoppedValidatorCatchesUpAndVotes(t *testing.T) {
	t.Parallel()
	for name, loseData := range map[string]func(*testValidator){
		"intact disk":       func(*testValidator) {},
		"application ahead": func(v *testValidator) { require.NoError(v.t, os.RemoveAll(v.config.Directory)) },
		"empty disk": func(v *testValidator) {
			require.NoError(v.t, os.RemoveAll(v.config.Directory))
			v.delivered.Store(nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			validators := newValidators(t, 4)
			startValidators(validators...)
			requireProgress(t, 4, validators...)
			stopValidators(validators[3])
			loseData(validators[3])
			requireProgress(t, 5, validators[:3]...)

			startValidators(validators[3])
			stopValidators(validators[0])
			requireProgress(t, 3, validators[1:]...)
		})
	}
}

func TestHandshakeRedeliversWhatTheApplicationLost(t *testing.T) {
	t.Parallel()
	validator := newValidators(t, 1)[0]
	startValidators(validator)
	expected := validator.waitForHeight(6)
	for _, keptCount := range []int{3, 0} {
		stopValidators(validator)
		validator.delivered.Store(expected[:keptCount])
		startValidators(validator)
		require.Equal(t, expected, validator.waitForHeight(len(expected)))
	}
}

func failMethod(failing string, err error) func(context.Context, string) error {
	return func(_ context.Context, method string) error {
		if method == failing {
			return err
		}
		return nil
	}
}

func TestApplicationFailureEndsRun(t *testing.T) {
	t.Parallel()
	validator := newValidators(t, 1)[0]
	for _, method := range []string{"build", "verify", "deliver"} {
		validator.beforeCall = failMethod(method, errInjected)
		// The second run fails during replay.
		for range 2 {
			startValidators(validator)
			require.ErrorIs(t, validator.waitForResult(), errInjected, method)
		}
		validator.beforeCall = nil
		startValidators(validator)
		requireProgress(t, 2, validator)
		stopValidators(validator)
	}
}

func TestDeliveryFailureDuringBlockSyncEndsRun(t *testing.T) {
	t.Parallel()
	validators := newValidators(t, 4)
	startValidators(validators[:3]...)
	requireProgress(t, 5, validators[:3]...)
	validators[3].beforeCall = failMethod("deliver", errInjected)
	startValidators(validators[3])
	require.ErrorIs(t, validators[3].waitForResult(), errInjected)
}

func TestPanicInStateMachineEndsRun(t *testing.T) {
	t.Parallel()
	validator := newValidators(t, 1)[0]
	validator.label = strings.Repeat("x", 2*validator.config.Network.MaxPayloadBytes())
	startValidators(validator)
	require.ErrorContains(t, validator.waitForResult(), "CometBFT halted")
}

func TestPanicInApplicationEndsRun(t *testing.T) {
	t.Parallel()
	validator := newValidators(t, 1)[0]
	validator.beforeCall = func(context.Context, string) error { panic(errInjected) }
	// The second run panics while it replays the write-ahead log.
	for range 2 {
		startValidators(validator)
		require.ErrorContains(t, validator.waitForResult(), errInjected.Error())
	}
}

func TestUnavailableDataCostsOnlyARound(t *testing.T) {
	t.Parallel()
	validator := newValidators(t, 1)[0]
	hasFailed := map[string]bool{"deliver": true}
	validator.beforeCall = func(_ context.Context, method string) error {
		if hasFailed[method] {
			return nil
		}
		hasFailed[method] = true
		return errkind.ErrUnavailable
	}
	startValidators(validator)
	requireProgress(t, 2, validator)
}

func TestShutdownWaitsForCallInFlight(t *testing.T) {
	t.Parallel()
	validator := newValidators(t, 1)[0]
	for _, blocking := range []string{"build", "verify", "deliver"} {
		entered := make(chan struct{})
		var hasReturned atomic.Bool
		validator.beforeCall = func(ctx context.Context, method string) error {
			if method != blocking {
				return nil
			}
			close(entered)
			<-ctx.Done()
			time.Sleep(testBlockInterval)
			hasReturned.Store(true)
			return ctx.Err()
		}
		startValidators(validator)
		<-entered
		stopValidators(validator)
		require.True(t, hasReturned.Load(), blocking)
	}
	validator.beforeCall = nil
	startValidators(validator)
	requireProgress(t, 2, validator)
}

func TestBlocksAreNotFasterThanTheInterval(t *testing.T) {
	t.Parallel()
	validator := newValidators(t, 1)[0]
	// It exceeds the propose timeout, which must not start until the interval has passed.
	validator.config.BlockInterval = 800 * time.Millisecond
	startedAt := time.Now()
	startValidators(validator)
	validator.waitForHeight(4)
	require.GreaterOrEqual(t, time.Since(startedAt), 2*validator.config.BlockInterval)
}

func TestLargestPayloadIsOrdered(t *testing.T) {
	t.Parallel()
	validators := newValidators(t, 2, func(genesis *protocol.Genesis) { genesis.Limits.TransactionBytes = 128 << 10 })
	for _, validator := range validators {
		validator.label = strings.Repeat("x", validator.config.Network.MaxPayloadBytes()-sha256.Size)
	}
	startValidators(validators...)
	requireProgress(t, 2, validators...)
}

func TestGenesisTimeInTheFutureDoesNotStopBlocks(t *testing.T) {
	t.Parallel()
	validators := newValidators(t, 2, func(genesis *protocol.Genesis) {
		genesis.Timestamp = protocol.Timestamp(time.Now().Add(time.Hour).UnixMilli())
	})
	startValidators(validators...)
	requireProgress(t, 4, validators...)
}

func TestValidatorWithoutReachableNeighborsDialsOthers(t *testing.T) {
	validators := newValidators(t, 2*ringCount+2)
	isolated := validators[0]
	isolated.config.PeerAddresses = slices.Clone(isolated.config.PeerAddresses)
	stopped := validators[len(validators)-1]
	for _, neighbor := range listNeighbors(isolated.config.Network.GenesisHash, len(validators), 0) {
		isolated.config.PeerAddresses[neighbor] = stopped.config.ListenAddress
	}
	startValidators(validators[:len(validators)-1]...)
	requireProgress(t, 2, isolated)
}

func TestRunRefusesUnusableEnvironment(t *testing.T) {
	t.Parallel()
	for expectedText, damage := range map[string]func(*testing.T, *testValidator){
		"belongs to network": func(t *testing.T, v *testValidator) {
			v.config.Network = newValidators(t, 1, func(genesis *protocol.Genesis) { genesis.ChainID++ })[0].config.Network
		},
		"no peer to sync from": func(t *testing.T, v *testValidator) { require.NoError(t, os.RemoveAll(v.config.Directory)) },
		errkind.ErrCorrupt.Error(): func(t *testing.T, v *testValidator) {
			require.NoError(t, os.WriteFile(filepath.Join(v.config.Directory, lastSignatureFileName), []byte("{"), 0o600))
		},
		"write-ahead log": func(t *testing.T, v *testValidator) {
			path := newConsensusConfig(v.config.Directory).WalFile()
			require.NoError(t, errors.Join(os.Remove(path), os.Mkdir(path, 0o700)))
		},
		"address already in use": func(t *testing.T, v *testValidator) {
			listener, err := net.Listen("tcp", v.config.ListenAddress)
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, listener.Close()) })
		},
	} {
		t.Run(expectedText, func(t *testing.T) {
			validator := newValidators(t, 1)[0]
			startValidators(validator)
			requireProgress(t, 1, validator)
			stopValidators(validator)
			damage(t, validator)
			startValidators(validator)
			require.ErrorContains(t, validator.waitForResult(), expectedText)
		})
	}
}
