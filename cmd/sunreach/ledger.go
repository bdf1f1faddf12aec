package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
)

type ledgerCommand struct {
	Player ledgerPlayerCommand `cmd:"" help:"Print a player's ledger entries, newest first."`
	Item   ledgerItemCommand   `cmd:"" help:"Print where a unique item is, and its history."`
	Events ledgerEventsCommand `cmd:"" help:"Print the new entries of players as JSON lines, until interrupted."`
	Export ledgerExportCommand `cmd:"" help:"Print the totals of the pruned entries, and every retained entry, as JSON lines."`
}

type ledgerPlayerCommand struct {
	connectionFlags
	playerArgument
	Asset     string     `help:"Print only entries of this currency or item type."`
	Since     time.Time  `placeholder:"TIME" help:"Print only entries at or after this RFC 3339 time."`
	Before    *time.Time `placeholder:"TIME" help:"Print only entries before this RFC 3339 time."`
	PageSize  uint32     `help:"Entries per page (default: 100)."`
	PageToken string     `help:"The next_page_token of the previous page."`
}

func (c *ledgerPlayerCommand) Run(ctx context.Context) error {
	request := &sunreachv1.ListLedgerEntriesRequest{Player: c.Player, Asset: c.Asset, PageSize: c.PageSize, PageToken: c.PageToken}
	if !c.Since.IsZero() {
		request.StartTimestamp = c.Since.UnixMicro()
	}
	var err error
	if request.EndTimestamp, err = convertTimeArgument("--before", c.Before); err != nil {
		return err
	}
	return runRead(ctx, &c.connectionFlags, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListLedgerEntries{
		ListLedgerEntries: request,
	}}, (*sunreachv1.ReadResponse).GetLedgerEntryPage)
}

type ledgerItemCommand struct {
	connectionFlags
	Serial    uint64 `arg:"" help:"Serial number of the item."`
	PageToken string `help:"The next_page_token of the previous page."`
}

func (c *ledgerItemCommand) Run(ctx context.Context) error {
	return runRead(ctx, &c.connectionFlags, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetItemHistory{
		GetItemHistory: &sunreachv1.GetItemHistoryRequest{Serial: c.Serial, PageToken: c.PageToken},
	}}, (*sunreachv1.ReadResponse).GetItemHistory)
}

type ledgerEventsCommand struct {
	ledgerStreamFlags
	Players      []string          `arg:"" help:"Player IDs, such as europe:42."`
	AfterVersion map[string]uint64 `placeholder:"PLAYER=VERSION" help:"Start this player exactly after this version, unless --cursor-file has a cursor. Repeatable."`
}

func (c *ledgerEventsCommand) Run(ctx context.Context) error {
	region, _, _ := strings.Cut(c.Players[0], ":")
	players := slices.Compact(slices.Sorted(slices.Values(c.Players)))
	selection := "ledger events " + players[0]
	if len(players) > 1 {
		selection += fmt.Sprintf(" and %d more with sha256=%.8x", len(players)-1, sha256.Sum256([]byte(strings.Join(players, " "))))
	}
	return c.printStream(ctx, region, selection, func(economy *client.Client, cursor string, handle client.LedgerHandler) error {
		request := &sunreachv1.StreamEventsRequest{Players: c.Players, Cursor: cursor}
		if cursor == "" {
			request.AfterVersions = c.AfterVersion
		}
		return ignoreInterrupt(economy.StreamEvents(ctx, request, handle))
	})
}

type ledgerExportCommand struct {
	ledgerStreamFlags
	Region string `help:"Export only this region, from one of its nodes."`
	Follow bool   `help:"Keep printing new entries, until interrupted."`
}

func (c *ledgerExportCommand) Run(ctx context.Context) error {
	selection := "ledger export"
	if c.Region != "" {
		selection += " --region " + c.Region
	}
	return c.printStream(ctx, c.Region, selection, func(economy *client.Client, cursor string, handle client.LedgerHandler) error {
		request := &sunreachv1.ExportLedgerRequest{Regions: strings.Fields(c.Region), Cursor: cursor, Follow: c.Follow}
		err := economy.ExportLedger(ctx, request, handle)
		if c.Follow {
			return ignoreInterrupt(err)
		}
		return err
	})
}

