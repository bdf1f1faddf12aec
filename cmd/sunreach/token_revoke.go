package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/service/auth"
)

type tokenRevokeCommand struct {
	connectionFlags
	Subject string `xor:"target" required:"" placeholder:"NAME" help:"Revoke every token that this service, person or player has got so far. Later ones work."`
	File    string `xor:"target" required:"" placeholder:"FILE" help:"Revoke the one token in this file, or with - in the standard input."`
}

func (c *tokenRevokeCommand) Help() string {
	return "The player tokens that a revoked token has issued are revoked with it."
}

func (c *tokenRevokeCommand) Run(ctx context.Context) error {
	adminClient, world, err := c.connectAdmin(ctx)
	if err != nil {
		return err
	}
	defer adminClient.Close()
	revocation, description, err := c.buildRevocation(world, func() time.Time { return adminClient.DateRevocation(ctx, world) })
	if err != nil {
		return err
	}
	confirmedCount, failures := adminClient.RevokeTokens(ctx, world, &sunreachv1.RevokeTokensRequest{
		TokenId: revocation.TokenID, Subject: revocation.Subject, RevokedAt: revocation.RevokedAt.UnixMicro(), ExpiresAt: revocation.ExpiresAt.UnixMicro(),
	})
	if confirmedCount == 0 {
		return errors.Join(failures...)
	}
	// This machine dates the tokens that it issues, so its next one must be later than the revocation.
	time.Sleep(time.Until(revocation.RevokedAt))
	fmt.Fprintf(standardOutput, "Revoked %s on %d of %d nodes.\n", description, confirmedCount, confirmedCount+len(failures))
	printReasons("The others follow once they reach one of those:", errors.Join(failures...))
	printReasons("The world directory has no copy for new nodes until the next `sunreach topology` change:", c.Directory.RecordRevocation(ctx, world, revocation))
	return nil
}

func (c *tokenRevokeCommand) buildRevocation(world *topology.World, getSubjectTime func() time.Time) (revocation auth.Revocation, description string, err error) {
	if c.Subject != "" {
		revocation = auth.NewSubjectRevocation(c.Subject, getSubjectTime())
		if err = revocation.Validate(); err == nil && strings.Contains(c.Subject, ":") {
			_, err = world.Regions.ParsePlayer(c.Subject)
		}
		return revocation, fmt.Sprintf("the tokens of %s", c.Subject), err
	}
	var text []byte
	if c.File == "-" {
		text, err = io.ReadAll(os.Stdin)
	} else {
		text, err = os.ReadFile(c.File)
	}
	if err == nil {
		text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), text)
	}
	if err != nil {
		return revocation, "", err
	}
	// A token has no white space, but a mail program or a terminal may have wrapped it.
	revocation, claims, err := auth.NewTokenRevocation(strings.Join(strings.Fields(string(text)), ""), time.Now())
	if err != nil {
		return revocation, "", fmt.Errorf("--file=%q: %w", c.File, err)
	}
	return revocation, fmt.Sprintf("one %s token of %q", claims.Role, claims.Subject), nil
}
