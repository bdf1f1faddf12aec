package apply

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// maxControlVersionLead keeps a mistaken control_version from prevailing over the controls of the following minutes or years.
const maxControlVersionLead = 5 * time.Minute

// MayChooseControlVersion reports whether a shard chooses the version of request, which is safe only if no other player's can execute it too.
// So that takes the default player and a key without a date, unless request has no DefaultKey.
func MayChooseControlVersion(request *command.Command) bool {
	return request.ControlVersion == 0 && (!request.HasDefaultKey() || !request.DefaultKey.IsTimed() && request.Player == topology.PlayerID{})
}

// ChooseControlVersion returns the version of request, a switch or a drop's control, or the rejection. prevailing is the highest
// version that the shard has, and replaced that of the value which request changes, or zero if it changes none.
func (c *Context) ChooseControlVersion(request *command.Command, prevailing, replaced hlc.Timestamp) (hlc.Timestamp, command.Result) {
	switch version := request.ControlVersion; {
	case MayChooseControlVersion(request):
		return max(c.Clock.Timestamp, prevailing+1), command.Passed
	case version == 0:
		return deriveControlVersion(request, prevailing, replaced)
	case version > max(c.Clock.Timestamp, prevailing).Add(maxControlVersionLead):
		return 0, command.NewArgumentResult(command.RuleControlVersionIsAhead, int64(version))
	default:
		return version, command.Passed
	}
}

// deriveControlVersion returns a version that depends only on request, so that all its executions have the same one.
// That is the start of its key's millisecond, or the end for "off" and a pause, which also prevail among equal versions.
func deriveControlVersion(request *command.Command, prevailing, replaced hlc.Timestamp) (hlc.Timestamp, command.Result) {
	if !request.DefaultKey.IsTimed() {
		return 0, command.NewArgumentResult(command.RuleControlKeyIsUndated, int64(prevailing))
	}
	version := request.DefaultKey.GetTimestamp()
	isRestriction := request.Operation == command.OperationSetSwitch && !request.IsEnabled || request.DropAction == command.DropActionPause
	if isRestriction {
		version = version.Add(time.Millisecond - time.Microsecond)
	}
	if version < replaced || version == replaced && !isRestriction {
		// The control may also be new, from a clock that is behind. Its caller might overlook superseded_by in a success.
		return 0, command.NewArgumentResult(command.RuleControlKeyIsOutdated, int64(replaced))
	}
	return version, command.Passed
}
