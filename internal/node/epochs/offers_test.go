package epochs

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// newRestoredValidator returns the only genesis validator on a disk from before the change that added a second, which runs.
func newRestoredValidator(t *testing.T, isCurrent bool) *Service {
	first, addresses := protocoltest.NewFixture(t, 1), reserveAddresses(t, 2)
	second := first.EndEpoch(t, 5, protocoltest.DeriveKeys(0, 2))
	startService(t, newService(t, first.Network, []*protocol.EpochEnd{second.Network.PreviousEnd}, second.Keys[1], 1, addresses))
	restored := newService(t, first.Network, nil, first.Keys[0], 0, addresses)
	restored.config.Finalized.Store(first.Network.GenesisPayload().NewChild(0).Seal())
	restored.config.GetProgress = func() (protocol.Height, bool) { return 1, isCurrent }
	return restored
}

func TestRestoredQuorumLearnsTheEndBeforeItVotes(t *testing.T) {
	restored := newRestoredValidator(t, false)
	ctx, stopEpoch := context.WithCancel(t.Context())
	result := startService(t, restored)
	go func() {
		if err := <-result; ctx.Err() == nil {
			assert.NoError(t, err)
		}
		stopEpoch()
	}()
	require.ErrorIs(t, restored.WaitForDiscovery(ctx), context.Canceled)
	require.EqualValues(t, 1, getLatestEpoch(restored))
}

func TestCurrentValidatorAcceptsAnOfferedEnd(t *testing.T) {
	t.Parallel()
	restored := newRestoredValidator(t, true)
	startService(t, restored)
	waitUntil(t, func() bool { return getLatestEpoch(restored) == 1 })
}

func TestFalseClaimOfALaterEpochDelaysConsensusForABoundedTime(t *testing.T) {
	t.Parallel()
	fixture := protocoltest.NewFixture(t, 1)
	s := newService(t, fixture.Network, nil, fixture.Keys[0], 0, reserveAddresses(t, 1))
	pollCount := 0
	s.config.GetProgress = func() (protocol.Height, bool) { pollCount++; return 0, false }
	_, err := s.servePublic(protocol.MustEncodeRLP(&publicRequest{Epoch: 1}))
	require.NoError(t, err)
	require.NoError(t, s.WaitForDiscovery(t.Context()))
	require.Greater(t, pollCount, int(endTransferTimeout/endPollInterval))
}

func TestValidatorThatCatchesUpDoesNotClaimAnOpenEpoch(t *testing.T) {
	for _, isCurrent := range []bool{false, true} {
		require.Equal(t, isCurrent, newRestoredValidator(t, isCurrent).isOpenAt(t.Context(), 0))
	}
}

// startSuccessor runs the only validator of epoch 1, whose predecessor had formerAddress.
func startSuccessor(t *testing.T, first *protocoltest.Fixture, formerAddress string) {
	second := first.EndEpoch(t, 5, protocoltest.DeriveKeys(1, 2)[:1])
	locator := Locator{Genesis: Roster{Names: []string{"former"}, Addresses: []string{formerAddress}}}
	startService(t, newService(t, first.Network, []*protocol.EpochEnd{second.Network.PreviousEnd}, second.Keys[0], 0, reserveAddresses(t, 1),
		func(config *Config) { config.FormerAddresses = locator.ListFormerAddresses(config.Network) }))
}

func TestRemovedQuorumIsOfferedTheEnd(t *testing.T) {
	t.Parallel()
	first, addresses := protocoltest.NewFixture(t, 1), reserveAddresses(t, 1)
	startSuccessor(t, first, addresses[0])
	restored := newService(t, first.Network, nil, first.Keys[0], 0, addresses)
	startService(t, restored)
	waitUntil(t, func() bool { return getLatestEpoch(restored) == 1 })
}

// listenForOffers returns the listener at the former address of a running validator.
func listenForOffers(t *testing.T) net.Listener {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	startSuccessor(t, protocoltest.NewFixture(t, 1), listener.Addr().String())
	require.NoError(t, listener.SetDeadline(time.Now().Add(time.Minute)))
	return listener
}

func TestAddressGetsAtMostOneOfferASecondFromAValidator(t *testing.T) {
	t.Parallel()
	const offerCount = 3
	startTime, listener := time.Now(), listenForOffers(t)
	for range offerCount {
		connection, err := listener.Accept()
		require.NoError(t, err)
		require.NoError(t, connection.Close())
	}
	require.GreaterOrEqual(t, time.Since(startTime), (offerCount-1)*time.Second)
}

