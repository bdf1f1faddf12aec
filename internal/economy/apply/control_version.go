package apply

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// maxControlVersionLead keeps a mistaken control_version from prevailing over the controls of the following minutes or years.
const maxControlVersionLead = 5 * time.Minute

// ChooseControlVersion returns the version of request, a switch or a drop's control, or the rejection.
// prevailing is the version of the value that the shard has. Without a ControlVersion, the result exceeds it.
func (c *Context) ChooseControlVersion(request *command.Command, prevailing hlc.Timestamp) (hlc.Timestamp, command.Result) {
	switch version := request.ControlVersion; {
	case version == 0:
		return max(c.Clock.Timestamp, prevailing+1), command.Passed
	case version > max(c.Clock.Timestamp, prevailing).Add(maxControlVersionLead):
		return 0, command.NewArgumentResult(command.RuleControlVersionIsAhead, int64(version))
	default:
		return version, command.Passed
	}
}
