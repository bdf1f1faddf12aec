package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	// backfillConcurrency bounds the players of one shard whose ledgers a stream reads at once.
	backfillConcurrency = 32
	// The first page is short, because most players are only a few entries behind.
	firstBackfillPageSize, backfillPageSize = 8, 256
	// minVersionSkip is less than a restore adds to its next version.
	minVersionSkip     = 1 << 16
	backfillRetryDelay = 250 * time.Millisecond
)

// playerStart selects a player's unsent entries, whatever the position of the player's shard.
type playerStart struct {
	afterVersion uint64
	// firstSequence follows the player's last sent entry, or is zero.
	firstSequence uint64
}

func (p playerStart) includes(version, sequence uint64) bool {
	return version > p.afterVersion && sequence >= p.firstSequence
}

// precedesSkip reports whether nextVersion, the player's first known version after an unused start, is as far from it as after a restore.
// Changes without an entry can have the same effect.
func (p playerStart) precedesSkip(nextVersion uint64) bool {
	return p.firstSequence == 0 && p.afterVersion != 0 && nextVersion > p.afterVersion && nextVersion-p.afterVersion >= minVersionSkip
}

// precedesRestore is precedesSkip if bounds, which are at least as new as nextVersion, show a restore after the start.
// afterVersion may then be that of a lost change.
func (p playerStart) precedesRestore(nextVersion uint64, bounds shardBounds) bool {
	return p.precedesSkip(nextVersion) && p.afterVersion <= bounds.maxLostVersion
}

func newLostVersionError(player string, afterVersion uint64) error {
	return protocol.NewErrorf(command.CodeCursorExpired, "after_versions[%q]=%d is from before a restore, which may have undone that change", player, afterVersion)
}

func getSequence(entry *sunreachv1.LedgerEntry) uint64 {
	return topology.GetObjectSequence(entry.GetId())
}

// selectPlayerStarts keeps the cursor's starts of the selected players, and overrides them with afterVersions.
func (s *stream) selectPlayerStarts(afterVersions map[string]uint64) error {
	for shard, starts := range s.playerStarts {
		maps.DeleteFunc(starts, func(account uint64, _ playerStart) bool { return !s.isSelected(shard, account) })
	}
	for name, version := range afterVersions {
		player, err := s.world.Regions.ParsePlayer(name)
		if err != nil {
			return protocol.NewErrorf(command.CodeInvalidArgument, "after_versions has key %.300s", err).WithCause(err)
		}
		shard := s.world.GetShardMap().GetPlayerShard(player)
		if !s.isSelected(shard, player.Account) {
			return protocol.NewErrorf(command.CodeInvalidArgument, "after_versions has key %q, which is not in players", name)
		}
		s.setPlayerStart(shard, player.Account, playerStart{afterVersion: version})
	}
	s.afterVersionCount = uint32(len(afterVersions))
	return nil
}

// backfill sends the entries that one player's start selects before the shard's position. It follows
// the player's own chain, so its cost does not depend on how much the shard's other players have written.
type backfill struct {
	stream  *stream
	shard   topology.ShardID
	account uint64
	player  string
	playerStart
	endSequence uint64
	// hasStartEntry says that an entry has afterVersion, and nextVersion is the lowest later version that was read, or zero.
	hasStartEntry bool
	nextVersion   uint64
}

// backfillPlayers runs the backfills of a shard's starts, up to endSequence.
func (s *stream) backfillPlayers(ctx context.Context, shard topology.ShardID, starts map[uint64]playerStart, endSequence uint64) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(backfillConcurrency)
	for account, start := range starts {
		player := s.world.Regions.FormatPlayer(topology.PlayerID{Region: shard.Region(), Account: account})
		group.Go(func() error {
			task := &backfill{stream: s, shard: shard, account: account, player: player, playerStart: start, endSequence: endSequence}
			if err := panics.CatchError(func() error { return task.run(ctx) }); !hasCode(err, command.CodePlayerErased) {
				return err
			}
			// Only an earlier binary ignores include_erased.
			return protocol.NewErrorf(command.CodeCursorExpired, "after_versions[%q] names an erased player; leave it out of players", player)
		})
	}
	return group.Wait()
}

