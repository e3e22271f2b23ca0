// Package pgbin finds PostgreSQL's programs and runs them, as an unprivileged user when the caller is root.
package pgbin

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
)

// Env is the variable that names the directory of PostgreSQL's programs.
const Env = "CLEAVE_PG_BIN"

// Dir is a directory that holds postgres, initdb and their companions.
type Dir string

// Find returns the given directory, else the one in CLEAVE_PG_BIN, else the newest Debian install, else the one on PATH.
func Find(given string) (Dir, error) {
	if given == "" {
		given = os.Getenv(Env)
	}
	if given != "" {
		if _, err := os.Stat(filepath.Join(given, "postgres")); err != nil {
			return "", fmt.Errorf("no PostgreSQL server in %s: %w", given, err)
		}
		abs, err := filepath.Abs(given)
		return Dir(abs), err
	}
	if found, _ := filepath.Glob("/usr/lib/postgresql/1[5-8]/bin/postgres"); len(found) > 0 {
		return Dir(filepath.Dir(slices.Max(found))), nil
	}
	if path, err := exec.LookPath("postgres"); err == nil {
		return Dir(filepath.Dir(path)), nil
	}
	return "", errors.New("PostgreSQL 15-18 is not installed; install it, or name its bin directory in " + Env)
}

// Command prepares one of PostgreSQL's programs.
func (d Dir) Command(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, filepath.Join(string(d), program), args...)
	cmd.Dir = "/"
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: credential()}
	return cmd
}

// Own gives a file to the user that Command runs programs as.
func Own(path string) error {
	if c := credential(); c != nil {
		return os.Chown(path, int(c.Uid), int(c.Gid))
	}
	return nil
}

// MayOwn fails if root would take a directory, or the nearest one around it, from the user that a service runs as.
func MayOwn(dir string) error {
	var stat syscall.Stat_t
	for syscall.Stat(dir, &stat) != nil && dir != filepath.Dir(dir) {
		dir = filepath.Dir(dir)
	}
	if c := credential(); c != nil && stat.Uid != 0 && stat.Uid != c.Uid {
		return fmt.Errorf("%s belongs to user %d, who could not use what root writes there; run this with `sudo -u '#%[2]d'`", dir, stat.Uid)
	}
	return nil
}

// credential is nil unless the caller is root, which PostgreSQL refuses to run as.
func credential() *syscall.Credential {
	if os.Geteuid() != 0 {
		return nil
	}
	const nobody = 65534
	uid, gid := nobody, nobody
	if u, err := user.Lookup("postgres"); err == nil {
		uid, _ = strconv.Atoi(u.Uid)
		gid, _ = strconv.Atoi(u.Gid)
	}
	return &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
}
