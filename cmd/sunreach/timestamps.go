package main

import (
	"fmt"
	"time"
)

// convertTimeArgument returns the API's timestamp for the argument name, which is zero only if value is nil.
func convertTimeArgument(name string, value *time.Time) (int64, error) {
	if value == nil {
		return 0, nil
	}
	if value.UnixMicro() <= 0 {
		return 0, fmt.Errorf("%s=%s must be after 1970-01-01T00:00:00Z", name, value.Format(time.RFC3339))
	}
	return value.UnixMicro(), nil
}
