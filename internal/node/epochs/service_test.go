package epochs

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/node/duty"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/durablefs"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

var discardLogger = slog.New(slog.DiscardHandler)

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, 2*time.Millisecond)
}

func reserveAddresses(t testing.TB, count int) []string {
	addresses, err := process.ReserveAddresses(count)
	require.NoError(t, err)
	return addresses
}

func newStore(filesystem vfs.FS) Store {
	return Store{FS: filesystem, Directory: "/data/epochs", CopyDirectory: "/key.epochs", Logger: discardLogger}
}

// newService returns the service of a node that listens at addresses[self], and has verified ends from genesis.
func newService(t testing.TB, genesis *protocol.Network, ends []*protocol.EpochEnd, keys protocol.ValidatorKeys, self int, addresses []string, edits ...func(*Config)) *Service {
	epochs := genesis.CopyGenesisEpoch().Epochs
	for _, end := range ends {
		require.NoError(t, epochs.Append(end, nil))
	}
	network := epochs.Latest().Load()
	config := Config{
		Network: network, Self: quorum.ValidatorIndex(self), Addresses: addresses[:len(network.Validators)], Store: newStore(vfs.NewMem()), Logger: discardLogger,
		Finalized: new(watch.Value[*protocol.SealedPayload]), QuorumCertified: new(watch.Value[protocol.CertifiedCheckpoint]),
		GetProgress:   func() (protocol.Height, bool) { return protocol.Height(self), true },
		ReportHistory: func() pinapi.HistoryReport { return pinapi.HistoryReport{Missing: fmt.Sprint("branches:", self)} },
		IsQuorumAhead: func() bool { return false },
		// A node that lacks the requested key signs with its own.
		FindIdentity: func([]byte) ed25519.PrivateKey { return keys.Identity },
	}
	config.Finalized.Store(network.GetParentPayload())
	var err error
	config.Mesh, err = p2p.New(p2p.Config{
		Network: network, Self: config.Self, Identity: keys.Identity, ListenAddress: addresses[self], PeerAddresses: config.Addresses, Logger: discardLogger,
	})
	require.NoError(t, err)
	for _, edit := range edits {
		edit(&config)
	}
	return New(config, nil)
}

// startMesh runs the mesh of s until the test ends.
func startMesh(t *testing.T, s *Service) {
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { assert.NoError(t, s.config.Mesh.Run(t.Context())) })
}

// startService runs s and its mesh until the test ends, and returns the channel for the result of Run.
func startService(t *testing.T, s *Service) <-chan error {
	startMesh(t, s)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	result := make(chan error, 1)
	running.Go(func() { result <- s.Run(t.Context()) })
	return result
}

// startValidators applies prepare to each service before it starts.
func startValidators(t *testing.T, fixture *protocoltest.Fixture, addresses []string, prepare func(*Service)) (services []*Service) {
	for index, keys := range fixture.Keys {
		services = append(services, newService(t, fixture.Network, nil, keys, index, addresses))
		prepare(services[index])
		startService(t, services[index])
	}
	for _, s := range services {
		waitUntil(t, func() bool { return len(s.config.Mesh.ListConnectedPeers()) == len(services)-1 })
	}
	return services
}

func getLatestEpoch(s *Service) quorum.Epoch { return s.config.Network.Epochs.Latest().Load().Epoch() }

type idleSource struct{ duty.Source }

func (idleSource) GetBacklog() duty.Backlog { return duty.Backlog{} }

