package auth

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

var gameServer = Claims{Role: RoleGameServer, Subject: "zone-7"}

func checkNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newVerifier(t testing.TB) (*KeyRing, *Verifier) {
	ring, path := NewKeyRing(), filepath.Join(t.TempDir(), "keys.toml")
	checkNoError(t, ring.Save(path))
	verifier, err := NewVerifier(path)
	checkNoError(t, err)
	return ring, verifier
}

func issueToken(t testing.TB, ring *KeyRing) string {
	token, err := ring.Issue(gameServer, time.Hour)
	checkNoError(t, err)
	return token
}

func TestTokensExpireByTheGivenClock(t *testing.T) {
	ring, verifier := newVerifier(t)
	token, offset := issueToken(t, ring), 2*time.Hour
	verifier.GetTime = func() time.Time { return time.Now().Add(offset) }
	for _, step := range []time.Duration{2 * time.Hour, 0, 2 * time.Hour} {
		offset = step
		if _, err := verifier.Verify(token); (err == nil) != (offset == 0) {
			t.Errorf("Verify with offset=%v = %v", offset, err)
		}
	}
}

func TestTokenThatMayHaveExpiredIsRefused(t *testing.T) {
	ring, verifier := newVerifier(t)
	token := issueToken(t, ring)
	principal, err := verifier.Verify(token)
	checkNoError(t, err)
	verifier.GetTime = func() time.Time { return principal.ExpiresAt.Add(-time.Second) }
	for maxLag, expected := range map[time.Duration]error{0: nil, time.Second - 1: nil, time.Second: ErrTimeUnconfirmed} {
		verifier.GetLatestTime = func() time.Time { return verifier.GetTime().Add(maxLag) }
		if err := principal.CheckValidityFor("/sunreach.v1.EconomyService/Write"); !errors.Is(err, expected) {
			t.Errorf("CheckValidityFor with max_lag=%v = %v; expected %v", maxLag, err, expected)
		}
	}
}

func TestTokenThatExpiresDuringItsCheckDoesNotBlameTheClock(t *testing.T) {
	ring, verifier := newVerifier(t)
	principal, err := verifier.Verify(issueToken(t, ring))
	checkNoError(t, err)
	// The clock is exact, and reaches the expiry after its first reading.
	now := principal.ExpiresAt.Add(-2)
	verifier.GetTime = func() time.Time {
		now = now.Add(1)
		return now
	}
	if err := principal.CheckValidity(); errors.Is(err, ErrTimeUnconfirmed) {
		t.Errorf("CheckValidity = %v; expected a valid or an expired token", err)
	}
}

// The node's own clock is a day slow, so each token seems valid.
func TestNodeWithoutUpperBoundAcceptsOnlyOperatorsRepairs(t *testing.T) {
	t.Parallel()
	ring, verifier := newVerifier(t)
	verifier.IsTimeConfirmed = func() bool { return false }
	verifier.GetTime = func() time.Time { return time.Now().Add(-24 * time.Hour) }
	for _, role := range []Role{RoleOperator, RoleGameServer, RoleReadOnly} {
		token, err := ring.Issue(Claims{Role: role, Subject: "caller"}, time.Hour)
		checkNoError(t, err)
		principal, err := verifier.Verify(token)
		checkNoError(t, err)
		for method, isRepair := range map[string]bool{
			"AdminService/GetNodeStatus": true, "AdminService/OverrideQuarantine": true, "AdminService/AcceptClock": true,
			"AdminService/ExportShard": false, "EconomyService/Write": false, "MarketService/SearchListings": false, "EconomyService/GetRoutes": false,
		} {
			expected := ErrTimeUnconfirmed
			if isRepair && role == RoleOperator || method == "EconomyService/GetRoutes" {
				expected = nil
			}
			if err := principal.CheckValidityFor("/sunreach.v1." + method); !errors.Is(err, expected) {
				t.Errorf("role=%s and method=%s: error = %v; expected %v", role, method, err, expected)
			}
		}
	}
}

func TestCachedTokenAndItsPlayerTokensExpire(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		ring, verifier := newVerifier(t)
		token := issueToken(t, ring)
		principal, err := verifier.Verify(token)
		checkNoError(t, err)
		playerToken, expiresAt, err := principal.IssuePlayerToken("europe:1", "", 2*time.Hour)
		if err != nil || principal.Claims != gameServer || !expiresAt.Equal(principal.ExpiresAt) {
			t.Fatalf("principal = %+v, player token expires at %v (%v); expected the issuer's expiry", principal.Claims, expiresAt, err)
		}
		for _, step := range []struct {
			elapsed time.Duration
			isValid bool
		}{{time.Hour - time.Second, true}, {time.Second, false}} {
			time.Sleep(step.elapsed)
			for _, candidate := range []string{token, playerToken} {
				if _, err := verifier.Verify(candidate); (err == nil) != step.isValid {
					t.Errorf("Verify at %v = %v, expected valid=%v", time.Now(), err, step.isValid)
				}
			}
		}
	})
}