func TestDiscoverySkipsAnAddressWithAnOpenExchange(t *testing.T) {
	t.Parallel()
	fixture, addresses := protocoltest.NewFixture(t, 1), reserveAddresses(t, 2)
	listener, err := net.Listen("tcp", addresses[1])
	require.NoError(t, err)
	defer listener.Close()
	startService(t, newService(t, fixture.Network, nil, fixture.Keys[0], 0, addresses[:1], func(config *Config) {
		config.SeedAddresses, config.GetProgress = addresses[1:], func() (protocol.Height, bool) { return 0, false }
	}))
	connection, err := listener.Accept()
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, listener.(*net.TCPListener).SetDeadline(time.Now().Add(5*minDiscoveryInterval)))
	_, err = listener.Accept()
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestUnansweredOfferDoesNotDelayTheNextOne(t *testing.T) {
	t.Parallel()
	listener := listenForOffers(t)
	var (
		connections [2]net.Conn
		err         error
	)
	for index := range connections {
		connections[index], err = listener.Accept()
		require.NoError(t, err)
		defer connections[index].Close()
	}
	require.NoError(t, connections[0].SetReadDeadline(time.Now().Add(50*time.Millisecond)))
	_, err = io.ReadAll(connections[0])
	require.ErrorIs(t, err, os.ErrDeadlineExceeded, "the first exchange is still open")
}

func TestFormerAddressesAreThoseOfAPossibleQuorum(t *testing.T) {
	locator := Locator{Genesis: Roster{Addresses: []string{"a:1", "b:1", "c:1", "d:1"}}}
	for keptCount, expected := range map[int][]string{1: {"b:1", "c:1", "d:1"}, 2: {"c:1", "d:1"}, 3: nil} {
		first := protocoltest.NewFixture(t, 4)
		second := first.EndEpoch(t, 5, first.Keys, func(change *protocol.NetworkChange) {
			for index := range keptCount {
				change.Validators[index].Address = locator.Genesis.Addresses[index]
			}
		})
		require.NoError(t, first.Network.Epochs.Append(second.Network.PreviousEnd, nil))
		require.Equal(t, expected, locator.ListFormerAddresses(first.Network.Epochs.Latest().Load()))
	}
}

func TestOfferOnASlowLinkProlongsTheWait(t *testing.T) {
	t.Parallel()
	fixture, addresses := protocoltest.NewFixture(t, 1), reserveAddresses(t, 1)
	s := newService(t, fixture.Network, nil, fixture.Keys[0], 0, addresses)
	startService(t, s)
	require.False(t, s.mayReceiveOffer())
	var socket net.Conn
	waitUntil(t, func() bool {
		socket, _ = net.Dial("tcp", addresses[0])
		return socket != nil
	})
	protocolName := fmt.Sprintf("pinchain/2/%x", fixture.Network.GenesisHash)
	errServerHello := errors.New("the server has answered")
	// The client stops before its second flight, and keeps the socket open without an alert.
	require.ErrorIs(t, tls.Client(&firstWriteConn{Conn: socket}, &tls.Config{
		NextProtos: []string{protocolName}, InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519},
		VerifyConnection: func(tls.ConnectionState) error { return errServerHello },
	}).Handshake(), errServerHello)
	require.True(t, s.mayReceiveOffer())
	require.NoError(t, socket.Close())
	waitUntil(t, func() bool { return !s.mayReceiveOffer() })
}

// firstWriteConn discards all writes after the first.
type firstWriteConn struct {
	net.Conn
	hasWritten bool
}

func (c *firstWriteConn) Write(data []byte) (int, error) {
	if c.hasWritten {
		return len(data), nil
	}
	c.hasWritten = true
	return c.Conn.Write(data)
}

func TestUnconnectedValidatorOffersToASample(t *testing.T) {
	const validatorCount, intervalCount = 150, 100
	offerCount := 0
	for index := range intervalCount * validatorCount {
		if isOfferTarget(index%validatorCount, []quorum.ValidatorIndex{0}, validatorCount/3) {
			offerCount++
		}
	}
	require.InDelta(t, 3*offersPerInterval*intervalCount, offerCount, 2*intervalCount)
}