func TestOmittedChangeIsReportedToTheLeaderAndThenHeldAgainstIt(t *testing.T) {
	t.Parallel()
	fixture := protocoltest.NewFixture(t, 4)
	services, signed := startValidators(t, fixture, reserveAddresses(t, 4), func(*Service) {}), fixture.SignChange(fixture.Keys)
	voter, leader := services[0], services[1]
	require.NoError(t, voter.receiveChange(protocol.MustEncodeRLP(signed))) // Its sender hides it from the leader.
	tracker := duty.NewTracker(duty.Config{
		GetNetworkHeight: func() protocol.Height { return 0 },
		Pins:             idleSource{}, Anchors: idleSource{}, Changes: voter, GetTransactionWait: func() time.Duration { return 0 },
		NextLeaders: func(int) []quorum.ValidatorIndex { return []quorum.ValidatorIndex{1} },
	})
	finalizePayload := func(payload *protocol.Payload) consensus.Duty {
		tracker.ObserveProposal(payload)
		voter.config.Finalized.Store(payload.Seal())
		return tracker.FindOldestDuty(time.Duration(payload.Height) * 100 * time.Millisecond)
	}
	var oldest consensus.Duty
	for range 10 {
		oldest = finalizePayload(voter.config.Finalized.Load().NewChild(0))
	}
	require.Equal(t, consensus.CauseChange, oldest.Cause)
	require.Greater(t, oldest.Wait, leadership.InclusionDeadline)
	waitUntil(t, func() bool { return leader.GetPendingChange() != nil })
	require.Zero(t, finalizePayload(voter.config.Finalized.Load().NewLastChild(0, signed)).Wait)

	require.NoError(t, leader.SubmitChange(signed))
	waitUntil(t, func() bool { return services[3].GetPendingChange() != nil })
	require.ErrorIs(t, services[3].SubmitChange(fixture.SignChange(fixture.Keys[:3])), errkind.ErrInvalid, "a second change for the epoch")
}

func TestAnnouncedValidatorFollowsAndLearnsTheEnd(t *testing.T) {
	t.Parallel()
	fixture, keys, addresses := protocoltest.NewFixture(t, 4), protocoltest.DeriveKeys(0, 6), reserveAddresses(t, 6)
	services, joiner := startValidators(t, fixture, addresses, func(*Service) {}), newService(t, fixture.Network, nil, keys[4], 4, addresses)
	result := startService(t, joiner)
	change := &fixture.SignChange(keys).NetworkChange
	for index, address := range []string{addresses[1], addresses[0], addresses[2], addresses[3], addresses[4], addresses[5]} {
		change.Validators[index].Address = address
	}
	for _, s := range services[:3] {
		require.NoError(t, s.AnnounceChange(change))
	}
	waitUntil(t, func() bool {
		return joiner.getStatus().CanSkipRecovery && len(joiner.config.Mesh.ListConnectedPeers()) >= 3
	})
	require.Equal(t, []quorum.ValidatorIndex{0, 1, 2}, joiner.config.Mesh.ListConnectedPeers())
	require.False(t, joiner.HasCompleteLog(), "epoch 0 started before this process")

	statuses, err := services[2].ProbeValidators(t.Context(), change)
	require.NoError(t, err)
	for index, expected := range []error{errkind.ErrInvalid, errkind.ErrInvalid, nil, nil, nil, errkind.ErrUnavailable} {
		require.ErrorIs(t, statuses[index].Err, expected, "validator %d", index)
	}
	require.EqualValues(t, 4, statuses[4].Height)
	require.Equal(t, "branches:4", statuses[4].History.Missing)

	next := fixture.EndEpoch(t, 5, keys).Network
	joiner.config.Finalized.Store(next.GetParentPayload())
	require.NoError(t, services[0].appendEnds(next.PreviousEnd))
	require.NoError(t, <-result)
	waitUntil(t, func() bool { return getLatestEpoch(services[3]) == 1 })
}

