package auth

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/golang-jwt/jwt/v5"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/sulvane/sunreach/internal/economy/command"
)

const (
	maxTokenSizeBytes = 2048
	cachedTokenCount  = 1 << 16
	reloadInterval    = time.Second
	// maxLifetimeError bounds how much a token that a node issues expires early, because that is dated by the earliest possible time.
	maxLifetimeError = 5 * time.Second
)

// ErrTimeUnconfirmed marks a failure that depends on a time that may be wrong, so another node or a retry may succeed.
var ErrTimeUnconfirmed = errors.New("the node has not confirmed its time with its cell yet")

// Verifier checks tokens against a key ring file. It is safe for concurrent use.
type Verifier struct {
	// GetTime is the clock by which tokens expire. Replace it only before the first use.
	GetTime func() time.Time
	// IsTimeConfirmed reports whether a later GetTime is reliable. Replace it only before the first use.
	IsTimeConfirmed func() bool
	// GetLatestTime returns the upper bound of the true time, if IsTimeConfirmed. Replace it only before the first use.
	GetLatestTime func() time.Time

	parser      *jwt.Parser
	path        string
	ring        atomic.Pointer[KeyRing]
	revocations atomic.Pointer[Revocations]
	cache       *lru.Cache[string, *Principal]
	// reloadMutex keeps a slow reload from replacing a newer ring.
	reloadMutex sync.Mutex
	// loadedFile describes the file at path just before the last completed reload.
	loadedFile atomic.Pointer[os.FileInfo]
	// oldestKeyIDs has the keys of the ring that a valid token has named as its issuer's oldest.
	oldestKeyIDs sync.Map
}

// NewVerifier loads the key ring at path.
func NewVerifier(path string) (*Verifier, error) {
	cache, err := lru.New[string, *Principal](cachedTokenCount)
	if err != nil {
		return nil, err
	}
	verifier := &Verifier{
		GetTime: time.Now, IsTimeConfirmed: func() bool { return true }, path: path, cache: cache,
	}
	verifier.SetRevocations(&Revocations{})
	verifier.GetLatestTime = func() time.Time { return verifier.GetTime() }
	verifier.parser = jwt.NewParser(jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Alg(), jwt.SigningMethodEdDSA.Alg()}), jwt.WithAudience(audience, scopedAudience),
		jwt.WithExpirationRequired(), jwt.WithTimeFunc(func() time.Time { return verifier.GetTime() }))
	if err := verifier.reload(); err != nil {
		return nil, err
	}
	return verifier, nil
}

// GetTimeBounds returns the interval that has the true time, or GetTime twice unless IsTimeConfirmed.
func (v *Verifier) GetTimeBounds() (earliest, latest time.Time) {
	if earliest = v.GetTime(); !v.IsTimeConfirmed() {
		return earliest, earliest
	}
	return earliest, v.GetLatestTime()
}

// SetRevocations replaces the revoked tokens, also for open streams.
func (v *Verifier) SetRevocations(revocations *Revocations) { v.revocations.Store(revocations) }

// GetRevocations returns the revoked tokens.
func (v *Verifier) GetRevocations() *Revocations { return v.revocations.Load() }

func (v *Verifier) reload() error {
	v.reloadMutex.Lock()
	defer v.reloadMutex.Unlock()
	return v.loadFile()
}

// loadFile requires reloadMutex.
func (v *Verifier) loadFile() error {
	info, _ := os.Stat(v.path) // After an error, info is nil and equals no file.
	ring, err := LoadKeyRing(v.path)
	if err == nil {
		v.ring.Store(ring)
	}
	v.loadedFile.Store(&info)
	return err
}

func (v *Verifier) hasFileChanged() bool {
	loaded := *v.loadedFile.Load()
	info, err := os.Stat(v.path)
	return err == nil && (!os.SameFile(info, loaded) || info.Size() != loaded.Size() || !info.ModTime().Equal(loaded.ModTime()))
}

