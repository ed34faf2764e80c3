package rpc

import (
	"cmp"
	"context"
	"encoding/json"
	"math"
	"time"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/protocol"
)

// cursor is the position of a subscription or a polling filter in the certified chain. It has no
// queue: a slow reader, or one whose node is syncing or overloaded, falls behind and later receives
// every block in order. It is not safe for concurrent use.
type cursor struct {
	// listChanges returns what the reader receives for one visible block.
	listChanges func(snapshot, protocol.Height) ([]any, error)
	nextHeight  protocol.Height
	// nextIndex counts the changes of block nextHeight that were delivered.
	nextIndex int
	// A tag in firstBlock sets no bound. The cursor follows a tag in lastBlock.
	firstBlock, lastBlock pinapi.BlockID
}

func newLogCursor(arguments filterArguments) (cursor, error) {
	filter, err := arguments.buildFilter()
	if err != nil {
		return cursor{}, err
	}
	if arguments.BlockHash != nil {
		return cursor{}, newError(pinapi.CodeInvalidParams, "blockHash is valid only in eth_getLogs")
	}
	listLogs := func(chain snapshot, height protocol.Height) (changes []any, err error) {
		logs, err := chain.executed.FilterBlockLogs(height, filter)
		for _, log := range logs {
			changes = append(changes, log)
		}
		return changes, err
	}
	return cursor{listChanges: listLogs, firstBlock: getOrZero(arguments.FromBlock), lastBlock: getOrZero(arguments.ToBlock)}, nil
}

// resolveBound returns the height of id, which may be above the latest block, or tagHeight if id is a tag.
func resolveBound(chain snapshot, id pinapi.BlockID, tagHeight protocol.Height) (protocol.Height, error) {
	if isBlockTag(id) {
		return tagHeight, nil
	}
	if height, isHeight := id.Height(); isHeight {
		return protocol.Height(height), nil
	}
	height, err := chain.resolveHeight(id)
	return height, requireBlock(id, err)
}

// resolveLastHeight returns the highest block of chain that c may deliver.
func (c *cursor) resolveLastHeight(chain snapshot) (protocol.Height, error) {
	if height, isHeight := c.lastBlock.Height(); isHeight {
		return min(protocol.Height(height), chain.latest), nil
	}
	height, err := chain.resolveHeight(c.lastBlock)
	return height, requireBlock(c.lastBlock, err)
}

// skipExistingBlocks makes c deliver only the blocks that enter its range after chain. It fails if the first one exists and is unreadable.
func (c *cursor) skipExistingBlocks(chain snapshot) error {
	from, fromErr := resolveBound(chain, c.firstBlock, 0)
	to, toErr := resolveBound(chain, c.lastBlock, math.MaxUint64)
	if err := cmp.Or(fromErr, toErr); err != nil {
		return err
	}
	if from > to {
		return newReversedRangeError(uint64(from), uint64(to))
	}
	lastHeight, err := c.resolveLastHeight(chain)
	if c.nextHeight = max(from, lastHeight+1); err == nil && c.nextHeight <= chain.latest {
		if _, isHeight := c.lastBlock.Height(); !isHeight {
			_, err = c.listChanges(chain, c.nextHeight)
		}
	}
	return err
}

// readChanges returns the changes of as many whole blocks as fit in a JSON array of maxBytes and in maxCursorReadTime. It splits a block
// only if that alone does not fit, and exceeds maxBytes only for a single change. After an error c has not advanced.
func (c *cursor) readChanges(ctx context.Context, chain snapshot, maxBytes int) ([]json.RawMessage, error) {
	lastHeight, err := c.resolveLastHeight(chain)
	if err != nil {
		return nil, err
	}
	encodings, byteCount, height, index := []json.RawMessage{}, len("["), c.nextHeight, c.nextIndex
	for startTime := time.Now(); height <= lastHeight && time.Since(startTime) < maxCursorReadTime; height, index = height+1, 0 {
		changes, err := c.listChanges(chain, height)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		for earlierCount := len(encodings); index < len(changes); index++ {
			encoding, err := encodeValue(changes[index])
			if byteCount += len(encoding) + len(","); err == nil && byteCount > maxBytes && len(encodings) > 0 {
				if earlierCount > 0 {
					encodings, index = encodings[:earlierCount], 0
				}
				c.nextHeight, c.nextIndex = height, index
				return encodings, nil
			}
			if err := cmp.Or(err, ctx.Err(), reserveResult(ctx, byteCount)); err != nil {
				return nil, err
			}
			encodings = append(encodings, encoding)
		}
	}
	c.nextHeight, c.nextIndex = height, index
	return encodings, nil
}
