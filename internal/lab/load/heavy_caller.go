package load

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/history"
	"github.com/sulvane/sunreach/internal/lab/measure"
	"github.com/sulvane/sunreach/internal/lab/scenario"
	"github.com/sulvane/sunreach/internal/service/auth"
)

// heavyCallerAccountCount is the number of accounts that each heavy caller may create in each region.
const heavyCallerAccountCount = 1 << 20

// heavyLoad sends all requests of a heavy caller, and returns an error unless each has its expected result.
type heavyLoad func(ctx context.Context) error

// heavyKind is the implementation of a scenario.HeavyCallerKind.
type heavyKind struct {
	// role is that of the caller's client. A kind that acts as a player issues that token itself.
	role auth.Role
	// prepare creates what the requests need, before the warm-up.
	prepare func(c *heavyCaller, ctx context.Context) (heavyLoad, error)
}

var heavyKinds = map[scenario.HeavyCallerKind]heavyKind{
	scenario.HeavyInventoryFilters: {auth.RoleGameServer, (*heavyCaller).prepareInventoryFilters},
	scenario.HeavyTradeOffers:      {auth.RoleGameServer, (*heavyCaller).prepareTradeOffers},
	scenario.HeavyNameSearches:     {auth.RoleGameServer, (*heavyCaller).prepareNameSearches},
	scenario.HeavyStreamReopenings: {auth.RoleGameServer, (*heavyCaller).prepareStreamReopenings},
	scenario.HeavyClaims:           {auth.RoleGameServer, (*heavyCaller).prepareClaims},
	scenario.HeavyUniqueMints:      {auth.RoleGameServer, (*heavyCaller).prepareUniqueMints},
	scenario.HeavyRewards:          {auth.RoleGameServer, (*heavyCaller).prepareRewards},
	scenario.HeavyTransfers:        {auth.RoleGameServer, (*heavyCaller).prepareTransfers},
	scenario.HeavyLogins:           {auth.RoleGameServer, (*heavyCaller).prepareLogins},
	scenario.HeavyStreamResumes:    {auth.RoleGameServer, (*heavyCaller).prepareStreamResumes},
	scenario.HeavyInventoryPages:   {auth.RoleGameServer, (*heavyCaller).prepareInventoryPages},
	scenario.HeavySearches:         {auth.RoleGameServer, (*heavyCaller).prepareSearches},
	scenario.HeavyMarketReads:      {auth.RoleGameServer, (*heavyCaller).prepareMarketReads},
	scenario.HeavyNestedCatalogs:   {auth.RoleReadOnly, (*heavyCaller).prepareNestedCatalogs},
	scenario.HeavyLedgerPages:      {auth.RoleReadOnly, (*heavyCaller).prepareLedgerPages},
	scenario.HeavyItemHistories:    {auth.RoleReadOnly, (*heavyCaller).prepareItemHistories},
	scenario.HeavyLedgerExports:    {auth.RoleReadOnly, (*heavyCaller).prepareLedgerExports},
	scenario.HeavyShardExports:     {auth.RoleReadOnly, (*heavyCaller).prepareShardExports},
	scenario.HeavyStatusReads:      {auth.RoleReadOnly, (*heavyCaller).prepareStatusReads},
	scenario.HeavyCompensations:    {auth.RoleOperator, (*heavyCaller).prepareCompensations},
	scenario.HeavyFreezes:          {auth.RoleOperator, (*heavyCaller).prepareFreezes},
	scenario.HeavyCatalogUpdates:   {auth.RoleOperator, (*heavyCaller).prepareCatalogUpdates},
}

// heavyCaller runs one scenario.HeavyCaller on connections of its own.
type heavyCaller struct {
	*Generator
	scenario.HeavyCaller
	index        int
	home         *regionPlan
	firstAccount uint64
	// client has a game server's token during the preparation, and then that of the kind's role.
	client *client.Client
	load   heavyLoad
	// expectedCode is the error code of every response, or empty.
	expectedCode string

	// mutex guards history and measurements.
	mutex        sync.Mutex
	history      *history.Writer
	measurements *measure.Measurements
}

