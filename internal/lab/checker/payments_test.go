package checker

import "testing"

// receiptHistory redeems a receipt for 500 gold, and reverses it as a debt of 200, of which a mint repays 50.
const receiptHistory = `write 10 20 | player:"east:1" idempotency_key:"a" redeem_receipt{receipt_id:"r" amounts{asset:"gold" quantity:500}} | outcome:OUTCOME_OK version:3
write 10 22 | player:"west:1" idempotency_key:"a" redeem_receipt{receipt_id:"r" amounts{asset:"gold" quantity:500}} | outcome:OUTCOME_REJECTED version:3 error{code:"receipt_redeemed"}
read 24 26 | get_receipt{receipt_id:"r"} | receipt{state:"redeemed" player:"east:1"}
write 30 40 | player:"east:1" idempotency_key:"b" external_reference:"order-1" sink{amounts{asset:"gold" quantity:1200}} | outcome:OUTCOME_OK version:4
write 50 60 | player:"east:1" idempotency_key:"c" reverse_receipt{receipt_id:"r" shortfall_policy:SHORTFALL_POLICY_DEBT} | outcome:OUTCOME_OK version:6 shortfall:200
read 62 64 | get_player{player:"east:1"} | player{version:6 debts{asset:"gold" quantity:200}}
write 70 80 | player:"east:1" idempotency_key:"d" mint{amounts{asset:"gold" quantity:250}} | outcome:OUTCOME_OK version:7
read 82 84 | get_player{player:"east:1"} | player{version:7 available{asset:"gold" quantity:50}}
write 70 80 | player:"east:2" idempotency_key:"d" claw_back{amounts{asset:"gold" quantity:1300} shortfall_policy:SHORTFALL_POLICY_PARTIAL} | outcome:OUTCOME_OK version:2 shortfall:300
read 90 92 | list_ledger_entries{player:"west:1"} | ledger_entry_page{entries{id:1 player:"west:1" counterparty:"east:1" external_reference:"order-1"}}
player east:1 7 gold=50
player east:2 2
player west:1 3 gold=1000
operator_action
`

func TestWrongPaymentIsAViolation(t *testing.T) {
	t.Parallel()
	requirePlantedViolations(t, receiptHistory, [][3]string{
		{`outcome:OUTCOME_REJECTED version:3 error{code:"receipt_redeemed"}`, "outcome:OUTCOME_OK version:3", "was redeemed twice"},
		{`code:"receipt_redeemed"`, `code:"receipt_redeemed" value:1`, "belongs to another player"},
		{`receipt{state:"redeemed" player:"east:1"}`, `error{code:"receipt_not_found"}`, "state of receipt"},
		{`get_receipt{receipt_id:"r"}`, `get_receipt{receipt_id:"s"}`, "no write has given it"},
		{"version:6 shortfall:200", "version:6 unredeemed:true", "reversed as unredeemed"},
		{"version:6 debts{", `version:6 available{asset:"gold" quantity:1} debts{`, "has not repaid the debt"},
		{"7 gold=50", "7 gold=250", "asset=gold serial=0 actual-expected=+200"},
		{"shortfall:300", "shortfall:301", "asset=gold serial=0 actual-expected=-1"},
		{`counterparty:"east:1"`, `counterparty:"east:2"`, "a third player's write"},
	})
}
