package bench

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/checker"
	"github.com/sulvane/sunreach/internal/lab/measure"
	"github.com/sulvane/sunreach/internal/lab/scenario"
)

const (
	reportFormatVersion = 1
	// Infinite stands for an infinite time, which JSON cannot express, in any unit.
	Infinite = 1e9
)

// Report is the result of a run. docs/scenarios.md defines each key. A key
// that does not apply to the scenario is omitted.
type Report struct {
	FormatVersion int     `json:"format_version"`
	Scenario      string  `json:"scenario"`
	Scale         float64 `json:"scale"`
	Seed          uint64  `json:"seed"`
	NodeCount     int     `json:"node_count"`

	Valid          bool     `json:"valid"`
	InvalidReasons []string `json:"invalid_reasons,omitempty"`
	SendLagP99     float64  `json:"send_lag_p99_ms"`
	// GeneratorCores is the mean CPU use of each part, with the WAN emulator of a local world.
	GeneratorCores []float64 `json:"generator_cores"`
	// GeneratorCPUMicrosecondsPerWrite is the sum of GeneratorCores for each committed write.
	GeneratorCPUMicrosecondsPerWrite float64  `json:"generator_cpu_us_per_write"`
	ViolationCount                   int      `json:"violation_count"`
	Violations                       []string `json:"violations,omitempty"`
	// IsCheckDeferred means that only a later run, or checker.CheckFile, checks this one's answers.
	IsCheckDeferred bool `json:"check_deferred,omitempty"`
	// Coverage says how much the checker saw.
	Coverage checker.Coverage `json:"checked"`

	WritesPerSecond    float64 `json:"writes_per_second"`
	ReadsPerSecond     float64 `json:"reads_per_second"`
	EventsPerSecond    float64 `json:"events_per_second,omitempty"`
	WritesPerCPUSecond float64 `json:"writes_per_cpu_second"`
	// CPUMicrosecondsPerWrite is the inverse of WritesPerCPUSecond.
	CPUMicrosecondsPerWrite float64 `json:"cpu_us_per_write"`
	NodeCores               float64 `json:"node_cores"`
	PeakRSSBytes            uint64  `json:"peak_rss_bytes"`
	// InterRegionBytesPerWrite has the TCP payload between regions, by kind of traffic.
	InterRegionBytesPerWrite map[string]float64 `json:"inter_region_bytes_per_write,omitempty"`
	WriteP50                 *float64           `json:"write_p50_ms,omitempty"`
	WriteP99                 *float64           `json:"write_p99_ms,omitempty"`

	BaselineP99  *float64 `json:"baseline_p99_ms,omitempty"`
	BystanderP99 *float64 `json:"bystander_p99_ms,omitempty"`
	// BystanderWorst names the series and window that had BystanderP99.
	BystanderWorst          string   `json:"bystander_worst,omitempty"`
	HotShardBaselineP99     *float64 `json:"hot_shard_baseline_p99_ms,omitempty"`
	HotShardP99             *float64 `json:"hot_shard_p99_ms,omitempty"`
	RemoteExcessP99         *float64 `json:"remote_excess_p99_ms,omitempty"`
	DeliveryExcessP99       *float64 `json:"delivery_excess_p99_ms,omitempty"`
	HealedLinkExcessP99     *float64 `json:"healed_link_excess_p99_ms,omitempty"`
	UnreachableRefusalP99   *float64 `json:"unreachable_refusal_p99_ms,omitempty"`
	CutDetectionMax         *float64 `json:"cut_detection_max_ms,omitempty"`
	HealedLinkFirstPurchase *float64 `json:"healed_link_first_purchase_ms,omitempty"`
	SearchP99               *float64 `json:"search_p99_ms,omitempty"`
	SearchLagP99            *float64 `json:"search_lag_p99_ms,omitempty"`
	LeaderboardLagMax       *float64 `json:"leaderboard_lag_max_ms,omitempty"`
	DropPollP99             *float64 `json:"drop_poll_p99_ms,omitempty"`
	EventLagP99             *float64 `json:"event_lag_p99_ms,omitempty"`
	MonitoringP99           *float64 `json:"monitoring_p99_ms,omitempty"`

	// RecoverySeconds runs from the end of the last fault or surge until latency is back at its
	// baseline. RecoveredP99 is the worst bystander p99 from then on.
	RecoverySeconds *float64 `json:"recovery_seconds,omitempty"`
	RecoveredP99    *float64 `json:"recovered_p99_ms,omitempty"`

	// LatencyLimit decides which steps are sustained, and which requests are slow.
	LatencyLimit float64 `json:"latency_limit_ms"`
	Steps        []Step  `json:"steps,omitempty"`
	// SustainedWritesPerSecond is the highest rate of a sustained step.
	SustainedWritesPerSecond *float64  `json:"sustained_writes_per_second,omitempty"`
	Goodputs                 []Goodput `json:"goodputs,omitempty"`
	OverloadGoodputShare     *float64  `json:"overload_goodput_share,omitempty"`

	*TrafficReport
	*DropReport
	*HotReport
	*BacklogReport
	Expansions            []ExpansionReport   `json:"expansions,omitempty"`
	HeavyCallers          []HeavyCallerReport `json:"heavy_callers,omitempty"`
	DuplicateAttemptCount uint64              `json:"duplicate_attempt_count"`

	// ElectionCount is the number of times that a replica became its shard's leader, handovers included.
	ElectionCount uint64 `json:"election_count"`

	FaultCount  int                        `json:"fault_count"`
	FaultCounts map[scenario.FaultKind]int `json:"fault_counts,omitempty"`
	FailoverMax *float64                   `json:"failover_max_ms,omitempty"`
	Faults      []FaultReport              `json:"faults,omitempty"`

	// Results counts requests by operation, and then by outcome or error code.
	Results map[string]map[string]uint64 `json:"results"`
	Windows []Window                     `json:"windows,omitempty"`
}

