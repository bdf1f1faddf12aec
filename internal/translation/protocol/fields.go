package protocol

import (
	"fmt"
	"math"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/objectid"
)

// maxPlayerSizeBytes is far above the longest region name and account number.
const maxPlayerSizeBytes = 128

// Translator validates requests and converts writes to commands. Set Layout
// and Catalog before each use. It is reusable, and not safe for concurrent use.
type Translator struct {
	Layout topology.Layout
	// UnstartedRegions is the argument of SelectDefaultRegions.
	UnstartedRegions topology.RegionSet
	Catalog          *catalog.Catalog
	// Version is the cluster version that the node knows of.
	Version format.Version
	// GetCellTime, if set, dates the requests whose order of arrival matters.
	GetCellTime func() time.Time
	// MayCellTimeLag says that GetCellTime returns only a lower bound.
	MayCellTimeLag bool
	// HasOperatorToken makes a mint, sink or exchange an operator's action.
	HasOperatorToken bool
	// FillSeed, if set, replaces crypto/rand as the source of a draw's seed.
	FillSeed func(seed []byte)

	command command.Command
	// text backs the command's byte slices.
	text []byte
	// uniqueMintCount is the number of unique items that the command mints.
	uniqueMintCount int64
	// failure is the first error. Later checks run, but do not replace it.
	failure *Error
	// deferredFailure is the first error of failUnlessRecorded.
	deferredFailure *Error
	// scope is the name of the message that the checked fields are in, if any.
	scope string
}

func (t *Translator) failWithCause(code command.Code, cause error, field, format string, arguments ...any) {
	if t.failure != nil {
		return
	}
	if t.scope != "" {
		field = t.scope + "." + field
	}
	t.failure = &Error{Code: code, Message: field + fmt.Sprintf(format, arguments...), Cause: cause}
}

// failUnknownRegion is failField for a value that an added region can make valid.
func (t *Translator) failUnknownRegion(field, format string, arguments ...any) {
	t.failWithCause(command.CodeInvalidArgument, topology.ErrUnknownRegion, field, format, arguments...)
}

// failField records an invalid argument. Its message is the field's path
// followed by the formatted text.
func (t *Translator) failField(field, format string, arguments ...any) {
	t.failWithCause(command.CodeInvalidArgument, nil, field, format, arguments...)
}

// failUnlessRecorded is failField for a check that a released binary lacks. The command must still
// be complete, because the retry of a write which that binary has executed gets its recorded result.
func (t *Translator) failUnlessRecorded(field, format string, arguments ...any) {
	if t.failure == nil && t.deferredFailure == nil {
		t.failField(field, format, arguments...)
		t.failure.SparesRetry = true
		t.deferredFailure, t.failure = t.failure, nil
	}
}

func checkRange[T int64 | uint64 | uint32](t *Translator, field string, value, minimum, maximum T) T {
	if value < minimum {
		t.failField(field, "=%d must be at least %d", value, minimum)
	} else if value > maximum {
		t.failField(field, "=%d must be at most %d", value, maximum)
	}
	return value
}

func (t *Translator) checkPositive(field string, value int64) int64 {
	return checkRange(t, field, value, 1, math.MaxInt64)
}

func (t *Translator) checkDuration(field string, milliseconds, minimum uint64) uint64 {
	return checkRange(t, field, milliseconds, minimum, command.MaxDurationMilliseconds)
}

// checkRequiredText reports whether text has 1 to maxSizeBytes bytes.
func (t *Translator) checkRequiredText(field, text string, maxSizeBytes int) bool {
	switch {
	case text == "":
		t.failField(field, " is required")
	case len(text) > maxSizeBytes:
		t.failField(field, "=%s has %d bytes; the limit is %d", quote(text), len(text), maxSizeBytes)
	default:
		return true
	}
	return false
}

// copyText validates required text and returns it as bytes.
func (t *Translator) copyText(field, text string, maxSizeBytes int) []byte {
	if !t.checkRequiredText(field, text, maxSizeBytes) {
		return nil
	}
	if !utf8.ValidString(text) {
		t.failField(field, "=%s is not valid UTF-8", quote(text))
	}
	t.text = append(t.text, text...)
	return t.text[len(t.text)-len(text):]
}

func (t *Translator) copyReason(reason string) []byte {
	return t.copyLabel("reason", reason, command.MaxReasonSizeBytes)
}

// copyLabel is copyText for text without control characters.
func (t *Translator) copyLabel(field, label string, maxSizeBytes int) []byte {
	text := t.copyText(field, label, maxSizeBytes)
	if text != nil && strings.ContainsFunc(label, unicode.IsControl) {
		t.failField(field, "=%s contains a control character", quote(label))
	}
	return text
}

