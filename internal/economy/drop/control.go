package drop

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/message"
)

// minPostponementLead is how long before the opening a drop can last be postponed, so that every reachable region hears of it in time.
const minPostponementLead = time.Second

// controlArguments are those of the request of control_drop.
type controlArguments struct {
	action  command.DropAction
	opensAt hlc.Timestamp
}

func (a controlArguments) encode() message.Arguments {
	return message.Arguments{Unsigned: uint64(a.action), Signed: int64(a.opensAt)}
}

func decodeControlArguments(encoded message.Arguments) controlArguments {
	return controlArguments{command.DropAction(encoded.Unsigned), hlc.Timestamp(encoded.Signed)}
}

var phasesByAction = map[command.DropAction]Phase{
	command.DropActionPause: PhasePaused, command.DropActionResume: PhaseActive,
	command.DropActionClose: PhaseClosed, command.DropActionCancel: PhaseCancelled,
}

// GetPhaseTimestamp returns the timestamp of the prevailing action, on which all shards agree once they have every action.
func (d *Definition) GetPhaseTimestamp() hlc.Timestamp { return d.phaseChangedAt }
