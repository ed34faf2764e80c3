// Package liar runs a real validator that deviates from the protocol in named ways.
//
// Each lie is installed through node.Hooks, so the node binary contains none of them. A lie is as
// strong as one key allows: all that it does not falsify is valid, so that it tests one check of
// the honest validators. Each lie is counted when it is told, and the counts are saved as evidence.
package liar

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/node"
)

// installers maps the name of each lie to the function that adds it to a liar.
var installers = map[string]func(*liar, *counter){
	"unknown_pin":            installUnknownPin,
	"backward_pin":           installBackwardPin,
	"underlagged_pin":        installUnderlaggedPin,
	"frozen_pin":             installFrozenPin,
	"false_attestations":     installFalseAttestations,
	"twins":                  installTwins,
	"junk_payloads":          installJunkPayloads,
	"costly_payloads":        installCostlyPayloads,
	"invalid_payloads":       installInvalidPayloads,
	"extreme_payloads":       installExtremePayloads,
	"extreme_messages":       installExtremeMessages,
	"censorship":             installCensorship,
	"delayed_transactions":   installDelayedTransactions,
	"false_checkpoint_votes": installFalseCheckpointVotes,
	"false_receipts":         installFalseReceipts,
	"false_anchors":          installFalseAnchors,
	"corrupt_replies":        installCorruptReplies,
	"slow_replies":           installSlowReplies,
	"stale_replies":          installStaleReplies,
	"equivocating_proposals": installEquivocatingProposals,
	"equivocating_votes":     installEquivocatingVotes,
	"forged_votes":           installForgedVotes,
	"bad_shards":             installBadShards,
	"withheld_shards":        installWithheldShards,
	"withheld_proposals":     installWithheldProposals,
	"late_proposals":         installLateProposals,
	"censored_sender":        installCensoredSender,
	"censored_entry":         installCensoredEntry,
	"omitted_anchors":        installOmittedAnchors,
	"leading_junk":           installLeadingJunk,
	"padded_payloads":        installPaddedPayloads,
	"withheld_payloads":      installWithheldPayloads,
	"false_requests":         installFalseRequests,
	"silent_collector":       installSilentCollector,
	"selective_collector":    installSelectiveCollector,
	"false_complaints":       installFalseComplaints,
	"withheld_batches":       installWithheldBatches,
	"dropped_transactions":   installDroppedTransactions,
}

// ListLies returns the names of all lies, sorted.
func ListLies() []string { return slices.Sorted(maps.Keys(installers)) }

// CheckLies returns an error unless lies holds one or more distinct names of ListLies.
func CheckLies(lies []string) error {
	known := strings.Join(ListLies(), ", ")
	if len(lies) == 0 {
		return fmt.Errorf("the list of lies is empty, expected some of: %s", known)
	}
	for index, name := range lies {
		if installers[name] == nil {
			return fmt.Errorf("unknown lie %q, expected one of: %s", name, known)
		}
		if slices.Contains(lies[:index], name) {
			return fmt.Errorf("lie %q is listed twice", name)
		}
	}
	return nil
}

// BuildCommand returns the command that replaces `pinchain node --config configPath`.
func BuildCommand(pinbenchExecutable, configPath string, lies []string) []string {
	return []string{pinbenchExecutable, "liar", "--config", configPath, "--lies", strings.Join(lies, ",")}
}

// Config describes one lying validator.
type Config struct {
	// ConfigPath is the node's configuration file.
	ConfigPath string
	// Lies has passed CheckLies.
	Lies []string
	// The lies start after Delay and last for Duration, or without end if Duration is 0. Outside
	// that span the validator is honest. It restarts at both boundaries.
	Delay, Duration time.Duration
	// Until StartTime the installed lies are inactive, apart from twins and false_receipts. They then
	// start without a restart, which would end a leader's term.
	StartTime time.Time
}

// Run runs the validator until ctx ends, when it returns nil, or until a local failure.
// nodeConfig is the content of config.ConfigPath.
func Run(ctx context.Context, config Config, nodeConfig node.Config, logger *slog.Logger) error {
	counters := make(evidence)
	for _, name := range config.Lies {
		counters[name] = new(counter)
	}
	group, ctx := errgroup.WithContext(ctx)
	stopped := make(chan struct{})
	group.Go(func() error { return counters.saveUntil(stopped, getEvidencePath(config.ConfigPath)) })
	group.Go(func() error {
		defer close(stopped)
		runHonestNode := func(ctx context.Context) error { return node.Run(ctx, nodeConfig, logger) }
		if config.Delay > 0 {
			if err := runPhase(ctx, config.Delay, runHonestNode); err != nil {
				return err
			}
		}
		if err := runPhase(ctx, config.Duration, newLiar(nodeConfig, logger, counters, config.StartTime).runNode); err != nil {
			return err
		}
		return runPhase(ctx, 0, runHonestNode)
	})
	return group.Wait()
}

// runPhase calls run, unless ctx has ended. A duration of 0 sets no timeout.
func runPhase(ctx context.Context, duration time.Duration, run func(context.Context) error) error {
	if ctx.Err() != nil {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if duration > 0 {
		defer time.AfterFunc(duration, cancel).Stop()
	}
	return run(ctx)
}
