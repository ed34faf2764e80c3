package client

import (
	"context"
	"errors"
	"fmt"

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
		return nil
	}
	if err := c.epochFetch.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.epochFetch.Release(1)
	err := epochs.FetchEnds(ctx, epoch, c.GetEpochProofs)
	if errors.Is(err, errkind.ErrInvalid) {
		return fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	return err
}

// verifyReceipt accepts the signers of an epoch below firstEpoch only if the node links their block to the end of that epoch.
func (c *Client) verifyReceipt(ctx context.Context, firstEpoch quorum.Epoch, transactionHash common.Hash, encoding []byte) (*types.Receipt, error) {
	proof, err := receiptproof.Decode(encoding)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	trust := c.verifier.trust.Load()
	if err := c.fetchEpochs(ctx, trust, proof.Epoch); err != nil {
		return nil, err
	}
	receipt, err := trust.proofs.VerifyProof(transactionHash, proof)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	if proof.Epoch < firstEpoch {
		// A concurrent TrustCheckpoint may have removed firstEpoch from trust.
		if err := c.fetchEpochs(ctx, trust, proof.Epoch+1); err != nil {
			return nil, err
		}
		if err := c.checkAncestry(ctx, receipt, trust.network.Epochs.List()[proof.Epoch+1].ParentCheckpoint.Checkpoint); err != nil {
			return nil, err
		}
	}
	return receipt, nil
}

// checkAncestry checks that the parent hashes lead from last to the block of receipt.
func (c *Client) checkAncestry(ctx context.Context, receipt *types.Receipt, last protocol.Checkpoint) error {
	height, hash := receipt.BlockNumber.Uint64(), receipt.BlockHash
	for isLinked := true; isLinked && height < uint64(last.Height); {
		headers, err := c.GetHeaders(ctx, height+1, min(uint64(last.Height)-height, pinapi.MaxPageLength))
		if err != nil {
			return err
		}
		isLinked = len(headers) > 0
		for _, header := range headers {
			if isLinked = isLinked && header.ParentHash == hash; isLinked {
				height, hash = height+1, header.Hash()
			}
		}
	}
	if hash != last.BlockHash {
		return fmt.Errorf("%w: its block %d is no ancestor of block %d, which ends their epoch", ErrRetiredEpoch, receipt.BlockNumber, last.Height)
	}
	return nil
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
