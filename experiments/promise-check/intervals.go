package main

import (
	"cmp"
	"slices"
)

// interval is a closed range of recorded times.
type interval struct{ start, end int64 }

func (i interval) overlaps(other interval) bool { return i.start <= other.end && other.start <= i.end }

// widen moves both ends outwards by margin, which may be negative.
func (i interval) widen(margin int64) interval { return interval{i.start - margin, i.end + margin} }

// intervalSet is sorted, and has no empty or overlapping intervals.
type intervalSet []interval

func mergeIntervals(sets ...[]interval) (merged intervalSet) {
	all := slices.Concat(sets...)
	slices.SortFunc(all, func(a, b interval) int { return cmp.Compare(a.start, b.start) })
	for _, next := range all {
		switch last := len(merged) - 1; {
		case next.start >= next.end:
		case last >= 0 && next.start <= merged[last].end:
			merged[last].end = max(merged[last].end, next.end)
		default:
			merged = append(merged, next)
		}
	}
	return merged
}

func (s intervalSet) widen(margin int64) intervalSet {
	widened := make([]interval, len(s))
	for index, current := range s {
		widened[index] = current.widen(margin)
	}
	return mergeIntervals(widened)
}

func (s intervalSet) overlaps(other interval) bool { return slices.ContainsFunc(s, other.overlaps) }

func (s intervalSet) contains(other interval) bool {
	return slices.ContainsFunc(s, func(current interval) bool { return current.start <= other.start && other.end <= current.end })
}

// advance returns the time at which a clock that stops during s has run for duration since start.
func (s intervalSet) advance(start, duration int64) int64 {
	for _, stop := range s {
		if stop.start >= start+duration {
			break
		}
		if stop.end > start {
			start, duration = stop.end, duration-max(0, stop.start-start)
		}
	}
	return min(start+duration, never)
}
