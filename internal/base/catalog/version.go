package catalog

import "github.com/sulvane/sunreach/internal/base/format"

// AttributesVersion is the first cluster version whose binaries all decode an asset's translations and properties.
const AttributesVersion = format.Version4
