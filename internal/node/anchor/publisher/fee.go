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
	// maxFeeDoublings takes any fee above the highest valid MaxFee, without an overflow.
	maxFeeDoublings = 30
)

// feeRate is in satoshis per 1,000 virtual bytes.
type feeRate int64

// computeFee rounds up, so that the fee reaches the rate.
func (r feeRate) computeFee(virtualBytes int64) int64 { return (int64(r)*virtualBytes + 999) / 1000 }

// feeMarket estimates the fee rate that miners accept, from the mined anchors of all validators.
//
// The estimate rises only after a block without an anchor, and then at most doubles. So neither the
// one costly anchor that ends an outage nor a Byzantine validator that overpays sets the others' fees.
type feeMarket struct {
	rate feeRate
	// anchorHeight is Input.AnchorHeight at the last update.
	anchorHeight bitcoin.Height
	// samples are anchors in the last scanned block, and lowestRate their lowest fee rate, or 0.
	samples    []*wire.MsgTx
	lowestRate feeRate
}

func (m *feeMarket) scanBlock(codec anchorscript.Codec, block *wire.MsgBlock) {
	m.samples = nil
	for _, transaction := range block.Transactions {
		if len(transaction.TxIn) > maxInputs || len(transaction.TxOut) != 2 {
			continue
		}
		if _, isAnchor := codec.DecodeScript(transaction.TxOut[anchorVout].PkScript); isAnchor {
			m.samples = append(m.samples, transaction)
		}
	}
}

// readFees finds lowestRate. view contains the last scanned block.
func (m *feeMarket) readFees(view bitcoin.View) error {
	m.lowestRate = 0
	for _, transaction := range m.samples {
		rate, err := readAcceptedRate(view, transaction)
		if err != nil {
			return fmt.Errorf("read the fee of anchor %s: %w", transaction.TxHash(), err)
		}
		if rate > 0 && (m.lowestRate == 0 || rate < m.lowestRate) {
			m.lowestRate = rate
		}
	}
	return nil
}

// readAcceptedRate returns the fee rate of an anchor in the last block of view, or 0 if a child may have paid for it.
// Anyone can mine a junk anchor in that way at a rate that miners would refuse.
func readAcceptedRate(view bitcoin.View, transaction *wire.MsgTx) (feeRate, error) {
	change, err := view.GetOutput(wire.OutPoint{Hash: transaction.TxHash(), Index: changeVout})
	if err != nil || change.Status != bitcoin.StatusUnspent {
		return 0, err
	}
	fee := -transaction.TxOut[anchorVout].Value - transaction.TxOut[changeVout].Value
	for _, input := range transaction.TxIn {
		spent, err := view.GetOutput(input.PreviousOutPoint)
		if err != nil {
			return 0, err
		}
		fee += int64(spent.Value)
	}
	return feeRate(1000 * fee / countAnchorVirtualBytes(transaction)), nil
}

// computeMinRate returns the lowest fee rate that the settings and the peers allow.
func (p *Publisher) computeMinRate(input Input) feeRate {
	return feeRate(max(1000*p.config.Settings.MinFeeRate, input.PeerFeeRate))
}

// computeBaseRate returns the fee rate of a new anchor.
func (p *Publisher) computeBaseRate(input Input) feeRate {
	return max(p.market.rate, p.computeMinRate(input))
}

// computeCappedFee returns the fee of the next anchor at rate, or MaxFee if that is lower.
func (p *Publisher) computeCappedFee(rate feeRate, inputCount int) int64 {
	return min(rate.computeFee(countVirtualBytes(inputCount, p.anchorBytes)), p.config.Settings.MaxFee)
}

// updateMarketRate needs the last scanned block to be the tip.
func (p *Publisher) updateMarketRate(input Input) {
	market := &p.market
	if input.AnchorHeight == p.tip.Height && input.AnchorHeight > market.anchorHeight && market.lowestRate > 0 {
		limit := p.computeBaseRate(input)
		if input.AnchorHeight-market.anchorHeight > bitcoin.Height(p.config.Settings.IntervalBlocks) {
			limit *= 2
		}
		market.rate = min(market.lowestRate, limit) * (marketDecayDivisor - 1) / marketDecayDivisor
	}
	market.anchorHeight = input.AnchorHeight
}

// computeFee returns the fee that the next version of this validator's anchor offers, if it has inputCount inputs.
// Every version offers at least the base fee, whatever the previous one paid.
//
// A replacement doubles the fee, and also outbids orphaned descendants, as BIP 125 requires. A signed
// anchor cannot be revoked, so only the escalator exceeds twice the base fee. If the fee does not
// rise, only a peer that lacks the previous version accepts the replacement.
func (p *Publisher) computeFee(input Input, inputCount int) int64 {
	baseFee := p.computeCappedFee(p.computeBaseRate(input), inputCount)
	if p.pending == nil {
		return baseFee
	}
	limit := 2 * baseFee
	if p.duty.isEscalator(input) {
		limit <<= min(p.tip.Height-input.AnchorHeight, maxFeeDoublings)
	}
	return min(max(baseFee, min(2*p.pending.fee, limit))+p.pending.descendantFees, p.config.Settings.MaxFee)
}
