package objectstore_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/platform/objectstore"
)

// openMockBucket returns a store whose server answers each request with the result of getBody, or only with half of it.
func openMockBucket(t *testing.T, getBody func(*http.Request) (body string, isInterrupted bool)) objectstore.Store {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, isInterrupted := getBody(request)
		response.Header().Set("Content-Length", strconv.Itoa(len(body)))
		response.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		if isInterrupted {
			body = body[:len(body)/2]
		}
		_, _ = io.WriteString(response, body)
	}))
	t.Cleanup(server.Close)
	return openStore(t, objectstore.Config{Location: "s3://bucket", Endpoint: server.URL, Region: "a", AccessKeyID: "a", SecretAccessKey: "a"})
}

func formatListing(directory string, names ...string) string {
	body := "<ListBucketResult>"
	for _, name := range names {
		body += fmt.Sprintf("<Contents><Key>%s/%s</Key></Contents>", directory, name)
	}
	return body + "</ListBucketResult>"
}

func TestUnorderedListingIsSorted(t *testing.T) {
	store := openMockBucket(t, func(*http.Request) (string, bool) { return formatListing("a", "4", "1", "3", "2"), false })
	if names, err := listNames(t, store, "a", "1"); !slices.Equal(names, []string{"2", "3", "4"}) {
		t.Errorf("List = %v, %v; expected the names above 1 in ascending order", names, err)
	}
}

func TestProbeRefusesABucketThatDeletesNothing(t *testing.T) {
	store := openMockBucket(t, func(request *http.Request) (string, bool) {
		switch {
		case request.URL.Query().Has("list-type"):
			return formatListing("a", "object-0", "object-1", "object-2"), false
		case request.Method == http.MethodGet:
			return "a/object-0", false
		}
		return "<DeleteResult></DeleteResult>", false
	})
	if err := objectstore.Probe(t.Context(), store, "a"); err == nil || !strings.Contains(err.Error(), "expected []") {
		t.Errorf("Probe = %v, expected an error about the remaining objects", err)
	}
}

func TestInterruptedResponseIsRequestedAgain(t *testing.T) {
	var requestCount atomic.Uint64
	store := objectstore.WithRetries(openMockBucket(t, func(request *http.Request) (string, bool) {
		isInterrupted := requestCount.Add(1)%2 == 1
		if request.URL.Query().Has("list-type") {
			return formatListing("a", "1", "2"), isInterrupted
		}
		return "content", isInterrupted
	}), time.Minute, objectstore.IsTransient)
	if data, err := store.Get(t.Context(), "a/1"); string(data) != "content" {
		t.Errorf("Get = %q, %v; expected the content", data, err)
	}
	if names, err := listNames(t, store, "a", ""); !slices.Equal(names, []string{"1", "2"}) {
		t.Errorf("List = %v, %v; expected both names", names, err)
	}
}
