package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
)

type summarizeCommand struct {
	StartAt    int64    `required:"" help:"The benchmark's --start-at, a multiple of 5."`
	Boundaries []int64  `default:"0,10,15,20,30" help:"The seconds at which the phases start and end, multiples of 5."`
	Files      []string `arg:"" type:"existingfile" help:"The output of record, from each machine."`
}

// phase is one machine's activity between two samples.
type phase struct {
	first, last sample
	echoP99     float64
}

func (p phase) getRate(metric string) float64 {
	return (p.last.Metrics[metric] - p.first.Metrics[metric]) / p.getSeconds()
}

func (p phase) getSeconds() float64 { return float64(p.last.UnixSecond - p.first.UnixSecond) }

func (p phase) getStage(name string) histogram {
	return p.last.Stages[name].addMultiple(-1, p.first.Stages[name])
}

// getLatencies has the requests that one shard of the node's cell decides.
func (p phase) getLatencies() histogram {
	return p.getStage("write total").addMultiple(1, p.getStage("shard_read total"))
}

func (p phase) getP99Ms() float64 { return p.getLatencies().getQuantileMs(0.99) }

// hasNoClients reports that the node has too few samples for a p99, as when it has given up its leaderships.
func (p phase) hasNoClients() bool { return p.getLatencies().Count < 100 }

// usage lists, in the order of usageHeader, percentages of all of a machine's CPU time, and then other rates.
type usage [10]float64

const usageHeader = "User % | Kernel % | Withheld by the host % | Waiting for the disk % | Idle % | Node's cores | Disk busy % | Sent MB/s | Requests/s | Elections"

func (p phase) getUsage() usage {
	first, last, seconds := p.first, p.last, p.getSeconds()
	result := usage{
		last.CPU.User + last.CPU.Nice - first.CPU.User - first.CPU.Nice,
		last.CPU.System + last.CPU.Irq + last.CPU.Softirq - first.CPU.System - first.CPU.Irq - first.CPU.Softirq,
		last.CPU.Steal - first.CPU.Steal, last.CPU.Iowait - first.CPU.Iowait, last.CPU.Idle - first.CPU.Idle,
		p.getRate("process_cpu_seconds_total"), 100 * getLargestIncrease(first.DiskBusySeconds, last.DiskBusySeconds) / seconds,
		getLargestIncrease(first.SentBytes, last.SentBytes) / 1e6 / seconds,
		p.getRate("sunreach_writes_total") + p.getRate("sunreach_reads_total"), p.getRate("sunreach_elections_total") * seconds,
	}
	total := result[0] + result[1] + result[2] + result[3] + result[4]
	for index := range 5 {
		result[index] *= 100 / total
	}
	return result
}

// getLargestIncrease returns that of the busiest device. Tunnels and virtual devices count the same traffic again, so a sum would be too high.
func getLargestIncrease(first, last map[string]float64) (increase float64) {
	for name, value := range last {
		increase = max(increase, value-first[name])
	}
	return increase
}

func (c *summarizeCommand) Run() error {
	var machines [][]sample
	for _, path := range c.Files {
		samples, err := readSamples(path)
		if err != nil {
			return err
		}
		machines = append(machines, samples)
	}
	for index, end := range c.Boundaries[1:] {
		phases := listPhases(machines, c.StartAt+c.Boundaries[index], c.StartAt+end)
		fmt.Printf("\n## Seconds %d to %d, on %d of %d machines\n\n", c.Boundaries[index], end, len(phases), len(machines))
		if len(phases) > 0 {
			printMachines(phases)
			printStages(phases)
		}
	}
	return nil
}

func readSamples(path string) (samples []sample, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); decoder.More(); {
		var next sample
		if err := decoder.Decode(&next); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		samples = append(samples, next)
	}
	return samples, nil
}

// listPhases leaves out a machine whose node did not run from start to end. The result is sorted by p99.
func listPhases(machines [][]sample, start, end int64) (phases []phase) {
	for _, samples := range machines {
		var current phase
		for _, next := range samples {
			if next.UnixSecond == start {
				current.first = next
			} else if next.UnixSecond > start && next.UnixSecond <= end {
				current.last, current.echoP99 = next, max(current.echoP99, next.EchoP99Seconds)
			}
		}
		const startMetric = "process_start_time_seconds"
		if current.last.UnixSecond == end && current.first.Metrics[startMetric] == current.last.Metrics[startMetric] {
			phases = append(phases, current)
		}
	}
	slices.SortFunc(phases, func(left, right phase) int { return cmp.Compare(left.getP99Ms(), right.getP99Ms()) })
	return phases
}

func printMachines(phases []phase) {
	fmt.Printf("| Machines | p99 ms | Echo p99 ms | %s |\n", usageHeader)
	if serving := slices.DeleteFunc(slices.Clone(phases), phase.hasNoClients); len(serving) > 0 {
		printMachineRow("The faster half", serving[:(len(serving)+1)/2])
		printMachineRow("The faster 90%", serving[:max(1, 9*len(serving)/10)])
		printMachineRow("The slowest, "+serving[len(serving)-1].last.Machine, serving[len(serving)-1:])
	}
	for _, current := range phases {
		if current.hasNoClients() {
			printMachineRow("Without clients, "+current.last.Machine, []phase{current})
		}
	}
	busiest := slices.MinFunc(phases, func(left, right phase) int { return cmp.Compare(left.getUsage()[4], right.getUsage()[4]) })
	printMachineRow("The busiest, "+busiest.last.Machine, []phase{busiest})
}

// printMachineRow prints the highest latencies of phases, and their mean usage.
func printMachineRow(name string, phases []phase) {
	var mean usage
	var echoP99 float64
	for _, current := range phases {
		echoP99 = max(echoP99, current.echoP99)
		for index, value := range current.getUsage() {
			mean[index] += value / float64(len(phases))
		}
	}
	fmt.Printf("| %s | %.0f | %.0f |", name, phases[len(phases)-1].getP99Ms(), 1e3*echoP99)
	for _, value := range mean {
		fmt.Printf(" %.1f |", value)
	}
	fmt.Println()
}

func printStages(phases []phase) {
	stages := map[string]histogram{}
	for _, current := range phases {
		for name := range current.last.Stages {
			stages[name] = stages[name].addMultiple(1, current.getStage(name))
		}
	}
	fmt.Println("\n| Kind and stage | Samples | Mean ms | Median ms | p99 ms |")
	for _, name := range slices.Sorted(maps.Keys(stages)) {
		if stage := stages[name]; stage.Count > 0 {
			fmt.Printf("| %s | %.0f | %.1f | %.1f | %.1f |\n", name, stage.Count, 1e3*stage.Sum/stage.Count, stage.getQuantileMs(0.5), stage.getQuantileMs(0.99))
		}
	}
}
