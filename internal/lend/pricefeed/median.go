package pricefeed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

// sourceGroup reads the sources of one quantity. The zero value of its other fields means no check.
type sourceGroup struct {
	sources []Source
	// maxAge bounds the difference between the timestamp of a source and chainTime.
	maxAge    time.Duration
	chainTime time.Time
	// changes is nil, or has the last change of each source. One without a timestamp is frozen once that is maxAge old.
	changes []change
	// maxSpread bounds the fraction by which a minority of the sources can move the median.
	maxSpread float64
}

// change is the first reading of a value, with the monotonic time.
type change struct {
	value    float64
	readTime time.Time
}

func (g sourceGroup) fetchFreshValue(ctx context.Context, index int) (float64, error) {
	read, err := g.sources[index].fetchReading(ctx)
	switch {
	case err != nil || g.maxAge == 0:
	case !read.timestamp.IsZero():
		if g.chainTime.Sub(read.timestamp).Abs() > g.maxAge {
			err = fmt.Errorf("its timestamp is %s, expected one within %s of the chain's %s", read.timestamp.UTC().Format(time.RFC3339), g.maxAge, g.chainTime.UTC().Format(time.RFC3339))
		}
	case g.changes == nil:
	case read.value != g.changes[index].value:
		g.changes[index] = change{read.value, time.Now()}
	case time.Since(g.changes[index].readTime) > g.maxAge:
		err = fmt.Errorf("it is frozen: its value has been %v for over %s (see --max-source-age)", read.value, g.maxAge)
	}
	return read.value, err
}

// fetchMedian returns the lower median, if most sources have a fresh value. failures has the error of each source that has none.
func (g sourceGroup) fetchMedian(ctx context.Context) (median float64, failures []error, _ error) {
	values, errs := make([]float64, len(g.sources)), make([]error, len(g.sources))
	var requests sync.WaitGroup
	for index, source := range g.sources {
		requests.Go(func() {
			if value, err := g.fetchFreshValue(ctx, index); err != nil {
				errs[index] = fmt.Errorf("source %d (%s): %w", index+1, source.url.Host, err)
			} else {
				values[index] = value
			}
		})
	}
	requests.Wait()
	failures = slices.DeleteFunc(errs, func(err error) bool { return err == nil })
	values = slices.DeleteFunc(values, func(value float64) bool { return value == 0 })
	majority := len(g.sources)/2 + 1
	if len(values) < majority {
		return 0, failures, fmt.Errorf("%d of %d sources answered, expected a majority: %w", len(values), len(g.sources), errors.Join(failures...))
	}
	slices.Sort(values)
	// Whatever the other sources would answer, the median of all lies between these two values.
	if lower, upper := values[len(values)-majority], values[majority-1]; g.maxSpread > 0 && upper > lower*(1+g.maxSpread) {
		return 0, failures, errors.Join(fmt.Errorf("no majority of the %d sources agrees: the median is between %v and %v", len(g.sources), lower, upper), errors.Join(failures...))
	}
	return values[(len(values)-1)/2], failures, nil
}
