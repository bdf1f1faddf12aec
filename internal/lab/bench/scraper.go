package bench

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/measure"
	"github.com/sulvane/sunreach/internal/lab/scenario"
)

// scrapeTimeout is the default of Prometheus.
const scrapeTimeout = 10 * time.Second

// endpoint is one path of one node's monitoring port.
type endpoint struct {
	path, url string
	interval  time.Duration
	// offset spreads the nodes over the interval, as Prometheus does.
	offset time.Duration
}

// scraper stands for Prometheus and for the health checks of a supervisor.
type scraper struct {
	endpoints []endpoint
	client    *http.Client

	mutex        sync.Mutex
	measurements *measure.Measurements
}

func newScraper(settings scenario.Monitoring, nodes []topology.Node) *scraper {
	s := &scraper{client: &http.Client{Timeout: scrapeTimeout, Transport: &http.Transport{}}, measurements: measure.NewMeasurements()}
	intervals := map[string]scenario.Duration{"metrics": settings.ScrapeInterval, "healthz": settings.ProbeInterval, "readyz": settings.ProbeInterval}
	for index, node := range nodes {
		address := net.JoinHostPort(node.GetHost(), strconv.Itoa(node.GetFirstPort()+topology.PortsPerNode-1))
		for path, interval := range intervals {
			if interval.Duration > 0 {
				offset := interval.Duration * time.Duration(index) / time.Duration(len(nodes))
				s.endpoints = append(s.endpoints, endpoint{path, "http://" + address + "/" + path, interval.Duration, offset})
			}
		}
	}
	return s
}

// checkAccess returns an error unless every endpoint answers, so that a run does not omit them unnoticed.
func (s *scraper) checkAccess(ctx context.Context) error {
	var requests errgroup.Group
	for _, target := range s.endpoints {
		requests.Go(func() error {
			if _, err := s.fetchStatus(ctx, target.url); err != nil {
				return fmt.Errorf("the scenario's monitoring needs each node's listen.monitoring_address to be reachable: %w", err)
			}
			return nil
		})
	}
	return requests.Wait()
}

// start requests every endpoint at its interval until end. The returned function stops it and waits.
func (s *scraper) start(ctx context.Context, clock measure.Clock, end time.Duration) (stop func()) {
	return startTask(ctx, func(ctx context.Context) {
		defer s.client.CloseIdleConnections()
		var requests sync.WaitGroup
		for _, target := range s.endpoints {
			requests.Go(func() {
				for at := clock.Now() + target.offset; at < end && clock.SleepUntil(ctx, at); at = max(at+target.interval, clock.Now()) {
					s.timeRequest(ctx, clock, target)
				}
			})
		}
		requests.Wait()
	})
}

func (s *scraper) timeRequest(ctx context.Context, clock measure.Clock, target endpoint) {
	sent := clock.Now()
	status, err := s.fetchStatus(ctx, target.url)
	code, latency := "ok", clock.Now()-sent
	switch {
	case ctx.Err() != nil:
		return
	case err != nil:
		code, latency = "no_response", measure.Infinite
	case status != http.StatusOK:
		code = "http_" + strconv.Itoa(status)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.measurements.Results[measure.Result{Operation: target.path, Code: code}]++
	s.measurements.RecordLatency(measure.Monitoring, 0, sent, latency)
}

// fetchStatus reads the whole response to url, and returns its status code.
func (s *scraper) fetchStatus(ctx context.Context, url string) (int, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, err
	}
	response, err := s.client.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return response.StatusCode, err
}
