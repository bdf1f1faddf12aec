package bench

import (
	"time"

	"github.com/sulvane/sunreach/internal/lab/measure"
	"github.com/sulvane/sunreach/internal/lab/scenario"
	"github.com/sulvane/sunreach/internal/service/auth"
)

// HeavyCallerReport is one heavy caller, and the bystanders from its start until a second after its end.
type HeavyCallerReport struct {
	Kind         scenario.HeavyCallerKind `json:"kind"`
	StartSeconds float64                  `json:"start_seconds"`
	RequestCount int                      `json:"request_count"`
	// Duration is Infinite if a request has failed.
	Duration        float64  `json:"duration_ms"`
	BystanderP99    *float64 `json:"bystander_p99_ms,omitempty"`
	RemoteExcessP99 *float64 `json:"remote_excess_p99_ms,omitempty"`
}

func (f figures) addHeavyCallers() {
	for index, caller := range f.scenario.HeavyCallers {
		duration := f.GetSeries(measure.HeavyCallerDuration, index).Sum(measure.AllWindows).GetQuantile(1)
		endWindow := len(f.GetCounts(measure.EndedHeavyCallers, index))
		windows := measure.Windows{Start: int(caller.At.Duration / time.Second)}
		windows.End = max(windows.Start, min(endWindow+1, f.measured.End))
		f.report.HeavyCallers = append(f.report.HeavyCallers, HeavyCallerReport{
			Kind: caller.Kind, StartSeconds: roundSeconds(caller.At.Duration), RequestCount: caller.RequestCount, Duration: roundMilliseconds(duration),
			BystanderP99:    getOptionalMilliseconds(f.FindWorstP99(measure.BystanderKinds, windows).P99),
			RemoteExcessP99: getOptionalMilliseconds(f.FindWorstP99([]measure.LatencyKind{measure.RemoteExcess}, windows).P99),
		})
	}
}

// issueReadOnlyToken returns an empty token if the run needs none, or lacks the world's keys.
func (r *run) issueReadOnlyToken() (string, error) {
	if r.target.cluster == nil || len(r.scenario.HeavyCallers) == 0 {
		return "", nil
	}
	return r.target.cluster.GetDirectory().IssueToken(auth.Claims{Role: auth.RoleReadOnly, Subject: "bench"}, auth.MaxServiceTokenLifetime)
}
