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
	return protocol.BlockUsage{WorkReport: h.GetWorkReport(), GasUsed: h.GasUsed, GasLimit: h.GasLimit}
}

func decodeWorkReport(payload *protocol.PayloadHeader, requestsHash *common.Hash) protocol.WorkReport {
	if payload.Height == 0 || payload.RulesVersion <= protocol.GenesisRulesVersion || requestsHash == nil {
		return protocol.WorkReport{}
	}
	return protocol.DecodeWorkReport(*requestsHash)
}
