package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/liquidator"
	"github.com/pinchain/pinchain/internal/lend/pricefeed"
	"github.com/pinchain/pinchain/internal/lend/service"
)

const (
	priceRoundTimeout = 2 * time.Minute
	// liquidationRoundTimeout includes the first read of the whole loan book.
	liquidationRoundTimeout = 15 * time.Minute
)

// newServiceVerb returns a subcommand that runs the rounds that configure sets in the loop, until it is stopped.
func (s *lendSession) newServiceVerb(usage, summary string, interval time.Duration, configure func(*service.Loop, []string) error) *cobra.Command {
	var loop service.Loop
	var metricsAddress string
	verb := s.newVerb(usage, summary, func(ctx context.Context, args []string) error {
		if loop.Interval <= 0 {
			return fmt.Errorf("--interval is %s, expected a positive duration", loop.Interval)
		}
		if err := s.openClient(ctx); err != nil {
			return err
		}
		loop.Logger = slog.New(slog.NewTextHandler(s.command.ErrOrStderr(), nil))
		if err := configure(&loop, args); err != nil {
			return err
		}
		listener, err := net.Listen("tcp", metricsAddress)
		if err != nil {
			return fmt.Errorf("--metrics-address: %w", err)
		}
		loop.Run(ctx, listener)
		return nil
	})
	verb.Flags().DurationVar(&loop.Interval, "interval", interval, "time between two rounds")
	verb.Flags().StringVar(&metricsAddress, "metrics-address", "127.0.0.1:0", "host:port that serves /healthz and /metrics; port 0 selects a free one, which is logged")
	return markLongRunning(verb)
}

func (s *lendSession) newPriceFeedVerb() *cobra.Command {
	var feed pricefeed.Feed
	var priceTexts, feeRateTexts []string
	deviationBps := uint16(50)
	deviation := lend.NewPercentSetting("deviation", "change since the last report that causes a new one, in percent", &deviationBps)
	verb := s.newServiceVerb("price-feed", "Report the median price of HTTP sources", 3*time.Second, func(loop *service.Loop, _ []string) (err error) {
		if feed.PriceSources, err = parseSources("source", priceTexts); err != nil {
			return err
		}
		if feed.FeeRateSources, err = parseSources("fee-rate-source", feeRateTexts); err != nil {
			return err
		}
		if feed.MaxSourceAge < 0 {
			return fmt.Errorf("--max-source-age is %s, expected 0 or a positive duration", feed.MaxSourceAge)
		}
		err = s.parseSettingFlags([]lend.Setting{deviation})
		feed.Client, feed.Logger, feed.Deviation = s.client, loop.Logger, float64(deviationBps)/10_000
		loop.MetricPrefix, loop.RoundTimeout, loop.RunRound = "pinchain_price_feed_", priceRoundTimeout, feed.RunRound
		return err
	})
	flags := verb.Flags()
	flags.StringArrayVar(&priceTexts, "source", nil, "URL#PATH[,TIME_PATH] of the price of one coin and its timestamp in a JSON document, such as https://HOST/ticker#data.price; repeatable")
	flags.StringArrayVar(&feeRateTexts, "fee-rate-source", nil, "URL#PATH of the external fee rate, in satoshis per virtual byte; repeatable")
	flags.String(deviation.Name, deviation.Format(), deviation.Description)
	flags.DurationVar(&feed.Heartbeat, "heartbeat", 10*time.Minute, "age of the last report that causes a new one")
	flags.DurationVar(&feed.MaxSourceAge, "max-source-age", pricefeed.DefaultMaxSourceAge,
		"age of a source's timestamp, or else of the last change of its price, from which it counts as failed; 0 is no limit")
	requireFlags(verb, "source")
	return verb
}

func parseSources(flagName string, texts []string) (sources []pricefeed.Source, _ error) {
	for index, text := range texts {
		source, err := pricefeed.ParseSource(text)
		if err != nil {
			return nil, fmt.Errorf("--%s number %d: %w", flagName, index+1, err)
		}
		sources = append(sources, source)
	}
	return sources, nil
}

func (s *lendSession) newLiquidatorVerb() *cobra.Command {
	var minRepaymentText string
	verb := s.newServiceVerb("liquidator EXTERNAL_ADDRESS", "Liquidate the worst positions first, with the account's tokens", 2*time.Second, func(loop *service.Loop, args []string) (err error) {
		worker := &liquidator.Liquidator{Client: s.client, Logger: loop.Logger}
		if worker.MinRepayment, err = lend.ParseDecimal(minRepaymentText, lend.TokenDecimals); err != nil {
			return fmt.Errorf("--min-repayment: %w", err)
		}
		worker.PayeeScript, err = lend.ParseExternalAddress(args[0], s.node.Verifier().ExternalParams())
		loop.MetricPrefix, loop.RoundTimeout, loop.RunRound = "pinchain_liquidator_", liquidationRoundTimeout, worker.RunRound
		return err
	})
	verb.Flags().StringVar(&minRepaymentText, "min-repayment", "0", "smallest AMOUNT of a seizure; the bonus of a very small one does not cover the external fee")
	return verb
}
