package economy_test

import (
	"fmt"
	"time"

	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// goldenAccounts generates the operations that format.Version3 lacks, among the others and under cuts.
type goldenAccounts struct {
	*workload
	keys []command.KeyID
}

func (l *workload) runGoldenAccounts() {
	accounts := goldenAccounts{workload: l}
	for step := range 700 {
		if step%20 == 0 {
			accounts.queueMove(step)
		}
		for _, next := range l.generateAttempts() {
			l.QueueWrite(next.player, next.key, "%s", next.text)
		}
		for range 4 {
			accounts.queueWrite()
		}
		l.Now = l.Now.Add(time.Duration(l.choices.IntN(200)) * time.Millisecond)
		l.RunCycle()
		l.learnObjects()
		l.injectFault()
	}
	l.RestoreLinks()
	l.AdvanceWithEntries(30 * time.Second)
	l.CheckInvariants()
}

// queueMove moves a new player, since most others are busy. Both of its IDs then join the workload.
func (a *goldenAccounts) queueMove(step int) {
	player, newPlayer := a.AddPlayer(economytest.ChooseValue(a.choices, a.Shards...).ID, 1000), fmt.Sprint(economytest.ChooseValue(a.choices, a.Layout...).Name, ":", 900_000+step)
	a.runWrite(player, "mint {reason: 'quest' amounts {asset: 'sword' quantity: 2} amounts {asset: 'honor' quantity: 2}}")
	a.runWrite(a.players[0], "send_mail {recipient: %q duration_ms: 60000 attachments {asset: 'gold' quantity: 1}}", player)
	a.QueueCommand(a.newCommand(player, "move_player {new_player: %q}", newPlayer))
	a.players = append(a.players[:13], player, newPlayer)
}

// chooseReference returns the result of a recent write with the operation, or 1.
func (a *goldenAccounts) chooseReference(operation command.Operation) uint64 {
	references := []uint64{1}
	for _, key := range a.keys[max(0, len(a.keys)-80):] {
		if result := a.Results[key]; result.Operation == operation && result.Code == command.CodeOK && result.Reference != 0 {
			references = append(references, result.Reference)
		}
	}
	return economytest.ChooseValue(a.choices, references...)
}

func (a *goldenAccounts) queueWrite() {
	random, player := a.choices, economytest.ChooseValue(a.choices, a.players...)
	var text string
	switch roll := random.IntN(100); {
	case roll < 20:
		text = fmt.Sprintf("create_order {side: ORDER_SIDE_%s asset: 'ore' currency: 'gold' quantity: %d limit_unit_price: %d %s}", economytest.ChooseValue(random, "BUY", "SELL"),
			1+random.IntN(4), 5+random.IntN(5), economytest.ChooseValue(random, "", "duration_ms: 4000", "duration_ms: 31000000000", "all_or_none: true"))
	case roll < 30:
		text = fmt.Sprintf("cancel_order {order_id: %d}", a.chooseReference(command.OperationCreateOrder))
	case roll < 42:
		text = fmt.Sprintf("send_mail {recipient: %q text: 'gift' duration_ms: %d attachments %s %s}", a.getPartner(player), 1000+random.IntN(20_000), a.chooseAmount(player),
			economytest.ChooseValue(random, "", "currency: 'gold' price: 3"))
	case roll < 67:
		text = fmt.Sprintf("%s {mail_id: %d}", economytest.ChooseValue(random, "accept_mail", "accept_mail", "return_mail"), a.chooseReference(command.OperationSendMail))
	case roll < 73:
		text = fmt.Sprintf("redeem_receipt {receipt_id: 'store:%d' reason: 'store' amounts {asset: 'ore' quantity: 20}}", random.IntN(120))
	case roll < 77:
		text = fmt.Sprintf("reverse_receipt {receipt_id: 'store:%d' reason: 'chargeback' shortfall_policy: SHORTFALL_POLICY_%s}", random.IntN(120), economytest.ChooseValue(random, "PARTIAL", "DEBT"))
	case roll < 83:
		text = "mint {reason: 'quest' amounts {asset: 'sword' quantity: 1 properties {key: 'level' value: 3}} amounts {asset: 'ore' quantity: 30}}"
	case roll < 93:
		serial := uint64(1)
		for _, item := range a.GetPlayer(player).GetAvailable() {
			serial = max(serial, item.GetSerial())
		}
		text = fmt.Sprintf("exchange {reason: 'enchant' update {serial: %d properties {key: 'level' value: %d} soulbound: %t}}", serial, random.IntN(9), random.IntN(8) == 0)
	case roll < 94:
		text = "claw_back {reason: 'exploit' shortfall_policy: SHORTFALL_POLICY_DEBT amounts {asset: 'ore' quantity: 40}}"
	case roll < 95:
		text = fmt.Sprintf("set_system_account {enabled: %t}", random.IntN(3) == 0)
	case roll < 98:
		text = fmt.Sprintf("move_player {new_player: '%s:%d'}", economytest.ChooseValue(random, a.Layout...).Name, 5000+len(a.keys))
	default:
		player, text = fmt.Sprint("far:", random.IntN(99)+1), "erase_player {}"
	}
	request, failure := a.TranslateWrite(player, economytest.ChooseValue(random, a.NewKey(), a.NewKey(), fmt.Sprint("opaque-", random.IntN(500))), text)
	if failure != nil {
		return
	}
	a.keys = append(a.keys, request.Key)
	a.QueueCommand(request)
}
