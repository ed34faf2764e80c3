package publisher

import (
	"strings"

	"github.com/btcsuite/btcd/chainhash/v2"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
)

// relayPolicyPhrase is how btcd describes an OP_RETURN above 80 bytes.
const relayPolicyPhrase = "non-standard script form"

// GetStatus returns the current status. Later calls do not modify it.
func (p *Publisher) GetStatus() pinapi.PublisherStatus {
	status := p.status
	status.Balance, status.ConfirmingCount = p.wallet.computeBalance(), len(p.mined)
	status.MissedIntervalCount = p.duty.missedCount
	if p.pending != nil {
		checkpoint, _ := p.codec.DecodeScript(p.pending.transaction.TxOut[anchorVout].PkScript)
		status.Pending = &pinapi.PendingAnchor{
			Txid:        bitcoin.ToDisplayOrder(p.pending.transaction.TxHash()),
			LocalHeight: uint64(checkpoint.Height),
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
	p.status.Rejection = &pinapi.AnchorRejection{Peer: peer, Reason: reason, IsRelayPolicy: strings.Contains(reason, relayPolicyPhrase)}
}
