package main

import (
	"cmp"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
)

func parseLimitFlags(commandLine string) (limits protocol.BlockLimits, err error) {
	flags := pflag.NewFlagSet("limits", pflag.ContinueOnError)
	addLimitFlags(flags, &limits, "unchanged")
	err = cmp.Or(flags.Parse(strings.Fields(commandLine)), rejectZeroFlags(flags, ""))
	return limits, err
}

func TestEachLimitHasAFlag(t *testing.T) {
	limits, err := parseLimitFlags("--gas-limit 1 --transaction-count 2 --transaction-bytes 3 --block-interval 4ms --window 5s " +
		"--total-work-rate 6 --serial-work-rate 7 --stored-byte-rate 8")
	require.NoError(t, err)
	require.Equal(t, protocol.BlockLimits{
		Gas: 1, TransactionCount: 2, TransactionBytes: 3, BlockIntervalMilliseconds: 4, WindowMilliseconds: 5000, TotalWorkRate: 6, SerialWorkRate: 7, ByteRate: 8,
	}, limits)
}

func TestLimitThatWouldBeIgnoredOrRoundedIsRefused(t *testing.T) {
	for _, value := range []string{"100", "0s", "-1s", "1500us"} {
		_, err := parseLimitFlags("--window " + value)
		require.ErrorContains(t, err, "expected a positive duration of whole milliseconds", value)
	}
	_, err := parseLimitFlags("--serial-work-rate 0")
	require.ErrorContains(t, err, "--serial-work-rate is 0")
}
