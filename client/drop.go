package client

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/internal/base/draw"
)

// ListDropWinners reads every page of list_drop_winners, and returns them as one.
// The result is incomplete if it has MissingRegions.
func (s *Session) ListDropWinners(ctx context.Context, dropID uint64) (*sunreachv1.DropWinnerPage, error) {
	all := &sunreachv1.DropWinnerPage{}
	var covered token.Token
	for query := (&sunreachv1.ListDropWinnersRequest{DropId: dropID}); ; {
		response, err := s.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListDropWinners{ListDropWinners: query}})
		if err != nil {
			return nil, err
		}
		page := response.GetDropWinnerPage()
		parsed, _ := token.Parse(response.GetConsistencyToken()) // A node has formatted it.
		covered.Merge(parsed)
		all.ConsistencyToken = covered.String()
		all.Winners, all.Demand = append(all.Winners, page.GetWinners()...), page.GetDemand()
		all.UncancelledRegions = slices.Compact(slices.Sorted(slices.Values(append(all.UncancelledRegions, page.GetUncancelledRegions()...))))
		all.MissingRegions = slices.Compact(slices.Sorted(slices.Values(append(all.MissingRegions, page.GetMissingRegions()...))))
		if query.PageToken = page.GetNextPageToken(); query.GetPageToken() == "" {
			return all, nil
		}
	}
}

// ListDrawEntries reads every page of list_draw_entries.
func (s *Session) ListDrawEntries(ctx context.Context, dropID uint64) (entries []*sunreachv1.DrawEntry, err error) {
	for query := (&sunreachv1.ListDrawEntriesRequest{DropId: dropID}); ; {
		response, err := s.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListDrawEntries{ListDrawEntries: query}})
		if err != nil {
			return nil, err
		}
		entries = append(entries, response.GetDrawEntryPage().GetEntries()...)
		if query.PageToken = response.GetDrawEntryPage().GetNextPageToken(); query.GetPageToken() == "" {
			return entries, nil
		}
	}
}

// VerifyDraw fails unless the drop's seed follows from its published hash, and the copies went to the entries with the lowest tickets.
func VerifyDraw(drop *sunreachv1.Drop, entries []*sunreachv1.DrawEntry) error {
	seed := drop.GetDraw().GetSeed()
	if err := verifySeed(drop.GetDraw()); err != nil {
		return err
	}
	if uint64(len(entries)) != drop.GetDraw().GetEntryCount() {
		return fmt.Errorf("%d entries are listed, expected entry_count=%d", len(entries), drop.GetDraw().GetEntryCount())
	}
	type rankedEntry struct {
		*sunreachv1.DrawEntry
		ticket draw.Ticket
	}
	ranked := make([]rankedEntry, len(entries))
	for index, entry := range entries {
		ranked[index] = rankedEntry{entry, draw.ComputeTicket(seed, entry.GetPlayer())}
	}
	slices.SortFunc(ranked, func(a, b rankedEntry) int { return bytes.Compare(a.ticket[:], b.ticket[:]) })
	for rank, entry := range ranked {
		var expected uint64
		if rank < int(drop.GetTerms().GetStockCount()) {
			expected = drop.GetFirstSerial() + uint64(rank)
		}
		if entry.GetSerial() != expected || rank > 0 && entry.ticket == ranked[rank-1].ticket {
			return fmt.Errorf("player=%s has rank=%d and serial=%d, expected one entry with serial=%d", entry.GetPlayer(), rank, entry.GetSerial(), expected)
		}
	}
	return nil
}

// verifySeed accepts both kinds of draw. In one without a secret and entropy, seed_hash is that of the seed itself.
func verifySeed(published *sunreachv1.Draw) error {
	name, committed := "seed", published.GetSeed()
	if secret, entropy := published.GetSecret(), published.GetEntropy(); len(secret)+len(entropy) > 0 {
		if seed := draw.ComputeSeed(secret, entropy); !bytes.Equal(seed[:], published.GetSeed()) {
			return fmt.Errorf("seed=%x is not the SHA-256 of secret=%x and entropy=%x", published.GetSeed(), secret, entropy)
		}
		name, committed = "secret", secret
	}
	if hash := draw.HashSecret(committed); !bytes.Equal(hash[:], published.GetSeedHash()) {
		return fmt.Errorf("%s=%x does not have seed_hash=%x", name, committed, published.GetSeedHash())
	}
	return nil
}
