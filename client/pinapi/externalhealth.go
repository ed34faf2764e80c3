package pinapi

// ExternalHealth is the result of pin_getExternalHealth.
type ExternalHealth struct {
	// BlockIntervalMs is the mean block interval of the external network.
	BlockIntervalMs int64 `json:"blockIntervalMs"`
	// TipAgeMs is the time since the node's external tip last changed, or since its start.
	TipAgeMs     int64         `json:"tipAgeMs"`
	PeerProblems []PeerProblem `json:"peerProblems"`
}

// PeerProblemKind classifies a PeerProblem.
type PeerProblemKind string

const (
	// PeerUnreachable means that the peer has no connection.
	PeerUnreachable PeerProblemKind = "unreachable"
	// PeerSyncing means that the peer has not caught up with the external network.
	PeerSyncing PeerProblemKind = "syncing"
	// PeerPruned means that the node needs a body that neither this peer nor another connected one serves.
	PeerPruned PeerProblemKind = "pruned"
	// PeerMissingBlock means that the peer keeps failing to deliver a needed body whose header it has announced.
	PeerMissingBlock PeerProblemKind = "missing_block"
	// PeerRolledBack means that the peer has left a block for a chain without more work, as after invalidateblock.
	PeerRolledBack PeerProblemKind = "rolled_back"
	// PeerNoRelay means that neither this peer nor another connected one accepts transactions.
	PeerNoRelay PeerProblemKind = "no_relay"
)

// PeerProblem is a condition of an external peer that needs its operator.
type PeerProblem struct {
	// Peer is the index of the peer in the node's external.peers.
	Peer   int             `json:"peer"`
	Kind   PeerProblemKind `json:"kind"`
	Detail string          `json:"detail"`
}
