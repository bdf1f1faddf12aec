package cluster

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"syscall"
)

const logTailSizeBytes = 3000

// process is one run of a node.
type process struct {
	command *exec.Cmd
	// exited is closed once the process has been reaped; the fields below are then set.
	exited         chan struct{}
	exitError      error
	isExitExpected atomic.Bool
}

func (c *Cluster) startProcess(owner *member) (*process, error) {
	logPath := filepath.Join(c.directory.GetNodePath(owner.node.Name), "node.log")
	logFile, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(cmp.Or(owner.executable, c.config.Executable), "node", "--config", c.directory.GetConfigPath(owner.node.Name))
	command.Env = append(os.Environ(), c.config.Environment...)
	if owner.coreCount > 0 {
		command.Env = append(command.Env, fmt.Sprint("GOMAXPROCS=", owner.coreCount))
	}
	command.Stdout, command.Stderr = logFile, logFile
	child := &process{command: command, exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The child inherits this thread's affinity and is killed when the thread
		// ends. The thread stays locked, so the runtime discards it afterwards.
		runtime.LockOSThread()
		err := startBoundToThread(command, c.config.CPUs)
		if started <- err; err != nil {
			return
		}
		err = command.Wait()
		isExpected := child.isExitExpected.Load()
		if err != nil || !isExpected {
			child.exitError = fmt.Errorf("node %s ended with %s; end of %s:\n%s",
				owner.node.Name, command.ProcessState, logPath, readLogTail(logPath))
		}
		close(child.exited)
		if !isExpected {
			c.recordUnexpectedExit(owner, child.exitError)
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start node %s: %w", owner.node.Name, err)
	}
	return child, nil
}

func (c *Cluster) recordUnexpectedExit(owner *member, err error) {
	c.mutex.Lock()
	c.unexpectedExits = append(c.unexpectedExits, err)
	c.mutex.Unlock()
	if c.config.OnUnexpectedExit != nil {
		c.config.OnUnexpectedExit(owner.node.ID, err)
	}
}

func readLogTail(path string) []byte {
	file, err := os.Open(path)
	if err != nil {
		return []byte(err.Error())
	}
	defer file.Close()
	_, _ = file.Seek(-logTailSizeBytes, io.SeekEnd) // It fails for a shorter file, which is read whole.
	tail, _ := io.ReadAll(file)
	return tail
}

func (p *process) isRunning() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// requestExit sends a signal that ends the process, which may have exited already.
func (p *process) requestExit(signal syscall.Signal) {
	p.isExitExpected.Store(true)
	_ = p.command.Process.Signal(signal)
}

func (p *process) kill() {
	if p.isRunning() {
		p.requestExit(syscall.SIGKILL)
		<-p.exited
	}
}
