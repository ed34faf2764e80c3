package pinapi

// VotingState says whether a validator takes part in consensus. It is empty on a follower.
type VotingState string

// The values of VotingState.
const (
	VotingActive VotingState = "active"
	// VotingRecovering follows each start, until the validator has skipped the views in which it may have voted.
	VotingRecovering VotingState = "recovering"
	// VotingLostVotes means that the disk may be empty or old, and that too few other validators have replied.
	VotingLostVotes VotingState = "lost_votes"
)

// IsWithheld reports whether the node is a validator that does not vote yet.
func (s VotingState) IsWithheld() bool { return s != "" && s != VotingActive }

// Describe returns s in words for an operator.
func (s VotingState) Describe() string {
	switch s {
	case VotingActive:
		return "this validator votes"
	case VotingRecovering:
		return "this validator does not vote yet, because it has just started"
	case VotingLostVotes:
		return "this validator may have lost votes, and waits for replies of validators that have not; " +
			"if too few exist, see `pinchain recover resume-from-backup --help` or `pinchain recover start-new-chain --help`"
	default:
		return string(s)
	}
}
