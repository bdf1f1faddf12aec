package checker

import (
	"errors"
	"sync"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/lab/history"
	"github.com/sulvane/sunreach/internal/operator/audit"
	"github.com/sulvane/sunreach/internal/translation/queries"
)

// NewDumpAuditor returns an Auditor that records the shards that it reads.
//
// The initial dump is for a world that is not empty, before the first recorded
// call and while no other client writes. For the final dump, every write must
// have its final result and every transfer must have had time to arrive;
// listings may still be expiring.
func NewDumpAuditor(recorder *history.Recorder, phase history.Phase) *audit.Auditor {
	writers := sync.Pool{New: func() any { return recorder.NewWriter() }}
	return &audit.Auditor{VisitPart: func(part *economy.State, archive kv.Reader) error {
		writer := writers.Get().(*history.Writer)
		defer writers.Put(writer)
		defer writer.Flush()
		return errors.Join(recordPlayers(writer, part, phase), recordObjects(writer, part, archive, phase))
	}}
}

// FinishDump records the report of a NewDumpAuditor, which completes the dump.
func FinishDump(recorder *history.Recorder, phase history.Phase, report *audit.Report) error {
	dump := history.Dump{
		Phase: phase, Cut: report.Cut, Catalog: report.Catalog.Append(nil), ReplicaCount: len(report.Replicas), AuditViolations: report.Violations,
		OperatorActionCount: report.OperatorActionCount, ShardsWithGaps: report.ShardsWithGaps,
	}
	for _, message := range report.InTransit {
		stack := history.Stack{Asset: uint32(message.Asset), Quantity: message.Quantity}
		dump.InTransit = append(dump.InTransit, history.Delivery{
			Player: message.Player, Stack: stack, Serial: message.Serial, ObjectID: message.ObjectID, IsTransfer: message.Lane != outbox.LaneMarket,
		})
	}
	recorder.RecordDump(dump)
	return recorder.Err()
}

// recordPlayers relies on VisitHoldings to visit one player's inventory at a time.
func recordPlayers(writer *history.Writer, state *economy.State, phase history.Phase) error {
	holds := map[uint64][]economy.HoldSummary{}
	for hold := range state.Holds() {
		holds[hold.Player.Account] = append(holds[hold.Player.Account], hold)
	}
	// An entry of a draw has no result yet, like a pending request.
	state.GetView().Drops.VisitEscrow(func(holding economy.Holding) {
		if holding.Location == holdings.LocationDraw {
			holds[holding.Player.Account] = append(holds[holding.Player.Account], economy.HoldSummary{IsPending: true})
		}
	})
	recorded := make(map[uint64]bool, state.GetCounts().Players)
	var current history.PlayerState
	recordPlayer := func() {
		summary, _ := state.FindPlayer(current.Player.Account)
		current.Version, recorded[current.Player.Account] = summary.Version, true
		for _, hold := range holds[current.Player.Account] {
			if hold.IsPending {
				current.PendingCount++
			} else {
				stack := history.Stack{Asset: uint32(hold.Funds.Asset), Quantity: hold.Funds.Quantity}
				current.Holdings = append(current.Holdings, history.Holding{Stack: stack, Location: history.LocationLeadingBid})
			}
		}
		for _, debt := range state.GetView().Holdings.ListDebts(state.GetView().Holdings.FindPlayer(current.Player.Account)) {
			stack := history.Stack{Asset: uint32(debt.Asset), Quantity: -debt.Quantity}
			current.Holdings = append(current.Holdings, history.Holding{Stack: stack, Location: history.LocationDebt})
		}
		writer.RecordPlayer(phase, &current)
		current = history.PlayerState{Holdings: current.Holdings[:0]}
	}
	err := state.VisitHoldings(func(holding economy.Holding) {
		location := history.LocationAvailable
		if holding.Location == economy.LocationClaimable {
			location = history.LocationClaimable
		} else if holding.Location != economy.LocationAvailable {
			return
		}
		if len(current.Holdings) > 0 && holding.Player != current.Player {
			recordPlayer()
		}
		stack := history.Stack{Asset: uint32(holding.Asset), Quantity: holding.Quantity}
		current.Player, current.Holdings = holding.Player, append(current.Holdings, history.Holding{Stack: stack, Serial: holding.Serial, Location: location})
	})
	if len(current.Holdings) > 0 {
		recordPlayer()
	}
	for player := range state.Players() {
		if !recorded[player.ID.Account] {
			current.Player = player.ID
			recordPlayer()
		}
	}
	return err
}

func recordObjects(writer *history.Writer, state *economy.State, archive kv.Reader, phase history.Phase) error {
	reader := queries.NewReader(state)
	for _, drop := range reader.ListDrops() {
		unconfirmedRegions, _ := reader.Drops.ListUnconfirmedRegions(reader.Drops.Find(drop.DropId))
		for _, region := range unconfirmedRegions {
			drop.UnconfirmedRegions = append(drop.UnconfirmedRegions, state.GetLayout()[region].Name)
		}
		writer.RecordObject(phase, &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Drop{Drop: drop}})
	}
	for open := range reader.Mail.All {
		page := &sunreachv1.MailPage{Mail: []*sunreachv1.Mail{reader.BuildMail(&open)}}
		writer.RecordObject(phase, &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_MailPage{MailPage: page}})
	}
	err := reader.VisitOrders(archive, func(order *sunreachv1.Order) {
		writer.RecordObject(phase, &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Order{Order: order}})
	})
	if err != nil {
		return err
	}
	return reader.VisitListingsAndTrades(archive, func(listing *sunreachv1.Listing) {
		// The last event is the creation, which has the terms of the deposit.
		listing.History = listing.History[len(listing.History)-1:]
		writer.RecordObject(phase, &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Listing{Listing: listing}})
	}, func(trade *sunreachv1.Trade) {
		writer.RecordObject(phase, &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Trade{Trade: trade}})
	})
}
