package main

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/alecthomas/kong"
)

// checkEmptyFlags refuses an empty value, such as an unset variable, which would select the
// flag's default: every region, or another world. An empty page token is the first page's, and writeFlags checks --key.
func checkEmptyFlags(parsed *kong.Context) error {
	for _, element := range parsed.Path {
		flag := element.Flag
		if flag == nil || flag.Name == "page-token" || flag.Name == "key" {
			continue
		}
		if slices.Contains([]reflect.Kind{reflect.String, reflect.Slice, reflect.Map}, flag.Target.Kind()) && flag.Target.Len() == 0 {
			return fmt.Errorf("--%s is empty; give it a value, or omit it", flag.Name)
		}
	}
	return nil
}
