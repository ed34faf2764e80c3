// Package liar runs a real validator that deviates from the protocol in named ways.
//
// Each lie is installed through node.Hooks, so the node binary contains none of them. A lie is as
// strong as one key allows: all that it does not falsify is valid, so that it tests one check of
// the honest validators. Each lie is counted when it is told, and the counts are saved as evidence.
package liar

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/platform/configfile"
)

const (
	controlPollInterval  = 25 * time.Millisecond
	evidenceSaveInterval = 250 * time.Millisecond
	// SwitchDelay covers the time in which a controlled validator ends its lies and saves their counts.
	SwitchDelay = 10 * controlPollInterval
	// EvidenceDelay covers the time from a lie until ReadEvidence counts it.
	EvidenceDelay = 2 * evidenceSaveInterval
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
	"stale_acknowledgements": installStaleAcknowledgements,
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
	// IsControlled replaces Lies, Delay and Duration with the file of a Controller. Its changes
	// apply without a restart, which would end a leader's term.
	IsControlled bool
}

// Run runs the validator until ctx ends, when it returns nil, or until a local failure.
// nodeConfig is the content of config.ConfigPath.
func Run(ctx context.Context, config Config, nodeConfig node.Config, logger *slog.Logger) error {
	runHonestNode := func(ctx context.Context) error { return node.Run(ctx, nodeConfig, logger) }
	if config.Delay > 0 {
		if err := runPhase(ctx, config.Delay, runHonestNode); err != nil {
			return err
		}
	}
	if err := runPhase(ctx, config.Duration, func(ctx context.Context) error { return config.runLiar(ctx, nodeConfig, logger) }); err != nil {
		return err
	}
	return runPhase(ctx, 0, runHonestNode)
}

func (c Config) readControl() (result control, err error) {
	if !c.IsControlled {
		return control{Lies: c.Lies}, nil
	}
	if err = configfile.ReadJSON(getControlPath(c.ConfigPath), &result); err == nil && len(result.Lies) > 0 {
		err = CheckLies(result.Lies)
	}
	return result, err
}

// runLiar runs the node, applies each change of the control file, and saves the evidence.
func (c Config) runLiar(ctx context.Context, nodeConfig node.Config, logger *slog.Logger) error {
	current, err := c.readControl()
	if err != nil {
		return err
	}
	file := &evidenceFile{path: getEvidencePath(c.ConfigPath), counters: newEvidence(current.Lies)}
	v := newValidator(nodeConfig, logger, file.counters)
	applyControl := func() error {
		next, err := c.readControl()
		if err != nil {
			return err
		}
		v.resignedTerm.Store(next.ResignedTerm)
		v.hidesLag.Store(next.HidesLagUntilLeading)
		v.refusedRequesters.Store(next.RefusedRequesters)
		if next.RefusalSerial != current.RefusalSerial {
			current.RefusalSerial = next.RefusalSerial
			v.isRefusalDue.Store(true)
		}
		if slices.Equal(next.Lies, current.Lies) {
			return nil
		}
		if NeedsRestart(current.Lies) || NeedsRestart(next.Lies) {
			return fmt.Errorf("the change of the lies from %q to %q needs a restart", current.Lies, next.Lies)
		}
		logger.Info("lies changed", "lies", next.Lies)
		previous := file
		current, file = next, &evidenceFile{path: file.path, counters: newEvidence(next.Lies)}
		v.activateLies(file.counters)
		return previous.saveCounts()
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return v.runNode(ctx) })
	group.Go(func() (err error) {
		for polls, saves := time.Tick(controlPollInterval), time.Tick(evidenceSaveInterval); err == nil; {
			select {
			case <-polls:
				err = applyControl()
			case <-saves:
				err = file.saveCounts()
			case <-ctx.Done():
				return nil
			}
		}
		return err
	})
	err = group.Wait()
	return errors.Join(err, file.saveCounts())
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
