package auth

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestMergesConvergeInAnyOrder(t *testing.T) {
	random, start := rand.New(rand.NewPCG(1, 1)), time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	var all []Revocation
	for range 100 {
		all = append(all, NewSubjectRevocation(fmt.Sprintf("europe:%d", random.IntN(60)), start.Add(time.Duration(random.Int64N(int64(200*time.Hour))))))
	}
	expected := new(Revocations).Merge(all)
	if expected.Len() == 0 || expected.Len() > 40 {
		t.Fatalf("the set has %d of 60 subjects, expected those of the last 48 of 200 hours", expected.Len())
	}
	for range 10 {
		sets := [2]*Revocations{{}, {}}
		for _, index := range random.Perm(len(all)) {
			side := random.IntN(2)
			sets[side] = sets[side].Merge(all[index : index+1])
		}
		received, err := DecodeRevocations(sets[1].Encode())
		if merged := sets[0].Merge(received); err != nil || !bytes.Equal(merged.Encode(), expected.Encode()) {
			t.Fatalf("error = %v, and the merged set has %d revocations, expected %d", err, merged.Len(), expected.Len())
		}
	}
}

func TestLargestSetIsDecoded(t *testing.T) {
	var all []Revocation
	for number := range MaxRevocationCount {
		all = append(all, NewSubjectRevocation(fmt.Sprintf("zone-%d", number), time.Now()))
	}
	if decoded, err := DecodeRevocations(new(Revocations).Merge(all).Encode()); len(decoded) != len(all) {
		t.Errorf("decoded %d of %d revocations: %v", len(decoded), len(all), err)
	}
}

func TestRevocationCoversEverySpellingOfASignature(t *testing.T) {
	for _, addKey := range []func(*KeyRing) string{(*KeyRing).Add, (*KeyRing).AddSymmetric} {
		ring, path := &KeyRing{}, filepath.Join(t.TempDir(), "keys.toml")
		ring.ActiveKeyID = addKey(ring)
		if err := ring.OmitPrivateKeys().Save(path); err != nil {
			t.Fatal(err)
		}
		verifier, err := NewVerifier(path)
		if err != nil {
			t.Fatal(err)
		}
		token, _ := ring.Issue(Claims{Role: RoleOperator, Subject: "ana"}, time.Hour)
		principal, err := verifier.Verify(token)
		if err != nil {
			t.Fatal(err)
		}
		revocation, _, _ := NewTokenRevocation(token, time.Now())
		verifier.SetRevocations(new(Revocations).Merge([]Revocation{revocation}))
		// The last digit of a signature has unused bits.
		_, respelledErr := verifier.Verify(token[:len(token)-1] + string(token[len(token)-1]+1))
		for _, err := range []error{principal.CheckValidity(), respelledErr} {
			if !strings.Contains(fmt.Sprint(err), "revoked") {
				t.Errorf("error = %v, expected a revocation", err)
			}
		}
	}
}
