package protocol

import "github.com/pinchain/pinchain/internal/protocol/quorum"

// ProbeStatement returns what an operator signs to make its own node admit and probe the validators of c.
// It authorizes no change.
func (c *NetworkChange) ProbeStatement() quorum.Statement {
	return quorum.Statement{Domain: "pinchain/network-probe", Body: c.Hash().Bytes()}
}
