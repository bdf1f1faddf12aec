package control

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

func TestControlAcceptsOnlyAKeyThatWasChosenForIt(t *testing.T) {
	t.Parallel()
	regions := &scriptedRegions{responses: responseMap{"a": newSuccess()}}
	executor := newExecutor(testLayout, format.Version4, regions)
	key := executor.ChooseKey(t.Context(), newSwitch(false), nil)
	for _, invalidKey := range []string{"ticket-1", key + "x", formatKey(newSwitch(false), -1), formatKey(newSwitch(false), 0), executor.ChooseKey(t.Context(), newSwitch(true), nil)} {
		if _, err := executor.Execute(t.Context(), Write{Request: newSwitch(false), Key: invalidKey}); !errors.Is(err, ErrInvalidKey) || len(regions.requests) > 0 {
			t.Errorf("key=%q: error=%v after %d requests, expected %v", invalidKey, err, len(regions.requests), ErrInvalidKey)
		}
	}
	if _, err := executor.Execute(t.Context(), Write{Request: newDropControl(cancelDrop), Key: "ticket-1"}); err != nil {
		t.Errorf("a cancellation with any key returned error=%v", err)
	}
}

type versionedSwitch struct {
	version   int64
	isEnabled bool
}

// modelRegions has one switch. Its regions are partitioned, fail, and delay requests and lose responses at random.
type modelRegions struct {
	regionClient // A switch reads no drop.
	mutex        sync.Mutex
	random       *rand.Rand
	switches     map[string]versionedSwitch
	results      map[[2]string]*sunreachv1.WriteResponse
	// sides has each region's side of the partition. No machine reaches side 0.
	sides   map[string]int
	delayed []*sunreachv1.WriteRequest
}

func (m *modelRegions) listDeciders(_ context.Context, key string) (deciders []decider) {
	for _, region := range testLayout {
		if candidate := newDecider(region.Name); m.sides[region.Name] != 0 {
			candidate.hasKey = m.results[[2]string{region.Name, key}] != nil
			deciders = append(deciders, candidate)
		}
	}
	return deciders
}

func (m *modelRegions) readVersion(context.Context, *sunreachv1.WriteRequest) (version int64) {
	for region, state := range m.switches {
		if m.sides[region] != 0 {
			version = max(version, state.version)
		}
	}
	return version
}

func (m *modelRegions) applyRequest(request *sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
	key := [2]string{getRegion(request), request.GetIdempotencyKey()}
	if m.results[key] != nil {
		return m.results[key]
	}
	response, requested := newSuccess(), versionedSwitch{request.GetControlVersion(), request.GetSetSwitch().GetEnabled()}
	for _, region := range testLayout {
		isReachable := m.sides[region.Name] == m.sides[getRegion(request)]
		if isReachable && requested.version > m.switches[region.Name].version {
			m.switches[region.Name] = requested
		}
		if state := m.switches[region.Name]; !isReachable || state.isEnabled != requested.isEnabled {
			response.UnconfirmedRegions = append(response.UnconfirmedRegions, region.Name)
		}
	}
	m.results[key] = response
	return response
}

func (m *modelRegions) send(_ context.Context, request *sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch fault := m.random.IntN(6); {
	case m.sides[getRegion(request)] == 0:
		return unavailable
	case fault == 0:
		m.delayed = append(m.delayed, request)
		return unknown
	case fault == 1:
		m.applyRequest(request)
		return unknown
	default:
		return proto.CloneOf(m.applyRequest(request))
	}
}

// An operator, whose clock is stopped and behind the switch's first version, submits and retries actions.
func TestConfirmedRegionsKeepTheLatestAction(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		for seed := range uint64(2000) {
			checkRandomActions(t, seed)
		}
	})
}

func checkRandomActions(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	model := &modelRegions{random: rand.New(rand.NewPCG(seed, 1)), switches: map[string]versionedSwitch{}, results: map[[2]string]*sunreachv1.WriteResponse{}, sides: map[string]int{}}
	for _, region := range testLayout {
		model.switches[region.Name] = versionedSwitch{version: time.Now().Add(time.Minute).UnixMicro()}
	}
	executor := newExecutor(testLayout, format.Version4, model)
	var writes []Write
	var keys, confirmedRegions []string
	for step := range 12 {
		for _, region := range testLayout {
			model.sides[region.Name] = max(random.IntN(3), 1-step)
		}
		index := random.IntN(2*len(writes) + 1)
		if index >= len(writes) {
			request := newSwitch(random.IntN(2) == 0)
			write := Write{Request: request, Key: executor.ChooseKey(t.Context(), request, keys), EarlierKeys: keys}
			index, writes, keys, confirmedRegions = len(writes), append(writes, write), append(keys, write.Key), nil
		}
		result, err := executor.Execute(t.Context(), writes[index])
		if err != nil || len(result.UndecidedRegions)+len(result.UndecidedEarlierKeys) > 0 {
			t.Fatalf("seed=%d step=%d: result=%+v error=%v", seed, step, result, err)
		}
		for _, region := range testLayout {
			if !isSuccess(result.Response) || slices.Contains(result.Response.GetUnconfirmedRegions(), region.Name) {
				continue
			}
			if model.switches[region.Name].isEnabled != writes[index].Request.GetSetSwitch().GetEnabled() {
				t.Fatalf("seed=%d step=%d: region %s is confirmed, but has another value", seed, step, region.Name)
			}
			if index == len(writes)-1 {
				confirmedRegions = append(confirmedRegions, region.Name)
			}
		}
		if len(model.delayed) > 0 {
			model.applyRequest(model.delayed[random.IntN(len(model.delayed))])
		}
		for _, region := range confirmedRegions {
			if model.switches[region].isEnabled != writes[len(writes)-1].Request.GetSetSwitch().GetEnabled() {
				t.Fatalf("seed=%d step=%d: an earlier action has undone the latest one in region %s", seed, step, region)
			}
		}
	}
}
