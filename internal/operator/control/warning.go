package control

import (
	"fmt"
	"strings"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

func formatTime(timestamp int64) string { return time.UnixMicro(timestamp).UTC().Format(time.RFC3339) }

// FormatWarning says where the write that got response is not known to be in force. It is empty if the write is in force everywhere.
func FormatWarning(response *sunreachv1.WriteResponse) string {
	switch regions := response.GetUnconfirmedRegions(); {
	case response.GetSupersededBy() != 0:
		return fmt.Sprintf("Superseded by another action, dated %s (control_version=%d). To override that one, submit this as a new action.",
			formatTime(response.GetSupersededBy()), response.GetSupersededBy())
	case len(regions) > 0:
		return fmt.Sprintf("Not confirmed in %s. A region that lacks the action applies it when it is reachable again.", strings.Join(regions, ", "))
	default:
		return ""
	}
}

// formatWarning is FormatWarning with the consequence for a drop's players.
func (e *Executor) formatWarning(request *sunreachv1.WriteRequest, result *Result) string {
	if regions := result.overruledRegions; len(regions) > 0 {
		return fmt.Sprintf("Superseded by the drop's close or cancellation in %s, which prevails in every region that it reaches.", strings.Join(regions, ", "))
	}
	response := result.Response
	warning := FormatWarning(response)
	if warning == "" || response.GetSupersededBy() != 0 || request.GetControlDrop() == nil {
		return warning
	}
	return strings.TrimSpace(warning + " " + e.protocol.describeExposure(request.GetControlDrop(), response))
}
