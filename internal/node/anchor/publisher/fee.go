package publisher

import (
	"fmt"

	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/protocol/anchorscript"
)

const (
	// marketDecayDivisor is the inverse of the share by which the market fee falls with each anchored block.
	marketDecayDivisor = 16
	// maxSampledAnchors bounds the anchors of one block whose fees are looked up.
	maxSampledAnchors = 16
	// maxFeeDoublings takes any fee above the highest valid MaxFee, without an overflow.
	maxFeeDoublings = 30
)

// feeMarket estimates the fee that miners accept, from the mined anchors of all validators.
//
// The estimate rises only after a block without an anchor, and then at most doubles. So neither the
// one costly anchor that ends an outage nor a Byzantine validator that overpays sets the others' fees.
type feeMarket struct {
	fee int64
	// anchorHeight is Input.AnchorHeight at the last update.
	anchorHeight bitcoin.Height
	// samples are anchors with one input in the last scanned block, and lowestFee their lowest fee, or 0.
	samples   []*wire.MsgTx
	lowestFee int64
}

func (m *feeMarket) scanBlock(codec anchorscript.Codec, block *wire.MsgBlock) {
	m.samples = nil
	for _, transaction := range block.Transactions {
		if len(transaction.TxIn) != 1 || len(transaction.TxOut) != 2 || len(m.samples) == maxSampledAnchors {
			continue
		}
		if _, isAnchor := codec.DecodeScript(transaction.TxOut[anchorVout].PkScript); isAnchor {
			m.samples = append(m.samples, transaction)
		}
	}
}

// readFees finds lowestFee. view contains the last scanned block.
func (m *feeMarket) readFees(view bitcoin.View) error {
	m.lowestFee = 0
	for _, transaction := range m.samples {
		input, err := view.GetOutput(transaction.TxIn[0].PreviousOutPoint)
		if err != nil {
			return fmt.Errorf("read input of anchor %s: %w", transaction.TxHash(), err)
		}
		if fee := int64(input.Value) - transaction.TxOut[changeVout].Value; fee > 0 && (m.lowestFee == 0 || fee < m.lowestFee) {
			m.lowestFee = fee
		}
	}
	return nil
}

// computeMinFee returns the lowest fee of an anchor with one input that the settings and the peers allow.
func (p *Publisher) computeMinFee(input Input) int64 {
	rate := max(1000*p.config.Settings.MinFeeRate, input.PeerFeeRate)
	return min((rate*p.wallet.countVirtualBytes(1)+999)/1000, p.config.Settings.MaxFee)
}

// computeBaseFee returns the fee of a new anchor with one input.
func (p *Publisher) computeBaseFee(input Input) int64 {
	return min(max(p.market.fee, p.computeMinFee(input)), p.config.Settings.MaxFee)
}

// updateMarketFee needs the last scanned block to be the tip.
func (p *Publisher) updateMarketFee(input Input) {
	market := &p.market
	if input.AnchorHeight == p.tip.Height && input.AnchorHeight > market.anchorHeight && market.lowestFee > 0 {
		limit := p.computeBaseFee(input)
		if input.AnchorHeight-market.anchorHeight > bitcoin.Height(p.config.Settings.IntervalBlocks) {
			limit *= 2
		}
		market.fee = min(market.lowestFee, limit) * (marketDecayDivisor - 1) / marketDecayDivisor
	}
	market.anchorHeight = input.AnchorHeight
}

// computeFee returns the fee that the next version of this validator's anchor offers, if it has one input.
//
// A replacement doubles the fee, and also outbids orphaned descendants, as BIP 125 requires. A signed
// anchor cannot be revoked, so only the escalator exceeds twice the base fee. If the fee does not
// rise, only a peer that lacks the previous version accepts the replacement.
func (p *Publisher) computeFee(input Input) int64 {
	baseFee := p.computeBaseFee(input)
	if p.pending == nil {
		return baseFee
	}
	limit := 2 * baseFee
	if p.duty.isEscalator(input) {
		limit <<= min(p.tip.Height-input.AnchorHeight, maxFeeDoublings)
	}
	return min(min(2*p.pending.fee, limit)+p.pending.descendantFees, p.config.Settings.MaxFee)
}
