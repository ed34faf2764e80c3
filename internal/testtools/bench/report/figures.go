package report

import (
	"encoding/json"
	"math"
	"slices"
	"strconv"
	"time"
)

// Figure is a measured value. JSON has no infinity, so that is encoded as the largest float64.
type Figure float64

var infinity = Figure(math.Inf(1))

// MarshalJSON rounds f to two decimals.
func (f Figure) MarshalJSON() ([]byte, error) {
	return json.Marshal(min(math.Round(float64(f)*100)/100, math.MaxFloat64))
}

func (f Figure) String() string {
	if f >= math.MaxFloat64 {
		return "inf"
	}
	return strconv.FormatFloat(float64(f), 'f', 0, 64)
}

func convertToMilliseconds(duration time.Duration) Figure {
	return Figure(duration) / Figure(time.Millisecond)
}

// computePercentile returns the nearest-rank percentile of values, which it sorts, or 0 if there are none.
func computePercentile(values []Figure, percent int) Figure {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)*percent+99)/100-1]
}

func convertCount(count int) Figure { return Figure(count) }
