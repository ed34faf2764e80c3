package publisher

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

// noTurn is the result of getDelay when the validator need not publish.
const noTurn = -1

// newLastDuty returns the duty of the last of 4 publishers in every interval that is a multiple of 4.
func newLastDuty(t *testing.T) (*duty, Input) {
	d := newDuty(protocoltest.NewFixture(t, 4).Network, 0, DefaultSettings())
	d.self = d.ring[3]
	input := Input{Now: time.Unix(1000, 0), ConnectedPeers: d.ring[:3]}
	input.Checkpoint.Height = 10
	return &d, input
}

// getDelay returns the time until the turn, in units of BackupDelay.
func getDelay(d *duty, input Input) int {
	turn := d.scheduleTurn(input)
	if turn.IsZero() {
		return noTurn
	}
	return int(turn.Sub(input.Now) / d.settings.BackupDelay.Duration)
}

func TestDutyRotatesOncePerInterval(t *testing.T) {
	d, input := newLastDuty(t)
	d.settings.IntervalBlocks = 2
	var delays []int
	for height := range bitcoin.Height(10) {
		d.observeTip(height)
		delays = append(delays, getDelay(d, input))
	}
	require.Equal(t, []int{3, 3, 2, 2, 1, 1, 0, 0, 3, 3}, delays)
}

func TestDisconnectedPredecessorCostsNoDelay(t *testing.T) {
	d, input := newLastDuty(t)
	input.ConnectedPeers = d.ring[2:3]
	require.Equal(t, 1, getDelay(d, input))
}

func TestOnlyCurrentAnnouncementOfPredecessorCancelsTurn(t *testing.T) {
	d, input := newLastDuty(t)
	input.MinedHeight = 9
	d.observeTip(3)
	d.observeAnnouncement(d.ring[0], 3, 10)
	require.Equal(t, 0, getDelay(d, input), "the first publisher has no predecessor")
	d.observeTip(4)
	require.Equal(t, 3, getDelay(d, input))
	d.observeAnnouncement(d.ring[0], 4, 10)
	require.Equal(t, noTurn, getDelay(d, input))
}

func TestEachMissedIntervalRequiresOneMoreAnnouncement(t *testing.T) {
	d, input := newLastDuty(t)
	d.observeAnnouncement(d.ring[0], 1000, 10)
	d.observeAnnouncement(d.ring[1], 1000, 10)
	for missedCount, expected := range []int{noTurn, noTurn, 1} {
		d.observeTip(bitcoin.Height(4 * missedCount))
		input.Checkpoint.Height = protocol.Height(10 * (missedCount + 1))
		require.Equal(t, expected, getDelay(d, input))
	}
}

func TestDelayCountsFromFirstUnanchoredCheckpoint(t *testing.T) {
	d, input := newLastDuty(t)
	input.MinedHeight = input.Checkpoint.Height
	require.Equal(t, noTurn, getDelay(d, input))
	input.Now = input.Now.Add(time.Minute)
	input.Checkpoint.Height++
	require.Equal(t, 3, getDelay(d, input))
}

func TestStaleAnchorOfALaggingPredecessorCancelsNoTurn(t *testing.T) {
	d, input := newLastDuty(t)
	input.MinedHeight = 9
	d.observeAnnouncement(d.ring[0], 0, 8)
	require.Equal(t, 2, getDelay(d, input))
}