func TestKeyRotation(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		ring, verifier := newVerifier(t)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go verifier.WatchFile(ctx, slog.New(slog.DiscardHandler))
		oldKeyID, oldToken := ring.ActiveKeyID, issueToken(t, ring)
		if ring.Remove(oldKeyID) == nil {
			t.Error("Remove accepted the active key")
		}
		checkNoError(t, ring.Activate(ring.Add()))
		checkNoError(t, ring.Save(verifier.path))
		newToken := issueToken(t, ring)
		checkValidity := func(stage string, isOldTokenValid bool) {
			_, oldError := verifier.Verify(oldToken)
			if _, newError := verifier.Verify(newToken); newError != nil || (oldError == nil) != isOldTokenValid {
				t.Errorf("%s: old token: %v, new token: %v; expected old token valid=%v", stage, oldError, newError, isOldTokenValid)
			}
		}
		checkValidity("at once after adding a key", true)

		checkNoError(t, os.WriteFile(verifier.path, []byte("damaged"), 0o600))
		time.Sleep(2 * reloadInterval)
		checkValidity("with a damaged file", true)

		checkNoError(t, ring.Remove(oldKeyID))
		checkNoError(t, ring.Save(verifier.path))
		time.Sleep(2 * reloadInterval)
		checkValidity("after removing the old key", false)
	})
}

func TestNewKeyIsAcceptedByConcurrentCallsAfterUnknownKey(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		ring, verifier := newVerifier(t)
		initialRing := verifier.ring.Load()
		if _, err := verifier.Verify(issueToken(t, NewKeyRing())); err == nil || verifier.ring.Load() != initialRing {
			t.Errorf("Verify with an unknown key = %v; expected an error and no reload of the unchanged file", err)
		}
		checkNoError(t, ring.Activate(ring.Add()))
		checkNoError(t, ring.Save(verifier.path))
		token := issueToken(t, ring)
		var calls sync.WaitGroup
		for range 8 {
			calls.Go(func() {
				if _, err := verifier.Verify(token); err != nil {
					t.Errorf("Verify with the new key = %v", err)
				}
			})
		}
		calls.Wait()
	})
}

func TestVerifyRejectsInvalidTokens(t *testing.T) {
	ring, verifier := newVerifier(t)
	secret := []byte(ring.Keys[0].Secret)
	sign := func(method jwt.SigningMethod, key any, claim string, value any) string {
		claims := jwt.MapClaims{"aud": audience, "sub": "zone-7", "role": "operator", "exp": time.Now().Add(time.Hour).Unix()}
		if claims[claim] = value; value == nil {
			delete(claims, claim)
		}
		token := jwt.NewWithClaims(method, claims)
		token.Header["kid"] = ring.ActiveKeyID
		text, err := token.SignedString(key)
		checkNoError(t, err)
		return text
	}
	seed, err := hex.DecodeString(ring.Keys[0].PrivateKey)
	checkNoError(t, err)
	private := ed25519.NewKeyFromSeed(seed)
	_, err = verifier.Verify(sign(jwt.SigningMethodEdDSA, private, "", nil))
	checkNoError(t, err)
	for name, token := range map[string]string{
		"empty":                      "",
		"another world":              issueToken(t, NewKeyRing()),
		"another key":                sign(jwt.SigningMethodEdDSA, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), "", nil),
		"another secret":             sign(jwt.SigningMethodHS256, []byte("another"), "", nil),
		"the nodes' secret":          sign(jwt.SigningMethodHS256, secret, "", nil),
		"the public key as a secret": sign(jwt.SigningMethodHS256, []byte(private.Public().(ed25519.PublicKey)), "", nil),
		"unsigned":                   sign(jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, "", nil),
		"no expiry":                  sign(jwt.SigningMethodEdDSA, private, "exp", nil),
		"other audience":             sign(jwt.SigningMethodEdDSA, private, "aud", "other"),
		"unknown role":               sign(jwt.SigningMethodEdDSA, private, "role", "root"),
		"missing subject":            sign(jwt.SigningMethodEdDSA, private, "sub", nil),
	} {
		if principal, err := verifier.Verify(token); err == nil {
			t.Errorf("%s: accepted as %+v", name, principal.Claims)
		}
	}
}

func TestLoadKeyRingDoesNotRepeatSecrets(t *testing.T) {
	ring, verifier := newVerifier(t)
	data, err := os.ReadFile(verifier.path)
	checkNoError(t, err)
	checkNoError(t, os.WriteFile(verifier.path, append(data, "= syntax error"...), 0o600))
	if _, err := LoadKeyRing(verifier.path); err == nil || strings.Contains(err.Error(), ring.Keys[0].Secret) {
		t.Fatalf("error = %v, expected one without the secret", err)
	}
}

func FuzzVerify(f *testing.F) {
	ring, verifier := newVerifier(f)
	f.Add(issueToken(f, ring))
	f.Fuzz(func(t *testing.T, token string) {
		if principal, err := verifier.Verify(token); err == nil && principal.Claims != gameServer {
			t.Fatalf("accepted claims %+v, which were never issued", principal.Claims)
		}
	})
}
