package command

import (
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// The tags of the fields of DropOptions.
const (
	dropTagAnnouncesAt = 30 + iota
)

// DropOptions are the terms of a drop that format.Version2 added. The zero value has no encoding.
type DropOptions struct {
	// AnnouncesAt is zero for a drop that players see from its creation.
	AnnouncesAt hlc.Timestamp
}

// Append appends the options that are set to buffer.
func (o *DropOptions) Append(buffer []byte) []byte {
	return wire.AppendOptional(buffer, dropTagAnnouncesAt, uint64(o.AnnouncesAt))
}

// Decode reads a value written by Append.
func (o *DropOptions) Decode(decoder *wire.Decoder) {
	*o = DropOptions{AnnouncesAt: hlc.Timestamp(decoder.ReadOptional(dropTagAnnouncesAt))}
}

func (o *DropOptions) isValid() bool { return o.AnnouncesAt >= 0 && o.AnnouncesAt <= MaxOpensAt }
