package command

import (
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// GetMinVersion returns the first cluster version that has the command's
// operation and all the optional fields that it sets.
func (c *Command) GetMinVersion() format.Version {
	if c.MayUseDiskReserve || c.RunID != 0 || c.HasDefaultKey() || len(c.Inheritance) > 0 || c.KeyProbe >= MoveIsAnnouncement {
		return format.Version5
	}
	if c.ControlVersion != 0 || len(c.ExternalReference) > 0 || c.Shortfall != ShortfallRejects || c.KeyProbe != 0 || c.hasItemState() || c.hasCatalogAttributes() || c.Operation.GetDescriptor().MinVersion == format.Version4 {
		return format.Version4
	}
	if c.NotAfter != 0 || c.IsVariantKnown || c.IsDatedByOtherCell || len(c.PartialCatalog) > 0 {
		return format.Version3
	}
	hasOptionalDebits := c.Operation.GetDescriptor().fields.contains(fieldOptionalDebits) && len(c.Debits) > 0
	if c.HasCanonicalKey() || c.IsAdditional || len(c.OperatorRequest) > 0 || hasOptionalDebits {
		return format.Version2
	}
	if c.ReceivedAt != 0 || c.Operation == OperationCreateDrop && c.DropOptions != (DropOptions{}) {
		return format.Version2
	}
	return c.Operation.GetDescriptor().MinVersion
}

// FindUnknownOperation returns the operation of encoded, and whether only a
// later binary can have defined it.
func FindUnknownOperation(encoded []byte) (operation Operation, isUnknown bool) {
	decoder := wire.NewDecoder(encoded)
	var header Header
	header.decodePrefix(&decoder)
	return header.Operation, header.Operation != 0 && !header.Operation.IsKnown()
}

func (c *Command) hasCatalogAttributes() bool {
	return c.Operation == OperationUpdateCatalog && (catalog.HasAttributes(c.Text) || catalog.HasAttributes(c.PartialCatalog))
}

// AllowDiskReserve sets MayUseDiskReserve if version has that field.
func (c *Command) AllowDiskReserve(version format.Version) {
	c.MayUseDiskReserve = version >= format.Version5
}

// SetDefaultKey sets DefaultKey if version has that field, and a repetition of the command under another player could have a second effect.
// That of a control with a ControlVersion, a close or a cancellation cannot.
func (c *Command) SetDefaultKey(key string, version format.Version) {
	isReversible := c.Operation == OperationSetSwitch || c.Operation == OperationControlDrop && c.DropAction < DropActionClose
	if version >= format.Version5 && (c.Operation == OperationCreateDrop || isReversible && c.ControlVersion == 0) {
		c.DefaultKey = NewKeyID(topology.PlayerID{}, CanonicalizeKey(key))
	}
}

// HasDefaultKey reports whether DefaultKey is set.
func (c *Command) HasDefaultKey() bool { return c.DefaultKey != KeyID{} }

// SetRunID sets RunID if version has that field.
func (c *Command) SetRunID(runID uint32, version format.Version) {
	if version >= format.Version5 {
		c.RunID = runID
	}
}