// reloadChangedFile returns once the current file has been read. Any number of calls read it once per change.
func (v *Verifier) reloadChangedFile() {
	if !v.hasFileChanged() {
		return
	}
	v.reloadMutex.Lock()
	defer v.reloadMutex.Unlock()
	if v.hasFileChanged() {
		_ = v.loadFile() // WatchFile reports a failure.
	}
}

// WatchFile rereads the key ring every second until ctx ends. While the file is
// unreadable or invalid, the previous keys stay in force.
func (v *Verifier) WatchFile(ctx context.Context, logger *slog.Logger) {
	ticker := time.NewTicker(reloadInterval)
	defer ticker.Stop()
	for hasFailed := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		err := v.reload()
		if err != nil && !hasFailed {
			logger.Error("cannot reload the token keys; the previous keys stay in force", "error", err)
		}
		hasFailed = err != nil
	}
}

// Verify returns the holder of a token, unless that is known to be invalid. Principal.CheckValidityFor decides whether it may be served.
func (v *Verifier) Verify(token string) (*Principal, error) {
	if len(token) > maxTokenSizeBytes {
		return nil, fmt.Errorf("the token has %d bytes; the limit is %d", len(token), maxTokenSizeBytes)
	}
	principal, isCached := v.cache.Get(token)
	if !isCached {
		var err error
		if principal, err = v.parseToken(token); err != nil {
			return nil, err
		}
		v.cache.Add(token, principal)
	}
	if err := principal.checkRevocationAndExpiry(); err != nil {
		return nil, err
	}
	return principal, nil
}

func (v *Verifier) parseToken(token string) (*Principal, error) {
	principal := &Principal{verifier: v}
	var claims payload
	isTimeConfirmed := v.IsTimeConfirmed()
	_, err := v.parser.ParseWithClaims(token, &claims, func(parsed *jwt.Token) (any, error) {
		id, _ := parsed.Header["kid"].(string)
		if v.ring.Load().findKey(id) == nil {
			v.reloadChangedFile() // The key may have been added just now.
		}
		key := v.ring.Load().findKey(id)
		if key == nil {
			return nil, fmt.Errorf("key id=%.32q is not in the node's key ring", id)
		}
		principal.key = *key
		return key.getVerificationKey(parsed.Method, claims.Role)
	})
	if !isTimeConfirmed && (errors.Is(err, jwt.ErrTokenExpired) || errors.Is(err, jwt.ErrTokenNotValidYet)) {
		return nil, fmt.Errorf("%w, but %w", err, ErrTimeUnconfirmed)
	}
	if err != nil {
		return nil, err
	}
	if v.ring.Load().findKey(claims.OldestKeyID) != nil {
		v.oldestKeyIDs.Store(claims.OldestKeyID, nil)
	}
	principal.Claims, principal.ExpiresAt = claims.getClaims(), claims.ExpiresAt.Time
	principal.excluded = claims.Scope.listExcluded()
	principal.identity, principal.parent = tokenIdentity{getTokenID(token), claims.Subject, claims.IssuedAt}, claims.Parent
	if principal.caller = []byte(claims.Subject); claims.Role == RolePlayer {
		principal.caller = []byte(command.PlayerCaller)
	}
	return principal, principal.validate()
}

// ListKeyIDs returns the keys of the file, oldest first, and those of them that a verified token has named as its issuer's oldest.
func (v *Verifier) ListKeyIDs() (accepted, issuerOldest []string) {
	for _, key := range v.ring.Load().Keys {
		if _, isOldest := v.oldestKeyIDs.Load(key.ID); isOldest {
			issuerOldest = append(issuerOldest, key.ID)
		}
		accepted = append(accepted, key.ID)
	}
	return accepted, issuerOldest
}

// HasSymmetricKey reports whether a key of the file lets any node sign a service's token.
func (v *Verifier) HasSymmetricKey() bool {
	return slices.ContainsFunc(v.ring.Load().Keys, func(key Key) bool { return !key.isAsymmetric() })
}

// Principal is the holder of a verified token. It is safe for concurrent use.
type Principal struct {
	Claims
	ExpiresAt time.Time

	verifier *Verifier
	key      Key
	caller   []byte
	excluded operationSet
	identity tokenIdentity
	parent   *tokenIdentity
	// passedRevocations is the last set that was found not to include the token.
	passedRevocations atomic.Pointer[Revocations]
}

