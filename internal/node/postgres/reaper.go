package postgres

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"
)

// Backends never learn of their postmaster's death: see hideDeath. If the supervisor is killed too, a third process ends them.
// It knows them by the socket that they have inherited, so however late it comes, it touches no later run of PostgreSQL.

const reaperName = "cleave-reaper"

// The reaper is whatever program has this package, under that name.
func init() {
	if os.Args[0] != reaperName {
		return
	}
	_, _ = io.Copy(io.Discard, os.Stdin)
	if signalHolders(os.Args[1], 0) {
		for time.Sleep(quitWait); signalHolders(os.Args[1], syscall.SIGKILL); {
			time.Sleep(pauseCheck)
		}
	}
	os.Exit(0)
}

// signalHolders says whether any process has the socket as its first inherited file.
func signalHolders(socket string, sig syscall.Signal) (found bool) {
	processes, _ := os.ReadDir("/proc")
	for _, entry := range processes {
		if held, _ := os.Readlink("/proc/" + entry.Name() + "/fd/3"); held == socket {
			pid, err := strconv.Atoi(entry.Name())
			found = err == nil && syscall.Kill(pid, sig) == nil || found
		}
	}
	return found
}

// startReaper starts one that acts once the postmaster or this process has ended.
func (p *Process) startReaper(kept *os.File) error {
	socket, err := os.Readlink(fmt.Sprint("/proc/self/fd/", kept.Fd()))
	if err != nil {
		return err
	}
	cmd := &exec.Cmd{Path: "/proc/self/exe", Args: []string{reaperName, socket}, Dir: "/", Env: []string{"GOMAXPROCS=1"}}
	life, err := cmd.StdinPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return err
	}
	go func() {
		<-p.exited.Done()
		_, _ = life.Close(), cmd.Wait()
	}()
	return nil
}
