package proposal

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/protocol"
)

// forecast is the expected state after the unexecuted ancestors of a proposal.
type forecast struct {
	view    *mempool.View
	balance protocol.Balance
	// senders has the pooled senders that those payloads affect.
	senders map[common.Address]*mempool.SenderForecast
	// lastKnown is the latest ancestor that this node has executed, perhaps speculatively.
	lastKnown *execution.Block
}

// forecastAncestors takes the results of speculative execution where they exist, so that a wrong estimate is
// corrected, and a cut tail proposed again, before its block is finalized. It returns nil if the pool lacks an ancestor.
// Other leaders have built those up to inheritedHeight.
func forecastAncestors(view *mempool.View, chain mempool.Chain, parent *protocol.SealedPayload, inheritedHeight protocol.Height) *forecast {
	ancestors, isComplete := view.ListUnexecuted(parent)
	if !isComplete {
		return nil
	}
	f := &forecast{view: view, balance: view.Head.GetBalance(), senders: make(map[common.Address]*mempool.SenderForecast), lastKnown: view.Head}
	for _, ancestor := range ancestors {
		if block := chain.FindSpeculatedBlock(ancestor.Hash); block != nil {
			f.addBlock(block)
		} else {
			f.addPayload(ancestor, view.GetNetworkHeight() < ancestor.Height && ancestor.Height <= inheritedHeight)
		}
	}
	return f
}

// getSender returns nil if address has no pooled transaction.
func (f *forecast) getSender(address common.Address) *mempool.SenderForecast {
	sender := f.senders[address]
	if sender != nil {
		return sender
	}
	if nonce, isPooled := f.view.GetNonce(address); isPooled {
		sender = &mempool.SenderForecast{Nonce: nonce}
		f.senders[address] = sender
	}
	return sender
}

func (f *forecast) addBlock(block *execution.Block) {
	for index, transaction := range block.Transactions() {
		if sender := f.getSender(block.Senders[index]); sender != nil {
			sender.Nonce = transaction.Nonce() + 1
			sender.Cost += f.view.Capacity.ComputeCost(block.Works[index].Work)
		}
		if transaction.Type() != types.SetCodeTxType {
			continue
		}
		if e := f.view.FindHash(block.Receipts[index].TxHash); e != nil {
			f.addAuthorizations(e)
		}
	}
	f.balance, f.lastKnown = block.GetBalance(), block
}

// addPayload runs the meter of execution on estimates. An earlier leader may have put entries behind work that no estimate shows,
// so until the network has executed its payload, the late entries of that still count as waiting.
func (f *forecast) addPayload(payload *protocol.SealedPayload, mayHideWork bool) {
	meter, cursor := f.view.Capacity.BeginPayload(f.balance, &payload.Payload), payload.NewEntryCursor()
	entries := f.view.ListEntries(payload)
	for range entries {
		index, list := cursor.TakeEntry(meter)
		e := entries[index]
		switch {
		case e == nil && meter.HasRoom():
			meter.AddPaid(list, f.view.EstimateUnknown(payload.Transactions[index]))
		case e == nil || e.Nonce() != f.getSender(e.Sender).Nonce:
		case meter.HasRoom() && mayHideWork && f.view.IsLate(e):
			meter.AddPaid(list, f.view.EstimateEntry(e))
		case meter.HasRoom():
			f.getSender(e.Sender).Cost += meter.AddPaid(list, f.view.EstimateEntry(e)).Cost
			f.addEntry(e)
		default: // Both repeating e and continuing after it may be invalid.
			f.getSender(e.Sender).IsUncertain = true
		}
	}
	f.balance = meter.BuildBalance()
}

// addEntry takes an entry that is expected to execute.
func (f *forecast) addEntry(e *mempool.Entry) {
	f.getSender(e.Sender).Nonce = e.Nonce() + 1
	f.addAuthorizations(e)
}

// addAuthorizations covers EIP-7702: an authorization in any sender's transaction uses a nonce of its signer, and may give
// it code. The signer's entries are then likely to be skipped, unpaid, so none is selected until the outcome is known.
func (f *forecast) addAuthorizations(e *mempool.Entry) {
	for _, authority := range e.ListRecoveredAuthorities() {
		if signer := f.getSender(authority.Address); signer != nil && signer.Nonce == authority.Nonce {
			signer.IsUncertain = true
		}
	}
}
