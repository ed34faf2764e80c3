package execution

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pinchain/pinchain/internal/execution/ecrecover"
)

// prefetchSenders recovers senders in a batch, and stores them in the cache that types.Sender
// consults. It ignores nil elements, and leaves every unusual or invalid signature to types.Sender.
func prefetchSenders(signer types.Signer, transactions []*types.Transaction) {
	if !ecrecover.CanAccelerate(len(transactions)) {
		return
	}
	requests, requested := make([]ecrecover.Request, 0, len(transactions)), make([]*types.Transaction, 0, len(transactions))
	for _, transaction := range transactions {
		if request, isUsual := newRecoveryRequest(signer, transaction); isUsual {
			requests, requested = append(requests, request), append(requested, transaction)
		}
	}
	ecrecover.RecoverSigners(requests)
	for index, request := range requests {
		if request.IsRecovered {
			_, _ = types.Sender(knownSender{signer, request.Signer}, requested[index]) // knownSender never fails
		}
	}
}

func newRecoveryRequest(signer types.Signer, transaction *types.Transaction) (request ecrecover.Request, isUsual bool) {
	if transaction == nil || !transaction.Protected() || transaction.ChainId().Cmp(signer.ChainID()) != 0 {
		return request, false
	}
	v, r, s := transaction.RawSignatureValues()
	recoveryID := v.Uint64()
	if transaction.Type() == types.LegacyTxType {
		const legacyOffset = 35 // EIP-155: v = 35 + 2*chain id + recovery id
		if recoveryID < legacyOffset {
			return request, false
		}
		recoveryID = (recoveryID - legacyOffset) % 2
	}
	if !v.IsUint64() || recoveryID > 1 || !crypto.ValidateSignatureValues(byte(recoveryID), r, s, true) {
		return request, false
	}
	request.Hash, request.IsYOdd = signer.Hash(transaction), recoveryID == 1
	request.R.SetFromBig(r)
	request.S.SetFromBig(s)
	return request, true
}

// knownSender equals the signer that it embeds, and returns a sender that is already recovered.
type knownSender struct {
	types.Signer
	sender common.Address
}

func (k knownSender) Sender(*types.Transaction) (common.Address, error) { return k.sender, nil }