func hasCode(err error, code command.Code) bool {
	failure, isFailure := errors.AsType[*protocol.Error](err)
	return isFailure && failure.Code == code
}

func (b *backfill) run(ctx context.Context) error {
	response, err := b.readShard(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPlayer{
		GetPlayer: &sunreachv1.GetPlayerRequest{Player: b.player, PageSize: 1},
	}})
	switch version := response.GetPlayer().GetVersion(); {
	case hasCode(err, command.CodePlayerMoved), hasCode(err, command.CodePlayerMoving), hasCode(err, command.CodePlayerErased): // Only the ledger can be read.
	case err != nil && !hasCode(err, command.CodePlayerNotFound):
		return err
	case version == b.afterVersion:
		return nil
	case version < b.afterVersion:
		return protocol.NewErrorf(command.CodeInvalidArgument, "after_versions[%q]=%d exceeds the player's version=%d", b.player, b.afterVersion, version)
	default:
		b.nextVersion = version
	}
	// A chain is read newest first, so only the tokens of the pages between the newest and the oldest are kept.
	newest, err := b.readPage(ctx, "")
	oldest, tokens := newest, []string(nil)
	for err == nil && oldest.GetNextPageToken() != "" && !b.reachesStart(oldest) {
		var older *sunreachv1.LedgerEntryPage
		if older, err = b.readPage(ctx, oldest.GetNextPageToken()); older.GetPruned() && len(older.GetEntries()) == 0 {
			oldest.Pruned, oldest.MaxPrunedVersion = true, older.GetMaxPrunedVersion() // It ends with the oldest retained entry, which checkPrunedEntries needs.
			break
		}
		oldest, tokens = older, append(tokens, oldest.GetNextPageToken())
	}
	if err != nil {
		return err
	}
	if err := b.checkRestores(ctx); err != nil {
		return err
	}
	if err := b.sendPage(ctx, oldest); err != nil || len(tokens) == 0 {
		return err
	}
	for _, token := range slices.Backward(tokens[:len(tokens)-1]) {
		page, err := b.readPage(ctx, token)
		if err == nil {
			err = b.sendPage(ctx, page)
		}
		if err != nil {
			return err
		}
	}
	return b.sendPage(ctx, newest)
}

// checkRestores follows the read of all pages. Only an entry proves that a restore has kept the start's version.
// The start then moves past the skipped versions, which selects the same entries.
func (b *backfill) checkRestores(ctx context.Context) error {
	if !b.precedesSkip(b.nextVersion) {
		return nil
	} else if !b.hasStartEntry {
		response, err := b.readLedgerBounds(ctx)
		if err == nil && b.precedesRestore(b.nextVersion, getShardBounds(response.GetShardLedger())) {
			err = newLostVersionError(b.player, b.afterVersion)
		}
		return err
	}
	start := playerStart{afterVersion: b.nextVersion - 1}
	b.stream.sendUpdate(ctx, update{isBackfill: true, apply: func() error {
		b.stream.setPlayerStart(b.shard, b.account, start)
		return nil
	}})
	return ctx.Err()
}

// reachesStart reports whether page has an entry from before the start.
func (b *backfill) reachesStart(page *sunreachv1.LedgerEntryPage) bool {
	return slices.ContainsFunc(page.GetEntries(), func(entry *sunreachv1.LedgerEntry) bool { return !b.includes(entry.GetVersion(), getSequence(entry)) })
}

// sendPage sends the selected entries of the player's oldest unsent page.
func (b *backfill) sendPage(ctx context.Context, page *sunreachv1.LedgerEntryPage) error {
	if page.GetPruned() && !b.reachesStart(page) {
		if err := b.checkPrunedEntries(ctx, page); err != nil {
			return err
		}
	}
	var entries []*sunreachv1.LedgerEntry
	for _, entry := range slices.Backward(page.GetEntries()) {
		if sequence := getSequence(entry); b.includes(entry.GetVersion(), sequence) && sequence < b.endSequence {
			entries, b.firstSequence = append(entries, entry), sequence+1
		}
	}
	if len(entries) > 0 {
		b.stream.sendUpdate(ctx, update{isBackfill: true, apply: func() error { return b.stream.addBackfillEntries(b.shard, b.account, entries) }})
	}
	return ctx.Err()
}

