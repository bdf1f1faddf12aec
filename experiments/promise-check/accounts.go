package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
)

// A customer is a player that redeems receipts, owes debts, sends mail and moves. Customers deal only with each
// other, and only in premiumCurrency. The account numbers of customer N, from 1, start at N*accountsPerCustomer.
const (
	customerCount, accountsPerCustomer = 36, 1_000_000
	premiumCurrency                    = "gems"

	policyPartial = sunreachv1.ShortfallPolicy_SHORTFALL_POLICY_PARTIAL
	policyDebt    = sunreachv1.ShortfallPolicy_SHORTFALL_POLICY_DEBT
)

// getCustomer returns the customer of any of its IDs, or zero for another player.
func getCustomer(player string) int {
	_, text, _ := strings.Cut(player, ":")
	account, _ := strconv.Atoi(text) // The empty player of a mint is no customer.
	return account / accountsPerCustomer
}

// getOwner returns a name of player that a move does not change.
func getOwner(player string) string {
	if customer := getCustomer(player); customer != 0 {
		return fmt.Sprint("customer ", customer)
	}
	return player
}

// objectOfPlayer is a receipt that player has tried to redeem, or a mail to player.
type objectOfPlayer struct {
	id     uint64
	player string
}

func formatReceiptID(id uint64) string { return fmt.Sprintf("store:%x", id) }

func formatCustomerID(region string, customer, sequence int) string {
	return fmt.Sprintf("%s:%d", region, customer*accountsPerCustomer+sequence)
}

// createCustomers waits for cluster version 4.
func (w *workload) createCustomers(ctx context.Context) {
	for ctx.Err() == nil && !w.isFinalized() {
		time.Sleep(100 * time.Millisecond)
	}
	var players []string
	for index := range customerCount {
		players = append(players, formatCustomerID(regionNames[index%len(regionNames)], index+1, 0))
	}
	_ = runConcurrently(players, func(player string) error {
		created := w.addWrite(&sunreachv1.WriteRequest{Player: player, IdempotencyKey: client.NewKey(), Operation: newMint(newAmount(premiumCurrency, 300))})
		if w.retryWrite(ctx, created, unlimitedAttemptCount).Outcome == outcomeOK {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.customerIDs = append(w.customerIDs, player)
		}
		return nil
	})
}

// followMove notes the new ID that response reveals. The caller holds the mutex.
func (w *workload) followMove(request *sunreachv1.WriteRequest, response *sunreachv1.WriteResponse) {
	if response.GetError().GetCode() == "player_moved" && response.Error.Player != "" {
		w.newIDs[request.Player] = response.Error.Player
	} else if move := request.GetMovePlayer(); move != nil && response.Outcome == outcomeOK {
		w.newIDs[request.Player] = move.NewPlayer
	}
}

// getLatestID returns the latest ID of player that a response has revealed.
func (w *workload) getLatestID(player string) string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.newIDs[player] != "" {
		player = w.newIDs[player]
	}
	return player
}

// selectCustomer returns a customer's first ID one time in ten, and otherwise the latest. It is empty before createCustomers.
func (s *session) selectCustomer() string {
	player := selectShared(s, &s.customerIDs, customerCount)
	if s.IntN(10) == 0 {
		return player
	}
	return s.getLatestID(player)
}

func (s *session) runCustomerOperation() {
	other := s.selectCustomer()
	if s.player = s.selectCustomer(); other == "" || getCustomer(other) == getCustomer(s.player) {
		return
	}
	s.runWeightedOperation([]weightedOperation{
		{6, s.redeemReceipt}, {3, s.reverseReceipt}, {1, s.clawBack}, {3, func() { s.payCustomer(other) }},
		{2, func() { s.sendMail(other) }}, {3, s.endMail}, {2, s.movePlayer}, {2, s.repeatUnderNewID},
	})
	s.player = s.getLatestID(s.player)
	s.readPlayer()
}

func (s *session) selectGems(maxQuantity int64) []*sunreachv1.Amount {
	return []*sunreachv1.Amount{newAmount(premiumCurrency, 1+s.Int64N(maxQuantity))}
}

func (s *session) selectPolicy() sunreachv1.ShortfallPolicy {
	return []sunreachv1.ShortfallPolicy{policyPartial, policyDebt}[s.IntN(2)]
}

// redeemReceipt redeems a new receipt, or races with the redemption of a recent one, as the same or another customer.
func (s *session) redeemReceipt() {
	receipt := selectShared(s, &s.receipts, 3)
	if choice := s.IntN(4); receipt.id == 0 || choice < 2 {
		receipt = objectOfPlayer{s.Uint64() | 1, s.player}
		appendShared(s, &s.receipts, receipt)
	} else if choice == 2 {
		s.player = s.getLatestID(receipt.player)
	}
	redeem := &sunreachv1.RedeemReceipt{ReceiptId: formatReceiptID(receipt.id), Amounts: s.selectGems(200), Reason: "store"}
	s.sendWrite(&sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_RedeemReceipt{RedeemReceipt: redeem}})
	s.readReceipt(redeem.ReceiptId)
}

