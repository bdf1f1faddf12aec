package auth

import "github.com/sulvane/sunreach/internal/base/format"

// IsRevocationSupported reports whether every node of a world of version enforces and spreads revocations.
func IsRevocationSupported(version format.Version) bool { return version >= format.Version4 }

// IsAsymmetricKeySupported reports whether every node of a world of version reads such a key.
func IsAsymmetricKeySupported(version format.Version) bool { return version >= format.Version4 }