func TestProbedJoinerSkipsRecoveryWithoutAConnectionToAQuorum(t *testing.T) {
	t.Parallel()
	fixture, keys, addresses := protocoltest.NewFixture(t, 4), protocoltest.DeriveKeys(0, 5), reserveAddresses(t, 5)
	services, joiner := startValidators(t, fixture, addresses, func(*Service) {}), newService(t, fixture.Network, nil, keys[4], 4, addresses)
	startService(t, joiner)
	validator := protocol.NamedValidator{Address: addresses[4], Validator: keys[4].Validator()}
	waitUntil(t, func() bool { return services[0].probeValidator(t.Context(), validator).CanSkipRecovery })
	require.Empty(t, joiner.config.Mesh.ListConnectedPeers(), "no validator has admitted it")

	require.True(t, joiner.requestOpenClaim(t.Context(), 1))
	services[1].config.Finalized.Store(fixture.EndEpoch(t, 5, keys).Network.GetParentPayload())
	require.False(t, joiner.requestOpenClaim(t.Context(), 1), "it has finalized the last payload")
	require.Nil(t, services[0].signOpenClaim(*newChallenge(fixture.Network.Validators[2].IdentityKey)), "the key of another validator")
	require.Nil(t, joiner.signOpenClaim(*newChallenge(validator.IdentityKey)), "a follower")
}

func TestRecoveryIsNotSkippedIfTheNextEpochMayHaveStarted(t *testing.T) {
	t.Parallel()
	fixture := protocoltest.NewFixture(t, 4)
	last := fixture.EndEpoch(t, 5, fixture.Keys).Network.GetParentPayload()
	services := startValidators(t, fixture, reserveAddresses(t, 4), func(s *Service) {
		if s.config.Self >= 2 {
			s.config.Finalized.Store(last)
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), 2*openPollInterval)
	defer cancel()
	services[0].confirmEpochIsOpen(ctx)
	require.False(t, services[0].getStatus().CanSkipRecovery)
}

func TestNodeWhoseValidatorsAreGoneFindsTheLatestEpoch(t *testing.T) {
	first := protocoltest.NewFixture(t, 4)
	second := first.EndEpoch(t, 5, first.Keys[1:])
	third := second.EndEpoch(t, 9, protocoltest.DeriveKeys(3, 2))
	ends := []*protocol.EpochEnd{second.Network.PreviousEnd, third.Network.PreviousEnd}
	for _, name := range []string{"from a seed", "from a validator that dials it", "with a contradicting log"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			oldAddresses, newAddresses := reserveAddresses(t, 4), reserveAddresses(t, 2)
			returning := newService(t, first.Network, nil, first.Keys[3], 3, oldAddresses)
			if name == "from a seed" {
				returning.config.SeedAddresses = newAddresses[1:]
			} else {
				newAddresses[0] = oldAddresses[3]
			}
			startService(t, newService(t, first.Network, ends, third.Keys[1], 1, newAddresses))
			if name == "with a contradicting log" {
				returning.config.Finalized.Store((&protocol.Payload{PayloadHeader: protocol.PayloadHeader{Height: 5}}).Seal())
				require.ErrorIs(t, <-startService(t, returning), errkind.ErrIrreplaceable)
				require.Zero(t, getLatestEpoch(returning))
				return
			}
			require.NoError(t, <-startService(t, returning))
			waitUntil(t, func() bool { return getLatestEpoch(returning) == 2 })
		})
	}
}

func TestEndsSurviveAPowerLossAndTheLossOfTheDataDirectory(t *testing.T) {
	first, filesystem := protocoltest.NewFixture(t, 4), vfs.NewCrashableMem()
	require.NoError(t, newStore(filesystem).WriteEnd(first.EndEpoch(t, 5, first.Keys).Network))
	store := newStore(filesystem.CrashClone(vfs.CrashCloneCfg{}))
	for _, directory := range []string{store.Directory, store.CopyDirectory} {
		require.NoError(t, store.FS.RemoveAll(directory))
		network := first.Network.CopyGenesisEpoch()
		require.NoError(t, store.RestoreEnds(network))
		require.Len(t, network.Epochs.List(), 2)
	}

	require.NoError(t, durablefs.ReplaceFile(store.FS, getEndPath(store.FS, store.Directory, 0), "/temporary", []byte("damaged")))
	require.NoError(t, store.RestoreEnds(first.Network.CopyGenesisEpoch()))
	storedCount, err := loadEnds(store.FS, store.Directory, first.Network.CopyGenesisEpoch())
	require.NoError(t, err)
	require.EqualValues(t, 1, storedCount)

	forged := first.EndEpoch(t, 5, first.Keys).Network
	forged.PreviousEnd.Certificate.Signers[0] = 0x0e
	require.NoError(t, store.WriteEnd(forged))
	require.ErrorIs(t, store.RestoreEnds(first.Network), errkind.ErrIrreplaceable)
	require.ErrorIs(t, CheckLog(first.Network, forged.GetParentPayload().NewChild(0).Seal()), errkind.ErrIrreplaceable, "a log without its ends")
}

