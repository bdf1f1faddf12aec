package server_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

// The reads of a player share one response, and each group of groupSize reads is completed at once.
func startSharingWorld(t *testing.T, groupSize int) *servertest.World {
	var mutex sync.Mutex
	waiting := map[string][]*rpc.Call{}
	return servertest.Start(t, servertest.Options{NodeCount: 1, Script: func(_ topology.NodeID, call *rpc.Call) bool {
		mutex.Lock()
		defer mutex.Unlock()
		player := strings.Clone(call.Query.GetGetPlayer().GetPlayer()) // The call reuses its strings.
		if waiting[player] = append(waiting[player], call); len(waiting[player]) == groupSize {
			response := &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Player{Player: &sunreachv1.Player{Player: player}}}
			for _, member := range waiting[player] {
				member.Response = response
			}
			call.Receiver.Complete(waiting[player])
			delete(waiting, player)
		}
		return false
	}})
}

func TestSharedResponseIsSentOnceOnlyIfTheClientAcceptsThat(t *testing.T) {
	t.Parallel()
	const groupSize = 50
	players := []string{"europe:1", "europe:2"}
	world := startSharingWorld(t, groupSize)
	for acceptsRepeatedReads, expectedCount := range map[bool]int{false: 0, true: 2 * (groupSize - 1)} {
		batch := &sunreachv1.BatchRequest{AcceptsRepeatedReads: acceptsRepeatedReads}
		for id := range uint64(2 * groupSize) {
			batch.ReadIds, batch.Reads = append(batch.ReadIds, id), append(batch.Reads, servertest.NewGetPlayer(players[id%2]))
		}
		_, reads, err := exchangeBatch(openBatch(t, world), batch)
		emptyCount := 0
		for _, response := range reads {
			if response.SizeVT() == 0 {
				emptyCount++
			}
		}
		if err != nil || len(reads) != 2*groupSize || emptyCount != expectedCount {
			t.Errorf("accepts_repeated_reads=%t: %d of %d responses are empty with err=%v, expected %d", acceptsRepeatedReads, emptyCount, len(reads), err, expectedCount)
		}
	}

	options := client.Options{Addresses: []string{world.Nodes[0].GRPCAddress}, Token: world.Token, Timeout: time.Minute, AttemptTimeout: time.Minute, SilenceTimeout: time.Minute}
	economy, err := client.Connect(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	defer economy.Close()
	var readers sync.WaitGroup
	for index := range 2 * groupSize {
		readers.Go(func() {
			if response, err := economy.Read(t.Context(), servertest.NewGetPlayer(players[index%2])); response.GetPlayer().GetPlayer() != players[index%2] {
				t.Errorf("the client's read of player=%s has response={%v} and err=%v", players[index%2], response, err)
			}
		})
	}
	readers.Wait()
}
