package rpc

import (
	"context"
	"encoding/json"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/peerblocks"
	"github.com/pinchain/pinchain/internal/protocol"
)

// MaxPriorityFeePerGas implements eth_maxPriorityFeePerGas. Like a send, it does not wait for a worker.
func (api ethAPI) MaxPriorityFeePerGas(ctx context.Context) (json.RawMessage, error) {
	return api.server.admitRead(ctx, func(context.Context) (any, error) {
		if err := api.server.checkFollowing(); err != nil {
			return nil, err
		}
		tip, _ := api.server.suggestTip()
		return (*hexutil.Big)(tip), nil
	})
}

// GasPrice implements eth_gasPrice: twice the latest base fee, plus the suggested tip. Clients estimate gas
// with it at the latest block, and several blocks may raise the base fee before the transaction's own.
func (api ethAPI) GasPrice(ctx context.Context) (json.RawMessage, error) {
	return api.server.serveFetched(ctx, false, func(_ context.Context, chain snapshot, fetched peerblocks.Blocks) (any, error) {
		baseFee, err := readBaseFee(chain, fetched)
		if err != nil {
			return nil, err
		}
		tip, _ := api.server.suggestTip()
		return (*hexutil.Big)(computeGasPrice(baseFee, tip)), nil
	})
}

// readBaseFee returns that of the latest block or, if it is higher, that of the node's own, on whose state gas is estimated.
func readBaseFee(chain snapshot, fetched peerblocks.Blocks) (*big.Int, error) {
	header, err := chain.executed.GetHeader(chain.latest)
	if err != nil {
		return nil, err
	}
	if latest := fetched.GetLast(); latest != nil && latest.BaseFee().Cmp(header.BaseFee) > 0 {
		return latest.BaseFee(), nil
	}
	return header.BaseFee, nil
}

// computeGasPrice returns twice baseFee plus tip, or the largest fee that a transaction can state.
func computeGasPrice(baseFee, tip *big.Int) *big.Int {
	price := new(big.Int).Lsh(baseFee, 1)
	if price.Add(price, tip).Cmp(math.MaxBig256) > 0 {
		return math.MaxBig256
	}
	return price
}

type feeHistoryJSON struct {
	OldestBlock hexutil.Uint64 `json:"oldestBlock"`
	// BaseFees ends with the base fee of the block after the range.
	BaseFees      []*hexutil.Big   `json:"baseFeePerGas"`
	GasUsedRatios []float64        `json:"gasUsedRatio"`
	Rewards       [][]*hexutil.Big `json:"reward,omitempty"`
}

// FeeHistory implements eth_feeHistory. It shortens a range of more than maxFeeHistoryBlocks.
func (api ethAPI) FeeHistory(ctx context.Context, blockCount math.HexOrDecimal64, newestID pinapi.BlockID, percentiles *[]float64) (json.RawMessage, error) {
	if err := validatePercentiles(getOrZero(percentiles)); err != nil {
		return nil, err
	}
	if err := api.server.retryAfterPause(ctx, api.server.config.Checkpoints.CheckCurrent); err != nil { // The history does not include fetched blocks.
		return nil, api.server.convertError(err)
	}
	return api.server.serveAdvice(ctx, newestID, func(ctx context.Context, chain snapshot) (any, error) {
		newest, err := chain.getHeader(newestID)
		if err != nil {
			return nil, requireBlock(newestID, err)
		}
		child, err := getChildPayload(chain, newest)
		if err != nil {
			return nil, err
		}
		end := newest.Number.Uint64() + 1
		oldest := end - min(uint64(blockCount), maxFeeHistoryBlocks, end)
		history := &feeHistoryJSON{OldestBlock: hexutil.Uint64(oldest), GasUsedRatios: []float64{}}
		for height := oldest; height < end && ctx.Err() == nil; height++ {
			if err := history.appendBlock(chain, pinapi.AtHeight(height), getOrZero(percentiles)); err != nil {
				return nil, err
			}
		}
		history.BaseFees = append(history.BaseFees, (*hexutil.Big)(execution.ComputeNextBaseFee(chain.getCapacity(child), newest)))
		if tip, isCongested := api.server.suggestTip(); isCongested && newest.Payload.Height+maxRaisedRewardAge > chain.latest {
			history.raiseRewards(tip)
		}
		return history, ctx.Err()
	})
}

// getChildPayload returns a header with the rules version and the epoch of the child of parent.
func getChildPayload(chain snapshot, parent *execution.Header) (protocol.PayloadHeader, error) {
	if parent.Payload.Height == chain.latest {
		child := parent.Payload
		child.RulesVersion = child.GetActiveRules().Version
		return child, nil
	}
	child, err := chain.executed.GetHeader(parent.Payload.Height + 1)
	if err != nil {
		return protocol.PayloadHeader{}, err
	}
	return child.Payload, nil
}

// raiseRewards serves clients such as Foundry, which tip a low percentile of the last rewards. In a
// congestion that would only equal the tip of the load that does not fit.
func (h *feeHistoryJSON) raiseRewards(minTip *big.Int) {
	for _, rewards := range h.Rewards {
		for index, reward := range rewards {
			if reward.ToInt().Cmp(minTip) < 0 {
				rewards[index] = (*hexutil.Big)(minTip)
			}
		}
	}
}

func validatePercentiles(percentiles []float64) error {
	if len(percentiles) > 0 && (!slices.IsSorted(percentiles) || percentiles[0] < 0 || percentiles[len(percentiles)-1] > 100) {
		return newError(pinapi.CodeInvalidParams, "reward percentiles must ascend within 0..100")
	}
	return checkLimit("the number of reward percentiles", len(percentiles), maxFeeHistoryPercentiles)
}

func (h *feeHistoryJSON) appendBlock(chain snapshot, id pinapi.BlockID, percentiles []float64) error {
	header, err := chain.getHeader(id)
	if err != nil {
		return err
	}
	h.BaseFees = append(h.BaseFees, (*hexutil.Big)(header.BaseFee))
	usedRatio := float64(header.GasUsed) / float64(header.GasLimit)
	if usage := header.GetUsage(); usage.ElapsedMilliseconds > 0 {
		usedRatio = computeBudgetShare(chain.getCapacity(header.Payload).ComputeUsedMicroseconds(usage), usage.ElapsedMilliseconds)
	}
	h.GasUsedRatios = append(h.GasUsedRatios, usedRatio)
	if len(percentiles) == 0 {
		return nil
	}
	block, err := chain.getBlock(id)
	if err != nil {
		return err
	}
	h.Rewards = append(h.Rewards, computeRewards(block, percentiles))
	return nil
}

// computeRewards returns the tips that block's transactions paid at percentiles, weighted by gas used.
func computeRewards(block *execution.Block, percentiles []float64) []*hexutil.Big {
	remaining := slices.SortedFunc(slices.Values(block.Receipts), func(a, b *types.Receipt) int {
		return a.EffectiveGasPrice.Cmp(b.EffectiveGasPrice)
	})
	rewards := make([]*hexutil.Big, len(percentiles))
	tip, countedGas := new(big.Int), uint64(0)
	for index, percentile := range percentiles {
		thresholdGas := max(1, uint64(float64(block.GasUsed())*percentile/100))
		for ; countedGas < thresholdGas && len(remaining) > 0; remaining = remaining[1:] {
			tip = new(big.Int).Sub(remaining[0].EffectiveGasPrice, block.BaseFee())
			countedGas += remaining[0].GasUsed
		}
		rewards[index] = (*hexutil.Big)(tip)
	}
	return rewards
}
