package protocol

import (
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// MaxEpochEndBytes bounds the RLP of a valid EpochEnd.
const MaxEpochEndBytes = MaxChangeBytes + 4096

// EpochEnd proves, to anyone who knows the validators of an epoch, its last block and the change in it.
// A SignedChange alone does not: operators may sign several, of which at most one is finalized.
type EpochEnd struct {
	// Payload is the encoding of the epoch's last payload.
	Payload hexutil.Bytes `json:"payload"`
	// Header is the RLP of that block's Ethereum header, whose mixHash is the hash of Payload.
	Header hexutil.Bytes `json:"header"`
	// Certificate has q checkpoint votes of the ending epoch for Header.
	Certificate quorum.Certificate `json:"certificate"`
}

// Epoch returns the epoch that n describes.
func (n *Network) Epoch() quorum.Epoch { return n.ValidatorSet.Epoch() }

// GetParentPayload returns the parent of the epoch's first payload. After epoch 0, its Change defines the epoch.
func (n *Network) GetParentPayload() *SealedPayload {
	if n.parent == nil {
		return n.GenesisPayload()
	}
	return n.parent
}

// GetFirstHeight returns the height of the epoch's first payload.
func (n *Network) GetFirstHeight() Height {
	if n.parent == nil {
		return 1
	}
	return n.parent.Height + 1
}

// GetRulesVersion returns the version of the payloads that are proposed in the epoch. GetRules may lack it.
func (n *Network) GetRulesVersion() uint32 {
	if n.parent == nil {
		return max(n.InitialRulesVersion, RulesVersion)
	}
	return n.parent.Change.RulesVersion
}

// IsEndedBy reports whether payload is the last one of the epoch of n.
func (n *Network) IsEndedBy(payload *SealedPayload) bool {
	return payload.Change != nil && payload.Epoch == n.Epoch()
}

// NewNextEpoch returns the epoch that follows n if last is finalized, which it does not check. It does not
// extend n.Epochs. Every error wraps errkind.ErrInvalid.
func (n *Network) NewNextEpoch(last *SealedPayload) (*Network, error) {
	if !n.IsEndedBy(last) {
		return nil, errkind.Invalidf("payload %d of epoch %d does not end epoch %d", last.Height, last.Epoch, n.Epoch())
	}
	if last.Height < n.GetFirstHeight() || last.Height > maxHeight {
		return nil, errkind.Invalidf("epoch %d ends at height %d, expected %d..%d", n.Epoch(), last.Height, n.GetFirstHeight(), maxHeight)
	}
	if err := n.VerifyChange(last.Change); err != nil {
		return nil, err
	}
	set, err := n.buildNextSet(&last.Change.NetworkChange)
	if err != nil {
		return nil, err
	}
	next := *n
	next.ValidatorSet, next.Validators, next.Limits = set, last.Change.listKeys(), last.Change.Limits
	next.parent, next.PreviousEnd, next.ParentCheckpoint = last, nil, CertifiedCheckpoint{}
	return &next, nil
}

// VerifyEnd returns the epoch that follows n according to end. It does not extend n.Epochs, so it can compare
// competing histories. Every error wraps errkind.ErrInvalid.
func (n *Network) VerifyEnd(end *EpochEnd) (*Network, error) {
	if byteCount := len(end.Payload) + len(end.Header); byteCount > MaxEpochEndBytes-maxScalarBytes {
		return nil, errkind.Invalidf("the end of epoch %d has %d bytes, the limit is %d", n.Epoch(), byteCount, MaxEpochEndBytes-maxScalarBytes)
	}
	last, err := decodePayload(end.Payload, 0)
	if err != nil {
		return nil, fmt.Errorf("the end of epoch %d: %w", n.Epoch(), err)
	}
	var header types.Header
	if err := rlp.DecodeBytes(end.Header, &header); err != nil {
		return nil, errkind.Invalidf("decode the last header of epoch %d: %w", n.Epoch(), err)
	}
	if header.MixDigest != last.Hash {
		return nil, errkind.Invalidf("the last header of epoch %d has payload hash %s, expected %s", n.Epoch(), header.MixDigest, last.Hash)
	}
	checkpoint := Checkpoint{Height: last.Height, BlockHash: crypto.Keccak256Hash(end.Header), ChangeHash: last.GetChangeHash()}
	if err := n.ValidatorSet.VerifyCertificate(checkpoint.Statement(), end.Certificate, n.ValidatorSet.Quorum()); err != nil {
		return nil, fmt.Errorf("the end of epoch %d: %w", n.Epoch(), err)
	}
	next, err := n.NewNextEpoch(last)
	if err != nil {
		return nil, err
	}
	next.PreviousEnd, next.ParentCheckpoint = end, CertifiedCheckpoint{checkpoint, end.Certificate}
	return next, nil
}

// Epochs is the chain of epochs that one process has verified from the genesis. It only grows, and is safe for
// concurrent use. The network may have later epochs.
type Epochs struct {
	// appendMutex serializes Append, so that readers do not wait for its verification.
	appendMutex  sync.Mutex
	mutex        sync.RWMutex
	networks     []*Network
	latest       watch.Value[*Network]
	lastBuiltSet atomic.Pointer[builtSet]
}

// CopyGenesisEpoch returns epoch 0 with a chain of its own, which has no later epoch.
func (n *Network) CopyGenesisEpoch() *Network {
	genesis := *n.getGenesisEpoch()
	genesis.Epochs = &Epochs{networks: []*Network{&genesis}}
	genesis.Epochs.latest.Store(&genesis)
	return &genesis
}

func (n *Network) getGenesisEpoch() *Network {
	if n.parent == nil {
		return n
	}
	return n.Epochs.List()[0]
}

// List returns the known epochs in order. The caller must not modify the result.
func (e *Epochs) List() []*Network {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return slices.Clip(e.networks)
}

// Latest returns the highest known epoch.
func (e *Epochs) Latest() *watch.Value[*Network] { return &e.latest }

// Get returns epoch. The error for an unknown one wraps errkind.ErrUnavailable.
func (e *Epochs) Get(epoch quorum.Epoch) (*Network, error) {
	networks := e.List()
	if uint64(epoch) >= uint64(len(networks)) {
		return nil, errkind.Unavailablef("epoch is %d, but the latest known epoch is %d", epoch, len(networks)-1)
	}
	return networks[epoch], nil
}

// GetByHeight returns the epoch whose validators order and certify the block at height. For a height above the
// last known end, that is the latest known epoch.
func (e *Epochs) GetByHeight(height Height) *Network {
	networks := e.List()
	return networks[sort.Search(len(networks)-1, func(index int) bool { return height < networks[index+1].GetFirstHeight() })]
}

// Append verifies end as the end of the latest epoch, and adds the epoch that it starts. It ignores an end whose
// payload it already has. If store is not nil, it runs before the new epoch is visible, and its error cancels the
// addition. Every other error wraps errkind.ErrInvalid.
func (e *Epochs) Append(end *EpochEnd, store func(next *Network) error) error {
	e.appendMutex.Lock()
	defer e.appendMutex.Unlock()
	if slices.ContainsFunc(e.List()[1:], func(known *Network) bool { return slices.Equal(known.parent.Encoding, end.Payload) }) {
		return nil
	}
	next, err := e.latest.Load().VerifyEnd(end)
	if err == nil && store != nil {
		err = store(next)
	}
	if err != nil {
		return err
	}
	e.mutex.Lock()
	e.networks = append(e.networks, next)
	e.mutex.Unlock()
	e.latest.Store(next)
	return nil
}