func (t *Translator) parsePlayer(field, text string) topology.PlayerID {
	if !t.checkRequiredText(field, text, maxPlayerSizeBytes) {
		return topology.PlayerID{}
	}
	player, err := t.Layout.ParsePlayer(text)
	if err != nil {
		t.failWithCause(command.CodeInvalidArgument, err, field, "=%v", err)
	}
	return player
}

func (t *Translator) checkObjectID(field string, id uint64) uint64 {
	return t.checkIssuedID(field, id, topology.GetObjectCreator(id))
}

func (t *Translator) checkSerial(serial uint64) uint64 {
	return t.checkIssuedID("serial", serial, objectid.GetSerialIssuer(serial))
}

func (t *Translator) checkIssuedID(field string, id uint64, issuer topology.ShardID) uint64 {
	if id == 0 {
		t.failField(field, " is required")
	} else if _, exists := t.Layout.GetShardMap().FindObjectShard(topology.NewObjectID(issuer, 0)); !exists {
		t.failUnknownRegion(field, "=%d is not an ID of this world", id)
	}
	return id
}

// findAsset returns the named asset, or nil after recording an error.
func (t *Translator) findAsset(field, name string) *catalog.Asset {
	asset := t.Catalog.FindAsset(name)
	if name == "" {
		t.failField(field, " is required")
	} else if asset == nil {
		t.failWithCause(command.CodeUnknownAsset, ErrNotInCatalog, field, "=%s is not in the catalog", quote(name))
	}
	return asset
}

func (t *Translator) findAssetOfKind(field, name string, kind catalog.Kind) catalog.AssetID {
	asset := t.findAsset(field, name)
	if asset == nil {
		return 0
	}
	if asset.Kind != kind {
		t.failWithCause(command.CodeUnknownAsset, ErrNotInCatalog, field, "=%q is of kind %s; expected %s", name, asset.Kind, kind)
	}
	return asset.ID
}

func (t *Translator) findCurrency(name string) catalog.AssetID {
	return t.findAssetOfKind("currency", name, catalog.KindCurrency)
}

// direction says whether an amount leaves the player or is minted.
type direction bool

const (
	directionDebit  direction = false
	directionCredit direction = true
)

// addAmounts appends amounts to the command's debits or credits.
func (t *Translator) addAmounts(field string, amounts []*sunreachv1.Amount, side direction, minCount int) {
	if len(amounts) < minCount || len(amounts) > command.MaxAmountCount {
		t.failField(field, " has %d elements; expected %d to %d", len(amounts), minCount, command.MaxAmountCount)
		return
	}
	for index, amount := range amounts {
		if failure := t.addAmount(amount, side); failure != nil {
			t.failWithCause(failure.Code, failure.Cause, fmt.Sprintf("%s[%d].", field, index), "%s", failure.Message)
			return
		}
	}
}

// addAmount returns its error instead of recording it, so that the caller
// formats the element's path only on failure.
func (t *Translator) addAmount(amount *sunreachv1.Amount, side direction) *Error {
	outerScope, outerFailure := t.scope, t.failure
	t.scope, t.failure = "", nil
	if asset := t.findAsset("asset", amount.GetAsset()); asset != nil {
		if side == directionCredit {
			t.command.Credits = append(t.command.Credits, t.translateAmount(amount, asset, side))
		} else {
			t.command.Debits = append(t.command.Debits, t.translateAmount(amount, asset, side))
		}
	}
	failure := t.failure
	t.scope, t.failure = outerScope, outerFailure
	return failure
}

func (t *Translator) translateAmount(amount *sunreachv1.Amount, asset *catalog.Asset, side direction) command.Amount {
	result := command.Amount{Asset: asset.ID, Quantity: amount.GetQuantity(), Serial: amount.GetSerial()}
	switch {
	case asset.Kind != catalog.KindUnique:
		t.checkPositive("quantity", result.Quantity)
		if result.Serial != 0 {
			t.failField("serial", "=%d is set, but %q is not a unique item type", result.Serial, asset.Name)
		}
		t.checkStateIsAbsent(amount)
	case side == directionCredit:
		if t.uniqueMintCount += checkRange(t, "quantity", result.Quantity, 1, command.MaxUniqueMintCount); t.uniqueMintCount > command.MaxUniqueMintCount {
			t.failField("quantity", "=%d exceeds the limit of %d unique items per request", result.Quantity, command.MaxUniqueMintCount)
		}
		if result.Serial != 0 {
			t.failField("serial", "=%d is set, but a mint assigns the serials", result.Serial)
		}
		result.Attributes = t.translateMintedState(amount)
	default:
		// The state is ignored, so that an Amount from GetPlayer can be sent as it is. The operator trail stores the names.
		t.translateProperties(amount.GetProperties())
		if result.Serial == 0 {
			t.failField("serial", " is required, because %q is a unique item type", asset.Name)
		}
		checkRange(t, "quantity", result.Quantity, 0, 1)
		result.Quantity = 1
	}
	return result
}
