package outbox

import (
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// versionFlag is set in the first byte of a message that starts with its
// version. A message of format.Version1 starts with its kind instead.
const versionFlag = 0x80

// AppendMessageVersion starts a message that is created at version.
func AppendMessageVersion(buffer []byte, version format.Version) []byte {
	if version <= format.Version1 {
		return buffer
	}
	return append(buffer, versionFlag|byte(version))
}

// SplitMessageVersion returns the version at which message was created, and its remaining bytes.
func SplitMessageVersion(message []byte) (format.Version, []byte) {
	if len(message) == 0 || message[0]&versionFlag == 0 {
		return format.Version1, message
	}
	return format.Version(message[0] &^ versionFlag), message[1:]
}

// skipVersion1Messages returns data from its first message of a later version.
func skipVersion1Messages(data []byte) []byte {
	for decoder := wire.NewDecoder(data); decoder.Len() > 0; {
		rest := data[len(data)-decoder.Len():]
		if version, _ := SplitMessageVersion(decoder.ReadBytes()); version >= format.Version2 {
			return rest
		}
	}
	return nil
}
