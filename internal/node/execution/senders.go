package execution

import (
	"crypto/sha256"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

// maxRetainedSenders takes about 100 MB, and is 5 minutes of 3,000 transactions a second.
const maxRetainedSenders = 900_000

// retainedSenders keeps the senders that the mempool recovers while execution is minutes behind, by
// the hash of the transaction's encoding. It is safe for concurrent use.
type retainedSenders struct {
	mutex sync.Mutex
	// byKey is nil while retention is off. It has no pointers, so the garbage collector does not scan it.
	byKey map[[sha256.Size]byte]common.Address
}

// SetRetainingSenders makes Decode keep each sender until its transaction is executed, or forgets them.
func (c *TransactionCache) SetRetainingSenders(isRetaining bool) {
	c.senders.mutex.Lock()
	defer c.senders.mutex.Unlock()
	if c.senders.byKey = nil; isRetaining {
		c.senders.byKey = make(map[[sha256.Size]byte]common.Address)
	}
}

// addSender keeps the older senders when it is full, because those are executed first.
func (r *retainedSenders) addSender(key [sha256.Size]byte, sender common.Address) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byKey != nil && len(r.byKey) < maxRetainedSenders {
		r.byKey[key] = sender
	}
}

// takeSender removes and returns the sender of the transaction of key.
func (r *retainedSenders) takeSender(key [sha256.Size]byte) (sender common.Address, isRetained bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sender, isRetained = r.byKey[key]
	delete(r.byKey, key)
	return sender, isRetained
}

// knownSenderSigner is the only way to fill the sender cache of a types.Transaction.
type knownSenderSigner struct {
	types.Signer
	sender common.Address
}

func (s knownSenderSigner) Sender(*types.Transaction) (common.Address, error) { return s.sender, nil }
