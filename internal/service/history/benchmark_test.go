package history_test

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
)

const (
	benchmarkPlayerCount = 5000
	benchmarkEntryCount  = 2_000_000
	benchmarkMoveCount   = 500
)

// seedHistory gives account 0 a tenth of the entries, and spreads the rest
// evenly. It returns a new item and one that has moved many times.
func seedHistory(c *testCluster) (newSerial, oldSerial uint64) {
	amounts := slices.Repeat([]*sunreachv1.Amount{{Asset: "gold", Quantity: 1}}, 4)
	c.checkError(c.executeWrites(benchmarkEntryCount/len(amounts), func(index int) *sunreachv1.WriteRequest {
		return newMint(fmt.Sprint("europe:", min(index%10, 1)*(index%benchmarkPlayerCount)), amounts...)
	}))
	oldSerial = c.mintAsset("europe:1", "sunblade").GetSerial()
	for index := 0; index < benchmarkMoveCount; {
		_, err := c.client.Write(c.ctx, &sunreachv1.WriteRequest{Player: fmt.Sprint("europe:", 1+index%2), Operation: &sunreachv1.WriteRequest_Transfer{
			Transfer: &sunreachv1.Transfer{Recipient: fmt.Sprint("europe:", 2-index%2), Amounts: []*sunreachv1.Amount{{Asset: "sunblade", Serial: oldSerial}}},
		}})
		if err == nil {
			index++
		}
		c.checkError(c.ctx.Err())
	}
	return c.mintAsset("europe:9999", "sunblade").GetSerial(), oldSerial
}

// BenchmarkHistory times each query through each interface on a real cluster.
func BenchmarkHistory(b *testing.B) {
	c := startCluster(b)
	newSerial, oldSerial := seedHistory(c)
	connection, err := client.Dial(c.GetWorld().Cells[0].Nodes[0].GRPCAddress, c.GetProfile().GetClientOptions())
	c.checkError(err)
	defer connection.Close()
	service := sunreachv1.NewHistoryServiceClient(connection)
	runInterfaces := func(name string, query *sunreachv1.ReadRequest, callUnary func() error, path string) {
		b.Run(name+"/batch", func(b *testing.B) {
			for b.Loop() {
				_, err := c.client.Read(c.ctx, query)
				c.checkError(err)
			}
		})
		b.Run(name+"/unary", func(b *testing.B) {
			for b.Loop() {
				c.checkError(callUnary())
			}
		})
		b.Run(name+"/http", func(b *testing.B) {
			for b.Loop() {
				c.readHTTP(path)
			}
		})
	}
	for name, request := range map[string]*sunreachv1.ListLedgerEntriesRequest{
		"ledger-new-player":  {Player: "europe:9999"},
		"ledger-sparse-100":  {Player: "europe:7"},
		"ledger-hot-1000":    {Player: "europe:0", PageSize: 1000},
		"ledger-hot-nomatch": {Player: "europe:0", Asset: "gems"},
	} {
		runInterfaces(name, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListLedgerEntries{ListLedgerEntries: request}},
			func() error { _, err := service.ListLedgerEntries(c.ctx, request); return err },
			fmt.Sprintf("/v1/players/%s/ledger?page_size=%d&asset=%s", request.GetPlayer(), request.GetPageSize(), request.GetAsset()))
	}
	for name, serial := range map[string]uint64{"item-1": newSerial, "item-1000": oldSerial} {
		request := &sunreachv1.GetItemHistoryRequest{Serial: serial, PageSize: 1000}
		runInterfaces(name, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetItemHistory{GetItemHistory: request}},
			func() error { _, err := service.GetItemHistory(c.ctx, request); return err },
			fmt.Sprintf("/v1/items/%d?page_size=1000", serial))
	}
	benchmarkExport(b, c)
	b.Run("event-delay", func(b *testing.B) { benchmarkEventDelay(b, c) })
}

func benchmarkExport(b *testing.B, c *testCluster) {
	for name, export := range map[string]func(){
		"grpc": func() {
			c.checkError(c.client.ExportLedger(c.ctx, &sunreachv1.ExportLedgerRequest{}, func(*sunreachv1.LedgerBatch) error { return nil }))
		},
		"http": func() {
			body := c.openHTTP("/v1/ledger", "")
			_, err := io.Copy(io.Discard, body)
			c.checkError(errors.Join(err, body.Close()))
		},
		"cli": func() { c.runCommand("ledger", "export") },
	} {
		b.Run("export/"+name, func(b *testing.B) {
			for b.Loop() {
				export()
			}
			b.ReportMetric(float64(b.N)*benchmarkEntryCount/b.Elapsed().Seconds(), "entries/s")
		})
	}
}

// benchmarkEventDelay measures from a write's timestamp until a stream of 5,000 players has it.
func benchmarkEventDelay(b *testing.B, c *testCluster) {
	const eventCount = 500
	request := &sunreachv1.StreamEventsRequest{}
	for account := range benchmarkPlayerCount {
		request.Players = append(request.Players, fmt.Sprint("europe:", account))
	}
	var delays []time.Duration
	var writeErrors chan error
	openedAt := time.Now()
	err := c.client.StreamEvents(c.ctx, request, func(batch *sunreachv1.LedgerBatch) error {
		if writeErrors == nil {
			b.ReportMetric(time.Since(openedAt).Seconds()*1000, "open-ms")
			writeErrors = make(chan error, 1)
			go func() {
				var err error
				for index := 0; index < eventCount && err == nil; index++ {
					_, err = c.client.Write(c.ctx, newMint(request.GetPlayers()[index], &sunreachv1.Amount{Asset: "gold", Quantity: 1}))
				}
				writeErrors <- err
			}()
		}
		for _, entry := range batch.GetEntries() {
			delays = append(delays, time.Since(time.UnixMicro(entry.GetTimestamp())))
		}
		if len(delays) == eventCount {
			return io.EOF
		}
		return nil
	})
	if !errors.Is(err, io.EOF) {
		b.Fatal(err)
	}
	c.checkError(<-writeErrors)
	slices.Sort(delays)
	b.ReportMetric(delays[eventCount/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(delays[eventCount*99/100].Seconds()*1000, "p99-ms")
}
