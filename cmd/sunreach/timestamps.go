package main

import (
	"errors"
	"fmt"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"
)

// timestampDigitCount is that of the API's timestamps from 2001 to 2286. A count of seconds or milliseconds has fewer digits.
const timestampDigitCount = 16

// parseTime accepts every form in which the commands and the API give a time. It refuses one without a zone, which is ambiguous.
func parseTime(text string) (time.Time, error) {
	normalized := strings.ToUpper(strings.TrimSpace(text))
	if microseconds, err := strconv.ParseInt(normalized, 10, 64); err == nil && len(normalized) == timestampDigitCount {
		return time.UnixMicro(microseconds).UTC(), nil
	}
	normalized = strings.Replace(strings.Replace(normalized, " UTC", "Z", 1), " ", "T", 1)
	for _, layout := range [...]string{time.RFC3339, "2006-01-02T15:04Z07:00"} {
		if parsed, err := time.Parse(layout, normalized); err == nil {
			return parsed, nil
		}
	}
	return time.Time{}, fmt.Errorf(`%q must be a time with a zone, such as 2027-01-07T18:30:00Z or "2027-01-07 18:30:00 UTC", or a timestamp of %d digits in microseconds`, text, timestampDigitCount)
}

// usePrintedTimes makes every time argument take the forms of parseTime.
func usePrintedTimes(parser *kong.Kong) error {
	mapper := kong.MapperFunc(decodeTimeArgument)
	return errors.Join(kong.TypeMapper(reflect.TypeFor[time.Time](), mapper).Apply(parser), kong.TypeMapper(reflect.TypeFor[*time.Time](), mapper).Apply(parser))
}

func decodeTimeArgument(decoding *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := decoding.Scan.PopValueInto("time", &text); err != nil {
		return err
	}
	parsed, err := parseTime(text)
	if target.Kind() == reflect.Pointer {
		target.Set(reflect.ValueOf(&parsed))
	} else {
		target.Set(reflect.ValueOf(parsed))
	}
	return err
}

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
