// Package crashpoint names the dangerous moments of cleave's protocols, so that tests can stop a process there.
//
// If CLEAVE_CRASHPOINTS names a directory, Hit("flip/fenced") looks there for the file "flip.fenced". The first
// process to find it renames it to "flip.fenced.<pid>" and does what it says: "kill", "pause" (until SIGCONT),
// "wait", which is a pause of that goroutine alone, or "panic".
package crashpoint

import (
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
)

// Env is the variable that names the directory.
const Env = "CLEAVE_CRASHPOINTS"

var dir = os.Getenv(Env)

// File is the file in dir that arms a point.
func File(dir, point string) string {
	return filepath.Join(dir, strings.ReplaceAll(point, "/", "."))
}

// Hit marks a named moment. It does nothing unless a test has armed the point.
func Hit(point string) {
	if dir == "" {
		return
	}
	armed := File(dir, point)
	action, err := os.ReadFile(armed)
	if err != nil || len(action) == 0 { // its test may be about to write "pause"
		return
	}
	woken := make(chan os.Signal, 1)
	signal.Notify(woken, syscall.SIGCONT)
	defer signal.Stop(woken)
	if os.Rename(armed, armed+"."+strconv.Itoa(os.Getpid())) != nil {
		return
	}
	blow := syscall.SIGKILL
	switch strings.TrimSpace(string(action)) {
	case "wait":
		<-woken
		return
	case "panic":
		panic(point)
	case "pause":
		blow = syscall.SIGSTOP
	}
	// A signal to the process may be left to another thread, while this one runs past the point.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = syscall.Tgkill(os.Getpid(), syscall.Gettid(), blow)
}
