// Package audit records operators' actions. An outage of the control members neither stops an action nor loses its
// record: the entry waits in a spool on this machine, and the next command delivers it.
package audit

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"regexp"
	"time"

	"cleave/internal/base/config"
	"cleave/internal/control"
)

const (
	spoolFormat = "audit-1"
	patience    = 2 * time.Second // with the control members, before the action goes ahead
)

// Log is one cluster's audit log, as this user reaches it.
type Log struct {
	// Actor is who acts. At first it is the user of this process.
	Actor string

	client *control.Client
	spool  string
}

// New keeps the spool in the user's state directory.
func New(c *config.Cluster, client *control.Client) *Log {
	state := os.Getenv("XDG_STATE_HOME")
	if state == "" {
		state = filepath.Join("/", os.Getenv("HOME"), ".local", "state")
	}
	cluster := sha256.Sum256([]byte(c.Secret.Token()))
	return &Log{actor(), client, filepath.Join(state, "cleave", fmt.Sprintf("%s-%x", spoolFormat, cluster[:8]))}
}

var password = regexp.MustCompile(`(://[^:/@\s]*:)\S*(@)|(password[= ]+)\S+`)

// Record fails only if the entry could be kept nowhere.
func (l *Log) Record(ctx context.Context, action, outcome string) error {
	hide := func(text string) string { return password.ReplaceAllString(text, "$1$3[secret]$2") }
	e := control.AuditEntry{ID: rand.Text(), Time: time.Now().UTC(), Actor: l.Actor, Action: hide(action), Outcome: hide(outcome)}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
	defer cancel()
	_ = l.Deliver(ctx) // what stays in the spool is tried again next time
	err := l.client.Audit(ctx, e)
	if err == nil {
		return nil
	}
	if spoolErr := l.keep(e); spoolErr != nil {
		return fmt.Errorf("cannot write to the audit log: %w", errors.Join(err, spoolErr))
	}
	return nil
}

func (l *Log) keep(e control.AuditEntry) error {
	if err := os.MkdirAll(l.spool, 0o700); err != nil {
		return err
	}
	name := filepath.Join(l.spool, fmt.Sprintf("%d-%s", e.Time.UnixNano(), e.ID))
	f, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(f).Encode(e), f.Sync(), f.Close()); err != nil {
		return err
	}
	return os.Rename(name, name+".json")
}

// Deliver sends the spooled entries, oldest first. One that cannot be read holds up no other.
func (l *Log) Deliver(ctx context.Context) (unread error) {
	files, _ := os.ReadDir(l.spool) // usually absent
	for _, file := range files {
		path := filepath.Join(l.spool, file.Name())
		text, err := os.ReadFile(path)
		if filepath.Ext(path) != ".json" || errors.Is(err, os.ErrNotExist) {
			continue // another command is writing it, or has delivered it
		}
		var e control.AuditEntry
		if err := errors.Join(err, json.Unmarshal(text, &e)); err != nil {
			unread = errors.Join(unread, fmt.Errorf("%s: %w", path, err))
			continue
		}
		if err := l.client.Audit(ctx, e); err != nil {
			return err
		}
		_ = os.Remove(path) // delivering it again does no harm
	}
	return unread
}

func actor() string {
	name := fmt.Sprint("uid ", os.Getuid())
	if u, err := user.Current(); err == nil {
		name = u.Username
	}
	if caller := os.Getenv("SUDO_USER"); caller != "" {
		name = caller + " as " + name
	}
	host, _ := os.Hostname()
	return name + "@" + host
}
