package auth

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/sulvane/sunreach/internal/base/tomlfile"
)

const (
	// A ring without an asymmetric key has the first format, which every release reads.
	symmetricFormatVersion = 1
	keyRingFormatVersion   = 2
	minSecretSizeBytes     = 32
)

// Key is one signing key.
type Key struct {
	// ID is the "kid" header of the tokens that the key signs.
	ID string `toml:"id"`
	// Secret is the HMAC key, as it stands in the file. With a PublicKey it signs only player tokens.
	Secret string `toml:"secret"`
	// PublicKey and PrivateKey are an Ed25519 key and its seed in hexadecimal. A node's file has no PrivateKey.
	PublicKey  string `toml:"public_key,omitempty"`
	PrivateKey string `toml:"private_key,omitempty"`
}

func (k Key) isAsymmetric() bool { return k.PublicKey != "" }

// getMethod returns the only algorithm with which the key signs a token of role.
func (k Key) getMethod(role Role) jwt.SigningMethod {
	if k.isAsymmetric() && role != RolePlayer {
		return jwt.SigningMethodEdDSA
	}
	return jwt.SigningMethodHS256
}

// getVerificationKey refuses any other method than getMethod.
func (k Key) getVerificationKey(method jwt.SigningMethod, role Role) (any, error) {
	if expected := k.getMethod(role); method != expected {
		return nil, fmt.Errorf("key id=%q signs role=%.32q with %s, not %s", k.ID, role, expected.Alg(), method.Alg())
	} else if method == jwt.SigningMethodHS256 {
		return []byte(k.Secret), nil
	}
	public, err := hex.DecodeString(k.PublicKey)
	return ed25519.PublicKey(public), err
}

func (k Key) hasValidPair() bool {
	public, publicErr := hex.DecodeString(k.PublicKey)
	seed, seedErr := hex.DecodeString(k.PrivateKey)
	if publicErr != nil || seedErr != nil {
		return false
	} else if len(seed) == 0 {
		return len(public) == 0 || len(public) == ed25519.PublicKeySize
	}
	return len(seed) == ed25519.SeedSize && ed25519.PublicKey(public).Equal(ed25519.NewKeyFromSeed(seed).Public())
}

// KeyRing is the set of keys whose tokens a world accepts. To rotate: Add a
// key, distribute the file, Activate the key, reissue tokens, and Remove the old key.
type KeyRing struct {
	// ActiveKeyID selects the key that Issue signs with.
	ActiveKeyID string `toml:"active_key_id"`
	// Keys is in the order of creation.
	Keys []Key `toml:"keys"`
}

type keyRingFile struct {
	FormatVersion int `toml:"format_version"`
	KeyRing
}

// NewKeyRing returns a ring with one random, active, asymmetric key.
func NewKeyRing() *KeyRing {
	ring := &KeyRing{}
	ring.ActiveKeyID = ring.Add()
	return ring
}

// LoadKeyRing reads and validates the file at path.
func LoadKeyRing(path string) (*KeyRing, error) {
	var file keyRingFile
	if err := tomlfile.LoadVersioned(path, keyRingFormatVersion, &file); err != nil {
		// The lines after the first quote the file, which holds secrets.
		summary, _, _ := strings.Cut(err.Error(), "\n")
		return nil, fmt.Errorf("load token keys: %s", summary)
	}
	if err := file.validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &file.KeyRing, nil
}

func (r *KeyRing) validate() error {
	for index, key := range r.Keys {
		if key.ID == "" || r.findKey(key.ID) != &r.Keys[index] {
			return fmt.Errorf("keys[%d].id=%q is empty or repeated", index, key.ID)
		}
		if len(key.Secret) < minSecretSizeBytes {
			return fmt.Errorf("keys[%d].secret has %d bytes; expected at least %d", index, len(key.Secret), minSecretSizeBytes)
		}
		if !key.hasValidPair() {
			return fmt.Errorf("keys[%d].public_key and private_key must be empty, or an Ed25519 key and its seed in hexadecimal", index)
		}
	}
	if r.findKey(r.ActiveKeyID) == nil {
		return fmt.Errorf("active_key_id=%q is not in keys", r.ActiveKeyID)
	}
	return nil
}

// Save replaces the file at path atomically, readable only by its owner.
func (r *KeyRing) Save(path string) error {
	file := keyRingFile{FormatVersion: symmetricFormatVersion, KeyRing: *r}
	if r.HasAsymmetricKey() {
		file.FormatVersion = keyRingFormatVersion
	}
	return tomlfile.Save(path, file, 0o600)
}

// HasAsymmetricKey reports whether only binaries of cluster version 4 or later can read the ring.
func (r *KeyRing) HasAsymmetricKey() bool { return slices.ContainsFunc(r.Keys, Key.isAsymmetric) }

// OmitPrivateKeys returns the ring that a node gets.
func (r *KeyRing) OmitPrivateKeys() *KeyRing {
	public := &KeyRing{ActiveKeyID: r.ActiveKeyID, Keys: slices.Clone(r.Keys)}
	for index := range public.Keys {
		public.Keys[index].PrivateKey = ""
	}
	return public
}

func (r *KeyRing) findKey(id string) *Key {
	if index := slices.IndexFunc(r.Keys, func(key Key) bool { return key.ID == id }); index >= 0 {
		return &r.Keys[index]
	}
	return nil
}

// Add generates an asymmetric key, which is accepted but not yet active, and returns its ID.
func (r *KeyRing) Add() string {
	public, private, _ := ed25519.GenerateKey(nil) // It never fails.
	key := r.findKey(r.AddSymmetric())
	key.PublicKey, key.PrivateKey = hex.EncodeToString(public), hex.EncodeToString(private.Seed())
	return key.ID
}

// AddSymmetric is Add for a world whose nodes may run a binary from before cluster version 4. Each of them can then issue any token.
func (r *KeyRing) AddSymmetric() string {
	key := Key{ID: strings.ToLower(rand.Text()[:10]), Secret: rand.Text() + rand.Text()}
	r.Keys = append(r.Keys, key)
	return key.ID
}

// Activate makes Issue sign with the key that has the given ID.
func (r *KeyRing) Activate(id string) error {
	if r.findKey(id) == nil {
		return fmt.Errorf("key id=%q is not in the ring", id)
	}
	r.ActiveKeyID = id
	return nil
}

// Remove deletes an inactive key, which revokes every token that it signed.
func (r *KeyRing) Remove(id string) error {
	if r.findKey(id) == nil || id == r.ActiveKeyID {
		return fmt.Errorf("key id=%q is the active key, or is not in the ring", id)
	}
	r.Keys = slices.DeleteFunc(r.Keys, func(key Key) bool { return key.ID == id })
	return nil
}

// Issue returns a token, signed with the active key, that expires after lifetime.
func (r *KeyRing) Issue(claims Claims, lifetime time.Duration) (string, error) {
	if err := claims.checkLifetime(lifetime); err != nil {
		return "", err
	}
	now := time.Now()
	content := newPayload(claims, now, now.Add(lifetime))
	content.OldestKeyID = r.Keys[0].ID
	return signToken(*r.findKey(r.ActiveKeyID), content)
}
