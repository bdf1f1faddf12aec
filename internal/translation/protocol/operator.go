package protocol

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/trail"
)

const (
	// The trail has a larger catalog file only as a summary, with at most maxSummarizedChangeCount changes.
	maxRecordedCatalogSizeBytes = 32 << 10
	maxSummarizedChangeCount    = 100
	confirmationFieldName       = "confirm_pruning"
)

// IsOperatorAction reports whether the trail and the node's log have a write with operation.
func (t *Translator) IsOperatorAction(operation command.Operation) bool {
	return operation.IsOperator() || t.HasOperatorToken && operation.ChangesSupply()
}

// encodeOperatorRequest returns the command.Command.OperatorRequest of the request that was just translated.
func (t *Translator) encodeOperatorRequest(request *sunreachv1.WriteRequest) []byte {
	if update := request.GetUpdateCatalog(); len(update.GetCatalogToml()) > maxRecordedCatalogSizeBytes {
		summary := fmt.Appendf(nil, "# size_bytes=%d sha256=%x\n", len(update.GetCatalogToml()), sha256.Sum256([]byte(update.GetCatalogToml())))
		changes := t.listCatalogChanges(&t.command)
		for _, change := range changes[:min(len(changes), maxSummarizedChangeCount)] {
			summary = fmt.Appendf(summary, "# %s\n", change)
		}
		request = &sunreachv1.WriteRequest{IdempotencyKey: request.GetIdempotencyKey(), Operation: &sunreachv1.WriteRequest_UpdateCatalog{
			UpdateCatalog: &sunreachv1.UpdateCatalog{CatalogToml: string(summary), ConfirmPruning: update.GetConfirmPruning(), MergedSha256: update.GetMergedSha256()},
		}}
	}
	if HasInvalidText(request) {
		request = proto.CloneOf(request)
		RepairText(request)
	}
	encoded, _ := request.MarshalVT() // It has no failure case.
	return encoded
}

// translateUpdateCatalog leaves the comparison with the current catalog to the shard, which orders
// the updates and knows a retry.
func (t *Translator) translateUpdateCatalog(update *sunreachv1.UpdateCatalog) {
	c, file := t.beginOperation(command.OperationUpdateCatalog), []byte(update.GetCatalogToml())
	parseFile := catalog.Parse
	if update.GetMergedSha256() != "" {
		parseFile = catalog.ParsePartial
	}
	next, err := parseFile(file)
	var omissions catalog.Omissions
	if err == nil {
		omissions, err = catalog.FindOmissions(next, file)
	}
	switch {
	case err != nil:
		t.failField("catalog_toml", ": %v", err)
	case update.GetMergedSha256() != "":
		if c.Text, err = hex.DecodeString(update.GetMergedSha256()); err != nil || len(c.Text) != sha256.Size {
			t.failField("merged_sha256", "=%s must have 64 hexadecimal digits", quote(update.GetMergedSha256()))
		}
		c.PartialCatalog = t.Catalog.EncodePartial(next, c.Text)
	default:
		c.Text = next.Append(nil)
	}
	c.CatalogOmissions, c.IsPruningConfirmed = omissions, update.GetConfirmPruning()
}

func (t *Translator) listCatalogChanges(update *command.Command) []catalog.Change {
	encoded, decodeCatalog := update.Text, catalog.Decode
	if len(update.PartialCatalog) > 0 {
		encoded, decodeCatalog = update.PartialCatalog, catalog.DecodePartial
	}
	next, err := decodeCatalog(encoded)
	if err != nil {
		return nil
	}
	return t.Catalog.ListChanges(next, update.CatalogOmissions)
}

// ExplainFailure returns detail, which is that of code, or a copy with what only the encoded command tells.
func (t *Translator) ExplainFailure(encoded []byte, code command.Code, detail *sunreachv1.Error) *sunreachv1.Error {
	if code != command.CodeInvalidArgument && code != command.CodeRegionUnreachable {
		return detail
	}
	var failed command.Command
	switch header := command.Peek(encoded); {
	case header.Operation == command.OperationUpdateCatalog && detail == plainErrors[command.CodeInvalidArgument] && failed.Decode(encoded) == nil:
		err := catalog.CheckChanges(t.listCatalogChanges(&failed), failed.IsPruningConfirmed, confirmationFieldName)
		if err == nil {
			err = errors.New("when its key was decided, the file would have reset an omitted key or deleted history; use a new key")
		}
		return BuildError(code, "update_catalog.catalog_toml: "+err.Error())
	case code == command.CodeRegionUnreachable && header.Player == topology.PlayerID{} && detail.GetRegion() == t.Layout[0].Name &&
		(header.Operation == command.OperationSetSwitch || header.Operation == command.OperationControlDrop):
		return &sunreachv1.Error{
			Code: detail.GetCode(), Region: detail.GetRegion(), RetryAfterMs: detail.GetRetryAfterMs(),
			Message: detail.GetMessage() + `; to let another region decide, set player to "REGION:0"`,
		}
	}
	return detail
}

// ParseTrailPosition reverses FormatTrailPosition. Empty text is the position before all others.
func ParseTrailPosition(text string) (position trail.Position, isValid bool) {
	decoded, err := hex.DecodeString(text)
	return position, text == "" || err == nil && copy(position[:], decoded) == len(decoded) && FormatTrailPosition(position) == text
}

// FormatTrailPosition returns an action's id, which is also a page token. The texts have the order of the positions.
func FormatTrailPosition(position trail.Position) string { return hex.EncodeToString(position[:]) }

func (t *Translator) validateTrailQuery(query *sunreachv1.ListOperatorActionsRequest) {
	checkRange(t, "page_size", query.GetPageSize(), 0, MaxPageSize)
	if query.GetPlayer() != "" {
		t.parsePlayer("player", query.GetPlayer())
	}
	hasName := func(operation command.Operation) bool { return operation.String() == query.GetOperation() }
	if query.GetOperation() != "" && !slices.ContainsFunc(command.ListOperations(), hasName) {
		t.failField("operation", "=%s is not an operation, such as set_switch", quote(query.GetOperation()))
	}
	if _, isValid := ParseTrailPosition(query.GetPageToken()); !isValid {
		t.failField("page_token", "=%s is not a next_page_token of this query", quote(query.GetPageToken()))
	}
}
