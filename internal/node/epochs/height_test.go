package epochs

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

func TestCurrentHeightNeedsAnHonestCurrentValidator(t *testing.T) {
	t.Parallel()
	var firstCurrentIndex atomic.Int64
	services := startValidators(t, protocoltest.NewFixture(t, 4), reserveAddresses(t, 4), func(s *Service) {
		s.config.GetProgress = func() (protocol.Height, bool) {
			return protocol.Height(s.config.Self), int64(s.config.Self) >= firstCurrentIndex.Load()
		}
	})
	firstCurrentIndex.Store(1)
	height, err := services[0].FetchCurrentHeight(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 2, height)
	firstCurrentIndex.Store(3)
	_, err = services[0].FetchCurrentHeight(t.Context())
	require.ErrorIs(t, err, errkind.ErrUnavailable)
}
