package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof"
)

// GetEpochProofs returns the unverified proofs of the ends of up to count epochs from firstEpoch on.
func (c *Client) GetEpochProofs(ctx context.Context, firstEpoch, count uint64) ([]hexutil.Bytes, error) {
	return callMethod[[]hexutil.Bytes](ctx, c, "pin_getEpochProofs", firstEpoch, count)
}

// fetchEpochs extends trust to epoch with the node's proofs. Concurrent calls download each proof once.
func (c *Client) fetchEpochs(ctx context.Context, trust *trustState, epoch quorum.Epoch) error {
	epochs := trust.network.Epochs
	if epochs.Latest().Load().Epoch() >= epoch {
		return c.verifier.storeLatestEpoch()
	}
	if err := c.epochFetch.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.epochFetch.Release(1)
	err := epochs.FetchEnds(ctx, epoch, c.GetEpochProofs)
	if errors.Is(err, errkind.ErrInvalid) {
		err = fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	return errors.Join(err, c.verifier.storeLatestEpoch())
}

// fetchStatusAndEpochs is GetStatus, and also verifies the later epochs that the node reports.
// A node that fails to prove them still has a status, and its receipts of those epochs fail.
func (c *Client) fetchStatusAndEpochs(ctx context.Context) (pinapi.NodeStatus, error) {
	status, err := c.GetStatus(ctx)
	if err == nil && status.GenesisHash == c.verifier.GenesisHash() {
		_ = c.fetchEpochs(ctx, c.verifier.trust.Load(), quorum.Epoch(status.Epoch))
	}
	return status, err
}

// requestVerifiedReceipt verifies the proof that requestProof returns. Its signers suffice if no end of their epoch was known
// before the request, or is reported by a node of a new MultiClient. Those are asked beside the request.
func (c *Client) requestVerifiedReceipt(ctx context.Context, transactionHash common.Hash, requestProof func() ([]byte, error)) (*types.Receipt, error) {
	isDiscovering := c.discovery != nil && c.discovery.Err() == nil
	knownEpoch := c.verifier.Epoch()
	proof, err := requestProof()
	if err != nil {
		return nil, err
	}
	if isDiscovering {
		select {
		case <-c.discovery.Done():
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		knownEpoch = c.verifier.Epoch()
	}
	return c.verifyReceipt(ctx, quorum.Epoch(knownEpoch), transactionHash, proof)
}

const recertifiedProofMethod = "pin_getRecertifiedReceiptProof"

// requestProof is callForProof. If the certificates of the block are lost, it requests one of the current validators.
func (c *Client) requestProof(ctx context.Context, method string, parameter []byte, transactionHash common.Hash) ([]byte, error) {
	proof, err := c.callForProof(ctx, method, parameter)
	if IsSyncing(err) && strings.Contains(err.Error(), pinapi.MissingCertificateText) {
		if recertified, err := c.callForProof(ctx, recertifiedProofMethod, transactionHash[:]); err == nil {
			return recertified, nil
		}
	}
	return proof, err
}

// verifyProof returns the receipt that encoding proves, and the epoch of its signers.
func (c *Client) verifyProof(ctx context.Context, trust *trustState, transactionHash common.Hash, encoding []byte) (*types.Receipt, quorum.Epoch, error) {
	proof, err := receiptproof.Decode(encoding)
	if err != nil {
		return nil, 0, fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	if err := c.fetchEpochs(ctx, trust, proof.Epoch); err != nil {
		return nil, 0, err
	}
	receipt, err := trust.proofs.VerifyProof(transactionHash, proof)
	if err != nil {
		return nil, 0, fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	return receipt, proof.Epoch, nil
}

// verifyReceipt accepts the signers of an epoch below firstEpoch only if the node links their block to the end of that epoch.
// If that takes more than one page of headers, it first requests a proof by the current validators.
func (c *Client) verifyReceipt(ctx context.Context, firstEpoch quorum.Epoch, transactionHash common.Hash, encoding []byte) (*types.Receipt, error) {
	trust := c.verifier.trust.Load()
	receipt, epoch, err := c.verifyProof(ctx, trust, transactionHash, encoding)
	if err != nil || epoch >= firstEpoch {
		return receipt, err
	}
	// A concurrent TrustCheckpoint may have removed firstEpoch from trust.
	if err := c.fetchEpochs(ctx, trust, epoch+1); err != nil {
		return nil, err
	}
	last := trust.network.Epochs.List()[epoch+1].ParentCheckpoint.Checkpoint
	lowest, _ := trust.ancestors.findLowestAncestor(ancestorKey{uint64(last.Height), uint64(last.Height)}, last.BlockHash, receipt.BlockNumber.Uint64())
	if lowest.height > receipt.BlockNumber.Uint64()+pinapi.MaxPageLength {
		if recertified := c.findRecertifiedReceipt(ctx, trust, firstEpoch, transactionHash); recertified != nil {
			return recertified, nil
		}
	}
	if err := c.checkAncestry(ctx, &trust.ancestors, receipt, last); err != nil {
		return nil, err
	}
	return receipt, nil
}

// findRecertifiedReceipt returns the receipt that validators of firstEpoch or a later one certify, or nil.
// It leaves half of the remaining time of ctx for the download of headers.
func (c *Client) findRecertifiedReceipt(ctx context.Context, trust *trustState, firstEpoch quorum.Epoch, transactionHash common.Hash) *types.Receipt {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	encoding, err := c.callForProof(ctx, recertifiedProofMethod, transactionHash[:])
	if err != nil {
		return nil
	}
	if receipt, epoch, err := c.verifyProof(ctx, trust, transactionHash, encoding); err == nil && epoch >= firstEpoch {
		return receipt
	}
	return nil
}

// ancestorCache holds every pinapi.MaxPageLength-th verified ancestor of the last block of an epoch. So a
// check that times out is continued by the next one, at any node, and a repeated check downloads one page.
type ancestorCache struct {
	// hashes maps an ancestorKey to a common.Hash.
	hashes sync.Map
}

type ancestorKey struct{ lastHeight, height uint64 }

// findLowestAncestor continues from the ancestor with key and hash, and returns the lowest cached one at or above minHeight.
func (a *ancestorCache) findLowestAncestor(key ancestorKey, hash common.Hash, minHeight uint64) (ancestorKey, common.Hash) {
	for ; key.height >= minHeight+pinapi.MaxPageLength; key.height -= pinapi.MaxPageLength {
		lower, isCached := a.hashes.Load(ancestorKey{key.lastHeight, key.height - pinapi.MaxPageLength})
		if !isCached {
			break
		}
		hash = lower.(common.Hash)
	}
	return key, hash
}

// checkAncestry checks that the parent hashes lead from last to the block of receipt.
func (c *Client) checkAncestry(ctx context.Context, cache *ancestorCache, receipt *types.Receipt, last protocol.Checkpoint) error {
	errUnlinked := fmt.Errorf("%w: its block %d is no ancestor of block %d, which ends their epoch", ErrRetiredEpoch, receipt.BlockNumber, last.Height)
	receiptHeight, key, hash := receipt.BlockNumber.Uint64(), ancestorKey{uint64(last.Height), uint64(last.Height)}, last.BlockHash
	for {
		if key, hash = cache.findLowestAncestor(key, hash, receiptHeight); hash == receipt.BlockHash {
			return nil
		} else if key.height <= receiptHeight {
			return errUnlinked
		}
		count := min(key.height-receiptHeight, pinapi.MaxPageLength)
		headers, err := c.GetHeaders(ctx, key.height-count+1, count)
		if err != nil {
			return err
		} else if uint64(len(headers)) != count {
			return errUnlinked
		}
		for _, header := range slices.Backward(headers) {
			if header.Hash() != hash {
				return errUnlinked
			}
			hash = header.ParentHash
		}
		if key.height -= count; count == pinapi.MaxPageLength {
			cache.hashes.Store(key, hash)
		}
	}
}

// addEpochEnds makes a node's proof verifiable with the genesis file alone.
func (c *Client) addEpochEnds(ctx context.Context, encoding []byte) ([]byte, error) {
	proof, err := receiptproof.Decode(encoding)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	if proof.Epoch == 0 {
		return encoding, nil
	}
	trust := c.verifier.trust.Load()
	if err := c.fetchEpochs(ctx, trust, proof.Epoch); err != nil {
		return nil, err
	}
	proof.EpochEnds = protocol.EncodeEpochEnds(trust.network.Epochs.List()[:proof.Epoch+1])
	return proof.Encode(), nil
}
