package command

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// MaxKeySizeBytes bounds an idempotency key.
const MaxKeySizeBytes = 128

const (
	opaqueKeyFlag = 1 << 63
	// keyTimeShift is the position in KeyID.High of a UUIDv7's 48-bit time.
	keyTimeShift = 15
)

// KeyID identifies a (player, idempotency key) pair. For a UUIDv7 it is a zero
// bit, the key's 48-bit Unix time in milliseconds and 79 bits of SHA-256, so
// such IDs sort by time. For any other key it is a one bit and 127 bits of SHA-256.
type KeyID struct{ High, Low uint64 }

// NewKeyID returns the ID of a player's key. The letter case of a UUIDv7 is ignored.
func NewKeyID(player topology.PlayerID, key string) KeyID {
	var buffer [10 + MaxKeySizeBytes]byte
	input := binary.LittleEndian.AppendUint64(append(buffer[:0], byte(player.Region)), player.Account)
	uuid, isTimed := parseUUIDv7(key)
	if isTimed {
		input = append(append(input, 0), uuid[:]...)
	} else {
		input = append(append(input, 1), key...)
	}
	digest := sha256.Sum256(input)
	id := KeyID{High: binary.BigEndian.Uint64(digest[:]), Low: binary.BigEndian.Uint64(digest[8:])}
	if isTimed {
		id.High = binary.BigEndian.Uint64(uuid[:])>>16<<keyTimeShift | id.High&(1<<keyTimeShift-1)
	} else {
		id.High |= opaqueKeyFlag
	}
	return id
}

// CanonicalizeKey returns the canonical spelling of key: lower case for a UUID,
// and Unicode's NFC for any other text.
func CanonicalizeKey(key string) string {
	if lower := strings.ToLower(key); lower != key {
		if _, isUUID := parseUUID(key); isUUID {
			return lower
		}
	}
	return norm.NFC.String(key)
}

// NewCanonicalKeyID returns the ID of the canonical spelling of a key that is no
// UUIDv7, or zero if key has that spelling.
func NewCanonicalKeyID(player topology.PlayerID, key string) KeyID {
	canonical := CanonicalizeKey(key)
	if canonical == key {
		return KeyID{}
	}
	if id := NewKeyID(player, canonical); !id.IsTimed() {
		return id
	}
	return KeyID{}
}

// keyEscaper gives the content of an RFC 8941 string.
var keyEscaper = strings.NewReplacer(`"`, `\"`, `\`, `\\`)

// NewVariantKeyID returns the ID under which format.Version1, which took each key
// as it was spelled, may have recorded a key that is no UUIDv7: upper case for a UUID,
// NFD for text with accents, and otherwise the escapes of an Idempotency-Key header.
// It returns zero if key has no such other spelling.
func NewVariantKeyID(player topology.PlayerID, key string) KeyID {
	variant := norm.NFD.String(key)
	if _, isUUID := parseUUID(key); isUUID {
		variant = strings.ToUpper(key)
	} else if norm.NFC.String(variant) == variant {
		variant = keyEscaper.Replace(key)
	}
	if variant == key {
		return KeyID{}
	}
	if id := NewKeyID(player, variant); !id.IsTimed() {
		return id
	}
	return KeyID{}
}

// GetAttemptID returns the ID whose record says that the trail has a failed attempt
// of the operator's action with fingerprint under k. It is neither k nor its service ID.
func (k KeyID) GetAttemptID(fingerprint uint64) KeyID {
	return KeyID{High: k.High, Low: k.Low ^ (fingerprint&^2 | 1)}
}

// GetServiceID returns the ID under which a service's write is recorded if a
// player token has used k for another write. It has the time of k.
func (k KeyID) GetServiceID() KeyID { return KeyID{High: k.High, Low: ^k.Low} }

// GetPermanentID returns the ID under which the result of a UUIDv7 key outlasts its expiry.
func (k KeyID) GetPermanentID() KeyID { return KeyID{High: k.High | opaqueKeyFlag, Low: k.Low} }

func parseUUIDv7(key string) (uuid [16]byte, isValid bool) {
	uuid, isValid = parseUUID(key)
	return uuid, isValid && uuid[6]>>4 == 7 && uuid[8]>>6 == 2
}

func parseUUID(key string) (uuid [16]byte, isValid bool) {
	if len(key) != 36 || key[8] != '-' || key[13] != '-' || key[18] != '-' || key[23] != '-' {
		return uuid, false
	}
	var digits [32]byte
	copy(digits[0:], key[:8])
	copy(digits[8:], key[9:13])
	copy(digits[12:], key[14:18])
	copy(digits[16:], key[19:23])
	copy(digits[20:], key[24:])
	_, err := hex.Decode(uuid[:], digits[:])
	return uuid, err == nil
}

// IsTimed reports whether the key is a UUIDv7.
func (k KeyID) IsTimed() bool { return k.High&opaqueKeyFlag == 0 }

// GetTimestamp returns the time of a UUIDv7 key.
func (k KeyID) GetTimestamp() hlc.Timestamp { return hlc.Timestamp(k.High>>keyTimeShift) * 1000 }

// Hash returns uniformly distributed bits.
func (k KeyID) Hash() uint64 { return k.Low }