func TestRemovedKeysMayFollowButReplacedOnesMayNot(t *testing.T) {
	first := protocoltest.NewFixture(t, 3)
	second := first.EndEpoch(t, 5, slices.Concat(first.Keys[:1], protocoltest.DeriveKeys(9, 1)))
	require.NoError(t, first.Network.Epochs.Append(second.Network.PreviousEnd, nil))
	locator := Locator{Genesis: Roster{Names: []string{"validator-0", "validator-1", "validator-2"}, Addresses: []string{"a:1", "b:1", "c:1"}}}
	require.Equal(t, []hexutil.Bytes{first.Network.Validators[2].IdentityKey}, locator.ListRetiredKeys(second.Network))
	require.Equal(t, []string{"validator-0.invalid:1", "validator-1.invalid:1"}, locator.GetRoster(second.Network).Addresses)
	locator.OverridesChanges = true
	require.Equal(t, []string{"a:1", "validator-1.invalid:1"}, locator.GetRoster(second.Network).Addresses)
}

func TestProbeDialsTheAddressThatTheMeshWouldUse(t *testing.T) {
	t.Parallel()
	fixture, addresses := protocoltest.NewFixture(t, 1), reserveAddresses(t, 2)
	s := startValidators(t, fixture, addresses, func(s *Service) {
		s.config.Locator = Locator{Genesis: Roster{Addresses: addresses[1:]}, OverridesChanges: true}
	})[0]
	change := &fixture.SignChange(fixture.Keys).NetworkChange
	change.Validators[0].Address = addresses[0]
	statuses, err := s.ProbeValidators(t.Context(), change)
	require.NoError(t, err)
	require.ErrorContains(t, statuses[0].Err, "validators.peer_addresses makes this node dial "+addresses[1])
}

func FuzzMessages(f *testing.F) {
	fixture, addresses := protocoltest.NewFixture(f, 1), reserveAddresses(f, 1)
	next := fixture.EndEpoch(f, 5, fixture.Keys).Network
	f.Add(protocol.MustEncodeRLP(&publicRequest{Epoch: 1<<32 - 1, Ends: []*protocol.EpochEnd{next.PreviousEnd}, Challenge: &challenge{}}))
	f.Add(protocol.MustEncodeRLP(&publicRequest{OpenChallenge: newChallenge(fixture.Network.Validators[0].IdentityKey)}))
	f.Add(protocol.MustEncodeRLP(&publicRequest{HistoryChallenge: newChallenge(fixture.Network.Validators[0].IdentityKey)}))
	f.Add(protocol.MustEncodeRLP(&endReply{End: next.PreviousEnd}))
	f.Add(protocol.MustEncodeRLP(next.GetParentPayload().Change))
	f.Fuzz(func(t *testing.T, message []byte) {
		s := newService(t, fixture.Network, nil, fixture.Keys[0], 0, addresses)
		_, _ = s.servePublic(message)
		_ = s.receiveEnd(message)
		if s.receiveChange(message) == nil {
			require.Equal(t, next.ParentCheckpoint.ChangeHash, s.GetPendingChange().Hash())
		}
		if end := s.findEnd(); end != nil {
			require.Equal(t, next.PreviousEnd, end)
		}
	})
}
