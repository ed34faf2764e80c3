package pinapi

import (
	"fmt"
	"time"
)

// NodeState says how far a node is behind. It answers reads in every state but the first two.
type NodeState string

const (
	// StateSyncing means that the node is behind its peers, or has not confirmed that it is not.
	StateSyncing NodeState = "syncing"
	// StateStalled means that no new block arrives: the node is cut off, or the network has no quorum.
	StateStalled NodeState = "stalled"
	// StateBacklog means that the node keeps up with its peers, but that execution trails ordering.
	StateBacklog NodeState = "backlog"
	// StateLagging means that the node executes blocks after most validators, so its receipts are late.
	StateLagging NodeState = "lagging"
	// StateCurrent is the healthy state.
	StateCurrent NodeState = "current"
)

// IsAnswering reports whether a node in state s answers reads.
func (s NodeState) IsAnswering() bool {
	return s == StateBacklog || s == StateLagging || s == StateCurrent
}

// SyncStage is what a node does to become or stay current.
type SyncStage string

// The values of SyncStage. A node answers in the last two, and in StageExecuting with StateBacklog.
const (
	// StageWaiting means that the node knows of no work, and has no recent certificate.
	StageWaiting SyncStage = "waiting"
	// StageHistoryPruned means that the node cannot catch up, because its peers lack a block that it must execute.
	StageHistoryPruned    SyncStage = "history_pruned"
	StageIndexing         SyncStage = "indexing"
	StageExecuting        SyncStage = "executing"
	StageSnapshotManifest SyncStage = "snapshot_manifest"
	StageSnapshotDownload SyncStage = "snapshot_download"
	StageSnapshotInstall  SyncStage = "snapshot_install"
	StageBackfilling      SyncStage = "backfilling"
	StageCurrent          SyncStage = "current"
)

// SyncStatus is the progress of a node's catch-up.
type SyncStatus struct {
	State NodeState `json:"state"`
	Stage SyncStage `json:"stage"`
	// Voting is absent on a follower.
	Voting VotingState `json:"voting,omitempty"`
	// Done and Total count external blocks, local blocks, signatures or bytes, as String shows.
	Done  uint64 `json:"done"`
	Total uint64 `json:"total"`
	// SecondsLeft estimates the rest of the stage. It is nil while no rate is known.
	SecondsLeft *uint64 `json:"secondsLeft"`
	// SnapshotHeight is the height of the last snapshot that this process installed, or 0.
	SnapshotHeight uint64 `json:"snapshotHeight"`
	// CachedQueryCount is the number of queries in replayed blocks that this process answered without reading the index.
	CachedQueryCount uint64 `json:"cachedQueryCount"`
	// MissingBlockCount is the number of local blocks that are pruned, given up, or not yet backfilled with their certificates.
	MissingBlockCount uint64 `json:"missingBlockCount"`
	// MissingBranchCount is the number of external branches, pinned or orphaned, whose bodies are missing and not given up.
	MissingBranchCount uint64 `json:"missingBranchCount"`
	// FirstRetainedHeight follows the highest block that is pruned or given up. It is 0 if there is none.
	FirstRetainedHeight uint64        `json:"firstRetainedHeight"`
	History             HistoryReport `json:"history"`
	// HasFewArchives is set on a pruning node while too few of its peers claim to keep the whole history.
	HasFewArchives bool `json:"hasFewArchives,omitempty"`
}

// HistoryReport divides the history up to a node's head. Each field is a list such as "payloads:1-20,branches:2". Its kinds are
// payloads, receipts and certificates by local height, bodies of the pinned chain by external height, and
// orphaned branches by the number of their reorg, from 1.
type HistoryReport struct {
	Held string `json:"held"`
	// Missing is what the node retains and waits for.
	Missing string `json:"missing"`
	// GivenUp is what it lacks, and its operator has given up.
	GivenUp string `json:"givenUp"`
	// Pruned is what sync.retained_blocks excludes.
	Pruned string `json:"pruned"`
}

// PrunedHistory is the data of an error with CodeHistoryPruned.
type PrunedHistory struct {
	FirstRetainedHeight uint64 `json:"firstRetainedHeight"`
}

// String returns the stage, its progress and the time left.
func (s SyncStatus) String() string {
	text := string(s.Stage)
	switch s.Stage {
	case StageIndexing:
		text += fmt.Sprintf(", %d of %d external blocks", s.Done, s.Total)
	case StageExecuting, StageBackfilling:
		text += fmt.Sprintf(", %d of %d blocks", s.Done, s.Total)
	case StageSnapshotManifest:
		text += fmt.Sprintf(", %d of %d signatures", s.Done, s.Total)
	case StageSnapshotDownload:
		text += fmt.Sprintf(", %.1f of %.1f MB", float64(s.Done)/1e6, float64(s.Total)/1e6)
	case StageHistoryPruned:
		text += fmt.Sprintf(", no connected node has all blocks from %d on: connect to one with sync.retained_blocks = 0, "+
			"or copy the directories of a stopped node that is current", s.Done+1)
	case StageWaiting, StageSnapshotInstall, StageCurrent:
	}
	if s.SecondsLeft != nil {
		text += fmt.Sprintf(", %s left", time.Duration(*s.SecondsLeft)*time.Second)
	}
	return text
}
