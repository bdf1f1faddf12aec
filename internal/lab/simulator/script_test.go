package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// script drives one simulated world by hand. After it, runScript waits for
// recovery and checks the audit and the history, as it does for random runs.
type script struct {
	*faultInjector
	requests *workload
	// sender and receiver start with 1000 gold and 50 ore.
	sender, receiver string
	// shard is the sender's.
	shard topology.ShardID
}

// runCase runs body with the receiver on the sender's shard, on another shard
// and in another region. Each uses another seed, and so another tuning.
func runCase(t *testing.T, body func(*script)) { runCaseAt(t, format.Latest, body) }

func runCaseVariant(index int, body func(*script)) (failures []string) {
	return runCaseVariantAt(format.Latest, index, body)
}

// runCaseAt is runCase in a world of version.
func runCaseAt(t *testing.T, version format.Version, body func(*script)) {
	for index, name := range []string{"one shard", "two shards", "two regions"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reportFailures(t, runCaseVariantAt(version, index, body))
		})
	}
}

func runCaseVariantAt(version format.Version, index int, body func(*script)) (failures []string) {
	getRegions := func(source) []topology.RegionSpecification {
		return []topology.RegionSpecification{newRegion(0, 6, 2), newRegion(1, 3, 1)}
	}
	return runScript(Options{Seed: uint64(index), initialVersion: version}, getRegions, func(s *simulation) {
		current := &script{faultInjector: newFaultInjector(s), requests: &workload{simulation: s}}
		current.sender = current.createPlayer(0, 0)
		current.receiver = current.createPlayer([]topology.ShardID{0, 1, topology.NewShardID(1, 0)}[index], 1000)
		body(current)
	}).Failures
}

func reportFailures(t testing.TB, failures []string) {
	for _, failure := range failures {
		t.Error(failure)
	}
}

func (s *script) createPlayer(shard topology.ShardID, firstAccount uint64) string {
	id := topology.PlayerID{Region: shard.Region(), Account: firstAccount}
	for id.Account++; s.world.GetShardMap().GetPlayerShard(id) != shard; id.Account++ {
	}
	name := s.world.Regions.FormatPlayer(id)
	s.requireWrite(name, `mint{reason:"seed" amounts{asset:"gold" quantity:1000} amounts{asset:"ore" quantity:50}}`)
	return name
}

func (s *script) getShard(name string) topology.ShardID {
	id, err := s.world.Regions.ParsePlayer(name)
	s.requireNoError(err)
	return s.world.GetShardMap().GetPlayerShard(id)
}

func (s *script) newRequest(actor, format string, arguments ...any) *sunreachv1.WriteRequest {
	request := new(sunreachv1.WriteRequest)
	s.requireNoError(prototext.Unmarshal(fmt.Appendf(nil, format, arguments...), request))
	return s.requests.newRequest(&player{id: actor}, request)
}

// beginWrite returns a function that gives the write's final response, or nil while it has none.
func (s *script) beginWrite(actor, format string, arguments ...any) func() *sunreachv1.WriteResponse {
	var final *sunreachv1.WriteResponse
	s.startWrite(write{request: s.newRequest(actor, format, arguments...), done: func(response *sunreachv1.WriteResponse) { final = response }})
	return func() *sunreachv1.WriteResponse { return final }
}

func (s *script) requireWrite(actor, format string, arguments ...any) *sunreachv1.WriteResponse {
	getResponse := s.beginWrite(actor, format, arguments...)
	s.runUntil(s.now+recoveryTimeout, func() bool { return getResponse() != nil })
	if getResponse().GetOutcome() != sunreachv1.Outcome_OUTCOME_OK {
		s.failRun("%s of player=%s has response {%v}, expected ok", fmt.Sprintf(format, arguments...), actor, getResponse())
	}
	return getResponse()
}

const transferFormat = `transfer{recipient:%q amounts{asset:"gold" quantity:%d}}`

func (s *script) requireAuction(duration time.Duration) uint64 {
	const format = `create_listing{item{asset:"ore" quantity:1} currency:"gold" auction{starting_bid:10} duration_ms:%d}`
	return s.requireWrite(s.sender, format, duration.Milliseconds()).Id
}

func (s *script) requireBid(bidder string, listingID uint64, amount int) {
	s.requireWrite(bidder, `bid{listing_id:%d currency:"gold" amount:%d}`, listingID, amount)
}

func newPlayerQuery(name string) *sunreachv1.ReadRequest {
	return &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPlayer{GetPlayer: &sunreachv1.GetPlayerRequest{Player: name}}}
}

// requirePlayer waits for recovery, and then reads a player. It returns nil if no read succeeds.
func (s *script) requirePlayer(name string) (view *sunreachv1.Player) {
	s.awaitRecovery()
	for deadline := s.now + recoveryTimeout; view == nil && s.now < deadline; s.runFor(pollInterval) {
		s.startRead(nil, newPlayerQuery(name), func(response *sunreachv1.ReadResponse) {
			if response != nil {
				view = response.GetPlayer()
			}
		})
	}
	return view
}

func (s *script) requireGold(name string, expected int64) {
	view := s.requirePlayer(name)
	if available := view.GetAvailable(); len(available) == 0 || available[0].Asset != "gold" || available[0].Quantity != expected {
		s.failRun("player=%s is {%v}, expected %d gold", name, view, expected)
	}
}

// getCell returns the machines of the sender's shard, with the leader first.
func (s *script) getCell() []*machine {
	s.awaitRecovery()
	leader := s.findLeader(s.shard)
	return append([]*machine{leader}, slices.DeleteFunc(s.listShardMachines(s.shard), func(member *machine) bool { return member == leader })...)
}

func (s *script) restartAllAfterPowerLoss() {
	for _, member := range s.machines {
		member.cutPower()
	}
	for _, member := range s.machines {
		member.startProcess()
	}
}

func (s *script) cutRegions() (heal func()) {
	return s.network.cutLinks(s.machines[:6], s.machines[6:], false)
}
