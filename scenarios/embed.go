// Package scenarios embeds the built-in benchmark scenarios, which
// docs/scenarios.md describes.
package scenarios

import "embed"

// Files holds one TOML file for each built-in scenario.
//
//go:embed *.toml
var Files embed.FS
