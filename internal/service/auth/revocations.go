package auth

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/golang-jwt/jwt/v5"
	"github.com/pelletier/go-toml/v2"

	"github.com/sulvane/sunreach/internal/base/durable"
	"github.com/sulvane/sunreach/internal/base/tomlfile"
)

const (
	// MaxRevocationCount bounds what an operator can add to a node's list.
	MaxRevocationCount = 10_000
	// revocationMargin keeps a revocation after its tokens' expiry, for nodes whose clocks are behind.
	revocationMargin         = 24 * time.Hour
	revocationsFormatVersion = 1
	tokenIDSizeBytes         = 16
)

// Revocation invalidates one token, or those of one subject, and the player tokens that they have issued.
type Revocation struct {
	// Exactly one of TokenID and Subject is set.
	TokenID string `toml:"token_id,omitempty"`
	Subject string `toml:"subject,omitempty"`
	// RevokedAt is also the latest issue time of the subject's revoked tokens.
	RevokedAt time.Time `toml:"revoked_at"`
	// ExpiresAt is when all revoked tokens have expired.
	ExpiresAt time.Time `toml:"expires_at"`
}

// getTokenID hashes the signed part of a token, because several texts decode to one signature.
func getTokenID(token string) string {
	digest := sha256.Sum256([]byte(token[:max(strings.LastIndexByte(token, '.'), 0)]))
	return hex.EncodeToString(digest[:tokenIDSizeBytes])
}

// NewTokenRevocation returns the revocation of token, and its claims. It does not check the signature.
func NewTokenRevocation(token string, now time.Time) (Revocation, Claims, error) {
	var claims payload
	if _, _, err := jwt.NewParser().ParseUnverified(token, &claims); err != nil || claims.ExpiresAt == nil {
		return Revocation{}, Claims{}, errors.New("the text is not a token")
	}
	return Revocation{TokenID: getTokenID(token), RevokedAt: now, ExpiresAt: claims.ExpiresAt.Time}, claims.getClaims(), nil
}

// NewSubjectRevocation returns the revocation of the tokens that subject has got by now, in any role.
func NewSubjectRevocation(subject string, now time.Time) Revocation {
	lifetime := MaxServiceTokenLifetime
	if playerPattern.MatchString(subject) {
		lifetime = MaxPlayerTokenLifetime
	}
	return Revocation{Subject: subject, RevokedAt: now, ExpiresAt: now.Add(lifetime)}
}

// Validate checks the form of the fields.
func (r Revocation) Validate() error {
	id, err := hex.DecodeString(r.TokenID)
	switch {
	case (r.TokenID == "") == (r.Subject == ""):
		return errors.New("exactly one of token_id and subject must be set")
	case r.TokenID != "" && (err != nil || len(id) != tokenIDSizeBytes || r.TokenID != strings.ToLower(r.TokenID)):
		return fmt.Errorf("token_id=%.64q must be %d lowercase hexadecimal digits", r.TokenID, 2*tokenIDSizeBytes)
	case r.Subject != "" && !serviceNamePattern.MatchString(r.Subject) && !playerPattern.MatchString(r.Subject):
		return fmt.Errorf("subject=%.128q is neither a service's name nor a player ID", r.Subject)
	case r.RevokedAt.UnixMicro() <= 0 || r.ExpiresAt.UnixMicro() <= 0 || r.ExpiresAt.Sub(r.RevokedAt) > MaxServiceTokenLifetime+revocationMargin:
		return fmt.Errorf("revoked_at=%s and expires_at=%s must be set, and at most 367 days apart", r.RevokedAt.UTC().Format(time.RFC3339), r.ExpiresAt.UTC().Format(time.RFC3339))
	}
	return nil
}

type revocationKey struct{ tokenID, subject string }

// Revocations is an immutable set. Merging is commutative and reads no clock, so nodes that exchange their sets converge.
type Revocations struct {
	byKey map[revocationKey]Revocation
	// encoded is the content of the file, which is equal for equal sets.
	encoded []byte
	digest  uint64
}

