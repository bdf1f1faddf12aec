package market

import (
	"cmp"
	"math"
	"slices"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// maxPeriodCount bounds the Periods that Add returns.
const maxPeriodCount = 64

// Period is an interval of cell time in which an auction's or a draw's time stood still. It is empty unless End is after Start.
type Period struct{ Start, End hlc.Timestamp }

// Periods may overlap, and are in no order.
type Periods []Period

// Add returns the periods with added, unless that is empty. It forgets those that were added first.
func (p Periods) Add(added Period) Periods {
	if added.End <= added.Start {
		return p
	}
	return append(p[max(0, len(p)+1-maxPeriodCount):], added)
}

// Join is Add in a new slice, but extends added by the periods that it overlaps or adjoins, and removes those.
func (p Periods) Join(added Period) Periods {
	var separate Periods
	for _, period := range p {
		if period.Start <= added.End && added.Start <= period.End {
			added = Period{min(added.Start, period.Start), max(added.End, period.End)}
		} else {
			separate = append(separate, period)
		}
	}
	return separate.Add(added)
}

// Merge returns the latest distinct periods of both, in order. The result does not depend on the order of merges.
func (p Periods) Merge(other Periods) Periods {
	merged := slices.Concat(p, other)
	slices.SortFunc(merged, func(a, b Period) int { return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.End, b.End)) })
	merged = slices.Compact(merged)
	return merged[max(0, len(merged)-maxPeriodCount):]
}

// Clip returns the parts of the periods that are within bounds, in a new slice.
func (p Periods) Clip(bounds Period) (clipped Periods) {
	for _, period := range p {
		if part := (Period{max(period.Start, bounds.Start), min(period.End, bounds.End)}); part.End > part.Start {
			clipped = append(clipped, part)
		}
	}
	return clipped
}

// Subtract returns the parts of the periods that are outside removed, in a new slice.
func (p Periods) Subtract(removed Period) Periods {
	return p.Clip(Period{0, removed.Start}).Merge(p.Clip(Period{removed.End, math.MaxInt64}))
}

// GetUncoveredDuration returns the time within bounds that none of the periods covers.
func (p Periods) GetUncoveredDuration(bounds Period) (duration hlc.Timestamp) {
	clipped, coveredUntil := p.Clip(bounds), bounds.Start
	slices.SortFunc(clipped, func(a, b Period) int { return cmp.Compare(a.Start, b.Start) })
	for _, period := range clipped {
		duration, coveredUntil = duration+max(0, period.Start-coveredUntil), max(coveredUntil, period.End)
	}
	return duration + max(0, bounds.End-coveredUntil)
}

// Append appends each period to buffer, after tag.
func (p Periods) Append(buffer []byte, tag uint8) []byte {
	for _, period := range p {
		buffer = records.AppendIntegers(append(buffer, tag), uint64(period.Start), uint64(period.End))
	}
	return buffer
}

// ReadPeriods reads a value written by Periods.Append.
func ReadPeriods(decoder *wire.Decoder, tag uint8) (periods Periods) {
	for decoder.SkipTag(tag) {
		periods = append(periods, Period{hlc.Timestamp(decoder.ReadUvarint()), hlc.Timestamp(decoder.ReadUvarint())})
	}
	return periods
}
