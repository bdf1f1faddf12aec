package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/sulvane/sunreach/internal/process/node"
	"github.com/sulvane/sunreach/internal/service/auth"
)

type tokenCommand struct {
	Issue  tokenIssueCommand  `cmd:"" help:"Print a new token."`
	Renew  tokenRenewCommand  `cmd:"" help:"Replace the operator token in client.toml."`
	Rotate tokenRotateCommand `cmd:"" help:"Sign with a new key from now on. Earlier tokens stay valid."`
	Retire tokenRetireCommand `cmd:"" help:"Remove the earlier keys, which revokes their tokens, and renew client.toml."`
}

type tokenIssueCommand struct {
	directoryFlag
	Role     string        `arg:"" enum:"operator,game-server,read-only,player" help:"One of: ${enum}."`
	Subject  string        `arg:"" help:"Name of the service or person, which the ledger records. For a player token, the player ID."`
	Lifetime time.Duration `default:"24h" help:"Time until the token expires."`
}

func (c *tokenIssueCommand) Run() error {
	token, err := c.Directory.IssueToken(auth.Claims{Role: auth.Role(strings.ReplaceAll(c.Role, "-", "_")), Subject: c.Subject}, c.Lifetime)
	if err == nil {
		fmt.Fprintln(standardOutput, token)
	}
	return err
}

type tokenRenewCommand struct{ directoryFlag }

func (c *tokenRenewCommand) Run() error { return c.Directory.RenewProfile() }

type tokenRotateCommand struct{ directoryFlag }

func (c *tokenRotateCommand) Run() error { return c.reportKeyChange(c.Directory.RotateTokenKey()) }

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
