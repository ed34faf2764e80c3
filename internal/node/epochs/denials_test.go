package epochs

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

func setNotCurrent(config *Config) {
	config.GetProgress = func() (protocol.Height, bool) { return 0, false }
}

func setRestored(config *Config) {
	setNotCurrent(config)
	config.Restore = &Restore{Time: math.MaxUint64}
}

func listPreviousEnds(fixtures ...*protocoltest.Fixture) (ends []*protocol.EpochEnd) {
	for _, fixture := range fixtures {
		ends = append(ends, fixture.Network.PreviousEnd)
	}
	return ends
}

// startPublicServices runs the meshes of the first count validators of genesis. They have ends, and offer them to nobody.
func startPublicServices(t *testing.T, genesis *protocoltest.Fixture, ends []*protocol.EpochEnd, count int, addresses []string, edits ...func(*Config)) {
	for index := range count {
		startPublicService(t, newService(t, genesis.Network, ends, genesis.Keys[index], index, addresses, edits...))
	}
}

// startPublicService runs the mesh of a validator, and returns once that answers.
func startPublicService(t *testing.T, s *Service) {
	startMesh(t, s)
	waitUntil(t, func() bool {
		return s.requestHistoryClaim(t.Context(), s.config.Addresses[s.config.Self], s.config.Network.Validators[s.config.Self].IdentityKey) != nil
	})
}

func TestNodeWithAnEmptyLogAdoptsNoEndThatAQuorumDenies(t *testing.T) {
	first := protocoltest.NewFixture(t, 4)
	second, sibling := first.EndEpoch(t, 5, first.Keys), first.EndEpoch(t, 7, first.Keys)
	third, replaced := second.EndEpoch(t, 9, first.Keys), second.EndEpoch(t, 9, protocoltest.DeriveKeys(10, 4))
	keepConfig := func(*Config) {}
	for name, test := range map[string]struct {
		validatorCount         int
		editValidator          func(*Config)
		validatorEnds, offered []*protocol.EpochEnd
		expectedEpoch          quorum.Epoch
	}{
		"the validators run the epoch":           {3, keepConfig, nil, listPreviousEnds(second), 0},
		"they are restored and have no block":    {3, setRestored, nil, listPreviousEnds(second), 0},
		"they have applied another change":       {3, keepConfig, listPreviousEnds(sibling), listPreviousEnds(second, third), 0},
		"only the last end is discarded":         {3, keepConfig, listPreviousEnds(second), listPreviousEnds(second, third), 1},
		"they have the ends":                     {3, keepConfig, listPreviousEnds(second, third), listPreviousEnds(second, third), 2},
		"they have lost their disks":             {3, setNotCurrent, nil, listPreviousEnds(second), 1},
		"a liar and a slow validator deny":       {2, keepConfig, nil, listPreviousEnds(second), 1},
		"keys that the last end retires deny it": {3, keepConfig, nil, listPreviousEnds(second, replaced), 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			addresses := reserveAddresses(t, 4)
			startPublicServices(t, first, test.validatorEnds, test.validatorCount, addresses, test.editValidator)
			empty := newService(t, first.Network, nil, first.Keys[3], 3, addresses, setNotCurrent, func(config *Config) {
				config.Locator = Locator{Genesis: Roster{Addresses: addresses}, OverridesChanges: true}
			})
			for range 2 {
				_, err := empty.servePublic(protocol.MustEncodeRLP(&publicRequest{Ends: test.offered}))
				if int(test.expectedEpoch) < len(test.offered) {
					require.ErrorIs(t, err, errDiscardedEnd)
				}
				require.Equal(t, test.expectedEpoch, getLatestEpoch(empty))
			}
			if len(test.validatorEnds) > 0 {
				require.NoError(t, empty.appendEnds(test.validatorEnds...))
			}
		})
	}
}

func TestFollowerIgnoresAConflictingEndThatAQuorumDenies(t *testing.T) {
	first := protocoltest.NewFixture(t, 4)
	for name, test := range map[string]struct {
		next           *protocoltest.Fixture
		validatorCount int
		isIgnored      bool
	}{
		"a quorum denies it":         {first.EndEpoch(t, 5, first.Keys), 3, true},
		"two validators deny it":     {first.EndEpoch(t, 5, first.Keys), 2, false},
		"it replaces the validators": {first.EndEpoch(t, 5, protocoltest.DeriveKeys(10, 4)), 3, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			addresses, warnings := reserveAddresses(t, 5), make(warningWriter, 1)
			startPublicServices(t, first, nil, test.validatorCount, addresses)
			follower := newService(t, first.Network, nil, protocoltest.DeriveKeys(20, 1)[0], 4, addresses, func(config *Config) {
				config.Logger = warnings.newLogger()
				config.Finalized.Store((&protocol.Payload{PayloadHeader: protocol.PayloadHeader{Height: 5}}).Seal())
			})
			result := startService(t, follower)
			require.ErrorIs(t, follower.appendEnds(test.next.Network.PreviousEnd), errConflictingEnd)
			select {
			case err := <-result:
				require.ErrorIs(t, err, errkind.ErrIrreplaceable)
				require.False(t, test.isIgnored, err)
			case warning := <-warnings:
				require.Contains(t, warning, "ignoring a change")
				require.True(t, test.isIgnored)
			}
		})
	}
}

func TestHistoryClaimNeedsTheKeyOfItsValidator(t *testing.T) {
	t.Parallel()
	fixture, addresses := protocoltest.NewFixture(t, 2), reserveAddresses(t, 2)
	startPublicServices(t, fixture, nil, 1, addresses)
	s := newService(t, fixture.Network, nil, fixture.Keys[1], 1, addresses)
	require.Nil(t, s.requestHistoryClaim(t.Context(), addresses[0], fixture.Network.Validators[1].IdentityKey))
}
