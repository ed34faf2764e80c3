package epochs

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// newRestoredService returns a validator that does not answer yet, and has finalized another payload at height 5.
func newRestoredService(t *testing.T, fixture *protocoltest.Fixture, index int, addresses []string) *Service {
	return newService(t, fixture.Network, nil, fixture.Keys[index], index, addresses, func(config *Config) {
		config.Restore, config.GetProgress = new(Restore), func() (protocol.Height, bool) { return 5, false }
		config.Finalized.Store((&protocol.Payload{PayloadHeader: protocol.PayloadHeader{Height: 5}}).Seal())
	})
}

// Three of four validators are restored. The ends arrive before the first has a peer.
func TestRestoredValidatorIgnoresAConflictingEndOnlyIfItsLastEpochCannotRun(t *testing.T) {
	first, otherKeys := protocoltest.NewFixture(t, 4), protocoltest.DeriveKeys(10, 3)
	sameSet, grownSet := first.EndEpoch(t, 5, first.Keys), first.EndEpoch(t, 5, append(otherKeys[:3:3], first.Keys...))
	for name, test := range map[string]struct {
		epochs    []*protocoltest.Fixture
		isIgnored bool
	}{
		"same validators":          {[]*protocoltest.Fixture{sameSet}, true},
		"three added":              {[]*protocoltest.Fixture{grownSet}, true},
		"one of four is restored":  {[]*protocoltest.Fixture{first.EndEpoch(t, 5, append(otherKeys[:3:3], first.Keys[0]))}, false},
		"replaced by a second end": {[]*protocoltest.Fixture{sameSet, sameSet.EndEpoch(t, 9, otherKeys)}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			addresses := reserveAddresses(t, 4)
			restored := newRestoredService(t, first, 0, addresses)
			warnings := make(warningWriter, 1)
			restored.config.Logger = warnings.newLogger()
			result := startService(t, restored)
			var ends []*protocol.EpochEnd
			for _, epoch := range test.epochs {
				ends = append(ends, epoch.Network.PreviousEnd)
				require.ErrorIs(t, restored.appendEnds(ends...), errConflictingEnd)
			}
			for index := 1; index < 3; index++ {
				startService(t, newRestoredService(t, first, index, addresses))
			}
			select {
			case err := <-result:
				require.ErrorIs(t, err, errkind.ErrIrreplaceable)
				require.False(t, test.isIgnored, err)
			case warning := <-warnings:
				require.Contains(t, warning, "ignoring a change")
				require.True(t, test.isIgnored)
			}
			require.Zero(t, getLatestEpoch(restored))
		})
	}
}

func TestEndBeforeTheFirstBlockAfterARestoreNeedsARestoredSource(t *testing.T) {
	first := protocoltest.NewFixture(t, 4)
	sameSet, otherSet := first.EndEpoch(t, 5, first.Keys), first.EndEpoch(t, 5, protocoltest.DeriveKeys(10, 4))
	for name, test := range map[string]struct {
		next        *protocoltest.Fixture
		source      int
		isPushed    bool
		restoreTime protocol.Timestamp
		isAdopted   bool
	}{
		"offered by any node":           {sameSet, 1, true, math.MaxUint64, false},
		"held by the absent validator":  {sameSet, 3, false, math.MaxUint64, false},
		"in a newer backup":             {sameSet, 1, false, math.MaxUint64, true},
		"of validators that still run":  {otherSet, 1, true, math.MaxUint64, true},
		"after a block since a restore": {sameSet, 1, true, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			addresses, ends := reserveAddresses(t, 4), []*protocol.EpochEnd{test.next.Network.PreviousEnd}
			restored := newService(t, first.Network, nil, first.Keys[0], 0, addresses, func(config *Config) {
				config.Restore = &Restore{Time: test.restoreTime, AbsentPeers: []quorum.ValidatorIndex{3}}
			})
			var err error
			if test.isPushed {
				_, err = restored.servePublic(protocol.MustEncodeRLP(&publicRequest{Ends: ends}))
			} else {
				startService(t, newService(t, first.Network, ends, test.next.Keys[test.source], test.source, addresses))
				waitUntil(t, func() bool {
					err = restored.exchangeEnds(t.Context(), addresses[test.source])
					return err == nil || errors.Is(err, errDiscardedEnd)
				})
			}
			require.Equal(t, test.isAdopted, err == nil, err)
			require.Equal(t, test.isAdopted, getLatestEpoch(restored) == 1)
		})
	}
}

