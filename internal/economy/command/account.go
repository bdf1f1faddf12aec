package command

import "github.com/sulvane/sunreach/internal/base/topology"

// KeyProbe marks the steps of package keyprobe, which keeps a key of a player who moves from executing under two IDs.
// The values are part of the stored format.
type KeyProbe uint8

// The flags. Only format.Version4 uses the first two. Its shard answers a key that may be older than the move with a
// CodeNeedsKeyProbe that names the previous ID, where the write gets the key's result, the next ID to probe, or CodeKeyIsUnused.
const (
	// KeyIsProbe marks a write that only asks for its key's result.
	KeyIsProbe KeyProbe = 1 << iota
	// KeyIsProbed says that the earlier IDs have no result for the write.
	KeyIsProbed
	// MoveIsAnnouncement marks a move_player that only tells the shard of Player that Counterparty may move there.
	MoveIsAnnouncement
	// MoveIsAnnounced says that the new ID's shard has committed that announcement.
	MoveIsAnnounced
)

// NewMoveAnnouncement returns the command that tells the shard of successor that player may move there. Nothing is recorded under key.
func NewMoveAnnouncement(player, successor topology.PlayerID, key KeyID, caller []byte) *Command {
	announcement := &Command{Operation: OperationMovePlayer, Caller: caller, Counterparty: player, KeyProbe: MoveIsAnnouncement}
	announcement.Player, announcement.Key = successor, key
	return announcement
}

// ProbeStep is what a shard asks of the node that has a call, before it can answer.
type ProbeStep uint8

// The steps.
const (
	// ProbeStepInheritance asks for Command.Inheritance.
	ProbeStepInheritance ProbeStep = iota + 1
	// ProbeStepAnnouncement asks for MoveIsAnnounced.
	ProbeStepAnnouncement
)

// NewProbeStepResult returns a CodeNeedsKeyProbe that names no player.
func NewProbeStepResult(step ProbeStep) Result {
	return Result{Code: CodeNeedsKeyProbe, Value: int64(step)}
}

// GetProbeStep reverses NewProbeStepResult, and returns zero for any other result.
func (r *Result) GetProbeStep() ProbeStep {
	return ProbeStep(selectIf(r.Code == CodeNeedsKeyProbe && r.Reference == 0, r.Value))
}

// SetKey sets the player, and the IDs of its idempotency key.
func (c *Command) SetKey(player topology.PlayerID, key string) {
	c.Player, c.Key = player, NewKeyID(player, key)
	// Every spelling of a UUIDv7 already has the same ID.
	if !c.Key.IsTimed() {
		c.CanonicalKey = NewCanonicalKeyID(player, key)
		c.VariantKey, c.IsVariantKnown = NewVariantKeyID(player, key), true
	}
}

// NewPlayerResult returns a result that names player. isOwn says that this is, or was, the ID of the request's player.
// For CodeNeedsKeyProbe, whose player always is, it says that the shard has a result that overrides a rejection.
func NewPlayerResult(code Code, player topology.PlayerID, isOwn bool) Result {
	result := Result{Code: code}
	result.SetNamedPlayer(player, isOwn)
	return result
}

// SetNamedPlayer replaces the arguments of NewPlayerResult.
func (r *Result) SetNamedPlayer(player topology.PlayerID, isOwn bool) {
	r.Reference, r.Value = player.Account, int64(player.Region)<<1|selectIf[int64](isOwn, 1)
}

// GetNamedPlayer reverses NewPlayerResult.
func (r *Result) GetNamedPlayer() (player topology.PlayerID, isOwn bool) {
	return topology.PlayerID{Account: r.Reference, Region: topology.RegionID(r.Value >> 1)}, r.Value&1 != 0
}

// Obligation is something that keeps a player from being moved or erased. The values are part of the stored format.
type Obligation uint8

// The obligations.
const (
	ObligationPendingRequests Obligation = iota
	ObligationListings
	ObligationLeadingBids
	ObligationOrders
	ObligationDrawEntries
	ObligationTradeOffers
	ObligationOpenedTrades
	ObligationSentMail
	ObligationDebts
	ObligationCount
)

var obligationNames = [ObligationCount]string{
	"pending_requests", "open_listings", "leading_bids", "open_orders", "draw_entries", "trade_offers", "open_trades", "open_mail", "debts",
}

// NewBusyResult returns CodePlayerBusy for a player who has count of obligation.
func NewBusyResult(obligation Obligation, count int) Result {
	return Result{Code: CodePlayerBusy, Reference: uint64(obligation), Value: int64(count)}
}

// GetObligationName returns the name of the obligation of a NewBusyResult.
func (r *Result) GetObligationName() string {
	return obligationNames[r.Reference%uint64(ObligationCount)]
}

// isClosable excludes account 0, which the operators' actions of its region need.
func isClosable(c *Command) bool { return c.Player.Account != 0 }

func isValidMove(c *Command) bool { return isClosable(c) && c.Counterparty.Account != 0 }
