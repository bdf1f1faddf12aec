package main

import (
	"fmt"
	"reflect"
	"strconv"

	"github.com/alecthomas/kong"
)

// useDecimalIntegers replaces kong's decoders of all integer kinds, which read a leading zero as the prefix of an octal number.
func useDecimalIntegers(parser *kong.Kong) error {
	for kind := reflect.Int; kind <= reflect.Uint64; kind++ {
		if err := kong.KindMapper(kind, kong.MapperFunc(decodeDecimalInteger)).Apply(parser); err != nil {
			return err
		}
	}
	return nil
}

func decodeDecimalInteger(decoding *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := decoding.Scan.PopValueInto("integer", &text); err != nil {
		return err
	}
	var err error
	if target.CanInt() {
		var value int64
		value, err = strconv.ParseInt(text, 10, target.Type().Bits())
		target.SetInt(value)
	} else {
		var value uint64
		value, err = strconv.ParseUint(text, 10, target.Type().Bits())
		target.SetUint(value)
	}
	if err != nil {
		return fmt.Errorf("%q must be a decimal integer in the range of %s", text, target.Kind())
	}
	return nil
}
