package bench

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
)

const (
	// joinTimeout is how long a part waits for part 0 to listen.
	joinTimeout = 5 * time.Minute
	// clockProbeCount exchanges estimate a clock offset; the fastest one counts.
	clockProbeCount = 5
	abortTimeout    = 5 * time.Second
)

// Part is one of the processes that generate a run's load.
type Part struct {
	Index, Count int
	// Region names the region that the part serves. The default is region Index
	// modulo the region count; with fewer parts than regions, region R belongs to
	// part R modulo Count.
	Region string
}

// assignRegions returns the indexes of the parts that serve each region.
func assignRegions(layout topology.Layout, partRegions []string) ([][]int, error) {
	regionParts := make([][]int, len(layout))
	for index, name := range partRegions {
		if name == "" {
			for region := index % len(layout); region < len(layout); region += len(partRegions) {
				regionParts[region] = append(regionParts[region], index)
			}
		} else if region, isFound := layout.FindRegion(name); isFound {
			regionParts[region] = append(regionParts[region], index)
		} else {
			return nil, fmt.Errorf("part_region=%q of part %d is not a region of the world, %v", name, index, layout)
		}
	}
	for region, indexes := range regionParts {
		if len(indexes) == 0 {
			return nil, fmt.Errorf("no part serves region %s; the parts have part_region=%q", layout[region].Name, partRegions)
		}
	}
	return regionParts, nil
}

// parts connects the processes of one run through part 0's coordinator. They
// exchange only data: IDs, times, measurements and histories.
type parts struct {
	Part
	baseURL string
	client  *http.Client
	// coordinator is set in part 0 of several.
	coordinator *coordinator
	roundCount  int
	// regionParts is the result of assignRegions.
	regionParts [][]int
	// mergedSizeBytes is the prefix of this part's history that part 0 has.
	mergedSizeBytes int64
	// Part 0's wall clock is clockOffset ahead of this one, to within clockError.
	clockOffset, clockError time.Duration
	// maxClockError is that of the part farthest from part 0, which is half of its round trip.
	maxClockError time.Duration
}

// joinParts returns a context that ends when another part reports a failure to part 0.
func joinParts(ctx context.Context, part Part, address string) (context.Context, *parts, error) {
	if part.Index < 0 || part.Index >= part.Count {
		return nil, nil, fmt.Errorf("part_index=%d must be between 0 and %d", part.Index, part.Count-1)
	}
	// Every request opens a connection, so none is left dead by a cut link.
	p := &parts{Part: part, baseURL: "http://" + address + "/v1/", client: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}}
	var err error
	switch {
	case part.Count == 1:
	case address == "":
		err = fmt.Errorf("part_count=%d needs a coordinator address", part.Count)
	case part.Index == 0:
		ctx, p.coordinator, err = startCoordinator(ctx, address, part.Count)
	default:
		err = p.measureClock(ctx)
	}
	return ctx, p, err
}

func (p *parts) measureClock(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	// The probes share one connection, so that only the first includes a handshake.
	probeClient := &http.Client{Transport: &http.Transport{}}
	defer probeClient.CloseIdleConnections()
	for index := range clockProbeCount {
		err := admin.PollUntil(ctx, func() error {
			sent := time.Now()
			body, err := p.post(ctx, probeClient, "time", http.NoBody)
			if err != nil {
				return err
			}
			oneWay := time.Since(sent) / 2
			nanoseconds, err := strconv.ParseInt(string(body), 10, 64)
			if err == nil && (index == 0 || oneWay < p.clockError) {
				p.clockOffset, p.clockError = time.Unix(0, nanoseconds).Sub(sent.Add(oneWay)), oneWay
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("reach part 0: %w", err)
		}
	}
	return nil
}

func (p *parts) post(ctx context.Context, client *http.Client, path string, body io.Reader) ([]byte, error) {
	url := fmt.Sprintf("%s%s?part_index=%d&part_count=%d", p.baseURL, path, p.Index, p.Count)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, body)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("part 0 answered %s: %s", response.Status, bytes.TrimSpace(content))
	}
	return content, err
}

// gatherValues returns every part's value, by index, once all parts have called it.
func gatherValues[T any](ctx context.Context, p *parts, own T) ([]T, error) {
	return exchangeValues(ctx, p, "rounds/", own)
}

// collectValues is gatherValues for large values, which only part 0 gets.
func collectValues[T any](ctx context.Context, p *parts, own T) ([]T, error) {
	return exchangeValues(ctx, p, "collections/", own)
}

func exchangeValues[T any](ctx context.Context, p *parts, pathPrefix string, own T) ([]T, error) {
	if p.Count == 1 {
		return []T{own}, nil
	}
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(own); err != nil {
		return nil, err
	}
	all, err := p.exchange(ctx, pathPrefix, encoded.Bytes())
	if err != nil {
		return nil, fmt.Errorf("exchange %T with the other parts: %w", own, err)
	}
	values := make([]T, len(all))
	for index := range all {
		if err := gob.NewDecoder(bytes.NewReader(all[index])).Decode(&values[index]); err != nil {
			return nil, fmt.Errorf("decode %T of part %d: %w", own, index, err)
		}
	}
	return values, nil
}

func (p *parts) exchange(ctx context.Context, pathPrefix string, own []byte) (all [][]byte, err error) {
	p.roundCount++
	if p.coordinator != nil {
		return p.coordinator.exchange(ctx, p.roundCount, 0, own)
	}
	body, err := p.post(ctx, p.client, pathPrefix+strconv.Itoa(p.roundCount), bytes.NewReader(own))
	if err != nil || len(body) == 0 {
		return nil, err
	}
	err = gob.NewDecoder(bytes.NewReader(body)).Decode(&all)
	return all, err
}

// mergeHistories appends what the other parts have recorded since the last call
// to the history of part 0. No part may be recording meanwhile.
func (p *parts) mergeHistories(ctx context.Context, own *historyFile) error {
	if p.coordinator != nil {
		return p.coordinator.receiveHistories(ctx, own)
	}
	if p.Count == 1 {
		return nil
	}
	reader, err := own.newReader()
	if err == nil {
		_, err = p.post(ctx, p.client, "history", io.NewSectionReader(reader, p.mergedSizeBytes, reader.Size()-p.mergedSizeBytes))
		p.mergedSizeBytes = reader.Size()
	}
	return err
}

// close tells the other parts about failure, if it is not nil.
func (p *parts) close(failure error) {
	ctx, cancel := context.WithTimeout(context.Background(), abortTimeout)
	defer cancel()
	if p.coordinator != nil {
		p.coordinator.close(ctx, errors.Join(failure, errors.New("part 0 has ended")))
	} else if p.Count > 1 && failure != nil {
		// This part fails with its own error whether or not part 0 hears of it.
		_, _ = p.post(ctx, p.client, "failure", bytes.NewBufferString(failure.Error()))
	}
}
