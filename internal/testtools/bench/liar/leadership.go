package liar

import "slices"

// leaderLies lists the lies that only a leader can tell.
var leaderLies = []string{
	"backward_pin", "bad_shards", "censored_entry", "censored_sender", "censorship", "costly_payloads", "delayed_transactions",
	"equivocating_proposals", "extreme_payloads", "false_requests", "invalid_payloads", "junk_payloads", "late_proposals", "leading_junk",
	"omitted_anchors", "padded_payloads", "stale_acknowledgements", "underlagged_pin", "unknown_pin",
	"withheld_payloads", "withheld_proposals", "withheld_shards",
}

// IsLeaderLie reports whether only a leader can tell the lie name.
func IsLeaderLie(name string) bool { return slices.Contains(leaderLies, name) }

// NeedsOtherLeader reports whether a leader cannot tell the lie name.
func NeedsOtherLeader(name string) bool {
	return slices.Contains([]string{"dropped_transactions", "false_complaints", "withheld_batches"}, name)
}

// IsReplyLie reports whether a validator can tell the lie name only if another requests data from it.
func IsReplyLie(name string) bool {
	return slices.Contains([]string{"corrupt_replies", "slow_replies", "stale_replies"}, name)
}

// NeedsLeadership reports whether a validator tells none of lies unless it leads.
func NeedsLeadership(lies []string) bool {
	return !slices.ContainsFunc(lies, func(name string) bool { return !IsLeaderLie(name) })
}

// NeedsRestart reports whether one of lies changes the wiring of the node, and so cannot start or end while it runs.
func NeedsRestart(lies []string) bool {
	return slices.Contains(lies, "twins") || slices.Contains(lies, "false_anchors")
}
