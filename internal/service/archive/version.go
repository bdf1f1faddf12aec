package archive

import "github.com/sulvane/sunreach/internal/base/format"

// hasProgressObjects reports whether the archive of a world with version has the object progressName.
func hasProgressObjects(version format.Version) bool { return version >= format.Version5 }

// hasDuplicates reports whether the archive of a world with version has duplicateDirectory.
func hasDuplicates(version format.Version) bool { return version >= format.Version5 }
