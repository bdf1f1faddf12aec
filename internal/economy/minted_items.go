package economy

import (
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// CountMintedItems returns the most unique items that the encoded command can mint or update. Its size does not tell.
func (s *State) CountMintedItems(encoded []byte) (count int) {
	if s.lookupCommand.Decode(encoded) != nil {
		return 0
	}
	for _, credit := range s.lookupCommand.Credits {
		if asset := s.context.Catalog.GetAsset(credit.Asset); asset != nil && asset.Kind == catalog.KindUnique {
			count += int(min(max(credit.Quantity, 0), command.MaxUniqueMintCount))
		}
	}
	return min(count, command.MaxUniqueMintCount) + len(s.lookupCommand.Updates)
}
