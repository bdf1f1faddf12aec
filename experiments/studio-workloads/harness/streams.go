package harness

import (
	"context"
	"errors"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/sulvane/sunreach/api/sunreach/v1"
)

var (
	loadEnded  atomic.Bool
	eventCount atomic.Int64
	errReopen  = errors.New("the set of players has changed")
)

// replica is a player's gold and version according to an event stream.
type replica struct {
	player  *Player
	gold    int64
	version uint64
}

type stream struct {
	mutex    sync.Mutex
	replicas map[string]*replica
}

func openStreams(playersPerStream int, reopenInterval time.Duration) (streams []*stream) {
	var opened sync.WaitGroup
	for _, server := range servers {
		for players := range slices.Chunk(server.players, playersPerStream) {
			s := &stream{replicas: map[string]*replica{}}
			for _, player := range players {
				s.replicas[player.ID] = &replica{player: player, gold: player.GetQuantity("gold")}
			}
			streams = append(streams, s)
			opened.Add(1)
			go s.runStream(server, players, reopenInterval, sync.OnceFunc(opened.Done))
		}
	}
	opened.Wait()
	log.Printf("%d event streams are open", len(streams))
	return streams
}

// runStream checks that each gold entry continues the previous balance. With a reopenInterval,
// five players log out and the previous five log in at each reopening, as docs/history.md describes.
func (s *stream) runStream(server *server, players []*Player, reopenInterval time.Duration, signalOpened func()) {
	cursor := ""
	var loggedOut []*Player
	var afterVersions map[string]uint64
	for {
		request := &pb.StreamEventsRequest{Cursor: cursor, AfterVersions: afterVersions}
		for id := range s.replicas {
			request.Players = append(request.Players, id)
		}
		openedAt, isFirst := time.Now(), true
		reopenAt := openedAt.Add(reopenInterval/2 + rand.N(reopenInterval+1))
		err := server.client.StreamEvents(context.Background(), request, func(batch *pb.LedgerBatch) error {
			if isFirst {
				isFirst, afterVersions = false, nil
				streamOpen.recordSample(openedAt, "", 1)
				signalOpened()
			}
			s.applyBatch(batch)
			cursor = batch.Cursor
			if reopenInterval > 0 && !loadEnded.Load() && time.Now().After(reopenAt) {
				return errReopen
			}
			return nil
		})
		if !errors.Is(err, errReopen) {
			log.Printf("stream failed: %v", err)
			streamOpen.recordSample(openedAt, "failed", 1)
			time.Sleep(time.Second)
			continue
		}
		afterVersions = map[string]uint64{}
		s.mutex.Lock()
		for _, player := range loggedOut {
			response, err := server.client.Read(context.Background(), NewPlayerRead(player, "gold"))
			if err != nil {
				continue
			}
			state := &replica{player: player, version: response.GetPlayer().Version}
			for _, amount := range response.GetPlayer().Available {
				state.gold = amount.Quantity
			}
			s.replicas[player.ID], afterVersions[player.ID] = state, state.version
		}
		loggedOut = nil
		for range min(5, len(players)/4) {
			if player := players[rand.IntN(len(players))]; afterVersions[player.ID] == 0 {
				loggedOut = append(loggedOut, player)
				delete(s.replicas, player.ID)
			}
		}
		s.mutex.Unlock()
	}
}

func (s *stream) applyBatch(batch *pb.LedgerBatch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	eventCount.Add(int64(len(batch.Entries)))
	for _, entry := range batch.Entries {
		eventDelay.recordSample(time.UnixMicro(entry.Timestamp), "", 1)
		state := s.replicas[entry.Player]
		if state == nil || entry.Version < state.version {
			ReportViolation("event of an unsubscribed player or out of order: %v", entry)
			continue
		}
		state.version = entry.Version
		if entry.Asset == "gold" && entry.Holding == "available" {
			if state.gold+entry.Quantity != entry.Balance {
				ReportViolation("event does not continue the balance %d: %v", state.gold, entry)
			}
			state.gold = entry.Balance
		}
	}
}

func checkStreams(streams []*stream) {
	for _, s := range streams {
		s.mutex.Lock()
		for id, state := range s.replicas {
			if expected := state.player.GetQuantity("gold"); state.gold != expected {
				ReportViolation("the stream of %s ends with %d gold, expected %d", id, state.gold, expected)
			}
		}
		s.mutex.Unlock()
	}
	log.Printf("checked %d events", eventCount.Load())
}
