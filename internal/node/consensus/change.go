package consensus

// CauseChange means that the leader omitted a signed network change.
const CauseChange Cause = "change"
