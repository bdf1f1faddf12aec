// Package api holds the protobuf schema of Sunreach and the OpenAPI document
// that is generated from it.
package api

import _ "embed" // For the OpenAPI document.

// OpenAPIDocument describes the HTTP/JSON API in OpenAPI 3.0 JSON.
//
//go:embed openapi.json
var OpenAPIDocument string
