package control

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// keyFormat has the control_version and a digest of the operation.
const keyFormat = "control-%d-%x"

// formatKey binds version to the operation of request, so that no region gets one version with two values.
func formatKey(request *sunreachv1.WriteRequest, version int64) string {
	change, control := request.GetSetSwitch(), request.GetControlDrop()
	// The protobuf encoding is not stable between binaries.
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %q %t %d %d %d",
		change.GetFeature(), change.GetReason(), change.GetEnabled(), control.GetDropId(), control.GetAction(), control.GetOpensAt()))
	return fmt.Sprintf(keyFormat, version, digest[:8])
}

// parseVersion returns the control_version of key, or zero if it has none.
func parseVersion(key string) (version int64) {
	var digest []byte
	if _, err := fmt.Sscanf(key, keyFormat, &version, &digest); err != nil {
		return 0
	}
	return max(version, 0)
}

// HasVersion reports whether key has a control_version, so that executing its control again undoes no later one.
func HasVersion(key string) bool { return parseVersion(key) != 0 }

// currentProtocol orders controls by the control_version in their keys.
type currentProtocol struct{ *Executor }

func (p currentProtocol) chooseKey(ctx context.Context, request *sunreachv1.WriteRequest, earlierKeys []string) string {
	version := p.regions.readVersion(ctx, request)
	for _, key := range earlierKeys {
		version = max(version, parseVersion(key))
	}
	return formatKey(request, max(version+1, time.Now().UnixMicro()))
}

func (p currentProtocol) execute(ctx context.Context, write Write) (*Result, error) {
	version := parseVersion(write.Key)
	if version == 0 || write.Key != formatKey(write.Request, version) {
		return nil, ErrInvalidKey
	}
	request, deciders := buildRequest(write.Request, write.Key), p.regions.listDeciders(ctx, write.Key)
	request.ControlVersion = version
	if len(deciders) == 0 || slices.ContainsFunc(deciders, hasKey) {
		// A recorded result would not say whether the control is still in force.
		request.IdempotencyKey += "-" + rand.Text()
	}
	result := p.executeInRegions(ctx, request, deciders)
	result.UndecidedRegions = nil
	return result, nil
}

func (currentProtocol) isRepetitionLate(_, _ *sunreachv1.WriteResponse) bool { return false }

// isOverruled relies on the rule that the repetition of a close or cancellation succeeds. Nothing prevails over a cancellation.
func (currentProtocol) isOverruled(request *sunreachv1.WriteRequest, response *sunreachv1.WriteResponse) bool {
	return isAlreadyStopped(request, response) && request.GetControlDrop().GetAction() != sunreachv1.DropAction_DROP_ACTION_CANCEL
}

// describeExposure relies on the rule that only a drop's creator announces it.
func (p currentProtocol) describeExposure(control *sunreachv1.ControlDrop, response *sunreachv1.WriteResponse) string {
	creator := p.layout[min(int(topology.GetObjectRegion(control.GetDropId())), len(p.layout)-1)].Name
	switch {
	case control.GetAction() == sunreachv1.DropAction_DROP_ACTION_RESUME:
		return ""
	case response.GetDropAnnounced():
		return "The drop is announced, so such a region sells it from the opening time that it knows."
	case slices.Contains(response.GetUnconfirmedRegions(), creator):
		return fmt.Sprintf("The drop's creator, %s, announces it on schedule until then.", creator)
	default:
		return ""
	}
}
