package pricefeed

import (
	"context"
	"crypto/ecdsa"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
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

// newFeed deploys a contract, and returns its feed without sources.
func newFeed(t *testing.T, node lend.Node, key *ecdsa.PrivateKey) *Feed {
	deployment, err := lend.Deploy(t.Context(), node, key, lend.NewParameters(lendtest.DeriveKeys(1).Set, bitcoin.Regtest))
	require.NoError(t, err)
	return &Feed{Client: lend.NewClient(node, deployment, key), Deviation: 0.01, Heartbeat: 10 * time.Minute, Logger: slog.New(slog.DiscardHandler)}
}

func requirePrice(t *testing.T, feed *Feed, expected string) {
	t.Helper()
	price, err := feed.Client.GetPrice(t.Context())
	require.NoError(t, err)
	require.Equal(t, expected, lend.FormatDecimal(price.Price, lend.TokenDecimals))
}

func TestFeedReportsTheMedianAfterADeviationOrAHeartbeat(t *testing.T) {
	node, ctx := lendtest.NewNode(t), t.Context()
	feed := newFeed(t, node, node.Accounts[0].Key)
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
		requirePrice(t, feed, expectedPrice)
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
	_, err := runRound("48501", "10", "10")
	require.True(t, lend.IsRevert(err, "PriceChangeTooLarge"))

	node.AdvanceTime(2 * time.Hour)
	problems, err := runRound("48501", "48000", `"NaN"`, "-1")
	require.ErrorContains(t, err, "1 of 3 sources answered")
	require.Equal(t, []string{"the contract's price is stale: too few feeds report", "the contract's price is disputed, so loans and liquidations are stopped"}, problems)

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

func TestFrozenSourcesAreNotReported(t *testing.T) {
	node, ctx := lendtest.NewNode(t), t.Context()
	feed := newFeed(t, node, node.Accounts[0].Key)
	untimed, setUntimed := startSource(t)
	timed, setTimed := startSource(t)
	timed, err := ParseSource(timed.url.String() + ".0,data.0.last.1")
	require.NoError(t, err)
	feed.PriceSources, feed.MaxSourceAge = []Source{untimed, timed}, DefaultMaxSourceAge
	now, err := feed.Client.GetChainTime(ctx)
	require.NoError(t, err)
	setUntimed("49000")
	for _, timestamp := range []string{fmt.Sprint(now.Unix()), fmt.Sprint(now.UnixMilli()), fmt.Sprintf(`"%d"`, now.UnixNano()), now.Format(`"` + time.RFC3339 + `"`)} {
		setTimed("[49000, " + timestamp + "]")
		_, err = feed.RunRound(ctx)
		require.NoError(t, err)
	}
	feed.reportTime, feed.priceChanges[0].readTime = time.Time{}, time.Now().Add(-2*DefaultMaxSourceAge)
	_, err = feed.RunRound(ctx)
	require.ErrorContains(t, err, "it is frozen")
	setUntimed("49001")
	node.AdvanceTime(2 * DefaultMaxSourceAge)
	_, err = feed.RunRound(ctx)
	require.ErrorContains(t, err, "its timestamp is")
	require.NotContains(t, err.Error(), "frozen")
	require.Equal(t, 1, feed.reportCount)
}

func TestOneOfTwoAnsweringSourcesCannotMoveThePrice(t *testing.T) {
	node := lendtest.NewNode(t)
	feed := newFeed(t, node, node.Accounts[0].Key)
	for _, value := range []string{"49000", "40000", "null"} {
		source, setValue := startSource(t)
		feed.PriceSources = append(feed.PriceSources, source)
		setValue(value)
	}
	_, err := feed.RunRound(t.Context())
	require.ErrorContains(t, err, "no majority of the 3 sources agrees")
	require.Zero(t, feed.reportCount)
}

func TestForeignPriceIsAnsweredOnceAndBecomesAProblem(t *testing.T) {
	node, ctx := lendtest.NewNode(t), t.Context()
	feed := newFeed(t, node, node.Accounts[0].Key)
	source, setValue := startSource(t)
	feed.PriceSources = []Source{source}
	runRounds := func() (problems []string) {
		for range 3 {
			report, err := feed.RunRound(ctx)
			require.NoError(t, err)
			problems = report.Problems
		}
		return problems
	}
	setValue("49000")
	runRounds()
	_, err := feed.Client.SetPrice(ctx, lend.NewAmount(45_000))
	require.NoError(t, err)
	require.Empty(t, runRounds())
	requirePrice(t, feed, "49000")

	_, err = feed.Client.SetPriceQuorum(ctx, 2)
	require.NoError(t, err)
	setValue("45000")
	require.Empty(t, runRounds())
	feed.divergenceTime = feed.divergenceTime.Add(-2 * maxDivergenceTime)
	require.Equal(t, []string{"the contract's price differs from that of the sources: too few feeds agree"}, runRounds())
	require.Equal(t, 3, feed.reportCount)
	feed.reportTime = feed.reportTime.Add(-disputeHeartbeat)
	runRounds()
	require.Equal(t, 4, feed.reportCount, "an outvoted price is repeated")
}

func TestFeeRateIsRepeatedAtTheHeartbeatAndADisputeIsAProblem(t *testing.T) {
	node, ctx := lendtest.NewNode(t), t.Context()
	feed := newFeed(t, node, node.Accounts[0].Key)
	priceSource, setPrice := startSource(t)
	feeSource, setFeeRate := startSource(t)
	feed.PriceSources, feed.FeeRateSources = []Source{priceSource}, []Source{feeSource}
	setPrice("49000")
	setFeeRate("5") // That is the contract's initial rate.
	for range 2 {
		node.AdvanceTime(feed.Heartbeat)
		_, err := feed.RunRound(ctx)
		require.NoError(t, err)
		last, err := feed.Client.GetFeeRateReport(ctx, feed.Client.Address())
		require.NoError(t, err)
		require.EqualValues(t, []uint64{5, 0}, []uint64{uint64(last.FeeRate), last.Age})
	}
	setPrice("10")
	report, _ := feed.RunRound(ctx)
	require.Equal(t, []string{"the contract's price is disputed, so loans and liquidations are stopped"}, report.Problems)
}

// receiptLosingNode executes each transaction, and returns an error instead of its receipt while losesReceipts is set.
type receiptLosingNode struct {
	*lendtest.Node
	losesReceipts bool
}

func (n *receiptLosingNode) SendTransactionVerified(ctx context.Context, transaction *types.Transaction) (*types.Receipt, error) {
	receipt, err := n.Node.SendTransactionVerified(ctx, transaction)
	if n.losesReceipts {
		return nil, client.ErrOutcomeUnknown
	}
	return receipt, err
}

func TestFeedReportsAgainAfterAnUnknownOutcome(t *testing.T) {
	node := &receiptLosingNode{Node: lendtest.NewNode(t)}
	feed := newFeed(t, node, node.Accounts[0].Key)
	source, setValue := startSource(t)
	feed.PriceSources = []Source{source}
	for index, value := range []string{"49000", "30000", "49000"} {
		setValue(value)
		node.losesReceipts = index == 1
		_, err := feed.RunRound(t.Context())
		require.Equal(t, node.losesReceipts, err != nil)
		requirePrice(t, feed, value)
	}
}

func TestTextAfterTheDocumentIsAnError(t *testing.T) {
	for _, body := range []string{"50,000.12", "50 000", "404 page not found", strings.Repeat(" ", maxBodyBytes-2) + "50000"} {
		_, err := Source{}.decodeReading(strings.NewReader(body))
		require.ErrorContains(t, err, "expected JSON", "body %.20q", body)
	}
	value, err := Source{}.decodeReading(strings.NewReader(" 50000.12\r\n"))
	require.NoError(t, err)
	require.Equal(t, 50000.12, value.value)
}

func TestErrorOfASourceOmitsItsQuery(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer server.Close()
	source, err := ParseSource(server.URL + "/?key=secret")
	require.NoError(t, err)
	_, _, err = sourceGroup{sources: []Source{source}}.fetchMedian(t.Context())
	require.ErrorContains(t, err, "source 1")
	require.NotContains(t, err.Error(), "secret")
}

func FuzzDecodeValue(f *testing.F) {
	for _, body := range []string{`{"a": ["5"]}`, `{"a": {"0": 1e400}}`, `{"a": [["Inf"]]}`, `{"a": []}`, "<html>"} {
		f.Add("a.0", body)
	}
	f.Fuzz(func(t *testing.T, path, body string) {
		for _, timePath := range [][]string{nil, strings.Split(path, ".")} {
			read, err := Source{path: strings.Split(path, "."), timePath: timePath}.decodeReading(strings.NewReader(body))
			require.Equal(t, err == nil, read.value > 0 && read.value <= maxValue)
		}
	})
}
