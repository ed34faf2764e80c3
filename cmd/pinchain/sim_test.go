package main

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSimErrorsNameTheCause(t *testing.T) {
	directory := t.TempDir()
	runVerb := func(arguments string) error {
		command := newSimCommand()
		command.SetArgs(append(strings.Fields(arguments), "--dir", directory))
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		return command.ExecuteContext(t.Context())
	}
	for arguments, expected := range map[string]string{
		"stat":                      `unknown command "stat"`,
		"status":                    "no simulator found",
		"reorg":                     "usage: sim reorg DEPTH",
		"run":                       "build one with `pinchain sim history`",
		"node cluster first":        `INDEX is "first"`,
		"history --network testnet": `network is "testnet"`,
		"history --outputs -1":      "unspent output count is -1",
	} {
		require.ErrorContains(t, runVerb(arguments), expected)
	}
	require.NoError(t, runVerb("history --outputs 10"))
	require.ErrorContains(t, runVerb("history"), "already holds a history")
	require.ErrorContains(t, runVerb("run --fork-rate 2"), "fork rate is 2, expected 0..1")
}
