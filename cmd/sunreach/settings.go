package main

import (
	"context"
	"strings"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

type switchCommand struct {
	controlFlags
	Feature string `arg:"" enum:"trading,transfers,mint-reason" help:"One of: ${enum}."`
	State   string `arg:"" enum:"on,off" help:"One of: ${enum}."`
	Reason  string `help:"For mint-reason: the reason to switch, such as quest_reward."`
}

func (c *switchCommand) Run(ctx context.Context) error {
	feature := sunreachv1.Feature_value["FEATURE_"+strings.ToUpper(strings.ReplaceAll(c.Feature, "-", "_"))]
	return c.runControl(ctx, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_SetSwitch{
		SetSwitch: &sunreachv1.SetSwitch{Feature: sunreachv1.Feature(feature), Reason: c.Reason, Enabled: c.State == "on"},
	}})
}
