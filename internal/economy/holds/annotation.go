package holds

import (
	"bytes"

	"github.com/sulvane/sunreach/internal/base/wire"
)

// The tags of an annotation's fields in a hold's record.
const (
	holdTagExternalReference = 10 + iota
	holdTagDetails
)

// Annotation is the variable-length part of a hold. Most holds have none, so it is not in the row.
type Annotation struct {
	// ExternalReference is that of the hold's write. The ledger entries of each settlement repeat it.
	ExternalReference []byte
	// Details is what the module that has created the hold needs for its settlement.
	Details []byte
}

// GetAnnotation returns that of the hold with id, which must not be modified.
func (t *Table) GetAnnotation(id uint64) Annotation { return t.annotations[id] }

// SetDetails gives the hold that the current command has created a copy of details.
func (t *Table) SetDetails(details []byte) {
	t.setAnnotation(t.commandHoldID, Annotation{t.context.ExternalReference, details})
}

func (t *Table) setAnnotation(id uint64, source Annotation) {
	if len(source.ExternalReference)+len(source.Details) > 0 {
		t.annotations[id] = Annotation{bytes.Clone(source.ExternalReference), bytes.Clone(source.Details)}
	}
}

func (a Annotation) append(buffer []byte) []byte {
	return wire.AppendOptionalBytes(wire.AppendOptionalBytes(buffer, holdTagExternalReference, a.ExternalReference), holdTagDetails, a.Details)
}

func readAnnotation(decoder *wire.Decoder) Annotation {
	return Annotation{decoder.ReadOptionalBytes(holdTagExternalReference), decoder.ReadOptionalBytes(holdTagDetails)}
}
