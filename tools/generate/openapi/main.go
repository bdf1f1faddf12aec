// Command openapi converts an OpenAPI 2 document to a validated OpenAPI 3
// document. Its arguments are their paths.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"

	"github.com/getkin/kin-openapi/openapi2"
	"github.com/getkin/kin-openapi/openapi2conv"
	"github.com/getkin/kin-openapi/openapi3"
)

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: openapi INPUT_PATH OUTPUT_PATH")
	}
	if err := convertDocument(os.Args[1], os.Args[2]); err != nil {
		log.Fatal(err)
	}
}

func convertDocument(inputPath, outputPath string) error {
	input, err := os.ReadFile(inputPath)
	if err != nil {
		return err
	}
	var source openapi2.T
	if err := json.Unmarshal(input, &source); err != nil {
		return fmt.Errorf("parse the OpenAPI 2 document: %w", err)
	}
	document, err := openapi2conv.ToV3(&source)
	if err != nil {
		return fmt.Errorf("convert to OpenAPI 3: %w", err)
	}
	// OpenAPI 2 can describe a bearer token only as an API key.
	document.Components.SecuritySchemes["bearer"].Value = openapi3.NewJWTSecurityScheme()
	if err := document.Validate(context.Background()); err != nil {
		return fmt.Errorf("validate the OpenAPI 3 document: %w", err)
	}
	output, err := json.MarshalIndent(document, "", "  ")
	if err != nil {
		return fmt.Errorf("encode the OpenAPI 3 document: %w", err)
	}
	return os.WriteFile(outputPath, append(output, '\n'), 0o644)
}
