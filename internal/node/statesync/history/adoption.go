package history

import (
	"cmp"
	"context"
	"sort"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// maxAcknowledgementDistance bounds the payloads that findColdAcknowledgement reads. Nearly every payload has one.
const maxAcknowledgementDistance = 64

// previewTimeout bounds one wait for the block of an unverified payload, whose pin may never get a view.
const previewTimeout = 2 * time.Second

// AdoptColdPayloads extends the log over the cold files that continue it, and reports whether replay can expect the next payload.
// It is only for payloads that no peer serves, because the files may be of a history that a restore of all validators has discarded.
func (k *Keeper) AdoptColdPayloads(ctx context.Context) bool {
	k.adoptionMutex.Lock()
	defer k.adoptionMutex.Unlock()
	head, isWaitingForPin := k.config.Chain.Head().Load(), false
	heights, parentHash := gaps.Range{First: head.Height() + 1, Last: min(k.GetFinalHeight(), k.maxAdoptedHeight)}, head.MixDigest()
	if head.Height() == 0 {
		parentHash = k.config.Network.Epochs.List()[0].GenesisPayload().Hash
	}
	if k.IsPayloadStored(heights.First) {
		return true
	}
	var verifiedHeight protocol.Height
	for distance := protocol.Height(1); ; distance *= 2 {
		payload := k.config.Payloads.FindColdContinuation(parentHash, heights)
		if payload == nil {
			return isWaitingForPin
		}
		// Consensus needs the header of the last pin, which may be orphaned and forgotten by all peers.
		if isWaitingForPin = k.checkPinHeader(payload.Pin) != nil; isWaitingForPin || payload.Epoch > k.config.Network.Epoch() {
			heights.Last = payload.Height - min(payload.Height, distance)
			continue
		}
		if payload.Height > verifiedHeight {
			var err error
			if verifiedHeight, err = k.findAdoptableHeight(ctx, gaps.Range{First: heights.First, Last: payload.Height}); err != nil {
				k.config.Logger.Debug("cannot verify the payloads in sync.cold_directory yet", "error", err)
				return ctx.Err() == nil
			}
			if verifiedHeight < payload.Height {
				heights.Last = verifiedHeight
				continue
			}
		}
		k.config.Logger.Info("no validator serves the next payload; replaying those in sync.cold_directory", "last_height", payload.Height)
		if err := k.config.Payloads.AdoptColdPayloads(heights.First, payload); err != nil {
			k.config.Logger.Error("cannot use the payloads in sync.cold_directory", "error", err)
		}
		return true
	}
}

// findAdoptableHeight returns the highest of heights up to which the cold payloads may enter the log now, or heights.First-1.
// That is heights.Last if no node gives any evidence, because the files may be the only copy.
func (k *Keeper) findAdoptableHeight(ctx context.Context, heights gaps.Range) (height protocol.Height, err error) {
	height, isForeign := k.verifyColdPayload(ctx, heights.Last)
	switch {
	case isForeign:
		height = k.findCommonHeight(ctx, gaps.Range{First: heights.First, Last: heights.Last - 1})
	case height == 0:
		height = heights.Last
	case height < heights.First: // No acknowledgement covers the last few payloads.
		height = heights.First
		if isForeign, err = k.isForeignBlock(ctx, height); isForeign {
			height--
		}
	}
	if err = cmp.Or(err, ctx.Err()); err == nil && isForeign { // A canceled request is no evidence.
		k.maxAdoptedHeight = height
		k.config.Logger.Warn("ignoring the payloads in sync.cold_directory that are of another history", "first_height", height+1, "last_height", heights.Last)
	}
	return height, err
}

// isForeignBlock executes the cold payload at height, the child of the head, without storing its block, and compares that with the network's.
func (k *Keeper) isForeignBlock(ctx context.Context, height protocol.Height) (bool, error) {
	payload := k.findColdPayload(height)
	if payload == nil {
		return false, errkind.Unavailablef("no cold file has payload %d", height)
	}
	previewCtx, cancel := context.WithTimeout(ctx, previewTimeout)
	defer cancel()
	hash, err := k.config.Chain.PreviewBlockHash(previewCtx, payload)
	if err != nil {
		return false, err
	}
	expected, err := k.fetchCheckpoint(ctx, height)
	return err == nil && hash != expected.BlockHash, err
}

// findCommonHeight returns the highest of heights at which the cold files are known to have the network's payload, or heights.First-1.
func (k *Keeper) findCommonHeight(ctx context.Context, heights gaps.Range) protocol.Height {
	commonHeight := heights.First - 1
	sort.Search(int(heights.Last+1-heights.First), func(offset int) bool {
		verifiedHeight, isForeign := k.verifyColdPayload(ctx, heights.First+protocol.Height(offset))
		commonHeight = max(commonHeight, verifiedHeight)
		return isForeign
	})
	return commonHeight
}

// verifyColdPayload compares the cold payload at height with the network's history, without executing it. It returns the height up to
// which its ancestors match, or that it is of another history. Both results are zero if no node gives evidence.
//
// Validators that have pruned a block still have its hash in their state, and a later payload repeats that hash in its acknowledgement.
func (k *Keeper) verifyColdPayload(ctx context.Context, height protocol.Height) (verifiedHeight protocol.Height, isForeign bool) {
	compareHashes := func(height protocol.Height, own, expected common.Hash) (protocol.Height, bool) {
		if own != expected {
			return 0, true
		}
		return height, false
	}
	if payload := k.findColdPayload(height); payload != nil {
		if expected, err := k.fetchPayloadHash(ctx, height); err == nil {
			return compareHashes(height, payload.Hash, expected)
		}
	}
	if acknowledged := k.findColdAcknowledgement(height); acknowledged != nil {
		if expected, err := k.fetchCheckpoint(ctx, acknowledged.Height); err == nil {
			return compareHashes(acknowledged.Height, acknowledged.BlockHash, expected.BlockHash)
		}
	}
	return 0, false
}

func (k *Keeper) findColdPayload(height protocol.Height) *protocol.SealedPayload {
	_, encoding := k.config.Payloads.FindColdPayload(gaps.Range{First: height, Last: height})
	payload, _ := protocol.DecodePayload(encoding) // It is nil after an error.
	return payload
}

// findColdAcknowledgement returns the latest one in the cold payloads up to lastHeight, or nil.
func (k *Keeper) findColdAcknowledgement(lastHeight protocol.Height) *protocol.CertifiedCheckpoint {
	for distance := range min(lastHeight, maxAcknowledgementDistance) {
		if payload := k.findColdPayload(lastHeight - distance); payload != nil && payload.Acknowledgement != nil {
			return payload.Acknowledgement
		}
	}
	return nil
}

// fetchPayloadHash needs a node that holds the block at height, or its child.
func (k *Keeper) fetchPayloadHash(ctx context.Context, height protocol.Height) (common.Hash, error) {
	if child, err := k.config.Payloads.GetPayload(height + 1); err == nil {
		return child.ParentHash, nil
	}
	certifiedHeight := min(height+1, k.GetFinalHeight())
	block, err := k.fetchCheckpoint(ctx, certifiedHeight)
	if err != nil {
		return common.Hash{}, err
	}
	header, err := k.fetchHeader(ctx, block)
	if err != nil {
		return common.Hash{}, err
	}
	if certifiedHeight == height {
		return header.MixDigest, nil
	}
	children, err := k.fetchPayloads(ctx, gaps.Range{First: certifiedHeight, Last: certifiedHeight}, header.MixDigest)
	if err != nil {
		return common.Hash{}, err
	}
	return children[0].ParentHash, nil
}

// fetchCheckpoint returns the block at height according to f+1 validators of the current epoch.
func (k *Keeper) fetchCheckpoint(ctx context.Context, height protocol.Height) (protocol.Checkpoint, error) {
	if height < k.config.Network.GetFirstHeight() {
		certified, _, err := k.config.Checkpoints.CertifyAncestor(height)
		return certified.Checkpoint, err
	}
	certified, err := k.config.Checkpoints.ObtainCertificate(ctx, gaps.Range{First: height, Last: height})
	return certified.Checkpoint, err
}