// GetCaller returns the name that the ledger records for the principal's writes.
func (p *Principal) GetCaller() []byte { return p.caller }

// IsTimeConfirmed reports whether the time by which the token expires is reliable.
func (p *Principal) IsTimeConfirmed() bool { return p.verifier.IsTimeConfirmed() }

// CheckValidity returns an error unless the token has certainly not expired, and neither it nor its key has
// been revoked. It is cheap enough to call for each message of a stream.
func (p *Principal) CheckValidity() error {
	// The upper bound is read first, so that an expiry between the two readings is reported as one.
	mayHaveExpired := !p.verifier.IsTimeConfirmed() || !p.verifier.GetLatestTime().Before(p.ExpiresAt)
	if err := p.checkRevocationAndExpiry(); err != nil {
		return err
	}
	if mayHaveExpired {
		return fmt.Errorf("the token may have expired at %s, but %w", p.ExpiresAt.UTC().Format(time.RFC3339), ErrTimeUnconfirmed)
	}
	return nil
}

// CheckValidityFor is CheckValidity for a call of fullMethod. While the node is unsure of the time, an operator
// can inspect and repair it, and a service can get the addresses of the nodes to use instead.
func (p *Principal) CheckValidityFor(fullMethod string) error {
	if p.Role == RoleOperator && isRepairMethod(fullMethod) || fullMethod == routesMethod {
		return p.checkRevocationAndExpiry()
	}
	return p.CheckValidity()
}

// checkRevocationAndExpiry judges the expiry by GetTime alone.
func (p *Principal) checkRevocationAndExpiry() error {
	if isTimeConfirmed := p.verifier.IsTimeConfirmed(); !p.verifier.GetTime().Before(p.ExpiresAt) {
		err := fmt.Errorf("the token expired at %s", p.ExpiresAt.UTC().Format(time.RFC3339))
		if !isTimeConfirmed {
			return fmt.Errorf("%w, but %w", err, ErrTimeUnconfirmed)
		}
		return err
	}
	if !slices.Contains(p.verifier.ring.Load().Keys, p.key) {
		return errors.New("the token's key has been removed")
	}
	if revocations := p.verifier.revocations.Load(); revocations != p.passedRevocations.Load() {
		if revocations.includes(p.identity) || p.parent != nil && revocations.includes(*p.parent) {
			return errors.New("the token has been revoked")
		}
		p.passedRevocations.Store(revocations)
	}
	return nil
}

// IssuePlayerToken returns a token for player, and its expiry. It has the key of
// the principal's own token and expires no later, so revoking that revokes both.
func (p *Principal) IssuePlayerToken(player string, scope Scope, lifetime time.Duration) (string, time.Time, error) {
	claims := Claims{Role: RolePlayer, Subject: player, Scope: scope}
	if err := claims.checkLifetime(lifetime); err != nil {
		return "", time.Time{}, err
	}
	earliest, latest := p.verifier.GetTimeBounds()
	if !p.verifier.IsTimeConfirmed() || latest.Sub(earliest) > min(maxLifetimeError, lifetime/10) {
		return "", time.Time{}, ErrTimeUnconfirmed
	}
	expiresAt := earliest.Add(lifetime).Truncate(jwt.TimePrecision)
	if expiresAt.After(p.ExpiresAt) {
		expiresAt = p.ExpiresAt
	}
	content := newPayload(claims, earliest, expiresAt)
	content.Parent = &p.identity
	token, err := signToken(p.key, content)
	return token, expiresAt, err
}

type principalKey struct{}

// NewContext returns a context that carries principal.
func NewContext(parent context.Context, principal *Principal) context.Context {
	return context.WithValue(parent, principalKey{}, principal)
}

// FromContext returns the principal of ctx, or nil.
func FromContext(ctx context.Context) *Principal {
	principal, _ := ctx.Value(principalKey{}).(*Principal)
	return principal
}
