package holds

import (
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/message"
)

// Broadcast logs an operator's action on reference with its parameters, and
// sends setting to every shard. The command stays pending until those of the
// reachable regions have applied it.
func (t *Table) Broadcast(request *command.Command, operator *holdings.Player, reference uint64, parameters string, setting []byte) command.Result {
	operator = t.holdings.LogOperatorAction(request, operator, reference, parameters)
	t.sendSetting(t.createHold(request, operator, reference, t.context.Shard), setting)
	return command.NewResult(command.CodePending)
}

func (t *Table) sendSetting(hold *Hold, setting []byte) {
	for _, shard := range t.context.Layout.ListShards() {
		notice := message.Notice{Kind: message.KindSetting, Player: t.context.GetPlayerID(hold.Value.Account), Payload: setting}
		if t.context.IsReachable(shard.Region()) {
			notice.HoldID = hold.Key
			hold.Value.acknowledgementCount++
		}
		t.messages.SendNotice(shard, &notice)
	}
}

// AcknowledgeSetting answers a message.KindSetting that this shard has applied.
func (t *Table) AcknowledgeSetting(notice *message.Notice) {
	if notice.HoldID != 0 {
		t.messages.SendSettlement(&message.Settlement{Player: notice.Player, HoldID: notice.HoldID, Result: command.Succeeded})
	}
}

// SettleBroadcast broadcasts the settlement's Setting if it has one, and
// otherwise counts an acknowledgement. It settles hold once none is outstanding.
func (t *Table) SettleBroadcast(hold *Hold, settlement *message.Settlement) {
	value := t.rows.Edit(hold)
	if len(settlement.Setting) > 0 {
		t.sendSetting(hold, settlement.Setting)
	} else if value.acknowledgementCount > 0 {
		value.acknowledgementCount--
	}
	if value.acknowledgementCount == 0 {
		t.Settle(hold, settlement)
	}
}