// checkPrunedEntries fails unless all of the player's entries before page, which are pruned, precede the start.
func (b *backfill) checkPrunedEntries(ctx context.Context, page *sunreachv1.LedgerEntryPage) error {
	if version := page.GetMaxPrunedVersion(); version != 0 && version <= b.afterVersion {
		return nil
	}
	response, err := b.readLedgerBounds(ctx)
	if err != nil || b.firstSequence >= response.GetShardLedger().GetFirstRetained() {
		return err
	}
	if entries := page.GetEntries(); len(entries) > 0 {
		// The entries of one version have one timestamp, so none of the oldest retained version is pruned if that is later.
		oldest, prunedAt := entries[len(entries)-1], response.GetShardLedger().GetPrunedTimestamp()
		if oldest.GetVersion() == b.afterVersion+1 && prunedAt != 0 && prunedAt < oldest.GetTimestamp() {
			return nil
		}
	}
	return protocol.NewErrorf(command.CodeCursorExpired, "after_versions[%q]=%d may precede entries that are no longer retained", b.player, b.afterVersion)
}

// readLedgerBounds returns a ShardLedger without entries.
func (b *backfill) readLedgerBounds(ctx context.Context) (*sunreachv1.ReadResponse, error) {
	return b.readShard(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ReadShardLedger{
		ReadShardLedger: &sunreachv1.ReadShardLedgerRequest{FirstSequence: math.MaxUint64},
	}})
}

func (b *backfill) readPage(ctx context.Context, token string) (*sunreachv1.LedgerEntryPage, error) {
	request := &sunreachv1.ListLedgerEntriesRequest{Player: b.player, PageSize: backfillPageSize, PageToken: token, IncludeErased: true}
	if token == "" {
		request.PageSize = firstBackfillPageSize
	}
	response, err := b.readShard(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListLedgerEntries{ListLedgerEntries: request}})
	for _, entry := range response.GetLedgerEntryPage().GetEntries() {
		if version := entry.GetVersion(); version == b.afterVersion {
			b.hasStartEntry = true
		} else if version > b.afterVersion {
			b.nextVersion = min(cmp.Or(b.nextVersion, version), version)
		}
	}
	return response.GetLedgerEntryPage(), err
}

// readShard repeats query until the shard has answered it. Meanwhile the stream reports the shard as missing.
func (b *backfill) readShard(ctx context.Context, query *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
	for hasFailed := false; ctx.Err() == nil; hasFailed = true {
		response, failure := b.stream.reader.executeScheduledQuery(ctx, b.shard, query)
		isAnswered := failure == nil || failure.Code == command.CodePlayerMoving || failure.Code.Outcome() == command.OutcomeError || failure.Code.Outcome() == command.OutcomeRejected
		if isAnswered == hasFailed {
			b.stream.reportMissing(ctx, b.shard, !isAnswered)
		}
		if failure == nil {
			return response, nil
		} else if isAnswered {
			return nil, fmt.Errorf("read the ledger of player=%s: %w", b.player, failure)
		}
		sleep(ctx, backfillRetryDelay)
	}
	return nil, ctx.Err()
}

// addBackfillEntries adds a player's entries from before the shard's position to the batch, and sends each full one.
func (s *stream) addBackfillEntries(shard topology.ShardID, account uint64, entries []*sunreachv1.LedgerEntry) error {
	for _, entry := range entries {
		s.advancePlayerStart(shard, account, getSequence(entry))
		if s.entries.addMessage(entry); s.entries.isFull() {
			if err := s.sendBatch(); err != nil {
				return err
			}
		}
	}
	return nil
}

// advancePlayerStart records that the account's entry of sequence is in the batch.
func (s *stream) advancePlayerStart(shard topology.ShardID, account, sequence uint64) {
	s.setPlayerStart(shard, account, playerStart{afterVersion: s.playerStarts[shard][account].afterVersion, firstSequence: sequence + 1})
}
