package checker

import (
	"strings"
	"testing"
)

// mailHistory has an accepted mail of 5 ore for 30 gold, and one that is still in its mailbox.
var mailHistory = strings.NewReplacer("CONTENTS", `recipient:"west:1" attachments{asset:"ore" quantity:5} currency:"gold" price:30 duration_ms:3600000000`).Replace(
	`write 1 2 | player:"east:1" idempotency_key:"m" mint{amounts{asset:"ore" quantity:10}} | outcome:OUTCOME_OK version:2
write 10 20 | player:"east:1" idempotency_key:"a" send_mail{CONTENTS} | outcome:OUTCOME_OK version:3 id:5
write 30 40 | player:"east:1" idempotency_key:"b" send_mail{CONTENTS} | outcome:OUTCOME_OK version:4 id:6
write 50 60 | player:"west:1" idempotency_key:"c" accept_mail{mail_id:5} | outcome:OUTCOME_OK version:4
write 50 60 | player:"west:1" idempotency_key:"d" return_mail{mail_id:5} | outcome:OUTCOME_REJECTED version:4 error{code:"mail_not_found"}
read 62 64 | list_player_mail{player:"west:1"} | mail_page{mail{mail_id:6 sender:"east:1" contents{text:"" CONTENTS}}}
read 62 64 | list_trade_invitations{player:"west:1"} | trade_invitation_page{}
object | mail_page{mail{mail_id:6}}
object | mail_page{mail{mail_id:6 expires_at:9}}
player east:1 5 gold=1030
player east:2 1 gold=1000
player west:1 4 gold=970 ore=5
`)

func TestWrongMailIsAViolation(t *testing.T) {
	t.Parallel()
	requirePlantedViolations(t, mailHistory, [][3]string{
		{`outcome:OUTCOME_REJECTED version:4 error{code:"mail_not_found"}`, "outcome:OUTCOME_OK version:5", "has not ended exactly once"},
		{`player:"west:1" idempotency_key:"c"`, `player:"east:2" idempotency_key:"c"`, "another player than its recipient"},
		{`mail_id:6 sender:`, `mail_id:5 sender:`, "after its end"},
		{`text:""`, `text:"forged"`, "has the mail"},
		{"object | mail_page{mail{mail_id:6 expires_at:9}}\n", "", "has not arrived"},
		{"object | mail_page{mail{mail_id:6}}\n", "", "has returned without a cause"},
		{"gold=970 ore=5", "gold=1000 ore=5", "asset=gold serial=0 actual-expected=+30"},
		{"trade_invitation_page{}", `trade_invitation_page{invitations{trade_id:7 opener:"east:1"}}`, "which no open_trade explains"},
	})
}
