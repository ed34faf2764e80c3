package publisher

import (
	"strings"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/peers"
)

const (
	// relayPolicyPhrase is how btcd describes an OP_RETURN above 80 bytes.
	relayPolicyPhrase = "non-standard script form"
	// RelayRequirement completes a sentence about an external node that refuses anchors by default.
	RelayRequirement = "must relay an OP_RETURN above 80 bytes (btcd: --relaynonstd; Bitcoin Core before version 30: -datacarriersize=256)"
)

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

// ObserveRejection records a peer's refusal of the pending anchor. A peer may lie, so a rejection
// affects only the status, never the fee.
func (p *Publisher) ObserveRejection(rejection peers.Rejection) {
	if p.pending == nil || p.pending.transaction.TxHash() != rejection.Txid {
		return
	}
	isRelayPolicy := strings.Contains(rejection.Reason, relayPolicyPhrase)
	if rejection.IsSilent {
		// A peer that holds an earlier version drops this one, which says nothing new.
		if !p.pending.outbidsEarlierVersions() && p.status.Rejection != nil {
			return
		}
		isRelayPolicy = p.pending.outbidsEarlierVersions() && p.paysEnoughFor(feeRate(rejection.MinFeeRate))
	}
	if isRelayPolicy {
		rejection.Reason += "; the peer " + RelayRequirement
	}
	p.status.Rejection = &pinapi.AnchorRejection{Peer: rejection.Peer, Reason: rejection.Reason, IsRelayPolicy: isRelayPolicy}
}

// paysEnoughFor reports whether the pending anchor reaches minRate. If a peer has named none, only MaxFee counts as enough.
func (p *Publisher) paysEnoughFor(minRate feeRate) bool {
	if minRate == 0 {
		return p.pending.fee >= p.config.Settings.MaxFee
	}
	return p.pending.fee >= minRate.computeFee(countAnchorVirtualBytes(p.pending.transaction))
}
