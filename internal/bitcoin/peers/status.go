package peers

import (
	"errors"
	"fmt"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
)

// syncingFeeFilter is a lower bound of the fee filter with which Bitcoin Core refuses all
// transactions during its initial sync. It rounds the money supply down to almost 10,000,000.
const syncingFeeFilter = 9_000_000

// Status is a snapshot of what is known about one peer.
type Status struct {
	// ConnectionError is nil while the peer is connected. Otherwise all other fields are zero.
	ConnectionError error
	// IsPruned means that the peer does not advertise NODE_NETWORK, and ServesNoBlocks that it does
	// not advertise NODE_NETWORK_LIMITED (BIP 159) either.
	IsPruned, ServesNoBlocks bool
	// RelaysTransactions is the relay flag of BIP 37. Without it, Bitcoin Core disconnects the sender of a transaction.
	RelaysTransactions bool
	// FeeFilter is the peer's last fee filter (BIP 133), in satoshis per 1,000 virtual bytes, or 0. btcd sends
	// none, and neither does Bitcoin Core to a client with the forcerelay permission.
	FeeFilter int64
	// StartHeight is the height that the peer reported in the handshake.
	StartHeight bitcoin.Height
	// IgnoresHeaderRequests means that the peer left the last getheaders unanswered.
	IgnoresHeaderRequests bool
	// TransferTime is when the peer last delivered bytes of a requested block or of a long header chain.
	TransferTime time.Time
}

// ErrConnecting is the ConnectionError of a peer until its first dial has ended.
var ErrConnecting = errors.New("the first connection attempt has not ended")

// ServesBlock reports whether the peer, whose last header is lastHeader or nil, serves the body at
// height. Bitcoin Core disconnects a client that requests an older one.
func (s Status) ServesBlock(height bitcoin.Height, lastHeader *headertree.Node) bool {
	tipHeight := s.StartHeight
	if lastHeader != nil {
		tipHeight = max(tipHeight, lastHeader.Height())
	}
	return !s.IsPruned || !s.ServesNoBlocks && height+wire.NodeNetworkLimitedBlockThreshold > tipHeight
}

// DescribePruning explains why a peer does not serve block.
func DescribePruning(block *headertree.Node) string {
	return fmt.Sprintf("it is pruned and does not serve block %s; add a peer that keeps the whole chain", block.Ref())
}

// GetStatus returns the status of the peer with id.
func (s *Set) GetStatus(id ID) Status { return s.peers[id].getStatus() }

func (p *peer) getStatus() Status {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.status
}

func (p *peer) updateStatus(update func(*Status)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	update(&p.status)
}

func newStatus(version *wire.MsgVersion) Status {
	isPruned := !version.HasService(wire.SFNodeNetwork)
	return Status{
		IsPruned:           isPruned,
		ServesNoBlocks:     isPruned && !version.HasService(wire.SFNodeNetworkLimited),
		RelaysTransactions: !version.DisableRelayTx,
		StartHeight:        bitcoin.Height(max(version.LastBlock, 0)),
	}
}

// CheckSynced returns the evidence that the peer with id has not caught up with its network, or nil.
// tip is the end of the peer's chain, or nil if that is unknown.
func (s *Set) CheckSynced(id ID, tip *headertree.Node) error {
	switch status := s.GetStatus(id); {
	case status.IgnoresHeaderRequests:
		return errors.New("it is still syncing: it does not answer requests for headers")
	case status.FeeFilter >= syncingFeeFilter:
		return fmt.Errorf("it is still syncing: its fee filter of %d announces an initial block download", status.FeeFilter)
	case tip == nil:
		return nil
	case tip.Height() == 0 && status.StartHeight > 0:
		return fmt.Errorf("it is still syncing: it reports height %d, but returns no headers", status.StartHeight)
	case bitcoin.Network(s.config.Params.Name).IsStaleTip(tip.Header().Timestamp, s.getCurrentTime()):
		return fmt.Errorf("it is still syncing: its headers end at height %d, on %s", tip.Height(), tip.Header().Timestamp.UTC().Format(time.DateOnly))
	}
	return nil
}

// GetMinFeeRate returns a fee rate that the peer accepts, in satoshis per 1,000 virtual bytes, or 0 if it has named none.
// That exceeds FeeFilter, because Bitcoin Core usually rounds its minimum down to a step of a series that grows by a tenth.
func (s Status) GetMinFeeRate() int64 {
	if !s.RelaysTransactions || s.FeeFilter == 0 || s.FeeFilter >= syncingFeeFilter {
		return 0
	}
	return (s.FeeFilter + 1) * 11 / 10
}

// GetMinFeeRate returns the lowest Status.GetMinFeeRate of the peers that have named one, or else 0.
// A peer without a fee filter has a minimum too, so it does not lower the result.
func (s *Set) GetMinFeeRate() int64 { return s.findLowestFilter().GetMinFeeRate() }

// GetFeeFilter returns the fee filter from which GetMinFeeRate derives. That peer refuses every transaction below it.
func (s *Set) GetFeeFilter() int64 { return s.findLowestFilter().FeeFilter }

func (s *Set) findLowestFilter() (lowest Status) {
	for _, p := range s.peers {
		if status := p.getStatus(); status.GetMinFeeRate() > 0 && (lowest.FeeFilter == 0 || status.FeeFilter < lowest.FeeFilter) {
			lowest = status
		}
	}
	return lowest
}
