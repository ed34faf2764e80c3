package publisher

import (
	"strings"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/external"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// maxReasonBytes bounds the text that is kept from a peer's rejection.
	maxReasonBytes = 256
	// relayPolicyPhrase is how btcd describes an OP_RETURN above 80 bytes.
	relayPolicyPhrase = "non-standard script form"
)

// Status describes a publisher for RPC, metrics and logs. Values are in satoshis, txids are in
// display order, and counts start at 0 with the process.
type Status struct {
	// Address is where the operator sends funds, in outputs of at least MinCoinValue.
	Address      string `json:"address"`
	MinCoinValue int64  `json:"minCoinValue"`
	// Balance is the sum of the spendable coins at the live tip.
	Balance int64 `json:"balance"`
	// Pending is nil unless an anchor waits to be mined.
	Pending *PendingAnchor `json:"pending"`
	// ConfirmingCount is the number of mined anchors that are not yet deep under the pin.
	ConfirmingCount int `json:"confirmingCount"`
	// PublishedCount counts new anchors, ReplacedCount their replacements, and UnfundedCount the
	// turns that were skipped because Balance was 0.
	PublishedCount uint64 `json:"publishedCount"`
	ReplacedCount  uint64 `json:"replacedCount"`
	UnfundedCount  uint64 `json:"unfundedCount"`
	// Rejection is the latest refusal since an anchor was last mined, or nil.
	Rejection *Rejection `json:"rejection"`
}

// PendingAnchor is the latest version of the anchor that is not mined.
type PendingAnchor struct {
	Txid        common.Hash     `json:"txid"`
	LocalHeight protocol.Height `json:"localHeight"`
	Fee         int64           `json:"fee"`
	IsAtMaxFee  bool            `json:"isAtMaxFee"`
}

// Rejection is an external peer's refusal of the pending anchor.
type Rejection struct {
	Peer   string `json:"peer"`
	Reason string `json:"reason"`
	// IsRelayPolicy reports that the peer does not relay an OP_RETURN of this size, at any fee.
	IsRelayPolicy bool `json:"isRelayPolicy"`
}

// GetStatus returns the current status. Later calls do not modify it.
func (p *Publisher) GetStatus() Status {
	status := p.status
	status.Balance, status.ConfirmingCount = p.wallet.computeBalance(), len(p.mined)
	if p.pending != nil {
		checkpoint, _ := p.codec.DecodeScript(p.pending.transaction.TxOut[anchorVout].PkScript)
		status.Pending = &PendingAnchor{
			Txid:        external.ToDisplayOrder(p.pending.transaction.TxHash()),
			LocalHeight: checkpoint.Height,
			Fee:         p.pending.fee,
			IsAtMaxFee:  p.pending.fee >= p.config.Settings.MaxFee,
		}
	}
	return status
}

// ObserveRejection records that peer refused the transaction txid. A peer may lie, so a rejection
// affects only the status, never the fee.
func (p *Publisher) ObserveRejection(txid chainhash.Hash, peer, reason string) {
	if p.pending == nil || p.pending.transaction.TxHash() != txid {
		return
	}
	reason = reason[:min(len(reason), maxReasonBytes)]
	p.status.Rejection = &Rejection{Peer: peer, Reason: reason, IsRelayPolicy: strings.Contains(reason, relayPolicyPhrase)}
}
