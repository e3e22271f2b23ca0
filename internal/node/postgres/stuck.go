package postgres

import (
	"bytes"
	"log/slog"
	"os"
	"regexp"
	"strconv"
	"syscall"

	"cleave/internal/base/config"
)

// The titles of PostgreSQL's processes, after the node's name.
var (
	awaitsStandbys = regexp.MustCompile(`waiting for [0-9A-F]+/[0-9A-F]+[ \x00]*$`)
	changesNoTable = regexp.MustCompile(`^(walsender|archiver|logger|io worker)\b`)
)

// titles yields those of the postmaster's children.
func (p *Process) titles(yield func(pid int, title []byte) bool) {
	processes, _ := os.ReadDir("/proc")
	for _, entry := range processes {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil || pid == p.PID() || !p.server.owns(entry.Name()) {
			continue
		}
		title, _ := os.ReadFile("/proc/" + entry.Name() + "/cmdline")
		if !yield(pid, bytes.TrimPrefix(title, []byte("postgres: "+p.server.node.Name+": "))) {
			return
		}
	}
}

// endReaders ends the replication connections of all but the nodes. A shutdown would wait until each logical reader had confirmed the whole log.
func (p *Process) endReaders() {
	for pid, title := range p.titles {
		if user, ok := bytes.CutPrefix(title, []byte("walsender ")); ok && !bytes.HasPrefix(user, []byte(config.SystemUser+" ")) {
			_ = syscall.Kill(pid, syscall.SIGTERM)
		}
	}
}

// PassStuckBackends has a primary that is shutting down write its last checkpoint, if its only backends are waiting for standbys.
//
// A backend drops its temporary tables as it ends. No signal ends that commit's wait, and the postmaster asks for the checkpoint
// only when every backend has gone. They write nothing more, so the checkpointer is asked directly. The postmaster then ends
// them as in a crash, and no waiting commit is ever shown or acknowledged.
func (p *Process) PassStuckBackends() {
	var checkpointer, stuck int
	for pid, title := range p.titles {
		switch {
		case bytes.HasPrefix(title, []byte("checkpointer")):
			checkpointer = pid
		case awaitsStandbys.Match(title):
			stuck++
		case !changesNoTable.Match(title):
			return
		}
	}
	if p.stuckBefore && stuck > 0 && checkpointer != 0 { // the standbys get until the next call
		slog.Info("shutting down past backends that wait for standbys", "backends", stuck)
		_ = syscall.Kill(checkpointer, syscall.SIGINT) // from PostgreSQL 18 the first asks for the checkpoint, and the second for its end
		_ = syscall.Kill(checkpointer, syscall.SIGUSR2)
	}
	p.stuckBefore = stuck > 0
}
