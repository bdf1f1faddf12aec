package auth

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/sulvane/sunreach/internal/base/tomlfile"
)

const (
	keyRingFormatVersion = 1
	minSecretSizeBytes   = 32
)

// Key is one signing key.
type Key struct {
	// ID is the "kid" header of the tokens that the key signs.
	ID string `toml:"id"`
	// Secret is the HMAC key, as it stands in the file.
	Secret string `toml:"secret"`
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

// NewKeyRing returns a ring with one random, active key.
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
	}
	if r.findKey(r.ActiveKeyID) == nil {
		return fmt.Errorf("active_key_id=%q is not in keys", r.ActiveKeyID)
	}
	return nil
}

// Save replaces the file at path atomically, readable only by its owner.
func (r *KeyRing) Save(path string) error {
	return tomlfile.Save(path, keyRingFile{FormatVersion: keyRingFormatVersion, KeyRing: *r}, 0o600)
}

func (r *KeyRing) findKey(id string) *Key {
	if index := slices.IndexFunc(r.Keys, func(key Key) bool { return key.ID == id }); index >= 0 {
		return &r.Keys[index]
	}
	return nil
}

// Add generates a key, which is accepted but not yet active, and returns its ID.
func (r *KeyRing) Add() string {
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
	return signToken(*r.findKey(r.ActiveKeyID), r.Keys[0].ID, claims, time.Now().Add(lifetime))
}
