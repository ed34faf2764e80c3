package epochs

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/node/duty"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// possessionCheckTime is the time that a leader gets to verify each key of a change.
const possessionCheckTime = 5 * time.Millisecond

// changePool holds the change that was submitted in one epoch, and the guests of the announced ones. The message on
// p2p.ChannelNetworkChange is the RLP of a protocol.SignedChange.
type changePool struct {
	config  Config
	channel *p2p.Channel
	// Anyone can repeat a signed change, so the broadcasts that clients cause have a rate limit.
	broadcasts rate.Sometimes
	pending    atomic.Pointer[protocol.SignedChange]

	// mutex guards guestKeys, and lets one received change be verified at a time, so that its copies cost nothing.
	mutex sync.Mutex
	// guestKeys has the keys of the latest announcement first.
	guestKeys []hexutil.Bytes
}

func newChangePool(config Config) *changePool {
	p := &changePool{config: config, broadcasts: rate.Sometimes{Interval: time.Second}}
	p.channel = config.Mesh.OpenChannel(p2p.ChannelConfig{
		ID: p2p.ChannelNetworkChange, MaxMessageBytes: protocol.MaxChangeBytes, Bulk: true,
		Handle: func(from quorum.ValidatorIndex, message []byte) {
			if err := p.receiveChange(message); err != nil {
				p.channel.ReportInvalid(from, err)
			}
		},
	})
	if config.isValidator() {
		p.guestKeys = config.Store.loadGuests(config.Network.Epoch())
		config.Mesh.SetGuests(p.guestKeys, config.RetiredKeys)
	}
	return p
}

// AnnounceChange admits the new keys of change as followers of this validator, until the epoch ends.
// Only this node's operator may cause a call.
func (p *changePool) AnnounceChange(change *protocol.NetworkChange) error {
	if err := cmp.Or(p.checkExpiry(change), p.config.Network.CheckChange(change)); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.config.isValidator() {
		p.admitValidators(change.Validators)
		return p.config.Store.writeGuests(p.config.Network.Epoch(), p.guestKeys)
	}
	return nil
}

// SubmitChange makes the leader end the epoch with signed. The change is not stored, so the caller repeats
// the call until the epoch ends.
func (p *changePool) SubmitChange(signed *protocol.SignedChange) error {
	if signed.Hash() == p.config.Network.ParentCheckpoint.ChangeHash {
		return nil
	}
	if err := p.config.Network.VerifyChange(signed); err != nil {
		return err
	}
	if !p.config.isValidator() {
		return errkind.Invalidf("this node is a follower in epoch %d: send the change to a validator", p.config.Network.Epoch())
	}
	message := protocol.MustEncodeRLP(signed)
	if err := p.receiveChange(message); err != nil {
		return err
	}
	if err := p.checkExpiry(&signed.NetworkChange); err != nil {
		return err
	}
	if pendingHash := p.pending.Load().Hash(); pendingHash != signed.Hash() {
		return errkind.Invalidf("change %s was submitted for epoch %d before", pendingHash, signed.Epoch)
	}
	p.broadcasts.Do(func() { p.channel.Broadcast(message) })
	return nil
}

// GetPendingChange returns the first submitted change that has not expired, or nil.
func (p *changePool) GetPendingChange() *protocol.SignedChange {
	if pending := p.pending.Load(); pending != nil && p.checkExpiry(&pending.NetworkChange) == nil {
		return pending
	}
	return nil
}

func (p *changePool) checkExpiry(change *protocol.NetworkChange) error {
	return change.CheckExpiry(p.config.Finalized.Load().Timestamp)
}

func (p *changePool) receiveChange(message []byte) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.GetPendingChange() != nil {
		return nil
	}
	signed, err := decodeMessage[*protocol.SignedChange](message)
	if err == nil {
		err = p.config.Network.VerifyChange(signed)
	}
	if err != nil {
		return err
	}
	if p.checkExpiry(&signed.NetworkChange) != nil {
		return nil // The sender may be behind.
	}
	p.config.Logger.Info("received a network change", "epoch", signed.Epoch, "hash", signed.Hash())
	p.pending.Store(signed)
	p.admitValidators(signed.Validators)
	return nil
}

func (p *changePool) admitValidators(validators []protocol.NamedValidator) {
	for _, validator := range validators {
		key := validator.IdentityKey
		isGuest := slices.ContainsFunc(p.guestKeys, func(guestKey hexutil.Bytes) bool { return slices.Equal(guestKey, key) })
		if !isGuest && findIdentityKey(p.config.Network, key) < 0 {
			p.guestKeys = slices.Insert(p.guestKeys[:min(len(p.guestKeys), p2p.MaxGuests-1)], 0, key)
		}
	}
	p.config.Mesh.SetGuests(p.guestKeys, p.config.RetiredKeys)
}

// GetBacklog implements duty.Source.
func (p *changePool) GetBacklog() duty.Backlog {
	return BuildBacklog(p.config.Network, p.GetPendingChange(), p.config.Finalized.Load())
}

// BuildBacklog returns the leader's duty for pending, which may be nil. Any change settles it, because only one can end the epoch.
func BuildBacklog(network *protocol.Network, pending *protocol.SignedChange, finalized *protocol.SealedPayload) duty.Backlog {
	if pending == nil || network.IsEndedBy(finalized) {
		return duty.Backlog{}
	}
	return duty.Backlog{
		SettledHeight: finalized.Height, AvailableHeight: uint64(pending.Epoch), TransferTime: time.Duration(len(pending.Validators)) * possessionCheckTime,
		IsIncludedIn: func(proposal *protocol.Payload) bool { return proposal.Change != nil },
		EncodeReport: func() []byte { return protocol.MustEncodeRLP(pending) },
	}
}

// SendReport implements duty.Source.
func (p *changePool) SendReport(leader quorum.ValidatorIndex, report []byte) {
	p.channel.Send(leader, report)
}
