package load

import (
	"math"
	"sort"
)

// distribution is a discrete probability distribution, as cumulative weights.
type distribution []float64

func newDistribution(weights []float64) distribution {
	cumulative, sum := make(distribution, len(weights)), 0.0
	for index, weight := range weights {
		sum += weight
		cumulative[index] = sum
	}
	return cumulative
}

// selectIndex maps a uniform value in [0, 1) to an index.
func (d distribution) selectIndex(uniform float64) int {
	threshold := uniform * d[len(d)-1]
	return sort.Search(len(d)-1, func(index int) bool { return d[index] > threshold })
}

func (d distribution) getProbability(index int) float64 {
	weight := d[index]
	if index > 0 {
		weight -= d[index-1]
	}
	return weight / d[len(d)-1]
}

// zipfCache holds the longest Zipf distribution of each exponent. Shorter ones are its prefixes.
type zipfCache map[float64]distribution

// getZipf returns the distribution in which index i of count has the weight (i+1)^-skew.
func (c zipfCache) getZipf(count int, skew float64) distribution {
	if len(c[skew]) < count {
		weights := make([]float64, count)
		for index := range weights {
			weights[index] = math.Pow(float64(index+1), -skew)
		}
		c[skew] = newDistribution(weights)
	}
	return c[skew][:count]
}
