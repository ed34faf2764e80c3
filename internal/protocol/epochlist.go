package protocol

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// EncodeEpochEnds returns the RLP list of the ends that lead to the last of epochs, which start with epoch 0.
func EncodeEpochEnds(epochs []*Network) []byte {
	var ends []*EpochEnd
	for _, epoch := range epochs[1:] {
		ends = append(ends, epoch.PreviousEnd)
	}
	return MustEncodeRLP(ends)
}

// AppendEncoded calls Append for each end in a result of EncodeEpochEnds. It decodes nothing after the first
// invalid one. Every error wraps errkind.ErrInvalid.
func (e *Epochs) AppendEncoded(encoding []byte) error {
	items, err := rlp.NewListIterator(encoding)
	for epoch := quorum.Epoch(0); err == nil && items.Next(); epoch++ {
		end := new(EpochEnd)
		if err = cmp.Or(items.Err(), rlp.DecodeBytes(items.Value(), end)); err == nil {
			err = e.AppendEndOf(epoch, end)
		}
	}
	if err != nil {
		return errkind.Invalidf("epoch ends: %w", err)
	}
	return nil
}

// FetchEnds extends e to epoch with the results of getProofs, which is pin_getEpochProofs. Every error but those of
// getProofs wraps errkind.ErrInvalid.
func (e *Epochs) FetchEnds(ctx context.Context, epoch quorum.Epoch, getProofs func(ctx context.Context, firstEpoch, count uint64) ([]hexutil.Bytes, error)) error {
	for latest := e.latest.Load().Epoch(); latest < epoch; latest = e.latest.Load().Epoch() {
		encodings, err := getProofs(ctx, uint64(latest), 1)
		if err != nil {
			return err
		}
		end := new(EpochEnd)
		if len(encodings) == 0 || rlp.DecodeBytes(encodings[0], end) != nil {
			return errkind.Invalidf("the node does not prove the end of epoch %d", latest)
		}
		if err := e.AppendEndOf(latest, end); err != nil {
			return err
		}
	}
	return nil
}

// AppendEndOf is Append for a proof that must end epoch, so that repeating a known end is an error.
func (e *Epochs) AppendEndOf(epoch quorum.Epoch, end *EpochEnd) error {
	if err := e.Append(end, nil); err != nil {
		return err
	}
	if next, err := e.Get(epoch + 1); err != nil || !slices.Equal(next.parent.Encoding, end.Payload) {
		return errkind.Invalidf("the proof does not end epoch %d", epoch)
	}
	return nil
}

// trustedCheckpointVersion is the first byte of a trusted checkpoint.
const trustedCheckpointVersion = 1

// EncodeTrustedCheckpoint returns what tells a client that the last of epochs has begun:
//
//	| format version, 1 | genesis hash, 32 | result of EncodeEpochEnds |
func EncodeTrustedCheckpoint(epochs []*Network) []byte {
	return slices.Concat([]byte{trustedCheckpointVersion}, epochs[0].GenesisHash[:], EncodeEpochEnds(epochs))
}

// DecodeTrustedCheckpoint returns the last epoch in encoding, with a chain of its own. Every error wraps errkind.ErrInvalid.
func (n *Network) DecodeTrustedCheckpoint(encoding []byte) (*Network, error) {
	ends, hasPrefix := bytes.CutPrefix(encoding, append([]byte{trustedCheckpointVersion}, n.GenesisHash[:]...))
	if !hasPrefix {
		return nil, errkind.Invalidf("the checkpoint does not start with format version %d and genesis hash %s", trustedCheckpointVersion, n.GenesisHash)
	}
	epochs := n.CopyGenesisEpoch().Epochs
	if err := epochs.AppendEncoded(ends); err != nil {
		return nil, err
	}
	return epochs.Latest().Load(), nil
}
