package powsim

import (
	"context"
	"math"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
)

func TestControlAPIRefusesBrowsersAndBadInput(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, HistoryConfig{})
	for _, test := range []struct {
		name, body     string
		modify         func(*http.Request)
		expectedStatus int
	}{
		{"cross-origin request", "{}", func(r *http.Request) { r.Header.Set("Origin", "http://page.invalid") }, http.StatusForbidden},
		{"form post", "{}", func(r *http.Request) { r.Header.Set("Content-Type", "text/plain") }, http.StatusForbidden},
		{"DNS name as Host", "{}", func(r *http.Request) { r.Host = "page.invalid:80" }, http.StatusForbidden},
		{"GET", "{}", func(r *http.Request) { r.Method = http.MethodGet }, http.StatusMethodNotAllowed},
		{"unknown key", `{"dept":1}`, func(*http.Request) {}, http.StatusBadRequest},
		{"negative depth", `{"depth":-1}`, func(*http.Request) {}, http.StatusBadRequest},
		{"negative length", `{"replacement_length":-1}`, func(*http.Request) {}, http.StatusBadRequest},
	} {
		request, err := http.NewRequestWithContext(cluster.ctx, http.MethodPost, "http://"+cluster.manifest.ControlAddresses[0]+string(mineEndpoint), strings.NewReader(test.body))
		require.NoError(t, err)
		request.Header.Set("Content-Type", controlContentType)
		test.modify(request)
		response, err := cluster.nodes[0].client.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, test.expectedStatus, response.StatusCode, test.name)
	}
	require.Equal(t, cluster.history.Tip().Hash, cluster.readStatus().Tip.Hash)

	for _, settings := range []Settings{{BlockInterval: time.Nanosecond}, {TransactionsPerBlock: 4001}, {DeliveryDelay: -1}, {ForkRate: math.NaN()}} {
		require.ErrorIs(t, cluster.Configure(cluster.ctx, settings), errkind.ErrInvalid)
	}
	_, err := cluster.Pay(cluster.ctx, newPayments(1, 20_000*1e8))
	require.ErrorIs(t, err, errkind.ErrInvalid)
	require.ErrorContains(t, err, "the faucet holds")
	cluster.payWallet(1e8)
	_, err = cluster.GetBlock(cluster.ctx, chainhash.Hash{1})
	require.ErrorIs(t, err, errkind.ErrUnavailable)
}

func TestControlAddressMustBeLoopback(t *testing.T) {
	manifest := clusterManifest{FormatVersion: clusterFormatVersion, PeerAddresses: []string{"127.0.0.1:1"}, ControlAddresses: []string{":2"}}
	err := manifest.validate()
	require.ErrorIs(t, err, errkind.ErrInvalid)
	require.ErrorContains(t, err, "expected a loopback IP address")
}

func TestMiningResumesWhenLockHolderDisconnects(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, HistoryConfig{})
	ctx, disconnect := context.WithCancel(cluster.ctx)
	defer disconnect()
	require.NoError(t, cluster.runExclusive(ctx, func(int) error {
		require.NoError(t, cluster.Configure(ctx, Settings{BlockInterval: minBlockInterval}))
		time.Sleep(10 * minBlockInterval)
		require.Equal(t, cluster.history.Tip().Hash, cluster.readStatus().Tip.Hash)
		disconnect()
		cluster.waitForNodes(func(node NodeStatus) bool { return node.Tip.Height > cluster.history.Tip().Height })
		return nil
	}))
}
