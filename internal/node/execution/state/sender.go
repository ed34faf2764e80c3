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

// GetSender is much cheaper than the same reads through an Overlay. It caches the words of a funded account, which
// execution will probably read. An account without funds costs nothing to create, so it must evict no word.
func (s *Snapshot) GetSender(address common.Address) (sender Sender, err error) {
	const usualLayerCount = 16
	r := s.newReader(make([]*layer, 0, usualLayerCount)...)
	err = r.version.checkReadable()
	readField := func(kind wordKind) (value common.Hash) {
		var key wordKey
		key.setFields(kind, &address, &common.Hash{})
		mayFill, readErr := r.peekWord(&key, &value)
		if err = cmp.Or(err, readErr); kind == kindBalance {
			sender.Balance.SetBytes32(value[:])
		}
		if mayFill && !sender.Balance.IsZero() {
			r.database.words.fillWord(&key, r.version.height, &value)
		}
		return value
	}
	readField(kindBalance)
	sender.Nonce, sender.IsDelegated = abiword.ToUint64(readField(kindNonce)), readField(kindCode) != common.Hash{}
	return sender, err
}
