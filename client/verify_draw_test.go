package client_test

import (
	"crypto/sha256"
	"slices"
	"strings"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
)

func TestVerifyDrawChecksBothKindsOfSeed(t *testing.T) {
	t.Parallel()
	computeHash := func(parts ...[]byte) []byte {
		hash := sha256.Sum256(slices.Concat(parts...))
		return hash[:]
	}
	secret, entropy, other := computeHash([]byte("secret")), computeHash([]byte("entropy")), computeHash([]byte("other"))
	seed := computeHash(secret, entropy)
	for name, test := range map[string]struct {
		draw          *sunreachv1.Draw
		expectedError string
	}{
		"with entropy":       {&sunreachv1.Draw{SeedHash: computeHash(secret), Seed: seed, Secret: secret, Entropy: entropy}, ""},
		"without entropy":    {&sunreachv1.Draw{SeedHash: computeHash(seed), Seed: seed}, ""},
		"other seed":         {&sunreachv1.Draw{SeedHash: computeHash(secret), Seed: other, Secret: secret, Entropy: entropy}, "is not the SHA-256"},
		"other secret":       {&sunreachv1.Draw{SeedHash: computeHash(other), Seed: seed, Secret: secret, Entropy: entropy}, "does not have seed_hash"},
		"secret is omitted":  {&sunreachv1.Draw{SeedHash: computeHash(secret), Seed: seed}, "does not have seed_hash"},
		"entropy is omitted": {&sunreachv1.Draw{SeedHash: computeHash(secret), Seed: seed, Secret: secret}, "is not the SHA-256"},
	} {
		err := client.VerifyDraw(&sunreachv1.Drop{Draw: test.draw}, nil)
		if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%s: error=%v, expected %q", name, err, test.expectedError)
		}
	}
}
