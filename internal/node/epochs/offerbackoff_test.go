package epochs

import (
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A saturated proxy accepts every connection, and serves none before its timeout.
func TestOffersPauseAfterAnAddressHasLeftThemUnanswered(t *testing.T) {
	t.Parallel()
	startTime, listener := time.Now(), listenForOffers(t).(*net.TCPListener)
	var connections [maxOpenOffers]net.Conn
	for index := range connections {
		var err error
		connections[index], err = listener.Accept()
		require.NoError(t, err)
		defer connections[index].Close()
	}
	// The first offer times out 6 s after its start at the earliest.
	require.NoError(t, listener.SetDeadline(startTime.Add(6*time.Second+minExchangePause/2-offerInterval)))
	_, err := listener.Accept()
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, listener.SetDeadline(time.Now().Add(time.Minute)))
	connection, err := listener.Accept()
	require.NoError(t, err, "the offers resume")
	require.NoError(t, connection.Close())
}