// addHeavyCallers gives each caller to the first part of its region.
func (g *Generator) addHeavyCallers() {
	for index, settings := range g.scenario.HeavyCallers {
		if home := g.findRegion(settings.Region); g.config.RegionParts[home.id][0] == g.config.PartIndex {
			g.heavyCallers = append(g.heavyCallers, &heavyCaller{
				Generator: g, HeavyCaller: settings, index: index, home: home, firstAccount: g.nextAccount + uint64(index)*heavyCallerAccountCount,
				history: g.config.Recorder.NewWriter(), measurements: measure.NewMeasurements(),
			})
		}
	}
}

// PrepareHeavyCallers creates the players, items and trades of this part's heavy callers, after every part's Seed.
func (g *Generator) PrepareHeavyCallers(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, c := range g.heavyCallers {
		group.Go(func() error {
			return c.runWithClient(ctx, auth.RoleGameServer, func(ctx context.Context) (err error) {
				c.load, err = heavyKinds[c.Kind].prepare(c, ctx)
				return err
			})
		})
	}
	return group.Wait()
}

// run waits for the caller's time and sends its requests. A failure is a violation, and does not end the scenario.
func (c *heavyCaller) run(ctx context.Context) {
	if !c.clock.SleepUntil(ctx, c.At.Duration) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(c.Timeout.Duration, scenario.DefaultHeavyCallerTimeout))
	defer cancel()
	err := c.runWithClient(ctx, heavyKinds[c.Kind].role, c.load)
	duration := c.clock.Now() - c.At.Duration
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil {
		duration, c.measurements.Violations = measure.Infinite, append(c.measurements.Violations, "G9: "+err.Error())
	}
	c.measurements.AddCount(measure.EndedHeavyCallers, c.index, c.clock.Now(), 1)
	c.measurements.RecordLatency(measure.HeavyCallerDuration, c.index, c.At.Duration, duration)
}

func (c *heavyCaller) runWithClient(ctx context.Context, role auth.Role, action func(context.Context) error) (err error) {
	if c.client, err = client.Connect(ctx, c.getClientOptions(role)); err == nil {
		// Closing completes the outstanding calls.
		defer context.AfterFunc(ctx, c.client.Close)()
		defer c.client.Close()
		defer c.history.Flush()
		err = action(ctx)
	}
	if err != nil {
		return fmt.Errorf("heavy_callers.%d of kind=%s did not finish: %w", c.index, c.Kind, err)
	}
	return nil
}

// getClientOptions leaves every option at its default, but for the token, the addresses and a timeout that the scenario sets.
func (c *heavyCaller) getClientOptions(role auth.Role) client.Options {
	options := c.config.ClientOptions
	options.Region, options.Addresses = c.layout[c.home.id].Name, c.listAddresses()
	options.Timeout = c.Timeout.Duration
	switch {
	case role == auth.RoleReadOnly && c.config.ReadOnlyToken != "":
		options.Token = c.config.ReadOnlyToken
	case role != auth.RoleGameServer && c.expectedCode == "":
		options.Token = cmp.Or(c.config.OperatorToken, options.Token)
	}
	return options
}

func (c *heavyCaller) listAddresses() (addresses []string) {
	for _, node := range c.config.World.ListRegionNodes(c.home.id) {
		addresses = append(addresses, node.GRPCAddress)
	}
	return addresses
}

// formatOwnPlayer returns a player of region that nothing else uses.
func (c *heavyCaller) formatOwnPlayer(region *regionPlan, index int) string {
	return c.layout.FormatPlayer(topology.PlayerID{Region: region.id, Account: c.firstAccount + uint64(index)})
}

// formatSeededPlayer returns a player of the population. The busiest have the lowest indexes.
func (c *heavyCaller) formatSeededPlayer(region *regionPlan, index int) string {
	return c.layout.FormatPlayer(region.getPlayer(index%region.playerCount, region.activeSeed))
}

// findFarthestRegion returns the home region in a world without another.
func (c *heavyCaller) findFarthestRegion() *regionPlan {
	farthest := c.home
	for _, region := range c.regions {
		if region != c.home && (farthest == c.home || c.roundTrips[c.home.id][region.id] > c.roundTrips[c.home.id][farthest.id]) {
			farthest = region
		}
	}
	return farthest
}

