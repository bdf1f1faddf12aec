package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/sulvane/sunreach/internal/process/node"
	"github.com/sulvane/sunreach/internal/service/auth"
)

type tokenCommand struct {
	Issue  tokenIssueCommand  `cmd:"" help:"Print a new token."`
	Renew  tokenRenewCommand  `cmd:"" help:"Replace the operator token in client.toml."`
	Revoke tokenRevokeCommand `cmd:"" help:"Revoke one token, or all tokens of one subject, on the running world."`
	Rotate tokenRotateCommand `cmd:"" help:"Sign with a new key from now on. Earlier tokens stay valid."`
	Retire tokenRetireCommand `cmd:"" help:"Remove the earlier keys, which revokes their tokens, and renew client.toml."`
}

type tokenIssueCommand struct {
	directoryFlag
	Role       string        `arg:"" enum:"operator,game-server,read-only,player" help:"One of: ${enum}."`
	Subject    string        `arg:"" help:"Name of the service or person, which the ledger records. For a player token, the player ID."`
	Lifetime   time.Duration `default:"24h" help:"Time until the token expires."`
	Operations []string      `placeholder:"NAME" help:"Allow only reads and these operations, such as redeem_receipt,reverse_receipt or issue_player_token."`
	ReadOnly   bool          `help:"Allow only reads."`
}

func (c *tokenIssueCommand) Run(parsed *kong.Context) error {
	if len(c.Operations) == 0 && slices.ContainsFunc(parsed.Path, func(element *kong.Path) bool { return element.Flag != nil && element.Flag.Name == "operations" }) {
		return errors.New("--operations is empty, which would allow every operation; use --read-only to allow none")
	}
	role := auth.Role(strings.ReplaceAll(c.Role, "-", "_"))
	scope, err := auth.NewScope(role, c.Operations, c.ReadOnly)
	if err != nil {
		return err
	}
	token, err := c.Directory.IssueToken(auth.Claims{Role: role, Subject: c.Subject, Scope: scope}, c.Lifetime)
	if err == nil {
		fmt.Fprintln(standardOutput, token)
	}
	return err
}

type tokenRenewCommand struct{ directoryFlag }

func (c *tokenRenewCommand) Run() error { return c.Directory.RenewProfile() }

type tokenRotateCommand struct {
	directoryFlag
	Asymmetric bool `help:"Fail instead of adding a key with which a node can issue a service's token. A world needs such a key until it has finalized cluster version 4."`
}

func (c *tokenRotateCommand) Run(ctx context.Context) error {
	isAsymmetric, err := c.Directory.IsAsymmetricKeyReadable()
	if err != nil {
		return err
	}
	if !isAsymmetric {
		reason := c.checkFinalized(ctx)
		if isAsymmetric = reason == nil; !isAsymmetric && c.Asymmetric {
			return fmt.Errorf("--asymmetric needs every node to read such a key: %w", reason)
		} else if !isAsymmetric {
			fmt.Fprintf(standardOutput, "Every node can issue any token with the new key, because %v. Rotate again once the running world is finalized.\n", reason)
		}
	}
	return c.reportKeyChange(c.Directory.RotateTokenKey(isAsymmetric))
}

// checkFinalized asks the directory's own world, because finalizing does not change the directory.
func (c *tokenRotateCommand) checkFinalized(ctx context.Context) error {
	adminClient, world, err := (&connectionFlags{directoryFlag: c.directoryFlag}).connectAdmin(ctx)
	if err != nil {
		return fmt.Errorf("no node has told its cluster version: %w", err)
	}
	defer adminClient.Close()
	if version := world.GetClusterVersion(); !auth.IsAsymmetricKeySupported(version) {
		return fmt.Errorf("the world has cluster version %d until `sunreach upgrade finalize`", version)
	}
	return nil
}

type tokenRetireCommand struct{ directoryFlag }

func (c *tokenRetireCommand) Run() error {
	err := c.reportKeyChange(c.Directory.RetireTokenKeys())
	if err == nil {
		fmt.Fprintln(standardOutput, "Then run `sunreach status`, which names each node that still accepts the retired keys.")
	}
	return err
}

func (f *directoryFlag) reportKeyChange(err error) error {
	return f.reportFileChange(node.TokenKeysFileName, err)
}
