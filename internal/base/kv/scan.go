package kv

import (
	"bytes"
	"fmt"
)

// GetPrefixEnd returns the least key above every key that starts with prefix.
// prefix must have a byte other than 0xff, as every key space does.
func GetPrefixEnd(prefix []byte) []byte {
	end := bytes.Clone(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

// ScanPrefix calls visit with the rest of each key that starts with prefix,
// and its value, in ascending order. It stops at the first error.
func ScanPrefix(reader Reader, prefix []byte, visit func(suffix, value []byte) error) error {
	return ScanRange(reader, prefix, GetPrefixEnd(prefix), func(key, value []byte) error {
		return visit(key[len(prefix):], value)
	})
}

// ScanRange is like Reader.Scan, but stops at the first error of visit and
// returns it with the key.
func ScanRange(reader Reader, lower, upper []byte, visit func(key, value []byte) error) error {
	var visitErr error
	scanErr := reader.Scan(lower, upper, func(key, value []byte) bool {
		if err := visit(key, value); err != nil {
			visitErr = fmt.Errorf("key=%x: %w", key, err)
		}
		return visitErr == nil
	})
	if scanErr != nil {
		return scanErr
	}
	return visitErr
}
