package postgres

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"cleave/internal/base/config"
	"cleave/internal/node/wal"
	"cleave/internal/pg/pgbackrest"
	"cleave/internal/store"
)

// Files in a node's directory.
const (
	archivedNote = "archived"      // the name up to which a standby need not keep its log
	heldNote     = "archiver_held" // see holdArchiver
	scriptFile   = "pgbackrest.sh" // a backup wants to see that word in archive_command
	stanzaNote   = "stanza"        // what follows the store's name in that of its stanza, if anything
	plainNote    = "unencrypted"   // the repositories where its stanza lacks the cipher in conf.d
	foundedNote  = "founded"       // the repositories that have had its stanza
)

// Stanza returns the one that a node of this machine archives to.
func Stanza(c *config.Cluster, sc config.Store, n config.Node) string {
	ending, _ := os.ReadFile(filepath.Join(n.Dir, stanzaNote))
	return c.Archive.StanzaOf(sc) + string(ending)
}

// Archiver returns the options with which pgBackRest works on a node of this machine.
func Archiver(c *config.Cluster, sc config.Store, n config.Node) pgbackrest.Options {
	dir := n.Dir
	if resolved, err := filepath.EvalSymlinks(dir); err == nil { // it compares the path with the server's
		dir = resolved
	}
	host, port, _ := net.SplitHostPort(config.Bound(n.Postgres))
	stanza := Stanza(c, sc, n)
	o := pgbackrest.New(c.Archive.PGBackRest).With("stanza", stanza).WithoutCipher(readRepos(n, plainNote, stanza)).
		With("pg1-path", filepath.Join(dir, "data")).With("pg1-port", port).With("pg1-user", config.SystemUser).
		With("lock-path", filepath.Join(dir, "pgbackrest")).With("spool-path", filepath.Join(dir, "pgbackrest")).
		With("archive-mode-check", "n") // it distrusts "always", since standbys would push too
	if !store.IsLoopback(n.Postgres) {
		o = append(o, "PGCHANNELBINDING=require")
	}
	return append(o, "PGHOST="+host, "HOME="+dir)
}

// archiveScript has the primary push its log. A standby only waits until a file has arrived, so it keeps what a primary
// that is lost had yet to push, and pushes that if it is promoted. An empty file stands for a term that had no primary.
// No restore reads a partial segment, and two promotions from one timeline can leave different ones under one name.
const archiveScript = `test -s "$1" || exit 0
case $2 in *.partial) exit 0; esac
for try in 1 2 3; do
	test -e standby.signal || test -e ../` + heldNote + ` || exec %s archive-push "$1"
	expr "x$2" '<=' "x$(cat ../` + archivedNote + ` 2>/dev/null)" >/dev/null && exit 0
	sleep 1
done
exit 1
`

// archiveSettings name a file, because PostgreSQL 15 cuts the command off after 1,023 bytes.
func (s *Server) archiveSettings() map[string]string {
	if s.cluster.Archive.Name == "" {
		return nil
	}
	return map[string]string{"archive_mode": "always", "archive_command": "exec sh ../" + scriptFile + " %p %f"}
}

func writeArchiveScript(c *config.Cluster, sc config.Store, n config.Node) error {
	if c.Archive.Name == "" {
		return nil
	}
	if err := noteEarlierStanza(n); err != nil {
		return err
	}
	return writeFile(filepath.Join(n.Dir, scriptFile), fmt.Sprintf(archiveScript, Archiver(c, sc, n).Shell()))
}

// System returns the identifier of the database on a node of this machine.
func System(n config.Node) (system uint64, _ error) {
	control, err := os.ReadFile(filepath.Join(n.Dir, "data", "global", "pg_control"))
	if err == nil {
		_, err = binary.Decode(control, binary.NativeEndian, &system)
	}
	return system, err
}

// Major returns the major version of the database on a node of this machine, or 0.
func Major(n config.Node) int {
	text, _ := os.ReadFile(filepath.Join(n.Dir, "data", "PG_VERSION"))
	major, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return major
}

// Connect opens a session in the application's database of a node.
func Connect(ctx context.Context, c *config.Cluster, n config.Node) (*pgx.Conn, error) {
	return connectTo(ctx, c, n.Postgres, c.Database)
}

// NoteStanza has a node archive to a stanza whose name begins with the usual one.
func NoteStanza(c *config.Cluster, sc config.Store, n config.Node, stanza string, unencrypted []int) error {
	return errors.Join(writeFile(filepath.Join(n.Dir, stanzaNote), strings.TrimPrefix(stanza, c.Archive.StanzaOf(sc))),
		writeRepos(n, plainNote, stanza, unencrypted), writeArchiveScript(c, sc, n))
}

// NoteArchived lets a standby drop its log up to a segment.
func NoteArchived(n config.Node, segment string) error {
	return writeFile(filepath.Join(n.Dir, archivedNote), segment)
}

// holdArchiver keeps a new primary from pushing until FreeArchiver. The last one may be paused with a draft open in the repository,
// and pgBackRest would use that same file for the same segment. With a cipher their bytes differ.
func (s *Server) holdArchiver() error {
	if s.cluster.Archive.Name == "" || !s.replicated() {
		return nil
	}
	return writeFile(s.path(heldNote), "")
}

