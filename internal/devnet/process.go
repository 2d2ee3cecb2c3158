package devnet

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"
)

// Process is a child process that logs to a file.
type Process struct {
	command *exec.Cmd
	logFile string
	exited  chan struct{}
}

// StartProcess runs arguments with environment added to this process's own, and appends the output to logFile.
// On Linux the kernel kills the child when this process ends, however it ends.
func StartProcess(arguments, environment []string, logFile string) (*Process, error) {
	return startProcess(arguments, environment, logFile, false, nil)
}

func startProcess(arguments, environment []string, logFile string, isSharingCores bool, inheritedFiles []*os.File) (*Process, error) {
	log, err := os.OpenFile(logFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), environment...)
	command.Stdout, command.Stderr, command.ExtraFiles = log, log, inheritedFiles
	command.SysProcAttr = buildProcessAttributes()
	process := &Process{command: command, logFile: logFile, exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// Linux sends the parent-death signal when the forking thread ends, so that thread must outlive the child.
		// The child also inherits its scheduling settings. The thread stays locked, and so ends with this goroutine.
		runtime.LockOSThread()
		if isSharingCores {
			tuneThreadForSharedCores()
		}
		err := command.Start()
		started <- err
		if err == nil {
			_ = command.Wait() // DescribeExit reports the outcome.
			close(process.exited)
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return process, nil
}

// GetID returns the process id.
func (process *Process) GetID() int { return process.command.Process.Pid }

// GetExitChannel returns a channel that is closed once the process has exited.
func (process *Process) GetExitChannel() <-chan struct{} { return process.exited }

// SendSignal signals the process. It does nothing once the process has exited.
func (process *Process) SendSignal(signal os.Signal) { _ = process.command.Process.Signal(signal) }

// Terminate sends SIGTERM, resumes the process if it is paused, sends SIGKILL
// after timeout, and returns once the process has exited.
func (process *Process) Terminate(timeout time.Duration) {
	process.SendSignal(syscall.SIGTERM)
	process.SendSignal(syscall.SIGCONT)
	timer := time.AfterFunc(timeout, func() { process.SendSignal(os.Kill) })
	defer timer.Stop()
	<-process.exited
}

// DescribeExit waits for the process to exit, and returns its status, with the last line of its log if it failed.
func (process *Process) DescribeExit() string {
	<-process.exited
	state := process.command.ProcessState
	if state.ExitCode() <= 0 {
		return state.String()
	}
	return fmt.Sprintf("%s; %s ends with: %s", state, process.logFile, readLastLine(process.logFile))
}

func readLastLine(path string) string {
	const maxLength = 2048
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer func() { _ = file.Close() }()
	_, _ = file.Seek(-maxLength, io.SeekEnd) // A shorter file is read from its start.
	tail, err := io.ReadAll(io.LimitReader(file, maxLength))
	if err != nil {
		return err.Error()
	}
	tail = bytes.TrimSpace(tail)
	return string(tail[bytes.LastIndexByte(tail, '\n')+1:])
}