// reverseReceipt sometimes overtakes the redemption, or names another customer.
func (s *session) reverseReceipt() {
	receipt := selectShared(s, &s.receipts, []int{2, 200}[s.IntN(2)])
	if receipt.id == 0 || s.IntN(8) == 0 {
		receipt = objectOfPlayer{s.Uint64() | 1, s.player}
		appendShared(s, &s.receipts, receipt)
	} else if s.IntN(5) > 0 {
		s.player = s.getLatestID(receipt.player)
	}
	reverse := &sunreachv1.ReverseReceipt{ReceiptId: formatReceiptID(receipt.id), ShortfallPolicy: s.selectPolicy(), Reason: "chargeback"}
	s.sendWrite(&sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_ReverseReceipt{ReverseReceipt: reverse}})
	s.readReceipt(reverse.ReceiptId)
}

func (s *session) readReceipt(id string) {
	s.sendRead(s.ctx, getRegion(s.player), &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetReceipt{GetReceipt: &sunreachv1.GetReceiptRequest{ReceiptId: id}}})
}

func (s *session) clawBack() {
	action := &sunreachv1.ClawBack{Amounts: s.selectGems(500), ShortfallPolicy: s.selectPolicy(), Reason: "fraud"}
	s.sendWrite(&sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_ClawBack{ClawBack: action}})
}

func (s *session) payCustomer(recipient string) {
	s.sendWrite(&sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_Transfer{Transfer: &sunreachv1.Transfer{Recipient: recipient, Amounts: s.selectGems(150)}}})
}

func (s *session) sendMail(recipient string) {
	mail := &sunreachv1.SendMail{Recipient: recipient, Attachments: s.selectGems(100), Text: fmt.Sprint("text-", s.IntN(1000)), DurationMs: s.selectDuration()}
	if s.IntN(2) == 0 {
		mail.Currency, mail.Price = premiumCurrency, 1+s.Int64N(100)
	}
	if s.IntN(15) == 0 {
		mail.Recipient = unknownPlayer
	}
	if id := s.sendWrite(&sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_SendMail{SendMail: mail}}).GetId(); id != 0 {
		appendShared(s, &s.mail, objectOfPlayer{id, recipient})
	}
}

// endMail races with the expiry of a recent mail, and with other acceptances and returns.
func (s *session) endMail() {
	mail := selectShared(s, &s.mail, 10)
	if mail.id == 0 {
		return
	}
	s.player = s.getLatestID(mail.player)
	request := &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_AcceptMail{AcceptMail: &sunreachv1.AcceptMail{MailId: mail.id}}}
	if s.IntN(3) == 0 {
		request.Operation = &sunreachv1.WriteRequest_ReturnMail{ReturnMail: &sunreachv1.ReturnMail{MailId: mail.id}}
	}
	s.sendWrite(request)
	s.sendRead(s.ctx, getRegion(s.player), &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListPlayerMail{ListPlayerMail: &sunreachv1.ListPlayerMailRequest{Player: s.player}}})
}

// movePlayer sometimes names an ID that the customer has had before.
func (s *session) movePlayer() {
	sequence := 1 + s.IntN(accountsPerCustomer-1)
	if s.IntN(10) == 0 {
		sequence = 0
	}
	if newPlayer := formatCustomerID(regionNames[s.IntN(len(regionNames))], getCustomer(s.player), sequence); newPlayer != s.player {
		s.sendWrite(&sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_MovePlayer{MovePlayer: &sunreachv1.MovePlayer{NewPlayer: newPlayer}}})
	}
}

// repeatUnderNewID repeats a successful write of an ID from which its player has moved.
func (s *session) repeatUnderNewID() {
	for range 100 {
		s.mutex.Lock()
		target := selectRecent(s.Rand, s.record.writes, []int{3000, len(s.record.writes)}[s.IntN(2)])
		result, _ := target.getResult()
		s.mutex.Unlock()
		if result.GetOutcome() == outcomeOK && target.request.GetMovePlayer() == nil && s.getLatestID(target.request.Player) != target.request.Player {
			s.sendAttempt(s.ctx, target, attemptRepeat)
			return
		}
	}
}

// listCustomerReads returns a read of each customer's latest ID.
func (w *workload) listCustomerReads() (requests []*sunreachv1.ReadRequest) {
	for _, player := range w.customerIDs {
		requests = append(requests, newGetPlayer(w.getLatestID(player)))
	}
	return requests
}
