package main

import (
	"cmp"
	"slices"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// loadAccountFixture reads the record of a run with receipts, debts, mail, moves and filters.
var loadAccountFixture = sync.OnceValues(func() (*record, error) { return loadRecord("testdata/accounts.json.gz") })

// changeResults is changeWrites for the decided writes.
func changeResults(change func(*sunreachv1.WriteRequest, *sunreachv1.WriteResponse)) func(*testing.T, *record) {
	return changeWrites(func(request *sunreachv1.WriteRequest, result *sunreachv1.WriteResponse) {
		if result != nil {
			change(request, result)
		}
	})
}

// acceptRejected turns each rejection with code into a success.
func acceptRejected(code string) func(*testing.T, *record) {
	return changeResults(func(_ *sunreachv1.WriteRequest, result *sunreachv1.WriteResponse) {
		if result.GetError().GetCode() == code {
			result.Outcome, result.Error = outcomeOK, nil
		}
	})
}

func changeLedger(change func(*sunreachv1.LedgerEntry)) func(*testing.T, *record) {
	return func(_ *testing.T, recorded *record) {
		recorded.ledger = proto.CloneOf(&sunreachv1.LedgerBatch{Entries: recorded.ledger}).Entries
		for _, entry := range recorded.ledger {
			change(entry)
		}
	}
}

// appendRegionRefusal adds an attempt of kind to a decided write for which isSelected is true with some other region, whose refusal names that region.
func appendRegionRefusal(kind attemptKind, isSelected func(checked *checker, player, resultCode string, region int) bool) func(*testing.T, *record) {
	return func(t *testing.T, recorded *record) {
		checked := checkRecord(recorded)
		for index, original := range recorded.writes {
			player := original.request.Player
			result, _ := original.getResult()
			for region, name := range regionNames {
				if result != nil && region != getRegion(player) && isSelected(checked, player, result.GetError().GetCode(), region) {
					forged, refusal := *original, &sunreachv1.Error{Code: "region_unreachable", Region: name, RetryAfterMs: 100}
					forged.attempts = append(slices.Clone(forged.attempts), attempt{
						kind: kind, start: never, end: never, response: &sunreachv1.WriteResponse{Outcome: outcomeRefused, Error: refusal},
					})
					recorded.writes[index] = &forged
					return
				}
			}
		}
		t.Fatal("the record has no such write")
	}
}

var refuseConflictUnderNewID = appendRegionRefusal(attemptConflict, func(checked *checker, player, _ string, region int) bool {
	return checked.previousIDs[player] != "" && !checked.hasEarlierIDIn(player, region)
})

var refuseAbandonmentUnderOldID = appendRegionRefusal(attemptAbandon, func(checked *checker, player, resultCode string, region int) bool {
	laterIDs := checked.listLaterIDs(player, never)
	return resultCode == "player_moved" && getRegion(laterIDs[len(laterIDs)-1]) != region && !checked.hasEarlierIDIn(laterIDs[len(laterIDs)-1], region)
})

// replaceWithUnusedID changes an ID to another of its customer's range.
func replaceWithUnusedID(id *string) {
	if *id != "" {
		*id = formatCustomerID(regionNames[0], getCustomer(*id), accountsPerCustomer-1)
	}
}

func TestPlantedDefectsOfAccountsAreFound(t *testing.T) {
	t.Parallel()
	getPlayer, getPage := (*sunreachv1.ReadResponse).GetPlayer, (*sunreachv1.ReadResponse).GetListingPage
	for name, defect := range map[string]struct {
		falsify      func(*testing.T, *record)
		rulePrefixes []string
	}{
		"a redeemed receipt is accepted": {acceptRejected("receipt_redeemed"), []string{"PA a receipt is redeemed at most once", "PA only the redeemer's"}},
		"a reversed receipt is accepted": {acceptRejected("receipt_reversed"), []string{"PA a receipt is reversed at most once", "PA a receipt that was reversed first"}},
		"receipts are lost": {func(_ *testing.T, recorded *record) {
			recorded.writes = slices.DeleteFunc(recorded.writes, func(current *write) bool {
				result, _ := current.getResult()
				return getReceiptID(current.request) != "" && result.GetOutcome() == outcomeOK
			})
		}, []string{"PA receipt_redeemed", "PA receipt_reversed", "PA get_receipt includes", "PA get_receipt has", "G3 each final inventory"}},
		"a debt is forgotten": {changeReads(getPlayer, func(shown *sunreachv1.Player) { shown.Debts = nil }), []string{"PA a read has the ledger's debts"}},
		"a credit repays no debt": {changeReads(getPlayer, func(shown *sunreachv1.Player) { shown.Available = append(shown.Available, shown.Debts...) }), []string{
			"PA a player who owes",
		}},
		"a debt is doubled": {changeLedger(func(entry *sunreachv1.LedgerEntry) {
			if entry.Holding == "debt" {
				entry.Balance *= 2
			}
		}), []string{"PA debts add up"}},
		"a shortfall is invented": {changeResults(func(request *sunreachv1.WriteRequest, result *sunreachv1.WriteResponse) {
			if request.GetReverseReceipt() != nil {
				result.Shortfall++
			}
		}), []string{"PA a shortfall"}},
		"an ended mail is accepted": {acceptRejected("mail_not_found"), []string{"MA only its recipient ends", "MA the sender's ledger"}},
		"cash on delivery is free": {changeWrites(func(request *sunreachv1.WriteRequest, _ *sunreachv1.WriteResponse) {
			cmp.Or(request.GetSendMail(), &sunreachv1.SendMail{}).Price = 0
		}), []string{"MA a mailbox", "G3 each final inventory"}},
		"an old ID takes writes": {acceptRejected("player_moved"), []string{"MV an old ID", "MV an ID is left"}},
		"player_moved names the old ID": {changeResults(func(request *sunreachv1.WriteRequest, result *sunreachv1.WriteResponse) {
			cmp.Or(result.Error, &sunreachv1.Error{}).Player = request.Player
		}), []string{"MV player_moved"}},
		"previous IDs are lost":                   {changeReads(getPlayer, func(shown *sunreachv1.Player) { shown.PreviousPlayers = nil }), []string{"MV the new ID has"}},
		"a key executes again":                    {appendAttempt(attemptRepeat, &sunreachv1.WriteResponse{Outcome: outcomeOK}), []string{"MV a key returns"}},
		"a new ID asks an unrelated region":       {refuseConflictUnderNewID, []string{"G4 a recorded key gets no refusal"}},
		"an abandonment asks an unrelated region": {refuseAbandonmentUnderOldID, []string{"G4 a recorded key gets no refusal"}},
		"receipt_redeemed names an unused ID": {changeResults(func(_ *sunreachv1.WriteRequest, result *sunreachv1.WriteResponse) {
			if result.GetError().GetCode() == "receipt_redeemed" {
				replaceWithUnusedID(&result.Error.Player)
			}
		}), []string{"PA an answer names the ID"}},
		"get_receipt names an unused ID": {changeReads((*sunreachv1.ReadResponse).GetReceipt, func(shown *sunreachv1.Receipt) { replaceWithUnusedID(&shown.Player) }), []string{
			"PA an answer names the ID",
		}},
		"filters are ignored": {changeReads(getPage, func(page *sunreachv1.ListingPage) {
			for _, shown := range page.Listings {
				shown.Item.Properties = nil
			}
		}), []string{"SE a search shows only"}},
		"filters match nothing": {changeReads(getPage, func(page *sunreachv1.ListingPage) { page.Listings = nil }), []string{"SE a search includes"}},
	} {
		t.Run(name, func(t *testing.T) { expectViolationsIn(t, loadAccountFixture, defect.falsify, defect.rulePrefixes...) })
	}
}