type revocationsFile struct {
	FormatVersion int          `toml:"format_version"`
	Revocations   []Revocation `toml:"revocations"`
}

// DecodeRevocations returns the elements of the set that Encode has returned.
func DecodeRevocations(encoded []byte) ([]Revocation, error) {
	var file revocationsFile
	if len(encoded) == 0 {
		return nil, nil
	} else if err := tomlfile.DecodeVersioned(encoded, revocationsFormatVersion, &file); err != nil {
		return nil, err
	}
	for index, revocation := range file.Revocations {
		if err := revocation.Validate(); err != nil {
			return nil, fmt.Errorf("revocations[%d]: %w", index, err)
		}
	}
	return file.Revocations, nil
}

// LoadRevocations reads the file at path, which may be absent.
func LoadRevocations(path string) (*Revocations, error) {
	encoded, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	loaded, err := DecodeRevocations(encoded)
	if err != nil {
		return nil, fmt.Errorf("%s: %w; delete the file, and the node gets it from its peers", path, err)
	}
	return new(Revocations).Merge(loaded), nil
}

// Save replaces the file at path.
func (r *Revocations) Save(path string) error { return durable.WriteFile(path, r.encoded, 0o600) }

// Encode returns nothing for an empty set.
func (r *Revocations) Encode() []byte { return r.encoded }

// GetDigest returns a hash of Encode, or zero for an empty set.
func (r *Revocations) GetDigest() uint64 { return r.digest }

// List returns the elements in no order.
func (r *Revocations) List() []Revocation { return slices.Collect(maps.Values(r.byKey)) }

// Len returns the number of revocations.
func (r *Revocations) Len() int { return len(r.byKey) }

// Merge returns the union with added, or r if that is equal. It leaves out the revocations that had expired long before the latest.
func (r *Revocations) Merge(added []Revocation) *Revocations {
	merged := &Revocations{byKey: map[revocationKey]Revocation{}}
	getLater := func(first, second time.Time) time.Time {
		return time.UnixMicro(max(first.UnixMicro(), second.UnixMicro())).UTC()
	}
	var latest time.Time
	for _, next := range slices.AppendSeq(slices.Clone(added), maps.Values(r.byKey)) {
		key := revocationKey{next.TokenID, next.Subject}
		// The latest revocation is never left out, so every node has the same horizon.
		next.RevokedAt = getLater(next.RevokedAt, merged.byKey[key].RevokedAt)
		next.ExpiresAt = getLater(getLater(next.ExpiresAt, next.RevokedAt), merged.byKey[key].ExpiresAt)
		merged.byKey[key], latest = next, getLater(latest, next.RevokedAt)
	}
	maps.DeleteFunc(merged.byKey, func(_ revocationKey, value Revocation) bool { return latest.Sub(value.ExpiresAt) > revocationMargin })
	if len(merged.byKey) > 0 {
		sorted := slices.SortedFunc(maps.Values(merged.byKey), func(left, right Revocation) int {
			return cmp.Or(strings.Compare(left.TokenID, right.TokenID), strings.Compare(left.Subject, right.Subject))
		})
		merged.encoded, _ = toml.Marshal(revocationsFile{revocationsFormatVersion, sorted}) // Strings and times always have an encoding.
		merged.digest = xxhash.Sum64(merged.encoded)
	}
	if bytes.Equal(merged.encoded, r.encoded) {
		return r
	}
	return merged
}

// tokenIdentity is what a Revocation can name.
type tokenIdentity struct {
	ID      string `json:"id"`
	Subject string `json:"sub"`
	// IssuedAt is in microseconds since the Unix epoch, or zero for a token of an earlier release.
	IssuedAt int64 `json:"iat_us,omitempty"`
}

func (r *Revocations) includes(token tokenIdentity) bool {
	if _, isRevoked := r.byKey[revocationKey{tokenID: token.ID}]; isRevoked {
		return true
	}
	revocation, exists := r.byKey[revocationKey{subject: token.Subject}]
	return exists && token.IssuedAt <= revocation.RevokedAt.UnixMicro()
}