// DropReport sums over a scenario's drops.
type DropReport struct {
	DropRequestCount uint64                      `json:"drop_request_count"`
	DropStockCount   uint64                      `json:"drop_stock_count"`
	DropSoldCount    uint64                      `json:"drop_sold_count"`
	DropResultP99    float64                     `json:"drop_result_p99_ms"`
	DropResultMax    float64                     `json:"drop_result_max_ms"`
	DrawResultMax    *float64                    `json:"draw_result_max_ms,omitempty"`
	DropRegions      map[string]DropRegionReport `json:"drop_regions"`
}

// DropRegionReport is the part of one region's players in the drops.
type DropRegionReport struct {
	RequestCount uint64 `json:"request_count"`
	// WeightedStock is the number of fixed-price copies that the weights give the region.
	WeightedStock   float64 `json:"weighted_stock"`
	WinCount        uint64  `json:"win_count"`
	AuctionWinCount uint64  `json:"auction_win_count"`
	ResultP99       float64 `json:"result_p99_ms"`
}

// HotReport sums the rates of a scenario's hot keys.
type HotReport struct {
	HotRequestsPerSecond      float64 `json:"hot_requests_per_second"`
	HotOwnerRequestsPerSecond float64 `json:"hot_owner_requests_per_second"`
	// HotPeakRequestsPerSecond is the most answers in one window.
	HotPeakRequestsPerSecond uint64  `json:"hot_peak_requests_per_second"`
	HotUnansweredCount       uint64  `json:"hot_unanswered_count"`
	HotResultP99             float64 `json:"hot_result_p99_ms"`
}

// BacklogReport has the sum of a scenario's backlogs, and the longest drain.
type BacklogReport struct {
	BacklogTransferCount uint64  `json:"backlog_transfer_count"`
	DrainSeconds         float64 `json:"drain_seconds"`
}

// FaultReport is one fault. Its times are seconds since the end of the warm-up.
type FaultReport struct {
	Kind         scenario.FaultKind `json:"kind"`
	Target       string             `json:"target"`
	StartSeconds float64            `json:"start_seconds"`
	EndSeconds   float64            `json:"end_seconds"`
	// Failover is the longest gap in the writes of a shard in the fault's cells.
	Failover *float64 `json:"failover_ms,omitempty"`

	start, end time.Duration
	cells      []*topology.Cell
}

// Err returns an error if the run found a violation or was invalid.
func (r *Report) Err() error {
	var failures []error
	if r.ViolationCount > 0 {
		const maxListedCount = 10
		listed := r.Violations[:min(len(r.Violations), maxListedCount)]
		failures = append(failures, fmt.Errorf("%d safety violations, such as:\n%s", r.ViolationCount, strings.Join(listed, "\n")))
	}
	if !r.Valid {
		failures = append(failures, fmt.Errorf("the run is invalid: %s", strings.Join(r.InvalidReasons, "; ")))
	}
	return errors.Join(failures...)
}

func roundTo(value float64, digitCount int) float64 {
	return math.Round(value*math.Pow10(digitCount)) / math.Pow10(digitCount)
}

func roundMilliseconds(duration time.Duration) float64 {
	if duration == measure.Infinite {
		return Infinite
	}
	return roundTo(float64(duration)/float64(time.Millisecond), 2)
}

func roundSeconds(duration time.Duration) float64 { return roundTo(duration.Seconds(), 3) }

// getOptionalMilliseconds returns nil for zero, which is the quantile of no samples.
func getOptionalMilliseconds(duration time.Duration) *float64 {
	if duration == 0 {
		return nil
	}
	return new(roundMilliseconds(duration))
}
