package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
)

func TestStatusShowsNoGenesisValuesAfterARestart(t *testing.T) {
	for expected, status := range map[string]pinapi.NodeStatus{
		`State +no quorum.*certified unknown\nSuperfinal +unknown.*External tip +unknown.*Pin +unknown.*balance unknown`: {Syncing: true, Quorum: 3, ExecutedHeight: 90},
		`State +stalled.*certified 90\nSuperfinal +7 .*Pin +0:`: {
			Syncing: true, Quorum: 3, ValidatorPeerCount: 3, Sync: pinapi.SyncStatus{State: pinapi.StateStalled}, CertifiedHeight: 90, SuperfinalHeight: 7,
		},
		`Anchor wallet +balance unknown.*withdraw`:      {ValidatorIndex: -1, CertifiedHeight: 90},
		`Outdated rules +version 3 .*--rules-version 4`: {RulesVersion: 3, MaxRulesVersion: 4},
		`State +ready.*Superfinal +0 `:                  {CertifiedHeight: 90},
	} {
		var output strings.Builder
		command := new(cobra.Command)
		command.SetOut(&output)
		require.NoError(t, printStatus(command, status, pinapi.ExternalHealth{}))
		require.Regexp(t, "(?s)"+expected, output.String())
	}
}
