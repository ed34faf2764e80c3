package lend

import (
	"context"
	"time"
)

// GetChainTime returns the timestamp of the latest block.
func (r *Reader) GetChainTime(ctx context.Context) (time.Time, error) {
	header, err := r.node.HeaderByNumber(ctx, nil)
	if err != nil {
		return time.Time{}, err
	}
	return time.Unix(int64(header.Time), 0), nil
}
