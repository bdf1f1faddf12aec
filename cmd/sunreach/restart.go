package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
)

type restartCommand struct {
	connectionFlags
	SkipVersion string   `placeholder:"VERSION" help:"Skip nodes that run this version, to continue an interrupted upgrade."`
	Command     []string `arg:"" help:"Command that restarts one node. {host} and {node} become its host and name."`
}

func (c *restartCommand) Help() string {
	return "Example: sunreach restart -- ssh {host} sudo systemctl restart sunreach"
}

func (c *restartCommand) Run(ctx context.Context) error {
	if c.SkipVersion == "(devel)" {
		return fmt.Errorf("--skip-version=%s does not identify a binary: every build without a version has it; build with `make release VERSION=...`, or omit the flag", c.SkipVersion)
	}
	adminClient, world, err := c.connectAdmin(ctx)
	if err != nil {
		return err
	}
	defer adminClient.Close()
	restart := admin.RollingRestart{RestartNode: c.restartNode, SkipVersion: c.SkipVersion, ReportProgress: printProgress}
	if err := restart.Run(ctx, adminClient, world); err != nil {
		return err
	}
	fmt.Fprintln(standardOutput, "The rolling restart is complete.")
	return nil
}

// restartNode substitutes values that World.Validate limits to shell-safe characters.
func (c *restartCommand) restartNode(ctx context.Context, node topology.Node) error {
	var arguments []string
	for _, argument := range c.Command {
		arguments = append(arguments, strings.NewReplacer("{host}", node.GetHost(), "{node}", node.Name).Replace(argument))
	}
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	return command.Run()
}
