package bench

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/lab/history"
	"github.com/sulvane/sunreach/internal/lab/load"
)

const (
	// eventLead is the time before the warm-up in which drops and hot listings are created.
	eventLead = 1500 * time.Millisecond
	// maxRecordedReadCount bounds the reads in a history; more are sampled.
	maxRecordedReadCount = 4_000_000
	// defaultPageWeight is the number of reads that one with a default page size counts as.
	defaultPageWeight = 4
	// accountRangeBits gives each run of a world its own 2^28 accounts.
	accountRangeBits = 28
)

// agreement is what the parts exchange before they plan the load.
type agreement struct {
	Digest       [sha256.Size]byte
	FirstAccount uint64
	ClockError   time.Duration
	Region       string
	StartAt      time.Time
	// Previous is the setup of the history that part 0 appends to.
	Previous history.Setup
}

func (r *run) connectGenerator(ctx context.Context) error {
	encoded, err := r.scenario.Encode()
	if err != nil {
		return err
	}
	modes := []any{r.LatencyLimit, r.HasPartAffinity, r.ReusesPlayers, r.AppendsHistory, r.DefersCheck, r.ExportsOneReplica}
	agreements, err := gatherValues(ctx, r.parts, agreement{
		Digest:       sha256.Sum256(fmt.Appendf(encoded, "%d %d %v %s", r.Seed, r.target.world.Epoch, modes, r.Catalog)),
		Region:       r.Part.Region,
		StartAt:      r.StartAt,
		FirstAccount: uint64(time.Now().Unix()) << accountRangeBits,
		ClockError:   r.parts.clockError,
		Previous:     r.history.previous,
	})
	if err != nil {
		return err
	}
	previous := agreements[0].Previous
	var partRegions []string
	for index, other := range agreements {
		partRegions = append(partRegions, other.Region)
		if other.Digest != agreements[0].Digest {
			return fmt.Errorf("part %d has another scenario, seed, catalog, world or flags than part 0", index)
		}
		if !other.StartAt.Equal(agreements[0].StartAt) {
			return fmt.Errorf("part %d has start_at=%d, but part 0 has start_at=%d", index, other.StartAt.Unix(), agreements[0].StartAt.Unix())
		}
		r.parts.maxClockError = max(r.parts.maxClockError, other.ClockError)
	}
	// Two parts' errors can have opposite signs.
	clockError := max(time.Duration(previous.ClockErrorMicroseconds)*time.Microsecond, 2*r.parts.maxClockError)
	if r.parts.regionParts, err = assignRegions(r.target.world.Regions, partRegions); err != nil {
		return err
	}
	readOnlyToken, err := r.issueReadOnlyToken()
	if err != nil {
		return err
	}
	r.generator, err = load.NewGenerator(ctx, load.Config{
		Scenario: r.scenario, World: r.target.world, Catalog: r.target.catalog, CatalogFile: r.Catalog, RoundTrips: r.target.roundTrips,
		ClientOptions: client.Options{Token: cmp.Or(r.target.profile.GameServerToken, r.target.profile.Token), TLS: r.target.profile.GetTLSConfig()},
		OperatorToken: r.target.profile.Token, ReadOnlyToken: readOnlyToken, Admin: r.target.admin,
		Seed: r.Seed, FirstAccount: agreements[0].FirstAccount, ReusesPlayers: r.ReusesPlayers,
		RegionParts: r.parts.regionParts, PartIndex: r.Part.Index, HasPartAffinity: r.HasPartAffinity, Clock: r.clock, Recorder: r.recorder, Timeline: r.timeline, LatencyLimit: r.LatencyLimit,
	})
	if err != nil {
		return err
	}
	background := r.scenario.Background
	readCount := background.WritesPerSecond * background.ReadsPerWrite * (r.scenario.Warmup.Seconds() + r.scenario.Duration.Seconds())
	if background.InventoryPageSize == 0 {
		readCount *= defaultPageWeight
	}
	population, clusterVersion := r.generator.GetPopulation(), r.target.world.GetClusterVersion()
	if r.AppendsHistory {
		population, clusterVersion = previous.Population, previous.ClusterVersion
	}
	r.setup = history.Setup{
		Layout: r.target.world.Regions, Catalog: r.Catalog, Population: population, ClusterVersion: clusterVersion,
		ReadSamplingInterval:   1 << bits.Len(uint(readCount/maxRecordedReadCount)),
		ClockErrorMicroseconds: clockError.Microseconds(),
	}
	r.recorder.RecordSetup(r.setup)
	return nil
}

func (r *run) seedWorld(ctx context.Context) (err error) {
	if r.faults, err = newFaultRunner(r); err != nil {
		return err
	}
	if (!r.target.isNew || isAged(r.scenario.World)) && !r.AppendsHistory {
		r.printf("Exporting the state before the run")
		if err := r.recordState(ctx, history.PhaseInitial); err != nil {
			return fmt.Errorf("export the initial state: %w", err)
		}
	}
	if _, err := gatherValues(ctx, r.parts, true); err != nil {
		return err
	}
	var playerCount uint64
	for _, count := range r.generator.GetPopulation().PlayerCounts {
		playerCount += count
	}
	r.printf("Seeding %s players and %s listings", formatCount(playerCount), formatCount(r.scenario.Population.ListingCount))
	const progressInterval = 5 * time.Second
	stopProgress := repeatUntilStopped(ctx, progressInterval, func() { r.printf("  %.0f%%", 100*r.generator.GetSeededShare()) })
	fixtures, err := r.generator.Seed(ctx)
	stopProgress()
	if err != nil {
		return err
	}
	if err := r.shareFixtures(ctx, fixtures); err != nil {
		return err
	}
	if err := r.generator.PrepareHeavyCallers(ctx); err != nil {
		return err
	}
	r.setHeapHeadroom()
	return nil
}

func (r *run) shareFixtures(ctx context.Context, own *load.Fixtures) error {
	all, err := gatherValues(ctx, r.parts, own)
	for _, fixtures := range all {
		r.generator.AddFixtures(fixtures)
	}
	return err
}

// createEvents fixes the time of the run, which the drops and hot listings depend on.
func (r *run) createEvents(ctx context.Context) error {
	if r.Part.Index == 0 {
		if err := r.target.waitForStatus(ctx, checkReadiness); err != nil {
			return fmt.Errorf("wait for a healthy world: %w", err)
		}
		if err := r.scraper.checkAccess(ctx); err != nil {
			return err
		}
	}
	// Each exchange between parts, and each read of a remote drop, takes round trips.
	const roundTripCount = 10
	lead := eventLead + roundTripCount*2*r.parts.maxClockError + r.scenario.Warmup.Duration
	proposals, err := gatherValues(ctx, r.parts, r.clock.GetTimestamp(r.clock.Now()+lead))
	if err != nil {
		return err
	}
	origin := slices.Max(proposals)
	if !r.StartAt.IsZero() {
		if hlc.FromTime(r.StartAt) < origin {
			return fmt.Errorf("start_at=%d is too early: the set-up allows %d at the earliest", r.StartAt.Unix(), origin.Time().Unix()+1)
		}
		origin = hlc.FromTime(r.StartAt)
	}
	r.clock = r.clock.WithOrigin(origin)
	r.printf("Running %s: %v of warm-up, then %v from %s", r.scenario.Name,
		r.scenario.Warmup, r.scenario.Duration, origin.Time().Format("15:04:05.000"))
	fixtures, err := r.generator.CreateEvents(ctx, r.clock)
	if err != nil {
		return err
	}
	return r.shareFixtures(ctx, fixtures)
}
