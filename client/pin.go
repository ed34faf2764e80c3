package client

import (
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/client/pinapi"
)

// GetStatus returns the node's identity and progress, also while it is syncing.
func (c *Client) GetStatus(ctx context.Context) (pinapi.NodeStatus, error) {
	return callMethod[pinapi.NodeStatus](ctx, c, "pin_getStatus")
}

// GetPin returns the pin of block, or ethereum.NotFound.
func (c *Client) GetPin(ctx context.Context, block pinapi.BlockID) (pinapi.Pin, error) {
	return callMethod[pinapi.Pin](ctx, c, "pin_getPin", block)
}

// GetOutputs looks up at most pinapi.MaxQueries outpoints at the pin of a recent block.
func (c *Client) GetOutputs(ctx context.Context, outpoints []pinapi.Outpoint, block pinapi.BlockID) (pinapi.OutputsAtPin, error) {
	return callMethod[pinapi.OutputsAtPin](ctx, c, "pin_getOutputs", toArray(outpoints), block)
}

// GetConfirmations looks up at most pinapi.MaxQueries txids at the pin of a recent block.
func (c *Client) GetConfirmations(ctx context.Context, txids []common.Hash, block pinapi.BlockID) (pinapi.ConfirmationsAtPin, error) {
	return callMethod[pinapi.ConfirmationsAtPin](ctx, c, "pin_getConfirmations", toArray(txids), block)
}

// GetMerkleProof returns the proof that txid is in the external block at height under the pin of a
// recent block, or ethereum.NotFound. It does not verify the proof.
func (c *Client) GetMerkleProof(ctx context.Context, txid common.Hash, height uint32, block pinapi.BlockID) (pinapi.MerkleProof, error) {
	return callMethod[pinapi.MerkleProof](ctx, c, "pin_getMerkleProof", txid, height, block)
}

// GetFinality returns the finality level of block, or ethereum.NotFound if it is not finalized.
func (c *Client) GetFinality(ctx context.Context, block pinapi.BlockID) (pinapi.Finality, error) {
	return callMethod[pinapi.Finality](ctx, c, "pin_getFinality", block)
}

// GetReorgs returns up to count reorgs from firstIndex on. count is at most pinapi.MaxPageLength.
func (c *Client) GetReorgs(ctx context.Context, firstIndex, count uint64) ([]pinapi.Reorg, error) {
	return callMethod[[]pinapi.Reorg](ctx, c, "pin_getReorgs", firstIndex, count)
}

// GetAnchors returns up to count accepted anchors from firstIndex on, including orphaned ones.
// count is at most pinapi.MaxPageLength.
func (c *Client) GetAnchors(ctx context.Context, firstIndex, count uint64) ([]pinapi.Anchor, error) {
	return callMethod[[]pinapi.Anchor](ctx, c, "pin_getAnchors", firstIndex, count)
}

// GetAnchorConflicts is like GetAnchors, for certified anchors that contradict the chain's history.
func (c *Client) GetAnchorConflicts(ctx context.Context, firstIndex, count uint64) ([]pinapi.Anchor, error) {
	return callMethod[[]pinapi.Anchor](ctx, c, "pin_getAnchorConflicts", firstIndex, count)
}

// GetBlockSummaries returns the summaries of up to count blocks from firstHeight on; fewer if the
// range passes the latest block. count is at most pinapi.MaxPageLength.
func (c *Client) GetBlockSummaries(ctx context.Context, firstHeight, count uint64) ([]pinapi.BlockSummary, error) {
	return callMethod[[]pinapi.BlockSummary](ctx, c, "pin_getBlockSummaries", firstHeight, count)
}

// GetValidators returns what the node has seen of each validator, by index.
func (c *Client) GetValidators(ctx context.Context) ([]pinapi.ValidatorActivity, error) {
	return callMethod[[]pinapi.ValidatorActivity](ctx, c, "pin_getValidators")
}

// GetExternalHealth returns the state of the node's connection to the external chain.
func (c *Client) GetExternalHealth(ctx context.Context) (pinapi.ExternalHealth, error) {
	return callMethod[pinapi.ExternalHealth](ctx, c, "pin_getExternalHealth")
}

// GetEquivocations returns the node's evidence against each validator that it saw equivocate.
func (c *Client) GetEquivocations(ctx context.Context) ([]pinapi.Equivocation, error) {
	return callMethod[[]pinapi.Equivocation](ctx, c, "pin_getEquivocations")
}

// GetHeaders is like GetBlockSummaries, for the blocks' headers.
func (c *Client) GetHeaders(ctx context.Context, firstHeight, count uint64) ([]*types.Header, error) {
	encodings, err := callMethod[[]hexutil.Bytes](ctx, c, "pin_getHeaders", firstHeight, count)
	if err != nil {
		return nil, err
	}
	headers := make([]*types.Header, len(encodings))
	for index, encoding := range encodings {
		if err := rlp.DecodeBytes(encoding, &headers[index]); err != nil {
			return nil, fmt.Errorf("pin_getHeaders: %w: %w", errNoReply, err)
		}
	}
	return headers, nil
}

// toArray makes a nil slice encode as [], because a node takes null for a missing parameter.
func toArray[Element any](elements []Element) []Element { return append([]Element{}, elements...) }
