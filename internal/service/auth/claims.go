// Package auth issues and verifies the bearer tokens of the client API, and
// says what each role may do.
//
// A token is a JWT signed by a key of the world's key ring: a service's with Ed25519, and a player's
// with HMAC-SHA256. Nodes sign player tokens, so they have the ring without its private keys.
package auth

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/sulvane/sunreach/internal/economy/command"
)

const (
	// audience names the product and the version of the token format.
	audience = "sunreach.v1"
	// MaxServiceTokenLifetime bounds the lifetime of every role's token but a player's.
	MaxServiceTokenLifetime = 366 * 24 * time.Hour
	// MaxPlayerTokenLifetime bounds the lifetime of a player's token.
	MaxPlayerTokenLifetime = 24 * time.Hour
)

// Role is the most that a token may do.
type Role string

// The roles.
const (
	// RoleOperator may do everything.
	RoleOperator Role = "operator"
	// RoleGameServer reads and writes for any player.
	RoleGameServer Role = "game_server"
	// RoleReadOnly reads everything and changes nothing.
	RoleReadOnly Role = "read_only"
	// RolePlayer trades as one player, and never mints or sinks.
	RolePlayer Role = "player"
)

// ListRoles returns every role.
func ListRoles() []Role { return []Role{RoleOperator, RoleGameServer, RoleReadOnly, RolePlayer} }

var (
	serviceNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$`)
	// playerPattern admits only the canonical form, so that one player has one rate limit.
	playerPattern = regexp.MustCompile(`^[^:\s]{1,100}:(0|[1-9][0-9]{0,19})$`)
)

// Claims is what a token asserts.
type Claims struct {
	Role Role
	// Subject is the player ID for RolePlayer. For the other roles it is the name
	// of a service or person, which the ledger records.
	Subject string
	Scope   Scope
}

func (c Claims) validate() error {
	switch {
	case !slices.Contains(ListRoles(), c.Role):
		return fmt.Errorf("role=%q must be one of %v", c.Role, ListRoles())
	case c.Role == RolePlayer && !playerPattern.MatchString(c.Subject):
		return fmt.Errorf("subject=%q must be a player ID such as \"europe:42\"", c.Subject)
	case c.Role != RolePlayer && !serviceNamePattern.MatchString(c.Subject):
		return fmt.Errorf("subject=%q must be 1 to 64 letters, digits and the characters ._@-", c.Subject)
	case strings.EqualFold(c.Subject, command.PlayerCaller):
		return fmt.Errorf("subject=%q is reserved for writes made with player tokens", c.Subject)
	}
	return nil
}

// checkLifetime returns an error unless a token with these claims may live for lifetime.
func (c Claims) checkLifetime(lifetime time.Duration) error {
	limit := MaxServiceTokenLifetime
	if c.Role == RolePlayer {
		limit = MaxPlayerTokenLifetime
	}
	if lifetime < time.Second || lifetime > limit {
		return fmt.Errorf("lifetime=%v must be from 1s to %v for role %s", lifetime, limit, c.Role)
	}
	return nil
}

// payload is the JSON form of Claims.
type payload struct {
	jwt.RegisteredClaims
	Role  Role  `json:"role"`
	Scope Scope `json:"scope,omitempty"`
	// OldestKeyID is the first key of the issuer's ring. Any earlier one has been retired.
	OldestKeyID string `json:"oldest_kid,omitempty"`
	// IssuedAt is in microseconds, so that a token that is issued just after a revocation works.
	IssuedAt int64 `json:"iat_us,omitempty"`
	// Parent is the token for which a node has issued this one.
	Parent *tokenIdentity `json:"parent,omitempty"`
}

func (p *payload) getClaims() Claims { return Claims{Role: p.Role, Subject: p.Subject, Scope: p.Scope} }

func newPayload(claims Claims, issuedAt, expiresAt time.Time) payload {
	tokenAudience := audience
	if claims.Scope != "" {
		tokenAudience = scopedAudience
	}
	return payload{Role: claims.Role, Scope: claims.Scope, IssuedAt: issuedAt.UnixMicro(), RegisteredClaims: jwt.RegisteredClaims{
		Subject: claims.Subject, Audience: jwt.ClaimStrings{tokenAudience}, ExpiresAt: jwt.NewNumericDate(expiresAt),
	}}
}

func signToken(key Key, content payload) (string, error) {
	if err := content.getClaims().validate(); err != nil {
		return "", err
	}
	token := jwt.NewWithClaims(key.getMethod(content.Role), content)
	if token.Header["kid"] = key.ID; token.Method == jwt.SigningMethodHS256 {
		return token.SignedString([]byte(key.Secret))
	}
	seed, _ := hex.DecodeString(key.PrivateKey) // The ring is valid.
	if len(seed) == 0 {
		return "", fmt.Errorf("key id=%q has no private_key; only the authority's file can issue role=%s", key.ID, content.Role)
	}
	return token.SignedString(ed25519.NewKeyFromSeed(seed))
}
