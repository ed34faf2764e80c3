package chainstore

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/protocol"
)

// GetWorkReport returns the paid work of b and the budget after it. Both are zero under rules version 1.
func (b *Block) GetWorkReport() protocol.WorkReport {
	return decodeWorkReport(b.Payload.RulesVersion, b.RequestsHash())
}

// GetWorkReport is like Block.GetWorkReport.
func (h *Header) GetWorkReport() protocol.WorkReport {
	return decodeWorkReport(h.Payload.RulesVersion, h.RequestsHash)
}

func decodeWorkReport(rulesVersion uint32, requestsHash *common.Hash) protocol.WorkReport {
	if rulesVersion <= protocol.GenesisRulesVersion || requestsHash == nil {
		return protocol.WorkReport{}
	}
	return protocol.DecodeWorkReport(*requestsHash)
}
