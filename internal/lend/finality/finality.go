// Package finality lets a long-running service decide which local blocks are superfinal, by its own scan of the external chain.
// It adds to verify.Verifier what outlasts a restart and the nodes' pruning: a hash log for each node, and a state file.
package finality

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/audit/verify"
	"github.com/pinchain/pinchain/internal/bitcoin/chainreader"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// AnchorIntervalBlocks is the number of old external blocks for which the state keeps one anchor.
	AnchorIntervalBlocks = 256
	// hashLogPrefix starts the file name of each verify.HashLog.
	hashLogPrefix = "hashes-"
)

// Config is the part of a service's configuration that names its sources and its directory.
type Config struct {
	Network    *protocol.Network
	Deployment lend.Deployment
	// RPCURLs lists at least one node, and none twice.
	RPCURLs []string
	Chain   *chainreader.Reader
	// TrustedBlock is that of verify.Verifier.
	TrustedBlock protocol.Checkpoint
	// TrustCheckpoint is client.Verifier.TrustCheckpoint of the verifier that all nodes share.
	TrustCheckpoint func([]byte) error
	// Directory holds the state file and the hash logs.
	Directory string
	Logger    *slog.Logger
}

// Tracker is a chainreader.Scanner. It is not safe for concurrent use.
type Tracker struct {
	*verify.Verifier
	config Config
	// formerHashLogs holds the logs in Directory that belong to none of RPCURLs.
	formerHashLogs []verify.HashLog
	// trustedCheckpoint is the last argument of TrustCheckpoint.
	trustedCheckpoint []byte
	// gapReportByURL is empty, except while a node has pruned the headers for the first pending anchor.
	gapReportByURL map[string]gapReport
	// skippedAnchors holds the certified anchors that resumeAfterGap has skipped, by ascending height.
	skippedAnchors []verify.Anchor
}

// NewTracker returns a Tracker that continues from anchors, and updates it.
func NewTracker(config Config, anchors *verify.State) (*Tracker, error) {
	verifier, err := verify.Resume(config.Network, anchors)
	if err != nil {
		return nil, err
	}
	t := &Tracker{Verifier: verifier, config: config, gapReportByURL: make(map[string]gapReport)}
	t.TrustedBlock = config.TrustedBlock
	for _, url := range config.RPCURLs {
		t.HashLogs = append(t.HashLogs, t.GetHashLog(url))
	}
	names, err := fs.Glob(os.DirFS(config.Directory), hashLogPrefix+strings.Repeat("[0-9a-f]", 32))
	for _, name := range names {
		if log := verify.HashLog(filepath.Join(config.Directory, name)); !slices.Contains(t.HashLogs, log) {
			t.formerHashLogs = append(t.formerHashLogs, log)
		}
	}
	return t, err
}

// GetHashLog returns the log of the node at url.
func (t *Tracker) GetHashLog(url string) verify.HashLog {
	return verify.HashLog(filepath.Join(t.config.Directory, fmt.Sprintf("%s%.16x", hashLogPrefix, crypto.Keccak256([]byte(url)))))
}

// AdvanceAnchors resolves the deep anchors with the headers of the node at url, and trusts the epoch that they establish.
func (t *Tracker) AdvanceAnchors(ctx context.Context, url string, node verify.HeaderSource) error {
	knownCount := len(t.Conflicts)
	err := t.ResolveAnchors(ctx, node)
	if client.IsPruned(err) {
		if resumeErr := t.resumeAfterGap(ctx, url, node); resumeErr != nil {
			err = fmt.Errorf("%w; add such a node with --rpc, or name a recent block with --trusted-block; it cannot resume at a recent anchor: %w", err, resumeErr)
		} else {
			err = nil
		}
	}
	if err == nil {
		clear(t.gapReportByURL)
	}
	if checkpoint := t.EncodeCheckpoint(); !bytes.Equal(checkpoint, t.trustedCheckpoint) {
		t.trustedCheckpoint, err = checkpoint, errors.Join(err, t.config.TrustCheckpoint(checkpoint))
		t.config.Logger.Info("the deep anchors establish the epoch", "epoch", len(t.EpochEnds))
	}
	for _, conflict := range t.Conflicts[knownCount:] {
		t.config.Logger.Error("a quorum certified a second history; the earlier anchor wins", "conflict", conflict)
	}
	t.PruneAnchors(AnchorIntervalBlocks)
	return err
}

// RecordBlockHashes must also run while the external chain is unreachable, because the nodes continue to prune.
// It keeps the log of a former URL while that may be the only link between two anchors, in case the URL is configured again.
func (t *Tracker) RecordBlockHashes(ctx context.Context, url string, node verify.HeaderSource) error {
	err := t.ExtendHashLog(ctx, t.GetHashLog(url), node)
	t.formerHashLogs = slices.DeleteFunc(t.formerHashLogs, func(log verify.HashLog) bool {
		isObsolete := t.IsHashLogObsolete(log, AnchorIntervalBlocks)
		if isObsolete {
			err = errors.Join(err, os.Remove(string(log)))
		}
		return isObsolete
	})
	return err
}

// IsUnprovable reports whether err, of a check of an announcement, can only end with a new announcement or another node.
func IsUnprovable(err error) bool {
	return client.IsPruned(err) || errors.Is(err, verify.ErrContradiction)
}
