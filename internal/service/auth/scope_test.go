package auth

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/sulvane/sunreach/internal/economy/command"
)

func verifyScopedToken(t *testing.T, role Role, names []string, isReadOnly bool) (string, *Principal) {
	t.Helper()
	ring, path := NewKeyRing(), filepath.Join(t.TempDir(), "keys.toml")
	scope, scopeErr := NewScope(role, names, isReadOnly)
	token, issueErr := ring.Issue(Claims{Role: role, Subject: "store", Scope: scope}, time.Hour)
	if err := errors.Join(scopeErr, issueErr, ring.Save(path)); err != nil {
		t.Fatal(err)
	}
	verifier, err := NewVerifier(path)
	if err != nil {
		t.Fatal(err)
	}
	principal, err := verifier.Verify(token)
	if err != nil {
		t.Fatal(err)
	}
	return token, principal
}

func TestScopeAllowsOnlyItsOperationsAndEveryRead(t *testing.T) {
	t.Parallel()
	for _, names := range [][]string{nil, {"redeem_receipt", "claw_back"}, {"issue_player_token"}} {
		_, principal := verifyScopedToken(t, RoleOperator, names, names == nil)
		for _, operation := range command.ListOperations() {
			if expected := slices.Contains(names, operation.String()); principal.CanWrite(operation) != expected {
				t.Errorf("scope=%q: CanWrite(%s) is not %t", principal.Scope, operation, expected)
			}
		}
		for method, roles := range methodRoles {
			expected := slices.Contains(roles, RoleReadOnly) || method == "EconomyService/Write" ||
				method == "EconomyService/IssuePlayerToken" && slices.Contains(names, "issue_player_token")
			if principal.CanCall("/sunreach.v1."+method) != expected {
				t.Errorf("scope=%q: CanCall(%s) is not %t", principal.Scope, method, expected)
			}
		}
	}
}

func TestBinaryWithoutScopesRejectsAScopedToken(t *testing.T) {
	t.Parallel()
	token, _ := verifyScopedToken(t, RoleGameServer, []string{"mint"}, false)
	var claims jwt.RegisteredClaims
	if _, _, err := jwt.NewParser().ParseUnverified(token, &claims); err != nil {
		t.Fatal(err)
	}
	if err := jwt.NewValidator(jwt.WithAudience("sunreach.v1")).Validate(claims); !errors.Is(err, jwt.ErrTokenInvalidAudience) {
		t.Errorf("the released audience gives the error %v, expected %v", err, jwt.ErrTokenInvalidAudience)
	}
}

func TestScopeCannotExceedItsRole(t *testing.T) {
	t.Parallel()
	for _, names := range [][]string{{"mint"}, {"buy", "issue_player_token"}, {""}, {"none"}, {"buy bid"}} {
		if scope, err := NewScope(RolePlayer, names, false); err == nil {
			t.Errorf("operations=%q give a player the scope %q, expected an error", names, scope)
		}
	}
	if scope, err := NewScope(RolePlayer, []string{"buy"}, true); err == nil {
		t.Errorf("operations with read_only give the scope %q, expected an error", scope)
	}
}
