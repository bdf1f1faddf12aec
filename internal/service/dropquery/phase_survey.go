package dropquery

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/translation/queries"
)

// A cell decides a control by itself while its region's control shard is stalled, so a read must ask every cell.
// In a large world one node of each region does so for all drops together, in a survey.

const (
	// maxDirectCellCount is the largest number of further cells that each read asks itself, which saves the wait for a survey.
	maxDirectCellCount = 5
	// Surveys start minSurveyInterval apart, or surveyIntervalPerCell for each cell, so a region's calls per second have a bound.
	minSurveyInterval     = 50 * time.Millisecond
	surveyIntervalPerCell = time.Millisecond
	// maxSurveyDropCount bounds the drops of one call.
	maxSurveyDropCount = 256
	// surveyCallTimeout exceeds the timeouts of all nodes that Node.SurveyRegion tries.
	surveyCallTimeout = 10 * time.Second
)

// surveySchedule has the survey that reads can still join. One that has started could lack a control that preceded the read.
type surveySchedule struct {
	mutex       sync.Mutex
	next        *phaseSurvey
	nextStartAt time.Time
}

type phaseSurvey struct {
	// views has the surveyed drops as keys. Once done is closed, it has the distinct views of each.
	views map[uint64][]*sunreachv1.Drop
	// gaps has only missing_regions.
	gaps sunreachv1.DropPage
	done chan struct{}
}

// getSurveyInterval returns the least time between the starts of two surveys.
func (r *Reader) getSurveyInterval() time.Duration {
	return max(minSurveyInterval, time.Duration(len(r.GetWorld().Cells))*surveyIntervalPerCell)
}

// SurveyPhases answers a queries.BuildDropPhasesRequest from the node's next survey, with the distinct views
// of the further cells, and the regions of those that did not answer. The response must not be modified.
func (r *Reader) SurveyPhases(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
	ids := queries.ParseDropPhasesRequest(request)
	survey := r.joinSurvey(context.WithoutCancel(ctx), ids)
	select {
	case <-survey.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	page := &sunreachv1.DropPage{MissingRegions: survey.gaps.GetMissingRegions()}
	for _, id := range ids {
		page.Drops = append(page.Drops, survey.views[id]...)
	}
	return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_DropPage{DropPage: page}}, nil
}

func (r *Reader) joinSurvey(ctx context.Context, ids []uint64) *phaseSurvey {
	schedule := &r.surveys
	schedule.mutex.Lock()
	defer schedule.mutex.Unlock()
	if schedule.next == nil {
		survey, delay, interval := &phaseSurvey{views: map[uint64][]*sunreachv1.Drop{}, done: make(chan struct{})}, time.Until(schedule.nextStartAt), r.getSurveyInterval()
		schedule.next = survey
		panics.Go(func() {
			time.Sleep(delay)
			schedule.mutex.Lock()
			schedule.next, schedule.nextStartAt = nil, time.Now().Add(interval)
			schedule.mutex.Unlock()
			r.runSurvey(ctx, survey)
			close(survey.done) // After a panic the reads time out instead, and so are stale.
		})
	}
	for _, id := range ids {
		schedule.next.views[id] = nil
	}
	return schedule.next
}

func (r *Reader) runSurvey(ctx context.Context, survey *phaseSurvey) {
	var mutex sync.Mutex
	var group panics.WaitGroup
	shards := r.listFurtherDeciders()
	for ids := range slices.Chunk(slices.Collect(maps.Keys(survey.views)), maxSurveyDropCount) {
		request := queries.BuildDropPhasesRequest(ids...)
		for _, shard := range shards {
			group.Go(func() {
				page := r.readOptionalShard(ctx, shard, request).GetDropPage()
				mutex.Lock()
				defer mutex.Unlock()
				if page == nil {
					addMissingRegion(&survey.gaps, r.GetWorld().Regions[shard.Region()].Name)
				}
				for _, view := range page.GetDrops() {
					if known := survey.views[view.GetDropId()]; !slices.ContainsFunc(known, func(other *sunreachv1.Drop) bool { return proto.Equal(view, other) }) {
						survey.views[view.GetDropId()] = append(known, view)
					}
				}
			})
		}
	}
	group.Wait()
}

// startSurveyRead joins the region's next survey. The returned function gives the further cells'
// distinct views of the drop with id, and a nil response if one is missing. It may be called repeatedly.
func (r *Reader) startSurveyRead(ctx context.Context, id uint64) (wait func() []*sunreachv1.ReadResponse) {
	pages, deadline := make(chan *sunreachv1.DropPage, 1), time.Now().Add(r.getSurveyInterval()+2*bucketTimeout)
	panics.Go(func() {
		// The call outlasts the read, because only its own timeout makes the relay avoid a silent node.
		callContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), surveyCallTimeout)
		defer cancel()
		response, _ := r.SurveyRegion(callContext, queries.BuildDropPhasesRequest(id)) // The drop is stale after a failure.
		pages <- response.GetDropPage()
	})
	return sync.OnceValue(func() (responses []*sunreachv1.ReadResponse) {
		var page *sunreachv1.DropPage
		select {
		case page = <-pages:
		case <-time.After(max(time.Until(deadline), reportPollInterval)):
		case <-ctx.Done():
		}
		for _, view := range page.GetDrops() {
			responses = append(responses, &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Drop{Drop: view}})
		}
		if page == nil || len(page.GetMissingRegions()) > 0 {
			responses = append(responses, nil)
		}
		return responses
	})
}
