package main

import (
	"math"
	"slices"

	dto "github.com/prometheus/client_model/go"
)

// histogram is a cumulative histogram of seconds. Its zero value is empty.
type histogram struct {
	Bounds, Counts []float64
	Count, Sum     float64
}

func newHistogram(source *dto.Histogram) histogram {
	result := histogram{Count: float64(source.GetSampleCount()), Sum: source.GetSampleSum()}
	for _, bucket := range source.GetBucket() {
		result.Bounds = append(result.Bounds, bucket.GetUpperBound())
		result.Counts = append(result.Counts, float64(bucket.GetCumulativeCount()))
	}
	return result
}

// addMultiple returns h + factor × other.
func (h histogram) addMultiple(factor float64, other histogram) histogram {
	if h.Bounds == nil {
		h.Bounds, h.Counts = other.Bounds, make([]float64, len(other.Counts))
	}
	h.Counts, h.Count, h.Sum = slices.Clone(h.Counts), h.Count+factor*other.Count, h.Sum+factor*other.Sum
	for index, count := range other.Counts {
		h.Counts[index] += factor * count
	}
	return h
}

// getQuantileMs interpolates within a bucket. It is infinite above the last bound.
func (h histogram) getQuantileMs(share float64) float64 {
	rank, lowerBound, lowerCount := share*h.Count, 0.0, 0.0
	for index, count := range h.Counts {
		if count >= rank && count > 0 {
			return 1e3 * (lowerBound + (h.Bounds[index]-lowerBound)*(rank-lowerCount)/(count-lowerCount))
		}
		lowerBound, lowerCount = h.Bounds[index], count
	}
	return math.Inf(1)
}