// No validator has a record of a restore, as after a replaced disk. The first one starts alone.
func TestStartingValidatorWithAConflictWaitsUnlessTheOfferedEpochRuns(t *testing.T) {
	for _, isOfferedEpochRunning := range []bool{false, true} {
		t.Run(fmt.Sprint(isOfferedEpochRunning), func(t *testing.T) {
			t.Parallel()
			first, addresses, warnings := protocoltest.NewFixture(t, 4), reserveAddresses(t, 4), make(warningWriter, 2)
			ends := listPreviousEnds(first.EndEpoch(t, 5, first.Keys, setAddresses(addresses)))
			startValidator := func(index int, logger *slog.Logger) (*Service, <-chan error) {
				s := newRestoredService(t, first, index, addresses)
				s.config.Restore, s.config.Logger = nil, logger
				return s, startService(t, s)
			}
			if isOfferedEpochRunning {
				startPublicService(t, newService(t, first.Network, ends, first.Keys[3], 3, addresses))
			}
			s, result := startValidator(0, warnings.newLogger())
			require.ErrorIs(t, s.appendEnds(ends...), errConflictingEnd)
			if isOfferedEpochRunning {
				require.ErrorIs(t, <-result, errkind.ErrIrreplaceable)
				return
			}
			select {
			case err := <-result:
				require.Fail(t, "the validator has stopped", err)
			case warning := <-warnings:
				require.Contains(t, warning, "waiting for a quorum")
			}
			startValidator(1, discardLogger)
			startValidator(2, discardLogger)
			require.Contains(t, <-warnings, "ignoring a change")
		})
	}
}

func TestEndOfADiscardedEpochWithTheSameNumberAndKeysIsNoConflict(t *testing.T) {
	first := protocoltest.NewFixture(t, 4)
	discarded := first.EndEpoch(t, 5, first.Keys).EndEpoch(t, 9, protocoltest.DeriveKeys(10, 4))
	last := first.Network.GetParentPayload().NewLastChild(discarded.Network.GetParentPayload().Timestamp+1, first.SignChange(first.Keys))
	s := newService(t, first.Network, []*protocol.EpochEnd{first.SignEnd(last.Seal(), nil)}, first.Keys[0], 0, reserveAddresses(t, 4))
	require.ErrorIs(t, s.appendEnds(discarded.Network.PreviousEnd), errForeignEnd)
	require.Nil(t, s.conflict.Load())
}

// The first end arrives from a newer backup while the offer of both is on its way.
func TestKnownEndDoesNotVouchForTheLaterEndsOfAnOffer(t *testing.T) {
	first, unreachable := protocoltest.NewFixture(t, 4), reserveAddresses(t, 4)
	second := first.EndEpoch(t, 5, first.Keys)
	third := second.EndEpoch(t, 9, first.Keys, setAddresses(unreachable))
	restored := newService(t, first.Network, nil, first.Keys[0], 0, unreachable, setRestored)
	require.NoError(t, restored.appendEnds(second.Network.PreviousEnd))
	_, err := restored.servePublic(protocol.MustEncodeRLP(&publicRequest{Ends: listPreviousEnds(second, third)}))
	require.ErrorIs(t, err, errDiscardedEnd)
}

func setAddresses(addresses []string) func(*protocol.NetworkChange) {
	return func(change *protocol.NetworkChange) {
		for index, address := range addresses {
			change.Validators[index].Address = address
		}
	}
}

// The holder of the end listens at an address that only the change names.
func TestRestoredValidatorAdoptsTheNewerBackupOfAnAddedOrMovedValidator(t *testing.T) {
	const moved, added = 3, 4
	first := protocoltest.NewFixture(t, 4)
	setRestoredEarlier := func(config *Config) {
		setNotCurrent(config)
		config.Restore = new(Restore)
	}
	for name, test := range map[string]struct {
		holder      int
		editHolder  func(*Config)
		absentPeers []quorum.ValidatorIndex
		isAdopted   bool
	}{
		"added and restored":            {added, setRestored, nil, true},
		"moved and restored":            {moved, setRestored, nil, true},
		"current in the later epoch":    {added, func(*Config) {}, nil, true},
		"kept its disk":                 {added, setNotCurrent, nil, false},
		"has blocks after a restore":    {added, setRestoredEarlier, nil, false},
		"has the name of an absent one": {added, setRestored, []quorum.ValidatorIndex{moved}, true},
		"named as absent":               {moved, setRestored, []quorum.ValidatorIndex{moved}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			addresses := reserveAddresses(t, 5)
			next := first.EndEpoch(t, 5, protocoltest.DeriveKeys(0, 5), setAddresses(addresses))
			ends := listPreviousEnds(next)
			startPublicService(t, newService(t, first.Network, ends, next.Keys[test.holder], test.holder, addresses, test.editHolder))
			restored := newService(t, first.Network, nil, first.Keys[0], 0, reserveAddresses(t, 4), setRestored, func(config *Config) {
				config.Restore.AbsentPeers = test.absentPeers
				config.Locator.Genesis.Names = []string{"a", "b", "c", protocol.FormatValidatorName(added)}
			})
			_, err := restored.servePublic(protocol.MustEncodeRLP(&publicRequest{Ends: ends}))
			require.Equal(t, test.isAdopted, err == nil, err)
			require.Equal(t, test.isAdopted, getLatestEpoch(restored) == 1)
		})
	}
}

type warningWriter chan string

func (w warningWriter) Write(line []byte) (int, error) {
	w <- string(line)
	return len(line), nil
}

func (w warningWriter) newLogger() *slog.Logger {
	return slog.New(slog.NewTextHandler(w, &slog.HandlerOptions{Level: slog.LevelWarn}))
}