func (c *heavyCaller) getTimestamp() hlc.Timestamp { return c.clock.GetTimestamp(c.clock.Now()) }

// heavyCall is one request of a heavy caller, with its timing.
type heavyCall struct {
	client.Call
	timing history.Call
	// onOK, if set, runs after the expected result. Such functions of one submitCalls run one at a time.
	onOK func()
}

func newHeavyWrite(player string, write *sunreachv1.WriteRequest) *heavyCall {
	write.Player, write.IdempotencyKey = player, client.NewKey()
	return &heavyCall{Call: client.Call{Write: write}}
}

func newHeavyRead(read *sunreachv1.ReadRequest) *heavyCall {
	return &heavyCall{Call: client.Call{Read: read, KeepsResultEncoded: true}}
}

// newBatchLoad returns a load that submits the caller's requests to its client.
func (c *heavyCaller) newBatchLoad(newCall func(index int) *heavyCall) heavyLoad {
	return func(ctx context.Context) error { return c.submitCalls(ctx, c.RequestCount, c.InFlightCount, newCall) }
}

// submitSetup is submitCalls for a preparation.
func (c *heavyCaller) submitSetup(ctx context.Context, count int, newCall func(index int) *heavyCall) error {
	const inFlightCount = 64
	return c.submitCalls(ctx, count, inFlightCount, newCall)
}

// submitCalls executes count calls, inFlightCount at a time or all at once if that is zero.
func (c *heavyCaller) submitCalls(ctx context.Context, count, inFlightCount int, newCall func(index int) *heavyCall) error {
	completed := make(chan *heavyCall, cmp.Or(inFlightCount, count))
	var firstErr error
	submittedCount, okCount := 0, 0
	for completedCount := 0; completedCount < count; completedCount++ {
		for ; submittedCount < min(count, completedCount+cap(completed)); submittedCount++ {
			next := newCall(submittedCount)
			next.timing.Invoked = c.getTimestamp()
			next.Done = func(*client.Call) {
				next.timing.Completed = c.getTimestamp()
				completed <- next
			}
			c.client.Submit(&next.Call)
		}
		if err := c.recordCall(<-completed); err == nil {
			okCount++
		} else if firstErr == nil {
			firstErr = err
		}
	}
	if firstErr != nil {
		return fmt.Errorf("%d of %d requests failed: %w", count-okCount, count, cmp.Or(ctx.Err(), firstErr))
	}
	return nil
}

// recordCall adds a completed call to the history, and returns an error unless it has the expected result.
func (c *heavyCaller) recordCall(completed *heavyCall) error {
	c.mutex.Lock()
	code := cmp.Or(completed.ReadResponse.GetError().GetCode(), "ok")
	switch timing := completed.timing; {
	case completed.Write != nil:
		code = getResultCode(&completed.WriteResponse)
		c.history.RecordWrite(completed.Write, &completed.WriteResponse, timing)
	case completed.KeepsResultEncoded:
		if c.history.SampleRead(completed.Read) {
			c.history.RecordEncodedRead(completed.Read, completed.EncodedReadResponse, timing.Invoked, timing.Completed)
		}
	default:
		c.history.RecordRead(completed.Read, completed.ReadResponse, timing.Invoked, timing.Completed)
	}
	c.mutex.Unlock()
	if expected := cmp.Or(c.expectedCode, "ok"); code != expected {
		failure := cmp.Or(completed.WriteResponse.GetError(), completed.ReadResponse.GetError())
		return fmt.Errorf("result=%s, expected %s: %s", code, expected, failure.GetMessage())
	}
	if completed.onOK != nil {
		completed.onOK()
	}
	return nil
}

// newConcurrentLoad returns a load that calls send for each of the caller's requests, on a goroutine each.
func (c *heavyCaller) newConcurrentLoad(send func(ctx context.Context, index int) error) heavyLoad {
	return func(ctx context.Context) error {
		var group errgroup.Group
		group.SetLimit(cmp.Or(c.InFlightCount, c.RequestCount))
		for index := range c.RequestCount {
			group.Go(func() error { return send(ctx, index) })
		}
		return group.Wait()
	}
}
