package dev

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// proc is one of the machine's processes, as /proc showed it.
type proc struct {
	pid, parent int
	birth       string // tells it from a later process with the same pid
	program     string
	state       string
}

var bootID = sync.OnceValue(func() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(id))
})

// readProc reports false for a process that has ended, even if it has not been reaped.
func readProc(pid int) (proc, bool) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	stat := string(text)
	open, end := strings.IndexByte(stat, '('), strings.LastIndexByte(stat, ')')
	if err != nil || end < 0 {
		return proc{}, false
	}
	const state, parent, threads, startTime = 0, 1, 17, 19 // among the fields after the program's name
	fields := strings.Fields(stat[end+1:])
	p := proc{pid: pid, birth: bootID() + "/" + fields[startTime], program: stat[open+1 : end], state: fields[state]}
	p.parent, _ = strconv.Atoi(fields[parent])
	return p, p.state != "Z" || fields[threads] != "1" // its files stay open until the last thread has gone
}

func (p proc) paused() bool { return p.state == "T" }

// ending says whether it has exited or been sent SIGKILL. On a busy machine it stays for a while after that.
func (p proc) ending() bool {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.pid))
	_, rest, _ := strings.Cut(string(text), "\nShdPnd:")
	var pending uint64
	_, err := fmt.Sscanf(rest, "%x", &pending)
	return p.state == "Z" || len(text) == 0 || err == nil && pending&(1<<(syscall.SIGKILL-1)) != 0
}

type procs []proc

func allProcs() procs {
	var all procs
	entries, _ := os.ReadDir("/proc")
	for _, e := range entries {
		if pid, err := strconv.Atoi(e.Name()); err == nil {
			if p, ok := readProc(pid); ok {
				all = append(all, p)
			}
		}
	}
	return all
}

// alive reads the processes again, and keeps those that still exist.
func (ps procs) alive() procs {
	var alive procs
	for _, p := range ps {
		if now, ok := readProc(p.pid); ok && now.birth == p.birth {
			alive = append(alive, now)
		}
	}
	return alive
}

// postgresIn keeps the PostgreSQL processes whose data directory is under one of dirs.
func (ps procs) postgresIn(dirs []string) procs {
	var resolved []string
	for _, dir := range dirs {
		if dir, err := filepath.EvalSymlinks(dir); err == nil {
			resolved = append(resolved, dir+"/")
		}
	}
	return slices.DeleteFunc(slices.Clone(ps), func(p proc) bool {
		if len(resolved) == 0 || p.program != "postgres" {
			return true
		}
		cwd, _ := os.Readlink(fmt.Sprintf("/proc/%d/cwd", p.pid))
		return !slices.ContainsFunc(resolved, func(dir string) bool { return strings.HasPrefix(cwd, dir) })
	})
}

func (ps procs) withDescendants(roots procs) procs {
	for i := 0; i < len(roots); i++ {
		for _, p := range ps {
			if p.parent == roots[i].pid && !slices.ContainsFunc(roots, func(r proc) bool { return r.pid == p.pid }) {
				roots = append(roots, p)
			}
		}
	}
	return roots
}

func (ps procs) signal(signal syscall.Signal) {
	for _, p := range ps.alive() {
		_ = syscall.Kill(p.pid, signal) // it may have just ended
	}
}

func (ps procs) awaitEnd(timeout time.Duration) bool {
	for deadline := time.Now().Add(timeout); len(ps.alive()) > 0; time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
