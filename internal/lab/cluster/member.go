package cluster

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	systemprocess "github.com/shirou/gopsutil/v4/process"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/process/node"
)

// member is a node across its runs.
type member struct {
	node   topology.Node
	config node.Config
	// coreCount is zero for the runtime's default.
	coreCount int

	mutex sync.Mutex
	// executable, if set, replaces Config.Executable.
	executable string
	process    *process
	random     *rand.Rand
	isClosed   bool
	// previousCPUTime is the total of the runs before process.
	previousCPUTime time.Duration
}

// Usage is a node's resource use.
type Usage struct {
	// PID is zero, as is RSSBytes, while the node is stopped.
	PID      int
	RSSBytes uint64
	// CPUTime is the user and system time of all of the node's runs.
	CPUTime time.Duration
}

func (c *Cluster) newMember(description topology.Node) (*member, error) {
	config, err := node.LoadConfig(c.directory.GetConfigPath(description.Name))
	random := rand.New(rand.NewPCG(c.config.Seed, uint64(description.ID)))
	return &member{node: description, config: config, random: random}, err
}

func (c *Cluster) findMember(id topology.NodeID) (*member, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if found := c.members[id]; found != nil {
		return found, nil
	}
	return nil, fmt.Errorf("node %d is not in the cluster", id)
}

func (c *Cluster) listMembers() []*member {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Collect(maps.Values(c.members))
}

// lockMember calls function with the member's mutex held.
func (c *Cluster) lockMember(id topology.NodeID, function func(*member) error) error {
	target, err := c.findMember(id)
	if err != nil {
		return err
	}
	target.mutex.Lock()
	defer target.mutex.Unlock()
	if target.isClosed {
		return fmt.Errorf("node %s has been closed", target.node.Name)
	}
	return function(target)
}

func (m *member) close() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isClosed = true
	m.process.kill()
}

// getUnexpectedExit returns an error if the latest run ended without a request to.
func (m *member) getUnexpectedExit() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isClosed || m.process == nil || m.process.isRunning() || m.process.isExitExpected.Load() {
		return nil
	}
	return m.process.exitError
}

func (m *member) getExitedCPUTime() time.Duration {
	if m.process == nil {
		return m.previousCPUTime
	}
	state := m.process.command.ProcessState
	return m.previousCPUTime + state.UserTime() + state.SystemTime()
}

// Restart starts a node, killing it first if it runs. It does not wait for readiness.
func (c *Cluster) Restart(id topology.NodeID) error {
	return c.lockMember(id, func(target *member) (err error) {
		target.process.kill()
		target.previousCPUTime = target.getExitedCPUTime()
		target.process, err = c.startProcess(target)
		return err
	})
}

// SetExecutable selects the binary of a node's next runs.
func (c *Cluster) SetExecutable(id topology.NodeID, path string) error {
	return c.lockMember(id, func(target *member) error {
		target.executable = path
		return nil
	})
}

// Kill sends SIGKILL, unless the node is stopped, and waits for the exit.
func (c *Cluster) Kill(id topology.NodeID) error {
	return c.lockMember(id, func(target *member) error {
		target.process.kill()
		return nil
	})
}

// Terminate sends SIGTERM and waits for the exit. It returns an error if the
// exit status is not zero, or if ctx ends first; the node is then killed.
func (c *Cluster) Terminate(ctx context.Context, id topology.NodeID) error {
	var child *process
	err := c.lockMember(id, func(target *member) error {
		if !target.process.isRunning() {
			return fmt.Errorf("node %s is not running", target.node.Name)
		}
		child = target.process
		child.requestExit(syscall.SIGTERM)
		child.requestExit(syscall.SIGCONT)
		return nil
	})
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, child.kill)()
	<-child.exited
	return child.exitError
}

// Pause sends SIGSTOP.
func (c *Cluster) Pause(id topology.NodeID) error { return c.sendSignal(id, syscall.SIGSTOP) }

// IsPaused reports whether SIGSTOP has taken effect, which takes until the thread that has got it leaves the kernel.
func (c *Cluster) IsPaused(id topology.NodeID) (isPaused bool, err error) {
	err = c.lockMember(id, func(target *member) error {
		if !target.process.isRunning() {
			return fmt.Errorf("node %s is not running", target.node.Name)
		}
		states, err := (&systemprocess.Process{Pid: int32(target.process.command.Process.Pid)}).Status()
		isPaused = slices.Contains(states, systemprocess.Stop)
		return err
	})
	return isPaused, err
}

// Resume sends SIGCONT.
func (c *Cluster) Resume(id topology.NodeID) error { return c.sendSignal(id, syscall.SIGCONT) }

func (c *Cluster) sendSignal(id topology.NodeID, signal syscall.Signal) error {
	return c.lockMember(id, func(target *member) error {
		if !target.process.isRunning() {
			return fmt.Errorf("node %s is not running", target.node.Name)
		}
		return target.process.command.Process.Signal(signal)
	})
}

// GetUsage returns a node's resource use.
func (c *Cluster) GetUsage(id topology.NodeID) (usage Usage, err error) {
	err = c.lockMember(id, func(target *member) error {
		if !target.process.isRunning() {
			usage.CPUTime = target.getExitedCPUTime()
			return nil
		}
		usage.PID = target.process.command.Process.Pid
		system := systemprocess.Process{Pid: int32(usage.PID)}
		times, err := system.Times()
		if err != nil {
			return err
		}
		usage.CPUTime = target.previousCPUTime + time.Duration((times.User+times.System)*float64(time.Second))
		memory, err := system.MemoryInfo()
		if err == nil {
			usage.RSSBytes = memory.RSS
		}
		return err
	})
	return usage, err
}
