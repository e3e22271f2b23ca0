package postgres

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"golang.org/x/sync/errgroup"

	"cleave/internal/base/config"
	"cleave/internal/node/wal"
	"cleave/internal/pg/pgbin"
)

// After a clean shutdown, a primary's unlogged relations are whole on its disk. They are just as good on any standby whose log
// ends with that shutdown, so they can be carried to the one that is promoted.

// forkSuffix is what follows the main file's name in those of a relation's other files, save its init fork.
var forkSuffix = regexp.MustCompile(`(_fsm|_vm)?(\.\d+)?$`)

// relationOf returns the main file.
func relationOf(file string) string { return forkSuffix.ReplaceAllString(file, "") }

func (s *Server) unloggedSet() map[string]bool {
	set := map[string]bool{}
	for _, file := range slices.Concat(s.withFork(initFork), s.withFork(hiddenFork)) {
		set[file] = true
	}
	return set
}

// NoteOffer records that the application had unlogged relations when a term's primary began to shut down.
func (s *Server) NoteOffer(term uint32) error { return writeFile(s.path("offer"), fmt.Sprint(term)) }

// Offers says whether that was so.
func (s *Server) Offers(term uint32) bool {
	note, _ := os.ReadFile(s.path("offer"))
	return string(note) == fmt.Sprint(term)
}

// SendUnlogged writes the unlogged relations of a server that is resting.
func (s *Server) SendUnlogged(w io.Writer) error {
	archive, unlogged := tar.NewWriter(w), s.unloggedSet()
	for _, file := range s.withFork("") {
		if unlogged[relationOf(file)] {
			if err := s.sendFile(archive, file); err != nil {
				return err
			}
		}
	}
	return archive.Close()
}

func (s *Server) sendFile(archive *tar.Writer, file string) error {
	f, err := os.Open(file)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err == nil {
		err = archive.WriteHeader(&tar.Header{Name: file[len(s.data)+1:], Size: info.Size()})
	}
	if err == nil {
		_, err = io.CopyBuffer(archive, struct{ io.Reader }{f}, make([]byte, 1<<20))
	}
	return err
}

// AdoptUnlogged gives a sealed standby all the unlogged relations of a primary that rests at the same end of the log, or none.
// It must be promoted or killed next.
func (p *Process) AdoptUnlogged(ctx context.Context, end wal.Position, open func() (io.ReadCloser, error)) error {
	if err := p.await(ctx, func(s State) bool { return s.replayed >= end.LSN || s.Paused }); err != nil {
		return err
	}
	if p.State().Paused {
		return errors.New("replay has paused")
	}
	from, err := open()
	if err != nil {
		return err
	}
	defer from.Close()
	var flushing errgroup.Group // PostgreSQL panics if it still has to flush an init fork that is hidden
	flushing.Go(func() error { return CheckpointStandby(ctx, p.cluster, p.addr) })
	files, err := p.server.receiveUnlogged(from)
	if err = errors.Join(err, flushing.Wait()); err == nil {
		err = hideInitForks(slices.DeleteFunc(slices.Clone(files), func(file string) bool { return file != relationOf(file) }))
	}
	if err != nil {
		for _, file := range files { // a promotion fails if it finds one
			err = errors.Join(err, os.Remove(file))
		}
		return errors.Join(err, p.server.keepUnlogged(false))
	}
	go func() { // as PostgreSQL takes them to be, by its next clean shutdown
		for _, file := range files {
			_ = syncPath(file)
		}
	}()
	return nil
}

// receiveUnlogged returns the files that it has made, also if it fails.
func (s *Server) receiveUnlogged(from io.Reader) (files []string, _ error) {
	for archive, unlogged := tar.NewReader(from), s.unloggedSet(); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			_, err = io.Copy(io.Discard, from) // the sender may yet break off
			return files, err
		} else if err != nil {
			return files, err
		}
		file := filepath.Join(s.data, header.Name)
		if !unlogged[relationOf(file)] { // a crash has left it behind
			continue
		}
		f, err := os.OpenFile(file, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return files, err
		}
		files = append(files, file)
		_, err = io.Copy(f, archive)
		if err = errors.Join(err, f.Close(), pgbin.Own(file)); err != nil {
			return files, err
		}
	}
}

// CheckpointStandby has a standby write out its buffers, if it has replayed a checkpoint since it last did.
func CheckpointStandby(ctx context.Context, c *config.Cluster, addr string) error {
	conn, err := connect(ctx, c, addr)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	_, err = conn.Exec(ctx, `CHECKPOINT`)
	return err
}

// Rested returns where a primary that is shutting down has written its last record, once it has.
func (p *Process) Rested(ctx context.Context) (_ wal.LSN, ok bool) {
	c, err := p.server.control(ctx)
	if err != nil || !c.resting() {
		return 0, false
	}
	_, checkpoint, err := p.server.recoveryStart(c)
	return checkpoint, err == nil
}
