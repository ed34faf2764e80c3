package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/pflag"

	"github.com/pinchain/pinchain/internal/protocol"
)

// millisecondsFlag is a positive duration that the flag stores in whole milliseconds.
type millisecondsFlag uint64

func (f *millisecondsFlag) Set(text string) error {
	duration, err := time.ParseDuration(text)
	if err != nil || duration <= 0 || duration%time.Millisecond != 0 {
		return errors.New("expected a positive duration of whole milliseconds, such as 100ms")
	}
	*f = millisecondsFlag(duration.Milliseconds())
	return nil
}

func (f *millisecondsFlag) String() string {
	if *f == 0 {
		return ""
	}
	return fmt.Sprintf("%dms", uint64(*f))
}

func (*millisecondsFlag) Type() string { return "duration" }

// addLimitFlags adds a flag for each field of limits. defaultText describes the value of an omitted one.
func addLimitFlags(flags *pflag.FlagSet, limits *protocol.BlockLimits, defaultText string) {
	suffix := " (default: " + defaultText + ")"
	flags.Uint64Var(&limits.Gas, "gas-limit", 0, "block gas limit"+suffix)
	flags.Uint64Var(&limits.TransactionCount, "transaction-count", 0, "most transactions in a block"+suffix)
	flags.Uint64Var(&limits.TransactionBytes, "transaction-bytes", 0, "most bytes of transactions in a block"+suffix)
	flags.Var((*millisecondsFlag)(&limits.BlockIntervalMilliseconds), "block-interval", "time between two blocks"+suffix)
	flags.Var((*millisecondsFlag)(&limits.WindowMilliseconds), "window", "most work that is ordered and not yet executed, as time at the work rates"+suffix)
	flags.Uint64Var(&limits.TotalWorkRate, "total-work-rate", 0, "work of all cores in each millisecond, as pinchain calibrate reports it"+suffix)
	flags.Uint64Var(&limits.SerialWorkRate, "serial-work-rate", 0, "work of the one thread that applies transactions, in each millisecond"+suffix)
	flags.Uint64Var(&limits.ByteRate, "stored-byte-rate", 0, "bytes that blocks may store in each millisecond"+suffix)
}

// rejectZeroFlags fails for a flag that is set to 0, which would be taken for an omitted one.
func rejectZeroFlags(flags *pflag.FlagSet, allowedName string) (err error) {
	flags.Visit(func(flag *pflag.Flag) {
		if flag.Value.String() == "0" && flag.Name != allowedName {
			err = fmt.Errorf("--%s is 0, expected a positive number", flag.Name)
		}
	})
	return err
}
