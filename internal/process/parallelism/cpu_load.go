package parallelism

import (
	"time"

	"github.com/prometheus/procfs"
)

const (
	// LoadSampleInterval is the time between calls of LoadMeter.MeasureLoad. The kernel counts idle time in steps of 10 ms.
	LoadSampleInterval = 100 * time.Millisecond
	// A nearly idle process reads the machine's counters only once in each idleSampleInterval, because that takes up to 0.3 ms.
	idleSampleInterval = time.Second
	// stealWeight counts withheld time twice, because a host that withholds a quarter of the time would also withhold what seems idle.
	stealWeight = 2
	// neighborSurcharge counts the user time of other processes half again. If they are nodes or clients, their bursts coincide with this one's.
	neighborSurcharge = 0.5
)

// machineTimes has the seconds that the process's CPUs have spent since the boot.
type machineTimes struct {
	user, busy, steal, total float64
	cpuCount                 int
}

// LoadMeter measures how much of the CPU time that the process could use is taken, by itself or by anything else.
type LoadMeter struct {
	getCPUTime       func() time.Duration
	readMachineTimes func() machineTimes
	coreCount        int
	previous         reading
	previousMachine  machineTimes
	stealShare       float64
}

// NewLoadMeter returns a LoadMeter for the process of g. Any goroutine may call it.
func (g *Governor) NewLoadMeter() *LoadMeter {
	return &LoadMeter{getCPUTime: g.getCPUTime, readMachineTimes: readMachineTimes, coreCount: g.coreCount}
}

// MeasureLoad returns the greater of two shares since its last result: the process's of its cores, which follow GOMAXPROCS
// and a container's quota, and the busy one of the CPUs on which it may run. That has the network stack, other processes and the hypervisor too.
func (m *LoadMeter) MeasureLoad(now time.Time) (load float64, isMeasured bool) {
	current, isFirst := reading{now, m.getCPUTime()}, m.previous.takenAt.IsZero()
	cores := current.getCoresSince(m.previous)
	if elapsed := now.Sub(m.previous.takenAt); elapsed < LoadSampleInterval/2 || cores < maxIdleCores && elapsed < idleSampleInterval {
		return 0, false
	}
	machine := m.readMachineTimes()
	load = cores / float64(m.coreCount)
	if total := machine.total - m.previousMachine.total; total > 0 && m.previousMachine.total > 0 {
		neighbors := max(machine.user-m.previousMachine.user-(current.cpuTime-m.previous.cpuTime).Seconds(), 0)
		load = max(load, (machine.busy-m.previousMachine.busy+neighborSurcharge*neighbors)/total)
		m.stealShare = min(max(machine.steal-m.previousMachine.steal, 0)/float64(machine.cpuCount)/now.Sub(m.previous.takenAt).Seconds(), 1)
	}
	m.previous, m.previousMachine = current, machine
	return load, !isFirst
}

// GetStealShare returns the share of those CPUs' time that the hypervisor withheld in the period of MeasureLoad's last result.
func (m *LoadMeter) GetStealShare() float64 { return m.stealShare }

// readMachineTimes returns zero on a system without /proc.
func readMachineTimes() (times machineTimes) {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return times
	}
	statistics, _ := system.Stat() // After an error it has no CPU.
	isAllowed := getAllowedCPUs()
	for index, cpu := range statistics.CPU {
		if isAllowed(int(index)) {
			used := cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
			times.user += cpu.User + cpu.Nice
			times.busy += used + stealWeight*cpu.Steal
			times.cpuCount++
			times.steal += cpu.Steal
			times.total += used + cpu.Steal + cpu.Idle + cpu.Iowait
		}
	}
	return times
}
