package server_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
	"github.com/sulvane/sunreach/internal/translation/protocol/protocoltest"
)

// Whatever the path, query, key header and body, the answer is JSON, and a failure has a code and is the caller's.
func FuzzHTTPRequest(f *testing.F) {
	f.Add("write", "", `"a\\b"`, transferJSON)
	f.Add("players/europe:1", "page_size=5&assets=gold&assets=gems&pageToken=7", "", "")
	f.Add("players/europe:1/requests/a/%", "", "", "")
	f.Add("players/europe:1/tokens", "lifetime_seconds=5", "", `{"lifetime_seconds": 4294967295}`)
	f.Add("batch", "", "", `{"write_ids": [1], "writes": [`+transferJSON+`]}`)
	f.Add("admin/status", "omit_totals=true", "", "")
	world := servertest.Start(f, servertest.Options{NodeCount: 1})
	httpClient := &http.Client{Transport: &http.Transport{}, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	f.Cleanup(httpClient.CloseIdleConnections)
	f.Fuzz(func(t *testing.T, path, query, key, body string) {
		isControl := func(character rune) bool { return character < ' ' || character == 0x7f }
		if strings.ContainsFunc(query+key, isControl) || strings.Contains(query, " ") || len(path+query+key) > 4096 {
			t.Skip("the HTTP libraries reject the request")
		}
		method := map[bool]string{true: http.MethodGet, false: http.MethodPost}[body == ""]
		request, err := http.NewRequestWithContext(t.Context(), method, "http://"+world.Nodes[0].HTTPAddress, strings.NewReader(body))
		if err != nil {
			t.Fatal(err)
		}
		request.URL.Path, request.URL.RawQuery = "/v1/"+path, query
		request.Header = http.Header{"Authorization": {"Bearer " + world.Token}, "Idempotency-Key": {key}}
		response, err := httpClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		data, err := io.ReadAll(response.Body)
		if err != nil {
			t.Fatal(err)
		}
		if response.Header.Get("Location") != "" {
			return // The path has an empty or relative segment.
		}
		for line := range strings.Lines(string(data)) {
			var result httpResult
			err := json.Unmarshal([]byte(line), &result)
			if err != nil || response.StatusCode >= 500 || (response.StatusCode == http.StatusOK) != (result.Error.Code == "") {
				t.Fatalf("response = %d %s, error = %v", response.StatusCode, data, err)
			}
		}
	})
}

// A batch is either rejected whole, or each of its requests gets one response, which the standard decoder accepts.
func FuzzBatchStream(f *testing.F) {
	var everyRequest []byte
	writes := protocoltest.BuildWrites(f, "europe:1")
	for index, name := range slices.Sorted(maps.Keys(writes)) {
		write := writes[name]
		f.Add(grpccodec.AppendElementMessage(nil, grpccodec.KindWrite, 1, write))
		everyRequest = grpccodec.AppendElementMessage(everyRequest, grpccodec.KindWrite, uint64(index), write)
	}
	f.Add(everyRequest)
	for _, read := range protocoltest.BuildReads("europe:1") {
		f.Add(grpccodec.AppendElementMessage(nil, grpccodec.KindRead, 1, read))
	}
	world := servertest.Start(f, servertest.Options{NodeCount: 1})
	service := sunreachv1.NewEconomyServiceClient(dialWithToken(f, world, world.Token))
	f.Fuzz(func(t *testing.T, data []byte) {
		stream, err := service.Batch(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		// Receiving reports the cause of a failed send.
		_, _ = stream.SendMsg(&grpccodec.Frame{Data: data}), stream.CloseSend()
		responseCounts := map[string]int{}
		var frame grpccodec.Frame
		for err = stream.RecvMsg(&frame); err == nil; err = stream.RecvMsg(&frame) {
			var response sunreachv1.BatchResponse
			if err := proto.Unmarshal(frame.Data, &response); err != nil {
				t.Fatal(err)
			}
			countIDs(responseCounts, response.GetWriteIds(), response.GetReadIds())
		}
		var batch grpccodec.Batch
		if batch.Decode(data, grpccodec.MaxBatchRequestCount) != nil {
			if status.Code(err) != codes.InvalidArgument || len(responseCounts) > 0 {
				t.Fatalf("a malformed batch ended with %v, after responses to %v", err, responseCounts)
			}
			return
		}
		expected := map[string]int{}
		if countIDs(expected, batch.IDs[grpccodec.KindWrite], batch.IDs[grpccodec.KindRead]); !errors.Is(err, io.EOF) || !maps.Equal(responseCounts, expected) {
			t.Fatalf("the stream ended with %v after responses to %v, expected %v", err, responseCounts, expected)
		}
	})
}

func countIDs(counts map[string]int, idsByKind ...[]uint64) {
	for kind, ids := range idsByKind {
		for _, id := range ids {
			counts[fmt.Sprint(kind, "/", id)]++
		}
	}
}