// ignoreInterrupt is for an endless stream, whose normal end is a signal.
func ignoreInterrupt(err error) error {
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

// ledgerStreamFlags are embedded by the commands that print a stream of entries.
type ledgerStreamFlags struct {
	connectionFlags
	CursorFile string `placeholder:"FILE" help:"Resume from the cursor in this file, if it exists, and keep it up to date."`
}

func (f *ledgerStreamFlags) printStream(ctx context.Context, region, selection string,
	runStream func(economy *client.Client, cursor string, handle client.LedgerHandler) error,
) error {
	cursor, err := loadCursorFile(f.CursorFile, selection, os.Stdout)
	if err != nil {
		return err
	}
	if err := endIncompleteLine(os.Stdout); err != nil {
		return err
	}
	economy, err := f.connectClient(ctx, region)
	if err != nil {
		return err
	}
	defer economy.Close()
	var missingRegions string
	err = runStream(economy, cursor.cursor, func(batch *sunreachv1.LedgerBatch) error {
		if names := strings.Join(batch.GetMissingRegions(), ", "); names != missingRegions {
			if missingRegions = names; names != "" {
				fmt.Fprintln(os.Stderr, "waiting for regions:", names)
			}
		}
		if err := printOpeningTotals(batch.GetOpeningTotals()); err != nil {
			return err
		}
		if err := printEntries(batch.GetEntries()); err != nil {
			return err
		}
		if err := cursor.advanceCursor(batch.GetCursor()); err != nil || len(batch.GetOpeningTotals())+len(batch.GetEntries()) > 0 {
			return err
		}
		// An empty batch may fix where a shard's export starts, which must be durable before any of that shard's output.
		return cursor.saveCursor()
	})
	return errors.Join(err, cursor.saveCursor())
}

// endIncompleteLine keeps the first new entry off a line that a failed run left at the end of the output file.
func endIncompleteLine(output *os.File) error {
	information, err := output.Stat()
	if err != nil || !information.Mode().IsRegular() || information.Size() == 0 {
		return err
	}
	// A shell opens the output for writing only. If it cannot be read, an empty line does no harm.
	var lastByte [1]byte
	if reader, err := os.Open(output.Name()); err == nil {
		defer reader.Close()
		if _, err := reader.ReadAt(lastByte[:], information.Size()-1); err == nil && lastByte[0] == '\n' {
			return nil
		}
	}
	_, err = output.WriteString("\n")
	return err
}

// printOpeningTotals gives each line an id, as an entry has, so that one rule removes repeated lines.
func printOpeningTotals(openingTotals []*sunreachv1.OpeningTotals) error {
	for _, totals := range openingTotals {
		encoded, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(totals)
		if err != nil {
			return err
		}
		if _, err := fmt.Fprintf(standardOutput, "{\"id\":%q,\"opening_totals\":%s}\n", totals.GetShard()+"/"+totals.GetAsset(), encoded); err != nil {
			return err
		}
	}
	return nil
}

// printEntries encodes groups of entries in parallel, because JSON encoding
// costs several times more than producing and receiving them.
func printEntries(entries []*sunreachv1.LedgerEntry) error {
	const groupLength = 128
	groups := slices.Collect(slices.Chunk(entries, groupLength))
	lines := make([][]byte, len(groups))
	var encoders errgroup.Group
	for index, group := range groups {
		encoders.Go(func() (err error) {
			for _, entry := range group {
				if lines[index], err = (protojson.MarshalOptions{UseProtoNames: true}).MarshalAppend(lines[index], entry); err != nil {
					return err
				}
				lines[index] = append(lines[index], '\n')
			}
			return nil
		})
	}
	if err := encoders.Wait(); err != nil {
		return err
	}
	_, err := standardOutput.Write(slices.Concat(lines...))
	return err
}
