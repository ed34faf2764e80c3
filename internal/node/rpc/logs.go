package rpc

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/protocol"
)

// alternatives is a filter member whose JSON is null, one value or an array of values.
type alternatives[Value any] []Value

func (a *alternatives[Value]) UnmarshalJSON(data []byte) error {
	if bytes.HasPrefix(data, []byte(`"`)) {
		*a = make([]Value, 1)
		return json.Unmarshal(data, &(*a)[0])
	}
	// No valid value contains a comma, so a long array is refused before it is decoded.
	if err := checkLimit("the number of alternatives in a filter member", bytes.Count(data, []byte(","))+1, maxFilterValues); err != nil {
		return err
	}
	return json.Unmarshal(data, (*[]Value)(a))
}

// filterArguments is the filter object of eth_getLogs, eth_newFilter and the logs subscription.
type filterArguments struct {
	BlockHash *common.Hash                 `json:"blockHash"`
	FromBlock *pinapi.BlockID              `json:"fromBlock"`
	ToBlock   *pinapi.BlockID              `json:"toBlock"`
	Addresses alternatives[common.Address] `json:"address"`
	Topics    []alternatives[*common.Hash] `json:"topics"`
}

// buildFilter returns the filter without its range.
func (a *filterArguments) buildFilter() (execution.LogFilter, error) {
	if err := checkLimit("the number of topics", len(a.Topics), maxFilterTopics); err != nil {
		return execution.LogFilter{}, err
	}
	filter := execution.LogFilter{Addresses: a.Addresses, Topics: make([][]common.Hash, len(a.Topics)), MaxLogs: maxLogResults}
	for position, topics := range a.Topics {
		if slices.Contains(topics, nil) {
			continue // null matches every topic
		}
		for _, topic := range topics {
			filter.Topics[position] = append(filter.Topics[position], *topic)
		}
	}
	return filter, nil
}

// computeWeight returns the part of maxSubscriptions or maxFilters that a takes. a may be nil.
func (a *filterArguments) computeWeight() int64 {
	valueCount := len(getOrZero(a).Addresses)
	for _, topics := range getOrZero(a).Topics {
		valueCount += len(topics)
	}
	return int64(1 + valueCount/filterValuesPerWeight)
}

// resolveRange refuses a range that passes the latest block: a shortened result would look like
// the absence of logs.
func (a *filterArguments) resolveRange(chain snapshot) (from, to protocol.Height, err error) {
	fromID, toID := getOrZero(a.FromBlock), getOrZero(a.ToBlock)
	if a.BlockHash != nil {
		if a.FromBlock != nil || a.ToBlock != nil {
			return 0, 0, newError(pinapi.CodeInvalidParams, "blockHash excludes fromBlock and toBlock")
		}
		fromID, toID = pinapi.AtHash(*a.BlockHash), pinapi.AtHash(*a.BlockHash)
	}
	for _, id := range []pinapi.BlockID{fromID, toID} {
		if height, _ := id.Height(); height > uint64(chain.latest) {
			if err := chain.checkConfirmed(); err != nil {
				return 0, 0, err
			}
			return 0, 0, newError(pinapi.CodeInvalidParams, "block range extends beyond current head block: %d is above %d", height, chain.latest)
		}
	}
	if from, err = chain.resolveHeight(fromID); err != nil {
		return 0, 0, requireBlock(fromID, err)
	}
	if to, err = chain.resolveHeight(toID); err != nil {
		return 0, 0, requireBlock(toID, err)
	}
	if from > to {
		return 0, 0, newReversedRangeError(uint64(from), uint64(to))
	}
	return from, to, checkLimit("the length of the block range", uint64(to-from)+1, maxLogRangeBlocks)
}

func newReversedRangeError(from, to uint64) error {
	return newError(pinapi.CodeInvalidParams, "invalid block range: fromBlock %d is above toBlock %d", from, to)
}

// GetLogs implements eth_getLogs.
func (api ethAPI) GetLogs(ctx context.Context, arguments filterArguments) (json.RawMessage, error) {
	filter, err := arguments.buildFilter()
	if err != nil {
		return nil, err
	}
	hasTag := arguments.BlockHash == nil && (isBlockTag(getOrZero(arguments.FromBlock)) || isBlockTag(getOrZero(arguments.ToBlock)))
	return api.server.serveChain(ctx, hasTag, func(ctx context.Context, chain snapshot) (result any, err error) {
		if filter.From, filter.To, err = arguments.resolveRange(chain); err != nil {
			return nil, err
		}
		logs, err := chain.executed.FilterLogs(ctx, filter)
		if errors.Is(err, execution.ErrTooManyLogs) {
			return nil, newError(pinapi.CodeInvalidParams, "%v", err)
		}
		return ensureArray(logs), err
	})
}
