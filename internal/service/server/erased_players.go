package server

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

// erasureLookupTimeout bounds how long a response waits for the shards of other players than the caller. They are in the caller's region.
const erasureLookupTimeout = 500 * time.Millisecond

// hideErasedPlayers returns response, or a copy, for a token of caller. Records outlive their players, and one shard of each region
// knows of an erasure. So those of the caller's region are asked, and an ID is hidden unless its shard confirms it. An erased caller gets an error.
func (s *Server) hideErasedPlayers(ctx context.Context, caller string, response any) (any, error) {
	players := map[string]*sunreachv1.Error{}
	if needsOwnLookup(response, caller) {
		players[caller] = nil
	}
	for _, field := range listCounterparties(response, caller) {
		players[*field] = nil
	}
	if len(players) == 0 {
		return response, nil
	}
	if err := s.lookUpErasures(ctx, caller, players); err != nil {
		return nil, err
	}
	for _, failure := range players {
		if failure != nil {
			copied := proto.Clone(response.(proto.Message))
			for _, field := range listCounterparties(copied, caller) {
				if players[*field] != nil {
					*field = redactedPlayer
				}
			}
			return copied, nil
		}
	}
	return response, nil
}

// needsOwnLookup reports whether response has a record of caller that was read without its account.
func needsOwnLookup(response any, caller string) bool {
	switch typed := response.(type) {
	case *sunreachv1.Order, *sunreachv1.Trade:
		return true
	case *sunreachv1.LedgerBatch:
		return len(typed.GetEntries()) > 0
	case *sunreachv1.Listing:
		for _, field := range listPastParticipants(typed) {
			if *field == caller {
				return true
			}
		}
	}
	return false
}

// listCounterparties returns the fields that name other players in the caller's own records.
func listCounterparties(response any, caller string) (fields []*string) {
	addField := func(field *string) {
		if *field != "" && *field != caller {
			fields = append(fields, field)
		}
	}
	for _, entry := range listLedgerEntries(response) {
		addField(&entry.Counterparty)
	}
	if trade, isTrade := response.(*sunreachv1.Trade); isTrade {
		for _, side := range trade.GetSides() {
			addField(&side.Player)
		}
	}
	return fields
}

// checkOwnErasure returns player_erased for an erased caller, or why its shard has not answered.
func (s *Server) checkOwnErasure(ctx context.Context, caller string) error {
	return s.lookUpErasures(ctx, caller, map[string]*sunreachv1.Error{caller: nil})
}

// lookupReceiver has room for all of its calls.
type lookupReceiver chan *rpc.Call

func (r lookupReceiver) Complete(calls []*rpc.Call) {
	for _, call := range calls {
		r <- call
	}
}

// lookUpErasures sets the value of each key of players to nil if its shard confirms that it is not erased, and otherwise to the reason.
// It returns the reason of caller, or a refusal for overload, which a repetition soon overcomes.
func (s *Server) lookUpErasures(ctx context.Context, caller string, players map[string]*sunreachv1.Error) error {
	builder, completed := callBuilder{server: s}, make(lookupReceiver, len(players))
	builder.loadConfiguration()
	names, calls := map[*rpc.Call]string{}, make([]*rpc.Call, 0, len(players))
	unanswered := errNodeOverloaded.BuildDetail()
	// The node has just read a record of the caller, so it knows that region.
	callerID, _ := builder.translator.Layout.ParsePlayer(caller)
	for name := range players {
		players[name] = unanswered
		if id, err := builder.translator.Layout.ParsePlayer(name); err == nil { // This node may lack an added region.
			if name != caller {
				id.Region = callerID.Region
			}
			// This is the smallest read that finds a player's account.
			query := &sunreachv1.ReadRequest_ListPlayerBids{ListPlayerBids: &sunreachv1.ListPlayerBidsRequest{Player: name, PageSize: 1}}
			call := &rpc.Call{Shard: builder.translator.Layout.GetShardMap().GetPlayerShard(id), Query: &sunreachv1.ReadRequest{Query: query}, Receiver: completed}
			calls, names[call] = append(calls, call), name
		}
	}
	ticket := s.openLookupTicket(ctx, len(players))
	if ticket == nil {
		return newStatusError(unanswered)
	}
	defer ticket.close()
	s.config.Backend.Submit(calls)
	timeout := time.NewTimer(erasureLookupTimeout)
	defer timeout.Stop()
	for isLate := false; len(names) > 0 && (!isLate || players[caller] == unanswered); {
		select {
		case call := <-completed:
			failure := builder.getReadResponse(call).GetError()
			switch failure.GetCode() {
			// The shard of another region's player answers invalid_argument unless it knows of an erasure.
			case command.CodeInvalidArgument.String(), command.CodePlayerNotFound.String(), command.CodePlayerMoved.String(), command.CodePlayerMoving.String():
				failure = nil
			case command.CodeOverloaded.String():
				return newStatusError(failure)
			}
			players[names[call]] = failure
			delete(names, call)
		case <-timeout.C:
			isLate = true
		case <-ctx.Done():
			return newStatusError(unanswered)
		}
	}
	if failure := players[caller]; failure != nil {
		return newStatusError(failure)
	}
	return nil
}
