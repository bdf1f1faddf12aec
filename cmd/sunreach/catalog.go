package main

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

type catalogCommand struct {
	Example catalogExampleCommand `cmd:"" help:"Print the built-in catalog, as a template."`
	Export  catalogExportCommand  `cmd:"" help:"Print the world's current catalog, as a file to edit."`
	Check   catalogCheckCommand   `cmd:"" help:"Validate a catalog file."`
	Update  catalogUpdateCommand  `cmd:"" help:"Replace the world's catalog and market rules, and list what changes."`
}

type catalogExampleCommand struct{}

func (catalogExampleCommand) Run() error {
	_, err := standardOutput.Write(catalog.GetDefaultFile())
	return err
}

func (f *connectionFlags) getCatalog(ctx context.Context) (*catalog.Catalog, error) {
	loaded, err := f.loadProfile()
	if err != nil {
		return nil, err
	}
	adminClient := admin.NewClient(loaded)
	defer adminClient.Close()
	world, err := adminClient.GetWorld(ctx)
	if status.Code(err) == codes.PermissionDenied {
		return adminClient.GetCurrentCatalog(ctx) // A game server's token may read the catalog, but not export its shard.
	} else if err != nil {
		return nil, err
	}
	return adminClient.ReadShardCatalog(ctx, world, admin.GetCatalogShard(world.Regions))
}

type catalogExportCommand struct {
	connectionFlags
	JSON bool `name:"json" help:"Print the catalog as JSON, in the form of GET /v1/catalog with every asset."`
}

func (c *catalogExportCommand) Run(ctx context.Context) error {
	current, err := c.getCatalog(ctx)
	if err != nil {
		return err
	}
	if c.JSON {
		page, _, _ := protocol.BuildCatalogPage(current, 0, current.CountAssets())
		page.Assets = protocol.BuildCatalogAssets(current, current.ListIDs())
		return printMessage(page)
	}
	content, err := current.FormatFile()
	if err == nil {
		_, err = standardOutput.Write(content)
	}
	return err
}

type catalogCheckCommand struct {
	File string `arg:"" type:"existingfile" help:"Catalog file."`
}

func (c *catalogCheckCommand) Run() error {
	assets, err := catalog.LoadFile(c.File)
	if err != nil {
		return err
	}
	fmt.Fprintf(standardOutput, "The catalog is valid: %d assets.\n", assets.CountAssets())
	return nil
}

type catalogUpdateCommand struct {
	writeFlags
	File           string `arg:"" type:"existingfile" help:"Catalog file."`
	DryRun         bool   `help:"List the changes and check them, but change nothing."`
	ConfirmPruning bool   `help:"Allow a shorter retention, which deletes older history at once and permanently."`
}

func (c *catalogUpdateCommand) Run(ctx context.Context) error {
	content, err := os.ReadFile(c.File)
	if err != nil {
		return err
	}
	// The request is built from the catalog that was checked, so that the shard notices any later update.
	getCurrent := sync.OnceValues(func() (*catalog.Catalog, error) { return c.getCatalog(ctx) })
	// A retry gets its recorded result, whatever the catalog is now. Any other
	// request is checked here, which also prints its changes.
	if err := c.checkFile(content, getCurrent); err != nil && (c.DryRun || !c.isKeyRecorded(ctx)) {
		return fmt.Errorf("catalog %s: %w", c.File, err)
	}
	update, err := c.buildUpdate(content, getCurrent)
	if err != nil {
		return fmt.Errorf("catalog %s: %w", c.File, err)
	}
	if c.DryRun {
		return nil
	}
	return c.runWrite(ctx, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_UpdateCatalog{UpdateCatalog: update}})
}

// maxCatalogRequestSizeBytes leaves 1 KiB of the client's limit for the other fields of a request.
const maxCatalogRequestSizeBytes = 3_932_160 - 1<<10

// buildUpdate leaves out the unchanged assets if content does not fit in a request.
func (c *catalogUpdateCommand) buildUpdate(content []byte, getCurrent func() (*catalog.Catalog, error)) (*sunreachv1.UpdateCatalog, error) {
	if len(content) <= maxCatalogRequestSizeBytes {
		return &sunreachv1.UpdateCatalog{CatalogToml: string(content), ConfirmPruning: c.ConfirmPruning}, nil
	}
	next, err := catalog.Parse(content)
	if err != nil {
		return nil, err
	}
	current, err := getCurrent()
	if err != nil {
		return nil, err
	}
	partial, err := current.BuildPartial(next)
	if err == nil {
		content, err = partial.FilterFile(content)
	}
	if err == nil && len(content) > maxCatalogRequestSizeBytes {
		err = fmt.Errorf("its %d new or changed assets have %d bytes, above the limit of %d; make the changes in several updates",
			partial.CountAssets(), len(content), maxCatalogRequestSizeBytes)
	}
	return &sunreachv1.UpdateCatalog{CatalogToml: string(content), ConfirmPruning: c.ConfirmPruning, MergedSha256: hex.EncodeToString(next.ComputeDigest())}, err
}

// isKeyRecorded reports whether the shard that executes updates has confirmed a result for --key.
func (c *catalogUpdateCommand) isKeyRecorded(ctx context.Context) bool {
	if c.Key == "" {
		return false
	}
	adminClient, world, err := c.connectAdmin(ctx)
	if err != nil {
		return false
	}
	adminClient.Close()
	request := &sunreachv1.GetRequestStatusRequest{Player: world.Regions.FormatPlayer(topology.PlayerID{}), IdempotencyKey: c.Key}
	economy, err := c.connectClient(ctx, world.Regions[0].Name)
	if err != nil {
		return false
	}
	defer economy.Close()
	_, err = economy.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetRequestStatus{GetRequestStatus: request}})
	return err == nil
}

// checkFile prints the changes that content makes to the world's catalog, and refuses those that a node would.
func (c *catalogUpdateCommand) checkFile(content []byte, getCurrent func() (*catalog.Catalog, error)) error {
	next, err := catalog.Parse(content)
	if err != nil {
		return err
	}
	current, err := getCurrent()
	if err != nil {
		return err
	}
	omissions, err := catalog.FindOmissions(next, content)
	if err != nil {
		return err
	}
	changes := current.ListChanges(next, omissions)
	var output io.Writer = os.Stderr // Standard output has the write's response.
	if c.DryRun {
		output = standardOutput
	}
	for _, change := range changes {
		fmt.Fprintln(output, change)
	}
	fmt.Fprintln(output, "Changes in the file:", len(changes))
	return errors.Join(current.CheckUpdate(next), catalog.CheckChanges(changes, c.ConfirmPruning, "--confirm-pruning"))
}
