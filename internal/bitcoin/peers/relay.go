package peers

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const (
	// maxRelayedTransactions bounds the relayPool. The least recently sent transaction is dropped first.
	maxRelayedTransactions = 4096
	// maxRebroadcastCount bounds the transactions of one rebroadcast, which must leave room in a connection's queue.
	maxRebroadcastCount = maxQueuedMessages / 4
	// maxUserAgentLength bounds the characters of a user agent in Rejection.Reason.
	maxUserAgentLength = 48
	// duplicatePhrase is how btcd refuses a transaction that is already in its mempool.
	duplicatePhrase = "already have transaction"
)

// Rejection is an external peer's refusal of a broadcast transaction.
type Rejection struct {
	Txid chainhash.Hash
	// Peer is the address of the peer.
	Peer   string
	Reason string
	// IsSilent means that the peer gave no reason: it requested the transaction after it had received it.
	IsSilent bool
	// MinFeeRate is Status.GetMinFeeRate of the peer at that time.
	MinFeeRate int64
}

// relayPool holds the broadcast transactions that may be unmined. No two of them spend the same output.
// It is safe for concurrent use.
type relayPool struct {
	mutex sync.Mutex
	// entries is sorted from the least recently sent.
	entries []relayEntry
}

type relayEntry struct {
	txid        chainhash.Hash
	transaction *wire.MsgTx
	// isNew is set until the first rebroadcast, which skips the entry because its block may predate it.
	isNew bool
}

func (e relayEntry) buildAnnouncement() *wire.MsgInv {
	return &wire.MsgInv{InvList: []*wire.InvVect{{Type: wire.InvTypeTx, Hash: e.txid}}}
}

// addEntry replaces the entries that conflict with added.
func (p *relayPool) addEntry(added relayEntry) {
	isSpent := make(map[wire.OutPoint]bool)
	for _, input := range added.transaction.TxIn {
		isSpent[input.PreviousOutPoint] = true
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.entries = slices.DeleteFunc(p.entries, func(entry relayEntry) bool {
		return slices.ContainsFunc(entry.transaction.TxIn, func(input *wire.TxIn) bool { return isSpent[input.PreviousOutPoint] })
	})
	p.entries = append(p.entries[max(0, len(p.entries)+1-maxRelayedTransactions):], added)
}

// takeDueEntries removes the entries for which isUnmined is false, and returns those to send again.
func (p *relayPool) takeDueEntries(isUnmined func(*wire.MsgTx) bool) []relayEntry {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var due, waiting []relayEntry
	for _, entry := range p.entries {
		switch {
		case !isUnmined(entry.transaction):
		case entry.isNew || len(due) == maxRebroadcastCount:
			entry.isNew = false
			waiting = append(waiting, entry)
		default:
			due = append(due, entry)
		}
	}
	p.entries = slices.Concat(waiting, due)
	return due
}

// takeRequested returns the entries whose txids are in requests, and removes those keys.
func (p *relayPool) takeRequested(requests map[chainhash.Hash]*wire.InvVect) (requested []relayEntry) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, entry := range p.entries {
		if requests[entry.txid] != nil {
			requested = append(requested, entry)
			delete(requests, entry.txid)
		}
	}
	return requested
}

// BroadcastTransaction queues transaction for every connected peer that accepts transactions, and returns
// errkind.ErrUnavailable if there is none. Success does not mean that a peer accepted it.
//
// In either case the Set keeps transaction, in place of any that spends one of its inputs, and serves it to a
// peer that requests it. Bitcoin Core requests a parent below its minimum fee rate once a child pays for both,
// so broadcast the parent too, in either order.
func (s *Set) BroadcastTransaction(transaction *wire.MsgTx) error {
	entry := relayEntry{txid: transaction.TxHash(), transaction: transaction.Copy(), isNew: true}
	s.relayPool.addEntry(entry)
	if !s.sendTransaction(entry) {
		return errkind.Unavailablef("none of %d external peers is connected and accepts transactions (see -blocksonly)", len(s.peers))
	}
	return nil
}

// RebroadcastTransactions forgets the broadcast transactions for which isUnmined is false, and sends the others again,
// except those that were broadcast since the previous call. Call it once for each new tip, after its block is scanned.
// isUnmined must not call s.
//
// That reaches a peer that was disconnected, or has evicted a transaction or an orphaned child. It also makes
// Bitcoin Core announce a transaction of its mempool again, if this process has the forcerelay permission.
func (s *Set) RebroadcastTransactions(isUnmined func(*wire.MsgTx) bool) {
	for _, entry := range s.relayPool.takeDueEntries(isUnmined) {
		s.sendTransaction(entry)
	}
}

// sendTransaction reports whether entry was queued for a peer. An inv follows the transaction, because Bitcoin Core
// sends no reject message: a peer that then requests the transaction has dropped it.
func (s *Set) sendTransaction(entry relayEntry) (isQueued bool) {
	for _, p := range s.peers {
		if s.GetStatus(p.id).RelaysTransactions && p.sendMessage(entry.transaction) {
			isQueued = true
			p.sendMessage(entry.buildAnnouncement())
		}
	}
	return isQueued
}

// Rejections delivers the refusals of broadcast transactions, to one reader.
func (s *Set) Rejections() <-chan Rejection { return s.rejections }

// serveTransactions answers a getdata message. It ignores requests for blocks, as Bitcoin Core does for one that it lacks.
func (s *session) serveTransactions(items []*wire.InvVect) {
	requests := make(map[chainhash.Hash]*wire.InvVect)
	for _, item := range items {
		if item.Type&^wire.InvWitnessFlag == wire.InvTypeTx {
			requests[item.Hash] = item
		}
	}
	for _, entry := range s.relayPool.takeRequested(requests) {
		s.peer.sendMessage(entry.transaction)
		if !s.sendsRejectMessages {
			reason := fmt.Sprintf("%+.*q dropped it without a message", maxUserAgentLength, s.connection.version.UserAgent)
			s.reportRejection(Rejection{Txid: entry.txid, Reason: reason, IsSilent: true})
		}
	}
	if len(requests) > 0 {
		s.peer.sendMessage(&wire.MsgNotFound{InvList: slices.Collect(maps.Values(requests))})
	}
}

// handleReject reports a BIP 61 reject message. btcd sends them; Bitcoin Core does not.
func (s *session) handleReject(message *boundedReject) {
	if message.Cmd != wire.CmdTx {
		return
	}
	s.sendsRejectMessages = true
	if !strings.Contains(message.Reason, duplicatePhrase) {
		s.reportRejection(Rejection{Txid: message.Hash, Reason: fmt.Sprintf("%s: %s", message.Code, message.Reason)})
	}
}

func (s *session) reportRejection(rejection Rejection) {
	rejection.Peer, rejection.MinFeeRate = s.peer.address, s.peer.getStatus().GetMinFeeRate()
	trySend(s.rejections, rejection)
}
