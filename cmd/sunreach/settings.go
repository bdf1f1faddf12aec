package main

import (
	"context"
	"fmt"
	"os"
	"strings"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
)

type switchCommand struct {
	writeFlags
	Feature string `arg:"" enum:"trading,transfers,mint-reason" help:"One of: ${enum}."`
	State   string `arg:"" enum:"on,off" help:"One of: ${enum}."`
	Reason  string `help:"For mint-reason: the reason to switch, such as quest_reward."`
}

func (c *switchCommand) Run(ctx context.Context) error {
	feature := sunreachv1.Feature_value["FEATURE_"+strings.ToUpper(strings.ReplaceAll(c.Feature, "-", "_"))]
	return c.runWrite(ctx, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_SetSwitch{
		SetSwitch: &sunreachv1.SetSwitch{Feature: sunreachv1.Feature(feature), Reason: c.Reason, Enabled: c.State == "on"},
	}})
}

type catalogCommand struct {
	Example catalogExampleCommand `cmd:"" help:"Print the built-in catalog, as a template."`
	Check   catalogCheckCommand   `cmd:"" help:"Validate a catalog file."`
	Update  catalogUpdateCommand  `cmd:"" help:"Replace the world's catalog and market rules."`
}

type catalogExampleCommand struct{}

func (catalogExampleCommand) Run() error {
	_, err := os.Stdout.Write(catalog.GetDefaultFile())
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
	fmt.Printf("The catalog is valid: %d assets.\n", len(assets.ListAssets()))
	return nil
}

type catalogUpdateCommand struct {
	writeFlags
	File string `arg:"" type:"existingfile" help:"Catalog file."`
}

func (c *catalogUpdateCommand) Run(ctx context.Context) error {
	content, err := os.ReadFile(c.File)
	if err != nil {
		return err
	}
	return c.runWrite(ctx, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_UpdateCatalog{
		UpdateCatalog: &sunreachv1.UpdateCatalog{CatalogToml: string(content)},
	}})
}
