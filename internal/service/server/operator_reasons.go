package server

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/trail"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	cachedSubjectCount = 1 << 16
	// maxTrailLookupCount bounds the concurrent reads of the trail for one response.
	maxTrailLookupCount = 32
)

// mayHaveOperatorReason reports whether entry's reason would be an operator's if its subject is one.
// A discard and an entry with a reference, such as a deposit's sink, have fixed reasons, and may be in no trail.
func mayHaveOperatorReason(entry *sunreachv1.LedgerEntry) bool {
	changesSupply := entry.GetKind() == ledger.KindMint.String() || entry.GetKind() == ledger.KindSink.String()
	hasFixedReason := entry.GetReferenceId() != 0 || entry.GetReason() == ledger.ReasonDiscarded
	return changesSupply && !hasFixedReason && entry.GetReason() != "" && isByService(entry) && !hasOperatorReason(entry)
}

// findOperatorSubjects returns the subjects of entries that are operators although the entries lack the mark, as all do from
// before cluster version 4. An entry does not have its version, so the trail is asked once for each subject.
func (s *Server) findOperatorSubjects(ctx context.Context, entries []*sunreachv1.LedgerEntry) (map[string]bool, error) {
	if len(entries) == 0 {
		return nil, nil
	}
	found, unknown := map[string]bool{}, map[string]*sunreachv1.LedgerEntry{}
	for _, entry := range entries {
		if !mayHaveOperatorReason(entry) {
			continue
		}
		key := entry.GetService()
		if isOperator, isCached := s.operatorSubjects.Get(key); isCached {
			found[key] = isOperator
		} else {
			unknown[key] = entry
		}
	}
	if len(unknown) == 0 {
		return found, nil
	}
	ticket := s.openLookupTicket(ctx, scanCost*len(unknown))
	if ticket == nil {
		return nil, errNodeOverloaded
	}
	defer ticket.close()
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxTrailLookupCount)
	for key, entry := range unknown {
		group.Go(func() error {
			isOperator, err := s.isInTrail(ctx, entry)
			if err == nil {
				s.operatorSubjects.Add(key, isOperator)
				mutex.Lock()
				defer mutex.Unlock()
				found[key] = isOperator
			}
			return err
		})
	}
	return found, group.Wait()
}

// isInTrail reports whether the caller of entry has an operator action on its player at its timestamp.
func (s *Server) isInTrail(ctx context.Context, entry *sunreachv1.LedgerEntry) (bool, error) {
	layout := s.config.Backend.GetWorld().Regions
	player, err := layout.ParsePlayer(entry.GetPlayer())
	if err != nil {
		return false, err
	}
	first := protocol.FormatTrailPosition(trail.GetFirstPosition(hlc.Timestamp(entry.GetTimestamp())))
	// A filter scans on until it finds a match, so the first query has none. Most timestamps have no action at all.
	for _, query := range []*sunreachv1.ListOperatorActionsRequest{
		{PageToken: first, PageSize: 1}, {PageToken: first, PageSize: 1, Caller: entry.GetService(), Player: entry.GetPlayer()},
	} {
		response, err := s.readShard(ctx, layout.GetShardMap().GetPlayerShard(player), &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListOperatorActions{ListOperatorActions: query}})
		if err != nil {
			return false, err
		} else if response.GetError() != nil {
			return false, newStatusError(response.GetError())
		}
		if actions := response.GetOperatorActionPage().GetActions(); len(actions) == 0 || actions[0].GetTimestamp() != entry.GetTimestamp() {
			return false, nil
		}
	}
	return true, nil
}
