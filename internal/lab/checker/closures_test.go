package checker

import (
	"strings"
	"testing"
)

// closureHistory moves east:1 to west:9, which a later transfer follows, and erases east:2, to whom a later transfer does not get.
const closureHistory = `write 10 20 | player:"east:1" idempotency_key:"a" external_reference:"ticket-1" move_player{new_player:"west:9"} | outcome:OUTCOME_OK version:4
write 10 20 | player:"east:2" idempotency_key:"a" erase_player{} | outcome:OUTCOME_OK version:3
write 30 40 | player:"west:1" idempotency_key:"a" transfer{recipient:"east:1" amounts{asset:"gold" quantity:5}} | outcome:OUTCOME_OK version:2
write 50 60 | player:"west:1" idempotency_key:"b" transfer{recipient:"east:2" amounts{asset:"gold" quantity:7}} | outcome:OUTCOME_OK version:3
write 50 60 | player:"east:1" idempotency_key:"b" move_player{new_player:"west:8"} | outcome:OUTCOME_REJECTED version:4 error{code:"player_moved"}
write 50 60 | player:"east:2" idempotency_key:"b" acquire_lease{} | outcome:OUTCOME_REJECTED version:3 error{code:"player_erased"}
read 70 80 | list_ledger_entries{player:"west:9"} | ledger_entry_page{entries{id:1 player:"west:9" counterparty:"west:1" external_reference:"ticket-1"}}
player east:1 4
player east:2 3
player west:1 4 gold=995
player west:9 6 gold=1005
operator_action
`

func TestWrongClosureIsAViolation(t *testing.T) {
	t.Parallel()
	requirePlantedViolations(t, closureHistory, [][3]string{
		{"player east:1 4", "player east:1 4 gold=5", "is moved or erased, but has holdings"},
		{"gold=1005", "gold=1000", "player=west:9 has a final inventory that its results do not explain"},
		{"gold=995", "gold=988", "asset=gold serial=0 actual-expected=-7"},
		{"player west:9 6 gold=1005\n", "", "player=west:9 with acknowledged version=0 is not in the final state"},
		{`outcome:OUTCOME_REJECTED version:4 error{code:"player_moved"}`, "outcome:OUTCOME_OK version:4", "a second move"},
		{`outcome:OUTCOME_REJECTED version:3 error{code:"player_erased"}`, "outcome:OUTCOME_OK version:4 lease_epoch:1", "an erased player has executed"},
	})
}

// In declinedTradeHistory the move of west:1 cancels a trade, whose counterparty it is.
const declinedTradeHistory = `write 10 20 | player:"east:1" idempotency_key:"a" open_trade{counterparty:"west:1" amounts{asset:"gold" quantity:5} duration_ms:1000} | outcome:OUTCOME_OK version:2 timestamp:15 id:5
write 30 40 | player:"west:1" idempotency_key:"a" move_player{new_player:"west:9"} | outcome:OUTCOME_OK version:4
read 50 60 | get_trade{trade_id:5} | trade{trade_id:5 state:"cancelled" offer_version:1}
object | trade{trade_id:5 state:"cancelled" offer_version:1}
player east:1 3 gold=1000
player east:2 1 gold=1000
player west:1 4
player west:9 6 gold=1000
`

func TestTradeIsDeclinedOnlyAfterTheClosure(t *testing.T) {
	t.Parallel()
	requirePlantedViolations(t, declinedTradeHistory, [][3]string{{"write 30 40", "write 70 80", "trade=5 has final state"}})
	requirePlantedViolations(t, strings.Replace(declinedTradeHistory, "read 50 60", "#", 1), [][3]string{{"write 30 40", "write 40000000 40000010", "trade=5 has final state"}})
}

// In returnedOfferHistory west:1 is erased while its confirmation commits a trade, so the offer returns.
const returnedOfferHistory = `write 10 20 | player:"east:1" idempotency_key:"a" open_trade{counterparty:"west:1" amounts{asset:"gold" quantity:5} duration_ms:1000} | outcome:OUTCOME_OK version:2 timestamp:15 id:5
write 30 40 | player:"east:1" idempotency_key:"b" confirm_trade{trade_id:5 offer_version:1} | outcome:OUTCOME_OK version:3 timestamp:35
write 50 60 | player:"west:1" idempotency_key:"a" confirm_trade{trade_id:5 offer_version:1} | outcome:OUTCOME_OK version:3 timestamp:55
write 58 70 | player:"west:1" idempotency_key:"b" erase_player{} | outcome:OUTCOME_OK version:4
object | trade{trade_id:5 state:"committed" offer_version:1}
player east:1 5 gold=1000
player east:2 1 gold=1000
player west:1 4
operator_action
`

func TestOfferReturnsOnlyIfTheErasureMayPrecedeItsArrival(t *testing.T) {
	t.Parallel()
	requirePlantedViolations(t, returnedOfferHistory, [][3]string{{"write 58 70", "write 80 90", "player=east:1 has a final inventory that its results do not explain"}})
}
