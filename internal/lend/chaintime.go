package lend

import (
	"context"
	"slices"
	"time"
)

// GetChainTime returns the median of the timestamps of the nodes' latest blocks. Of two middle ones it takes the nearer to
// the system time, so one of two nodes cannot choose the result either.
func (r *Reader) GetChainTime(ctx context.Context) (time.Time, error) {
	timestamps, err := pollNodes(ctx, r.node, func(ctx context.Context, node Node) (int64, error) {
		header, err := node.HeaderByNumber(ctx, nil)
		if err != nil {
			return 0, err
		}
		return int64(header.Time), nil
	})
	if err != nil {
		return time.Time{}, err
	}
	slices.Sort(timestamps)
	lower, upper := timestamps[(len(timestamps)-1)/2], timestamps[len(timestamps)/2]
	return time.Unix(min(max(time.Now().Unix(), lower), upper), 0), nil
}
