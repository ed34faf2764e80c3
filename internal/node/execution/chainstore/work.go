package chainstore

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/protocol"
)

// GetWorkReport returns the paid work of b and the budget after it. Both are zero in block 0 and under rules version 1.
func (b *Block) GetWorkReport() protocol.WorkReport {
	return decodeWorkReport(&b.Payload, b.RequestsHash())
}

// GetWorkReport is like Block.GetWorkReport.
func (h *Header) GetWorkReport() protocol.WorkReport {
	return decodeWorkReport(&h.Payload, h.RequestsHash)
}

// GetUsage returns what determines the base fee of the next block.
func (h *Header) GetUsage() protocol.BlockUsage {
	return buildUsage(&h.Payload, h.GetWorkReport(), h.GasUsed, h.GasLimit)
}

// GetUsage is like Header.GetUsage.
func (b *Block) GetUsage() protocol.BlockUsage {
	return buildUsage(&b.Payload, b.GetWorkReport(), b.GasUsed(), b.GasLimit())
}

func buildUsage(payload *protocol.PayloadHeader, report protocol.WorkReport, gasUsed, gasLimit uint64) protocol.BlockUsage {
	return protocol.BlockUsage{WorkReport: report, GasUsed: gasUsed, GasLimit: gasLimit, UnacknowledgedCount: payload.Height - payload.AcknowledgedHeight}
}

// GetBalance returns what a child of b starts from. Its Window, TipLead and Surplus are zero if b was read from disk.
func (b *Block) GetBalance() protocol.Balance {
	return protocol.Balance{Height: b.Height(), Timestamp: b.Payload.Timestamp, Remaining: b.GetWorkReport().Remaining, Window: b.Window, TipLead: b.TipLead, Surplus: b.Surplus}
}

func decodeWorkReport(payload *protocol.PayloadHeader, requestsHash *common.Hash) protocol.WorkReport {
	if payload.Height == 0 || payload.RulesVersion <= protocol.GenesisRulesVersion || requestsHash == nil {
		return protocol.WorkReport{}
	}
	return protocol.DecodeWorkReport(*requestsHash)
}
