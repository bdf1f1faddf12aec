package main

import (
	"errors"
	"reflect"
	"slices"

	"github.com/alecthomas/kong"

	"github.com/sulvane/sunreach/internal/base/durable"
)

// pathPlaceholders mark the flags and arguments that are paths. Kong itself
// refuses a URL for the types existingfile and existingdir.
var pathPlaceholders = []string{"FILE", "DIR", "DIRECTORY"}

// AfterApply refuses a URL as a path, and an empty flag, before any command runs.
func (commandLine) AfterApply(parsed *kong.Context) (err error) {
	checkValue := func(name string, value *kong.Value) {
		if slices.Contains(pathPlaceholders, value.Tag.PlaceHolder) && value.Target.Kind() == reflect.String {
			err = errors.Join(err, durable.CheckLocalPath(name, value.Target.String()))
		}
	}
	for _, flag := range parsed.Flags() {
		checkValue("--"+flag.Name, flag.Value)
	}
	for _, element := range parsed.Path {
		if element.Positional != nil {
			checkValue(element.Positional.Name, element.Positional)
		}
	}
	return errors.Join(err, checkEmptyFlags(parsed))
}