// FreeArchiver lets a new primary push, once no earlier one's push can spoil a file.
func FreeArchiver(n config.Node, inherit func() error) error {
	note := filepath.Join(n.Dir, heldNote)
	if !exists(note) {
		return nil
	}
	if err := inherit(); err != nil {
		return err
	}
	return os.Remove(note)
}

// Source is a backup, and the log that follows it.
type Source struct {
	From   pgbackrest.Options
	Repo   int // that has the backup
	Backup string
	Spares iter.Seq2[string, []byte] // files of the log that are taken before the archive's
}

// Recovery says how a store gets back to a restore point.
type Recovery struct {
	Source
	Instead  func(damage error) (Source, error) // gives the next best backup
	Name     string                             // see Restored
	Point    string
	Timeline uint32
	Then     string // one line of SQL, for the application's database
}

const (
	restoredNote = "cleave_restored"
	spare        = ".spare" // follows such a file's name in pg_wal, during a restore
)

// Restored returns the name of the recovery that a node's data comes from, unless a server has been started on it since.
func Restored(n config.Node) string {
	if !exists(filepath.Join(n.Dir, "founding")) || exists(filepath.Join(n.Dir, "data", "postmaster.opts")) {
		return ""
	}
	name, _ := os.ReadFile(filepath.Join(n.Dir, "data", restoredNote))
	return string(name)
}

// Restore fills an empty node with a store's data as of a restore point. The node then founds the store.
func (s *Server) Restore(ctx context.Context, r Recovery) error {
	return s.build(func(dir string) error {
		from, err := s.unpack(ctx, dir, &r)
		if err != nil {
			return err
		}
		for name, content := range r.Spares {
			if err := writeFile(filepath.Join(dir, "pg_wal", name+spare), string(content)); err != nil {
				return err
			}
		}
		restored := &Server{data: dir, log: wal.Dir(filepath.Join(dir, "pg_wal"))}
		if err := errors.Join(restored.undoAlterSystem(), restored.dropPreparedInBackup(ctx, from)); err != nil {
			return err
		}
		get := "cp pg_wal/%f" + spare + " %p 2>/dev/null || exec " + strings.ReplaceAll(from.Shell(), "%", "%%") + " archive-get %f %p"
		err = s.singleIn(ctx, dir, s.cluster.Database, r.Then+"\n", "restore_command="+get,
			"recovery_target_name="+r.Point, fmt.Sprint("recovery_target_timeline=", r.Timeline), "recovery_target_action=promote",
			"hot_standby=off", "password_encryption=scram-sha-256", "default_transaction_read_only=off", "search_path=pg_catalog", "log_min_error_statement=panic", "log_statement=none")
		if err != nil {
			return err
		}
		spares, _ := filepath.Glob(filepath.Join(dir, "pg_wal", "*"+spare))
		for _, file := range spares {
			err = errors.Join(err, os.Remove(file))
		}
		return errors.Join(err, os.RemoveAll(s.path(archivedNote)), writeFile(s.path("founding"), ""), writeFile(filepath.Join(dir, restoredNote), r.Name))
	})
}

// unpack fills a directory from the first backup that is not damaged, and returns the options for its log.
func (s *Server) unpack(ctx context.Context, dir string, r *Recovery) (pgbackrest.Options, error) {
	for over := "--no-delta"; ; over = "--delta" { // which also replaces what the last try has left in tablespaces
		from := r.From.With("pg1-path", dir).With("lock-path", s.path("pgbackrest")).With("spool-path", s.path("pgbackrest"))
		err := from.Do(ctx, "restore", fmt.Sprint("--repo=", r.Repo), "--set="+r.Backup, over)
		if !pgbackrest.Damaged(err) {
			return from, err
		}
		if r.Source, err = r.Instead(err); err != nil {
			return nil, err
		}
	}
}

// dropPreparedInBackup is dropLaterPrepared for data whose log is still in the archive.
func (s *Server) dropPreparedInBackup(ctx context.Context, from pgbackrest.Options) error {
	_, checkpoint, err := s.recoveryStart(nil)
	if err != nil {
		return err
	}
	label, err := os.ReadFile(filepath.Join(s.data, "backup_label"))
	if err != nil {
		return err
	}
	timeline, err := strconv.ParseUint(labelled(string(label))["START TIMELINE"], 10, 32)
	if err != nil {
		return err
	}
	const longestCheckpoint = 256 // its record may end in the next segment
	for _, at := range []wal.LSN{checkpoint, checkpoint + longestCheckpoint} {
		name := wal.History{{Timeline: uint32(timeline)}}.SegmentFile(at)
		file := filepath.Join(string(s.log), name)
		content, err := os.ReadFile(file + spare)
		if err == nil {
			err = writeFile(file, string(content))
		} else {
			_, err = from.Run(ctx, "archive-get", name, file)
		}
		if err != nil && at == checkpoint {
			return err
		}
	}
	return s.dropLaterPrepared(nil, uint32(timeline))
}
