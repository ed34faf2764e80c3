package state

import (
	"cmp"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/internal/node/execution/abiword"
)

// Sender is what decides whether the transactions of an account can execute.
type Sender struct {
	Nonce   uint64
	Balance uint256.Int
	// IsDelegated means that the account has code, which for a sender is that of EIP-7702.
	IsDelegated bool
}

// GetSender is much cheaper than the same reads through an Overlay. It caches only a sender with funds, which a block is about to read.
func (s *Snapshot) GetSender(address common.Address) (sender Sender, err error) {
	const usualLayerCount = 16
	r := s.newReader(make([]*layer, 0, usualLayerCount)...)
	r.isUnpaid, err = true, r.version.checkReadable()
	readField := func(kind wordKind) (value common.Hash) {
		var key wordKey
		key.setFields(kind, &address, &common.Hash{})
		err = cmp.Or(err, r.readWord(&key, &value))
		return value
	}
	nonce, balance, codeHash := readField(kindNonce), readField(kindBalance), readField(kindCode)
	if r.hasSkippedFill && balance != (common.Hash{}) {
		r.isUnpaid = false
		nonce, balance, codeHash = readField(kindNonce), readField(kindBalance), readField(kindCode)
	}
	sender.Nonce, sender.IsDelegated = abiword.ToUint64(nonce), codeHash != common.Hash{}
	sender.Balance.SetBytes32(balance[:])
	return sender, err
}
