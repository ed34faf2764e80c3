package peers

import (
	"context"
	"math/rand/v2"

	"github.com/btcsuite/btcd/wire/v2"
)

const (
	// A ping follows each deliveryPingInterval transactions. A peer answers in order, so its pong acknowledges them.
	deliveryPingInterval = 16
	// deliveryWindow bounds the unacknowledged transactions, which must leave room in a connection's queue.
	deliveryWindow = maxQueuedMessages / 4
	// deliveryNonceFlag tells the nonces of those pings from the nonces of headerSync, which count from 1.
	deliveryNonceFlag = 1 << 63
)

// CountPeers returns the number of configured peers. Their IDs count from 0.
func (s *Set) CountPeers() int { return len(s.peers) }

// DeliverTransactions sends transactions to the peer with id as fast as it processes them. It returns the number that the peer
// has processed, accepted or not, when all are or the connection or ctx ends. Calls for one peer must not overlap.
//
// Only the first transaction is also announced and kept, so that Rejections reports a peer that drops them without a message.
func (s *Set) DeliverTransactions(ctx context.Context, id ID, transactions []*wire.MsgTx) (processedCount int) {
	c := s.peers[id].connection.Load()
	if c == nil || !s.GetStatus(id).RelaysTransactions {
		return 0
	}
	baseNonce := deliveryNonceFlag | rand.Uint64()>>2
	for sentCount := 0; processedCount < len(transactions); {
		// A disconnect can discard the pongs in flight. The window grows with the acknowledged count, so that half of what
		// the peer has processed is acknowledged by then.
		window := min(max(processedCount, deliveryPingInterval), deliveryWindow)
		for ; sentCount < min(len(transactions), processedCount+window); sentCount++ {
			messages := []wire.Message{transactions[sentCount]}
			if sentCount == 0 {
				entry := relayEntry{txid: transactions[0].TxHash(), transaction: transactions[0]}
				s.relayPool.addEntry(entry)
				messages = append(messages, entry.buildAnnouncement())
			}
			if (sentCount+1)%deliveryPingInterval == 0 || sentCount+1 == len(transactions) {
				messages = append(messages, wire.NewMsgPing(baseNonce+uint64(sentCount+1)))
			}
			if !c.queueMessages(ctx, messages) {
				return processedCount
			}
		}
		select {
		case nonce := <-c.deliveryPongs:
			if nonce-baseNonce <= uint64(sentCount) {
				processedCount = max(processedCount, int(nonce-baseNonce))
			}
		case <-c.closed:
			return processedCount
		case <-ctx.Done():
			return processedCount
		}
	}
	return processedCount
}

// queueMessages waits for room in the queue. It returns false if c or ctx ends first.
func (c *connection) queueMessages(ctx context.Context, messages []wire.Message) bool {
	for _, message := range messages {
		select {
		case c.outgoing <- message:
		case <-c.closed:
			return false
		case <-ctx.Done():
			return false
		}
	}
	return true
}
