package checker

import (
	"strings"
	"testing"
)

// orderHistory has three sell orders of 10 ore, and a purchase of 14 that fills the cheapest and a part of the earlier of the others.
var orderHistory = strings.NewReplacer(
	"SELL", `side:ORDER_SIDE_SELL asset:"ore" currency:"gold" quantity:10 duration_ms:60000`, "BUY", `side:ORDER_SIDE_BUY asset:"ore" currency:"gold" quantity:14`,
).Replace(`write 1 2 | player:"east:1" idempotency_key:"m" mint{amounts{asset:"ore" quantity:20}} | outcome:OUTCOME_OK version:2
write 1 2 | player:"east:2" idempotency_key:"m" mint{amounts{asset:"ore" quantity:10}} | outcome:OUTCOME_OK version:2
write 10 20 | player:"east:1" idempotency_key:"a" create_order{SELL limit_unit_price:9} | outcome:OUTCOME_OK version:4 timestamp:15 id:5 resting:true
write 30 40 | player:"east:2" idempotency_key:"b" create_order{SELL limit_unit_price:9} | outcome:OUTCOME_OK version:4 timestamp:35 id:6 resting:true
write 50 60 | player:"east:1" idempotency_key:"c" create_order{SELL limit_unit_price:8} | outcome:OUTCOME_OK version:6 timestamp:55 id:7 resting:true
write 70 80 | player:"west:1" idempotency_key:"d" create_order{BUY limit_unit_price:10} | outcome:OUTCOME_OK version:3 timestamp:75 id:8 filled_quantity:14 price:116
read 82 84 | get_order{order_id:5} | order{order_id:5 state:"open" filled_quantity:4}
read 86 88 | get_order{order_id:5} | order{order_id:5 filled_quantity:4 state:"open"}
read 86 88 | get_order_book{asset:"ore" currency:"gold"} | order_book{asks{unit_price:9 quantity:16 order_count:2}}
write 90 95 | player:"east:1" idempotency_key:"e" cancel_order{order_id:5} | outcome:OUTCOME_OK version:11 timestamp:92 id:5 filled_quantity:4
object | order{order_id:5 player:"east:1" state:"cancelled" terms{SELL limit_unit_price:9} created_at:15 filled_quantity:4 filled_price:36 fee:2}
object | order{order_id:6 player:"east:2" state:"open" terms{SELL limit_unit_price:9} created_at:35}
object | order{order_id:7 player:"east:1" state:"filled" terms{SELL limit_unit_price:8} created_at:55 filled_quantity:10 filled_price:80 fee:4}
object | order{order_id:8 player:"west:1" state:"filled" terms{BUY limit_unit_price:10} created_at:75 filled_quantity:14 filled_price:116}
player east:1 11 gold=1110 ore=6
player east:2 4 gold=1000
player west:1 3 gold=884 ore=14
`)

func TestWrongOrderIsAViolation(t *testing.T) {
	t.Parallel()
	requirePlantedViolations(t, orderHistory, [][3]string{
		{"filled_quantity:14 price:116", "filled_quantity:14 price:141", "was filled beyond its limit"},
		{"filled_price:36", "filled_price:40", "was not filled at its own price"},
		{"filled_price:80 fee:4", "filled_price:80 fee:3", "has a wrong fee"},
		{"filled_quantity:10 filled_price:80", "filled_quantity:9 filled_price:72", "exceed its sales by quantity=1"},
		{"92 id:5 filled_quantity:4", "92 id:5 filled_quantity:3", "order=5 is in a state that its requests do not explain"},
		{`player:"east:2" state:"open"`, `player:"east:2" state:"expired"`, "order=6 is in a state that its requests do not explain"},
		{"created_at:35", "created_at:5", "was filled before an earlier order"},
		{"filled_quantity:14 price:116", "filled_quantity:14 price:116 resting:true", "has rested across an earlier order"},
		{"object | order{order_id:6", "object | order{order_id:9", "order=6 is not in the final state"},
		{"object | order{order_id:6", "object | order{order_id:9", "no request created it"},
		{`filled_quantity:4 state:"open"`, `filled_quantity:3 state:"open"`, "filled_quantity of order"},
		{"| order_book{", "| order_book{bids{unit_price:9 quantity:1 order_count:1} ", "is crossed"},
		{"gold=1110 ore=6", "gold=1110 ore=7", "asset=ore serial=0 actual-expected=+1"},
	})
}
