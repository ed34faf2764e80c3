package pricefeed

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
)

// startSource returns a source, and the function that sets the JSON text of its value.
func startSource(t *testing.T) (Source, func(string)) {
	var value atomic.Value
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `{"data": [{"last": %s}]}`, value.Load())
	}))
	t.Cleanup(server.Close)
	source, err := ParseSource(server.URL + "/?key=secret#data.0.last")
	require.NoError(t, err)
	return source, func(text string) { value.Store(text) }
}

func TestFeedReportsTheMedianAfterADeviationOrAHeartbeat(t *testing.T) {
	node, ctx := lendtest.NewNode(t), t.Context()
	deployment, err := lend.Deploy(ctx, node, node.Accounts[0].Key, lend.NewParameters(lendtest.DeriveKeys(1).Set, bitcoin.Regtest))
	require.NoError(t, err)
	feed := &Feed{Client: lend.NewClient(node, deployment, node.Accounts[0].Key), Deviation: 0.01, Heartbeat: 10 * time.Minute, Logger: slog.New(slog.DiscardHandler)}
	var setters []func(string)
	for range 3 {
		source, setValue := startSource(t)
		feed.PriceSources, setters = append(feed.PriceSources, source), append(setters, setValue)
	}
	runRound := func(expectedPrice string, values ...string) ([]string, error) {
		for index, value := range values {
			setters[index](value)
		}
		report, roundErr := feed.RunRound(ctx)
		price, err := feed.Client.GetPrice(ctx)
		require.NoError(t, err)
		require.Equal(t, expectedPrice, lend.FormatDecimal(price.Price, lend.TokenDecimals))
		return report.Problems, roundErr
	}
	requireHealthyRound := func(expectedPrice string, values ...string) {
		problems, err := runRound(expectedPrice, values...)
		require.NoError(t, err)
		require.Empty(t, problems)
	}
	requireHealthyRound("49000.25", `"49000.25"`, "1", "9e8")
	requireHealthyRound("49000.25", "48600", "48600", "48600")
	requireHealthyRound("48500", "48500", "null", "48600")
	feed.reportTime = feed.reportTime.Add(-feed.Heartbeat)
	requireHealthyRound("48501", "48501")
	_, err = runRound("48501", "10", "10")
	require.True(t, lend.IsRevert(err, "PriceChangeTooLarge"))

	node.AdvanceTime(2 * time.Hour)
	problems, err := runRound("48501", "48000", `"NaN"`, "-1")
	require.ErrorContains(t, err, "1 of 3 sources answered")
	require.Equal(t, []string{"the contract's price is stale: too few feeds report"}, problems)

	feeSource, setFeeRate := startSource(t)
	feed.FeeRateSources = []Source{feeSource}
	for text, expected := range map[string]uint16{"7.1": 8, "9000": 200} {
		setFeeRate(text)
		requireHealthyRound("48000", "48000", "48000")
		feeRate, _, err := feed.Client.GetFeeRate(ctx)
		require.NoError(t, err)
		require.Equal(t, expected, feeRate)
	}
}

func TestErrorOfASourceOmitsItsQuery(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer server.Close()
	source, err := ParseSource(server.URL + "/?key=secret")
	require.NoError(t, err)
	_, _, err = fetchMedian(t.Context(), []Source{source})
	require.ErrorContains(t, err, "source 1")
	require.NotContains(t, err.Error(), "secret")
}

func FuzzDecodeValue(f *testing.F) {
	for _, body := range []string{`{"a": ["5"]}`, `{"a": {"0": 1e400}}`, `{"a": [["Inf"]]}`, `{"a": []}`, "<html>"} {
		f.Add("a.0", body)
	}
	f.Fuzz(func(t *testing.T, path, body string) {
		value, err := Source{path: strings.Split(path, ".")}.decodeValue(strings.NewReader(body))
		require.Equal(t, err == nil, value > 0 && value <= maxValue)
	})
}
