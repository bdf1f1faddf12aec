package audit

import (
	"fmt"
	"maps"
	"slices"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// ShardSummary is what the world-wide checks need to know about one shard.
type ShardSummary struct {
	Shard topology.ShardID
	// Catalog is encoded, and has AssetCount assets.
	Catalog                               []byte
	AssetCount, PlayerCount, ListingCount int
	LedgerEntryCount, OperatorActionCount uint64
	// HasHadGap is opentime.Clock.HasHadGracePeriod, or market.Listings.HasProlongedAuction.
	HasHadGap bool
	Assets    map[catalog.AssetID]*assetSums
	Items     []itemLocation
	Orders    []orderEscrow
	Mail      []mailRecord
	Moves     []moveEnd
	Messages  []economy.Holding
	Inbound   []inboundChannel
	Outbound  []outboundChannel
}

// inboundChannel has the checksum of the messages up to its high-water mark.
type inboundChannel struct {
	outbox.InboundChannel
	Checksum uint64
}

// outboundChannel has the checksum of each position from Acknowledged to Last.
type outboundChannel struct {
	outbox.Channel
	Checksums []uint64
}

// replicaAudit is the state of the checks of one replica.
type replicaAudit struct {
	ShardSummary
	hash         uint64
	violations   []string
	replay       ledgerReplay
	history      historyAudit
	omitsHistory bool
	// timestamp is that of the shard's last entry.
	timestamp        hlc.Timestamp
	pendingHoldCount int
	// catalog and retained are those of the first part.
	catalog  *catalog.Catalog
	retained *ledger.Ledger
	// assetsByID has the values of Assets, and finds most without hashing.
	assetsByID flat.SparseArray[*assetSums]
}

// assetSums has the three records of one asset on one shard.
type assetSums struct {
	Available, Claimable, Escrow, Debts economy.Sum
	Totals                              economy.Totals
	ledger                              ledger.AssetTotals
}

type itemLocation struct {
	Serial   uint64
	Shard    topology.ShardID
	Location economy.Location
}

// ledgerReplay sums a shard's ledger entries in order.
type ledgerReplay struct {
	totals                      ledger.Totals
	firstSequence, nextSequence uint64
	entryCount, misorderedCount uint64
	itemEntryCount              uint64
	lastKeyedWrite              hlc.Timestamp
	// fingerprints has each account's entries minus its holdings.
	fingerprints accountSums
}

func (r *ledgerReplay) addEntry(entry *ledger.Entry) {
	if r.nextSequence == 0 {
		r.firstSequence = entry.Sequence
	} else if entry.Sequence < r.nextSequence {
		r.misorderedCount++
	}
	r.entryCount++
	r.nextSequence = entry.Sequence + 1
	r.totals.AddEntry(entry)
	if entry.Serial != 0 {
		r.itemEntryCount++
	}
	if isKeyedWrite(entry) {
		r.lastKeyedWrite = entry.Timestamp
	}
	if entry.Holding != ledger.HoldingEscrow { // A debt counts as a negative available quantity.
		r.fingerprints.add(entry.Account, FingerprintHolding(entry.Asset, entry.Serial, entry.Holding == ledger.HoldingClaimable, entry.Amount))
	}
}

// accountSums has a sum for each account. Consecutive additions to one account cost one map update.
type accountSums struct {
	sums                 map[uint64]uint64
	lastAccount, lastSum uint64
}

func (a *accountSums) add(account, value uint64) {
	if account != a.lastAccount {
		a.flush()
		a.lastAccount = account
	}
	a.lastSum += value
}

func (a *accountSums) flush() {
	a.sums[a.lastAccount] += a.lastSum
	a.lastSum = 0
}

func (a *accountSums) listNonZeroAccounts() (accounts []uint64) {
	a.flush()
	for account, sum := range a.sums {
		if sum != 0 {
			accounts = append(accounts, account)
		}
	}
	slices.Sort(accounts)
	return accounts
}

// FingerprintHolding returns quantity times an odd hash of the other arguments.
// Fingerprints add like quantities, so one word stands for a whole inventory,
// and a wrong quantity of one asset always changes it.
func FingerprintHolding(asset uint32, serial uint64, isSetAside bool, quantity int64) uint64 {
	hash := (uint64(asset) + 1) * 0x9e3779b97f4a7c15
	if isSetAside {
		hash = ^hash
	}
	hash = (hash ^ hash>>30 ^ serial) * 0xbf58476d1ce4e5b9
	hash = (hash ^ hash>>27) * 0x94d049bb133111eb
	return (hash ^ hash>>31 | 1) * uint64(quantity)
}

// readReplica returns a hash of a replica's state and ledger. It passes the ledger's
// entries to replay and all records to history, and adds the state to records.
// Without replay, it leaves out the rows.
func readReplica(replica Replica, records *sortedRecords, history *historyAudit, replay *ledgerReplay, keepsArchive bool) (hash uint64, err error) {
	err = replica.ReadRecords(func(key, value []byte) error {
		if err := history.addRecord(key, value); err != nil {
			return fmt.Errorf("record key=%x: %w", key, err)
		}
		isPage := ledger.IsPageKey(key)
		if isPage || economy.IsRowKey(key) {
			if hash += economy.HashRecord(key, value); replay == nil {
				return nil
			}
		}
		switch {
		case isPage:
			return ledger.VisitPage(value, replay.addEntry)
		case len(key) > 0 && key[0] == kv.SpaceState, keepsArchive && economy.IsArchiveKey(key):
			return records.add(key, value)
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	rest, err := economy.HashWithoutRows(replica.Shard, records)
	return hash + rest, err
}

// auditReplica keeps the closed listings and trades only for visit, which may be nil.
func auditReplica(replica Replica, visit func(*economy.State, kv.Reader) error, omitsHistory bool) (_ *replicaAudit, err error) {
	var records sortedRecords
	s := &replicaAudit{ShardSummary: ShardSummary{Shard: replica.Shard, Assets: map[catalog.AssetID]*assetSums{}}, omitsHistory: omitsHistory}
	s.replay.fingerprints.sums = map[uint64]uint64{}
	if s.hash, err = readReplica(replica, &records, &s.history, &s.replay, visit != nil); err != nil {
		return nil, err
	}
	err = economy.LoadParts(replica.Shard, &records, func(part *economy.State, source kv.Reader) error {
		if err := s.addPart(part); err != nil || visit == nil {
			return err
		}
		return visit(part, source)
	})
	if err != nil {
		return nil, err
	}
	if s.checkAssets(); !omitsHistory {
		s.checkLedger()
		s.checkHistory()
	}
	return s, nil
}

func (s *replicaAudit) addPart(part *economy.State) error {
	if s.catalog == nil {
		if err := s.addFirstPart(part); err != nil {
			return err
		}
	}
	counts := part.GetCounts()
	s.PlayerCount, s.ListingCount = s.PlayerCount+counts.Players, s.ListingCount+counts.Listings
	return part.VisitHoldings(s.addHolding)
}

// addFirstPart takes the records that a shard has only once.
func (s *replicaAudit) addFirstPart(part *economy.State) error {
	s.catalog, s.retained = part.GetCatalog(), part.Ledger()
	s.Catalog, s.AssetCount = s.catalog.Append(nil), s.catalog.CountAssets()
	s.addChannels(part.Inbox(), part.Outbox())
	s.addOrders(part)
	s.addPayments(part)
	s.addMail(part)
	s.addAccounts(part)
	if peer, isHalted := part.GetHaltCause(); isHalted {
		s.addViolation("the shard has halted, because it has lost entries that shard=%s depends on", peer)
	}
	s.timestamp, s.history.expectedActions = part.GetTimestamp(), part.GetView().Trail.GetSummary()
	s.OperatorActionCount, s.HasHadGap = s.history.storedActions.Count, part.GetView().OpenClock.HasHadGracePeriod() || part.GetView().Listings.HasProlongedAuction
	for hold := range part.Holds() {
		if hold.IsPending {
			s.pendingHoldCount++
		}
	}
	if s.omitsHistory {
		s.replay.totals.AddTotals(s.retained.GetRetainedTotals())
	} else {
		if err := s.retained.VisitOpenPage(s.replay.addEntry); err != nil {
			return err
		}
		for _, loss := range part.ListArchiveLosses(&s.history.archive) {
			s.addViolation("%s", loss)
		}
	}
	for _, totals := range part.GetTotals() {
		s.getAssetSums(totals.Asset).Totals = totals
	}
	s.replay.totals.AddTotals(s.retained.GetPrunedTotals())
	for _, totals := range s.replay.totals.ListAssets() {
		if totals.Asset != 0 {
			s.getAssetSums(catalog.AssetID(totals.Asset)).ledger = totals
		}
	}
	return nil
}

func (s *replicaAudit) addChannels(received *outbox.Inbox, sent *outbox.Outbox) {
	for channel := range received.Channels() {
		s.Inbound = append(s.Inbound, inboundChannel{channel, received.GetPosition(channel.Source, channel.Lane).Checksum})
	}
	for channel := range sent.Channels() {
		position := sent.Seek(channel.Destination, channel.Lane, outbox.Position{}, 0)
		checksums, batch := []uint64{position.Checksum}, outbox.Batch{Count: 1}
		for _, message := range sent.Messages(channel.Destination, channel.Lane) {
			batch.Data = wire.AppendBytes(batch.Data[:0], message)
			position = position.Extend(batch)
			checksums = append(checksums, position.Checksum)
		}
		s.Outbound = append(s.Outbound, outboundChannel{channel, checksums})
	}
}

func (s *replicaAudit) addViolation(format string, arguments ...any) {
	if len(s.violations) < maxListedViolations {
		s.violations = append(s.violations, fmt.Sprintf(format, arguments...))
	}
}

func (s *replicaAudit) getAssetSums(asset catalog.AssetID) *assetSums {
	sums := s.assetsByID.Put(uint32(asset))
	if *sums == nil {
		*sums = &assetSums{}
		s.Assets[asset] = *sums
	}
	return *sums
}

func (s *replicaAudit) addHolding(holding economy.Holding) {
	sums := s.getAssetSums(holding.Asset)
	switch holding.Location {
	case economy.LocationMessage:
		s.Messages = append(s.Messages, holding)
		return
	case economy.LocationAvailable:
		sums.Available.Add(holding.Quantity)
	case economy.LocationClaimable:
		sums.Claimable.Add(holding.Quantity)
	case economy.LocationOrder:
		s.Orders = append(s.Orders, orderEscrow{ID: holding.ObjectID, QuantityOnBook: holding.Quantity})
		fallthrough
	default:
		sums.Escrow.Add(holding.Quantity)
	}
	if isClaimable := holding.Location == economy.LocationClaimable; isClaimable || holding.Location == economy.LocationAvailable {
		s.replay.fingerprints.add(holding.Player.Account, -FingerprintHolding(uint32(holding.Asset), holding.Serial, isClaimable, holding.Quantity))
	}
	if holding.Serial != 0 {
		s.Items = append(s.Items, itemLocation{holding.Serial, s.Shard, holding.Location})
	}
}

func (s *replicaAudit) checkAssets() {
	for _, asset := range slices.Sorted(maps.Keys(s.Assets)) {
		sums, name := s.Assets[asset], s.catalog.GetAssetName(asset)
		counted := sumIntegers(sums.Available.ToBigInt(), sums.Claimable.ToBigInt(), sums.Escrow.ToBigInt())
		totals := &sums.Totals
		balance := sumIntegers(totals.Minted.ToBigInt(), totals.Received.ToBigInt(), sums.Debts.ToBigInt())
		if balance.Sub(balance, sumIntegers(totals.Sunk.ToBigInt(), totals.Sent.ToBigInt())); counted.Cmp(balance) != 0 {
			s.addViolation("asset=%s: the state holds %s, but the running totals give %s", name, counted, balance)
		}
		// The ledger sums modulo 2^64.
		expected := ledger.AssetTotals{
			Asset: sums.ledger.Asset, Minted: sums.Totals.Minted.Low, Sunk: sums.Totals.Sunk.Low,
			Available: sums.Available.Low, Claimable: sums.Claimable.Low,
		}
		if sums.ledger != expected {
			s.addViolation("asset=%s: the ledger sums to %+v, but the state has %+v", name, sums.ledger, expected)
		}
	}
}

func (s *replicaAudit) checkLedger() {
	replay := &s.replay
	firstSequence, nextSequence := s.retained.GetRange()
	view := s.retained.GetView()
	s.LedgerEntryCount = view.CountEntries()
	if replay.nextSequence == 0 {
		replay.firstSequence, replay.nextSequence = firstSequence, firstSequence
	}
	if replay.firstSequence < firstSequence || replay.nextSequence > nextSequence || replay.entryCount != s.LedgerEntryCount || replay.misorderedCount > 0 {
		s.addViolation("the ledger has sequences [%d, %d) with entry_count=%d and misordered_count=%d, expected entry_count=%d in [%d, %d)",
			replay.firstSequence, replay.nextSequence, replay.entryCount, replay.misorderedCount, s.LedgerEntryCount, firstSequence, nextSequence)
	}
	// Pruning keeps totals by asset, but not by player.
	if firstSequence > 1 {
		return
	}
	for _, account := range replay.fingerprints.listNonZeroAccounts() {
		s.addViolation("account=%d: the inventory differs from the sum of the player's ledger entries", account)
	}
}
