// Package token encodes the consistency token that gives a client monotonic
// reads and read-your-writes on derived data.
//
// A token holds one hybrid timestamp per region, so that a write in one region
// never makes a read wait for another region. Its text form is the timestamps
// in base 36, in region order, joined by ".". An empty element is zero.
package token

import (
	"fmt"
	"strconv"
	"strings"
)

const (
	// MaxRegionCount is the number of timestamps that a token can hold.
	MaxRegionCount = 16

	timestampBase = 36
	maxDigitCount = 13
	// maxTextLength allows a separator for each region.
	maxTextLength = MaxRegionCount * (maxDigitCount + 1)
)

// Token is a timestamp in microseconds for each region ID. The zero value
// places no constraint on a read.
type Token [MaxRegionCount]int64

// Parse decodes the text form of a token. The empty string is the zero Token.
func Parse(text string) (Token, error) {
	if len(text) > maxTextLength {
		return Token{}, fmt.Errorf("length %d exceeds the limit of %d bytes", len(text), maxTextLength)
	}
	var parsed Token
	for region, remainder := 0, text; remainder != ""; region++ {
		if region == MaxRegionCount {
			return Token{}, fmt.Errorf("%q has more than %d elements", text, MaxRegionCount)
		}
		var element string
		if element, remainder, _ = strings.Cut(remainder, "."); element == "" {
			continue
		}
		timestamp, err := strconv.ParseUint(element, timestampBase, 63)
		if err != nil {
			return Token{}, fmt.Errorf("%q has element %q, which is not a base-36 timestamp", text, element)
		}
		parsed[region] = int64(timestamp)
	}
	return parsed, nil
}

// Observe raises the timestamp of region to at least timestamp.
func (t *Token) Observe(region uint8, timestamp int64) { t[region] = max(t[region], timestamp) }

// Merge raises each timestamp of t to at least that of other.
func (t *Token) Merge(other Token) {
	for region, timestamp := range other {
		t[region] = max(t[region], timestamp)
	}
}

// Append appends the text form of the token to buffer.
func (t *Token) Append(buffer []byte) []byte {
	separatorCount := 0
	for region, timestamp := range t {
		if timestamp <= 0 {
			continue
		}
		for ; separatorCount < region; separatorCount++ {
			buffer = append(buffer, '.')
		}
		buffer = appendTimestamp(buffer, uint64(timestamp))
	}
	return buffer
}

// appendTimestamp is strconv.AppendUint, whose divisions by a variable base take longer than the rest of a small read.
func appendTimestamp(buffer []byte, timestamp uint64) []byte {
	var digits [maxDigitCount]byte
	start := len(digits)
	for ; timestamp > 0; timestamp /= timestampBase {
		start--
		digits[start] = "0123456789abcdefghijklmnopqrstuvwxyz"[timestamp%timestampBase]
	}
	return append(buffer, digits[start:]...)
}

// String returns the text form of the token.
func (t *Token) String() string {
	var buffer [maxTextLength]byte
	return string(t.Append(buffer[:0]))
}

// Format returns the text form of a token that constrains only region.
func Format(region uint8, timestamp int64) string {
	var single Token
	single[region] = timestamp
	return single.String()
}
