package harness

import (
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	bucketCount = 400
	bucketRatio = 1.04
	maxSeconds  = 200
)

// histogram counts latencies in geometric buckets from 0.1 ms.
type histogram [bucketCount]atomic.Int32

func (h *histogram) addSample(latency time.Duration) {
	index := 0
	if latency > 100*time.Microsecond {
		index = min(bucketCount-1, 1+int(math.Log(float64(latency)/1e5)/math.Log(bucketRatio)))
	}
	h[index].Add(1)
}

// getQuantile returns a bucket's upper bound in ms and the sample count, over all histograms.
func getQuantile(quantile float64, histograms ...*histogram) (float64, int) {
	var counts [bucketCount]int
	total := 0
	for _, h := range histograms {
		for index := range h {
			counts[index] += int(h[index].Load())
			total += int(h[index].Load())
		}
	}
	sum := 0
	for index, count := range counts {
		if sum += count; sum > 0 && float64(sum) >= quantile*float64(total) {
			return 0.1 * math.Pow(bucketRatio, float64(index)), total
		}
	}
	return 0, 0
}

// Operation has the statistics of one kind of request, by the second of its scheduled time.
type Operation struct {
	name, kind          string
	seconds             [maxSeconds]histogram
	okCounts            [maxSeconds]atomic.Int32
	retryCount          atomic.Int64
	retriedAttemptCount atomic.Int64
	mutex               sync.Mutex
	failures            map[string]int
}

var operations []*Operation

// NewOperation registers an operation whose kind is "write", "read" or "other".
func NewOperation(kind, name string) *Operation {
	operation := &Operation{name: name, kind: kind, failures: map[string]int{}}
	operations = append(operations, operation)
	return operation
}

var (
	sendLag    = NewOperation("other", "(generator send lag)")
	eventDelay = NewOperation("other", "(event delivery)")
	streamOpen = NewOperation("other", "(stream's first batch)")
)

// recordSample ignores a nil operation, and samples before the load starts.
func (o *Operation) recordSample(scheduled time.Time, failure string, attemptCount int) {
	start := loadStart.Load()
	if o == nil || start == nil || scheduled.Before(*start) {
		return
	}
	second := min(int(scheduled.Sub(*start)/time.Second), maxSeconds-1)
	o.seconds[second].addSample(time.Since(scheduled))
	if attemptCount > 1 {
		o.retryCount.Add(1)
		o.retriedAttemptCount.Add(int64(attemptCount))
	}
	if failure == "" {
		o.okCounts[second].Add(1)
		return
	}
	o.mutex.Lock()
	o.failures[failure]++
	o.mutex.Unlock()
}

func readCPUSeconds(processIDs ...string) (seconds float64) {
	for _, processID := range processIDs {
		text, _ := os.ReadFile("/proc/" + processID + "/stat")
		if fields := strings.Fields(string(text)); len(fields) > 14 {
			user, _ := strconv.ParseFloat(fields[13], 64)
			system, _ := strconv.ParseFloat(fields[14], 64)
			seconds += (user + system) / 100
		}
	}
	return seconds
}

// cpuSample has cumulative CPU seconds: europe's nodes, oceania's nodes, the generator.
type cpuSample [3]float64

func printReport(samples []cpuSample, first, end int) {
	duration := float64(end - first)
	fmt.Printf("\n%-26s %8s %7s %7s %9s %6s %8s  %s\n", "operation", "per s", "p50", "p99", "worst p99", ">150", "retried", "not ok (whole run)")
	for _, o := range operations {
		var all []*histogram
		worst, slowCount := 0.0, 0
		for second := first; second < end; second++ {
			all = append(all, &o.seconds[second])
			p99, _ := getQuantile(0.99, &o.seconds[second])
			if worst = max(worst, p99); p99 > 150 {
				slowCount++
			}
		}
		p50, count := getQuantile(0.5, all...)
		p99, _ := getQuantile(0.99, all...)
		if count == 0 {
			continue
		}
		failures := ""
		if retried := o.retryCount.Load(); retried > 0 {
			failures = fmt.Sprintf("(%.1f attempts each) ", float64(o.retriedAttemptCount.Load())/float64(retried))
		}
		o.mutex.Lock()
		for _, code := range slices.Sorted(maps.Keys(o.failures)) {
			failures += fmt.Sprintf("%s=%d ", code, o.failures[code])
		}
		o.mutex.Unlock()
		fmt.Printf("%-26s %8.0f %7.1f %7.1f %9.1f %5ds %8d  %s\n", o.name, float64(count)/duration, p50, p99, worst, slowCount, o.retryCount.Load(), failures)
	}
	fmt.Println("\nsecond  writes   reads write_p99 read_p99 lag_p99 | cores: europe oceania generator")
	writeCount, okCount, readCount := 0, 0, 0
	for second := range end {
		byKind := map[string][]*histogram{}
		for _, o := range operations {
			byKind[o.kind] = append(byKind[o.kind], &o.seconds[second])
			if o.kind == "write" && second >= first {
				okCount += int(o.okCounts[second].Load())
			}
		}
		writeP99, writes := getQuantile(0.99, byKind["write"]...)
		readP99, reads := getQuantile(0.99, byKind["read"]...)
		lagP99, _ := getQuantile(0.99, &sendLag.seconds[second])
		a, b := samples[second], samples[second+1]
		fmt.Printf("%6d %7d %7d %9.1f %8.1f %7.1f | %13.1f %7.1f %9.1f\n", second, writes, reads, writeP99, readP99, lagP99, b[0]-a[0], b[1]-a[1], b[2]-a[2])
		if second >= first {
			writeCount, readCount = writeCount+writes, readCount+reads
		}
	}
	a, b := samples[first], samples[end]
	fmt.Printf("\nSeconds %d to %d: %.0f writes/s (%.0f ok), %.0f reads/s. Cores: europe %.2f, oceania %.2f, generator %.2f. Nodes' CPU per ok write: %.0f us\n",
		first, end-1, float64(writeCount)/duration, float64(okCount)/duration, float64(readCount)/duration,
		(b[0]-a[0])/duration, (b[1]-a[1])/duration, (b[2]-a[2])/duration, (b[0]+b[1]-a[0]-a[1])*1e6/float64(okCount))
}

// ReadNodeCPUSeconds returns the cumulative CPU time of europe's nodes.
func ReadNodeCPUSeconds() float64 { return readCPUSeconds(strings.Fields(*nodeProcessIDs)[:3]...) }
