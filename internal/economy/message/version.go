package message

import "github.com/sulvane/sunreach/internal/base/format"

// hasEnvelopeFields reports whether the fields of an Envelope follow the kind in a message of version.
func hasEnvelopeFields(version format.Version) bool { return version >= format.Version2 }

// hasResumedEpoch reports whether Envelope.Epoch in a message of version is apply.Context.ResumedEpoch.
func hasResumedEpoch(version format.Version) bool { return version >= format.Version4 }
