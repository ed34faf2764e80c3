package pinapi

import "github.com/ethereum/go-ethereum/common"

// PublisherStatus describes a validator's anchor publisher. Values are in satoshis, txids are in
// display order, and counts start at 0 with the process.
type PublisherStatus struct {
	// Address is where the operator sends funds, in outputs of at least MinCoinValue.
	Address      string `json:"address"`
	MinCoinValue int64  `json:"minCoinValue"`
	// IsKeyReplaced is set if a network change has replaced the key of Address. That key may have leaked, so Address must not be funded.
	IsKeyReplaced bool `json:"keyReplaced,omitempty"`
	// Balance is the sum of the spendable coins at the live tip.
	Balance int64 `json:"balance"`
	// Pending is nil unless an anchor waits to be mined.
	Pending *PendingAnchor `json:"pending"`
	// ConfirmingCount is the number of mined anchors that are not yet deep under the pin.
	ConfirmingCount int `json:"confirmingCount"`
	// MissedIntervalCount is the number of consecutive intervals in which no validator's anchor was mined.
	MissedIntervalCount uint64 `json:"missedIntervalCount"`
	// PublishedCount counts new anchors, ReplacedCount their replacements, and UnfundedCount the
	// turns that were skipped because Balance could not pay the fee.
	PublishedCount uint64 `json:"publishedCount"`
	ReplacedCount  uint64 `json:"replacedCount"`
	UnfundedCount  uint64 `json:"unfundedCount"`
	// Rejection is the latest refusal since an anchor was last mined or its fee last rose, or nil.
	Rejection *AnchorRejection `json:"rejection"`
}

// PendingAnchor is the latest version of the anchor that is not mined.
type PendingAnchor struct {
	Txid        common.Hash `json:"txid"`
	LocalHeight uint64      `json:"localHeight"`
	Fee         int64       `json:"fee"`
	IsAtMaxFee  bool        `json:"isAtMaxFee"`
}

// AnchorRejection is an external peer's refusal of the pending anchor.
type AnchorRejection struct {
	Peer   string `json:"peer"`
	Reason string `json:"reason"`
	// IsRelayPolicy reports that the peer does not relay an OP_RETURN of this size, at any fee.
	IsRelayPolicy bool `json:"isRelayPolicy"`
}
