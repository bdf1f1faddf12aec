package checker

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"

	"github.com/sulvane/sunreach/internal/lab/history"
)

// Guarantee names a promise of docs/guarantees.md, or the rules of docs/economy.md.
type Guarantee string

// The guarantees that a violation can name.
const (
	Durability     Guarantee = "G1"
	ExactStock     Guarantee = "G2"
	Conservation   Guarantee = "G3"
	Idempotency    Guarantee = "G4"
	OneWinner      Guarantee = "G5"
	MonotonicReads Guarantee = "G6"
	Delivery       Guarantee = "G7"
	NoFork         Guarantee = "G8"
	SteadyLatency  Guarantee = "G9"
	Rules          Guarantee = "rules"
)

var guaranteeTitles = []struct {
	guarantee Guarantee
	title     string
}{
	{Durability, "Durability"}, {ExactStock, "No oversell, no undersell"}, {Conservation, "Conservation"}, {Idempotency, "Idempotency"},
	{OneWinner, "One winner"}, {MonotonicReads, "Monotonic reads, read-your-writes"}, {Delivery, "Delay, never loss or duplication"},
	{NoFork, "Refuse rather than fork"}, {SteadyLatency, "Steady latency"}, {Rules, "Prices, fees, limits, leases, freezes and trades"},
}

const maxListedViolationsPerGuarantee = 20

// Violation is one wrong answer or wrong piece of state.
type Violation struct {
	Guarantee Guarantee `json:"guarantee"`
	Message   string    `json:"message"`
}

// String formats the violation on one line.
func (v Violation) String() string { return string(v.Guarantee) + ": " + v.Message }

// Report is the result of a check.
type Report struct {
	ViolationCount int `json:"violation_count"`
	// Violations has the first violations of each guarantee.
	Violations      []Violation       `json:"violations"`
	ViolationCounts map[Guarantee]int `json:"violation_counts"`
	// Measurements are the recorded timings. Those above their limits are also
	// in ExceededLimits; they are not safety violations.
	Measurements   []history.Measurement `json:"measurements"`
	ExceededLimits []history.Measurement `json:"exceeded_limits"`
	FaultCounts    map[string]int        `json:"fault_counts"`
	Coverage
}

// Coverage says how much a check covered.
type Coverage struct {
	// WriteCount counts distinct keys, and RepeatCount their further calls.
	WriteCount   int64 `json:"write_count"`
	RepeatCount  int64 `json:"repeat_count"`
	OKCount      int64 `json:"ok_count"`
	RefusedCount int64 `json:"refused_count"`
	ReadCount    int64 `json:"read_count"`
	PlayerCount  int64 `json:"player_count"`
	// UndeterminedPlayerCount counts the players whose final inventories the
	// history does not determine, and that only the audit covers.
	UndeterminedPlayerCount int64 `json:"undetermined_player_count"`
	ListingCount            int64 `json:"listing_count"`
	// DropStockCount and DropSoldCount include the auctioned copies.
	DropStockCount int64 `json:"drop_stock_count"`
	DropSoldCount  int64 `json:"drop_sold_count"`
	ReplicaCount   int64 `json:"replica_count"`
	// SamplingInterval says that one in this many players is linearized, and one
	// in this many listings has its recorded reads and search results checked.
	SamplingInterval int64 `json:"sampling_interval"`
	// LinearizedCount counts the operations in players' linearizability checks.
	LinearizedCount int64 `json:"linearized_count"`
	// ClockStepMilliseconds is the step of a generator's wall clock, by which the checks
	// that compare a server's time with a client's are widened.
	ClockStepMilliseconds int64 `json:"clock_step_ms,omitempty"`
}

// violationList collects violations from several goroutines.
type violationList struct {
	mutex      sync.Mutex
	violations []Violation
	counts     map[Guarantee]int
}

func (l *violationList) addViolation(guarantee Guarantee, format string, arguments ...any) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.counts[guarantee]++; l.counts[guarantee] <= maxListedViolationsPerGuarantee {
		l.violations = append(l.violations, Violation{guarantee, fmt.Sprintf(format, arguments...)})
	}
}

func (c *checker) buildReport() *Report {
	report := &Report{
		Violations: c.violations, ViolationCounts: c.counts, Measurements: c.history.Measurements, FaultCounts: map[string]int{}, Coverage: c.coverage,
	}
	slices.SortFunc(report.Violations, func(a, b Violation) int { return cmp.Compare(a.String(), b.String()) })
	for _, count := range c.counts {
		report.ViolationCount += count
	}
	for _, fault := range c.history.Faults {
		report.FaultCounts[fault.Kind]++
	}
	for _, measurement := range report.Measurements {
		if measurement.Value > measurement.Limit {
			report.ExceededLimits = append(report.ExceededLimits, measurement)
		}
	}
	return report
}

// WriteText writes a verdict for each guarantee, then the violations.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%d writes (%d ok, %d refused, %d repeated calls), %d reads, %d operations linearized (1 in %d keys)\n",
		r.WriteCount, r.OKCount, r.RefusedCount, r.RepeatCount, r.ReadCount, r.LinearizedCount, r.SamplingInterval)
	fmt.Fprintf(table, "%d players (%d undetermined), %d listings, %d of %d drop copies sold, %d replicas compared\n",
		r.PlayerCount, r.UndeterminedPlayerCount, r.ListingCount, r.DropSoldCount, r.DropStockCount, r.ReplicaCount)
	if r.ClockStepMilliseconds > 0 {
		fmt.Fprintf(table, "The wall clock stepped by %d ms; from then on, the limits on listings' ends and on leaderboards' age are that much wider\n", r.ClockStepMilliseconds)
	}
	if len(r.FaultCounts) > 0 {
		fmt.Fprintln(table, "Faults:", strings.TrimPrefix(fmt.Sprint(r.FaultCounts), "map"))
	}
	fmt.Fprintln(table)
	for _, row := range guaranteeTitles {
		fmt.Fprintf(table, "%s\t%s\t%s\n", row.guarantee, row.title, r.formatVerdict(row.guarantee))
	}
	for _, violation := range r.Violations {
		fmt.Fprintln(table, "VIOLATION", violation)
	}
	return table.Flush()
}

func (r *Report) formatVerdict(guarantee Guarantee) string {
	verdict, details := "held", ""
	for _, measurement := range r.Measurements {
		if Guarantee(measurement.Guarantee) == guarantee {
			details += fmt.Sprintf(", %s=%.1f (limit %g)", measurement.Name, measurement.Value, measurement.Limit)
			if measurement.Value > measurement.Limit {
				verdict = "EXCEEDED"
			}
		}
	}
	switch count := r.ViolationCounts[guarantee]; {
	case count > 0:
		verdict = fmt.Sprintf("VIOLATED, violation_count=%d", count)
	case guarantee == SteadyLatency && details == "":
		verdict = "not measured"
	}
	return verdict + details
}
