package config

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"cleave/internal/base/secret"
	"cleave/internal/base/yamlfile"
)

const minSecretLength = 24

// Load reads and checks a cluster file, and the files that it names for its secrets.
// The error lists every mistake, each with its line.
func Load(path string) (*Cluster, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the cluster file: %w", err)
	}
	return Parse(path, text)
}

// Parse is Load for text that is, or will be, the file at path. Relative paths start from that file's directory.
func Parse(path string, text []byte) (*Cluster, error) {
	c := &Cluster{}
	root, err := yamlfile.Decode(path, text, c)
	if errors.Is(err, yamlfile.ErrEmpty) {
		return nil, fmt.Errorf("%w; `cleave init` writes a cluster file", err)
	}
	if err != nil {
		return nil, err
	}
	if c.Version != Version {
		root.Key("version").Errorf("this cleave reads version %d of the cluster file; write `version: %[1]d`", Version)
		return nil, root.Mistakes()
	}
	if err := c.resolvePaths(root, filepath.Dir(path)); err != nil {
		return nil, err
	}
	c.readSecrets(root, readableByAll(path))
	c.validate(root)
	if err := root.Mistakes(); err != nil {
		return nil, err
	}
	return c, nil
}

func (c *Cluster) resolvePaths(root yamlfile.Place, dir string) error {
	dir, err := filepath.Abs(dir)
	resolve := func(in yamlfile.Place, key string, path *string) {
		if strings.HasPrefix(*path, "~") || strings.HasPrefix(*path, "$") {
			in.Key(key).Errorf("no shell reads this file, so write %s in full; or write ./%[1]s if a folder here has that name", *path)
		}
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(dir, *path)
		}
	}
	resolve(root, "secret_file", &c.SecretFile)
	resolve(root.Key("archive"), "pgbackrest", &c.Archive.PGBackRest)
	resolve(root, "pg_bin", &c.PGBin)
	for i, s := range c.Stores {
		at := root.Key("stores").Item(i)
		resolve(at, "password_file", &c.Stores[i].PasswordFile)
		for j := range s.Nodes {
			resolve(at.Key("nodes").Item(j), "dir", &s.Nodes[j].Dir)
		}
	}
	for i := range c.Routers {
		resolve(root.Key("routers").Item(i), "tls_cert", &c.Routers[i].TLSCert)
		resolve(root.Key("routers").Item(i), "tls_key", &c.Routers[i].TLSKey)
	}
	for i := range c.Control {
		resolve(root.Key("control").Item(i), "dir", &c.Control[i].Dir)
	}
	return err
}

// readSecrets fills in the secret and the passwords. Public says that every user can read the cluster file.
func (c *Cluster) readSecrets(root yamlfile.Place, public bool) {
	at := root.Key("secret")
	switch {
	case c.Secret != "" && c.SecretFile != "":
		at.Errorf("give secret or secret_file, not both")
	case c.Secret != "" && public:
		at.Errorf("every user can read this file; move the secret to a secret_file, or chmod o-r this file")
	case c.SecretFile != "":
		at = root.Key("secret_file")
		readPrivate(at, c.SecretFile, func(text string) (ok bool) { c.ring, ok = secret.ParseRing(text); return ok })
		c.Secret = c.ring.InUse
	case c.Secret == "":
		at.Errorf("secret_file is missing; `cleave init` writes one")
	}
	if slices.ContainsFunc(c.Secrets().Accepted(), func(s secret.Secret) bool { return len(s) < minSecretLength }) {
		at.Errorf("the secret must have at least %d characters; `openssl rand -hex 32` makes one", minSecretLength)
	}
	for i := range c.Stores {
		c.Stores[i].readPassword(root.Key("stores").Item(i), public)
	}
}

func (s *Store) readPassword(at yamlfile.Place, public bool) {
	u, err := ParseURL(s.External)
	if err != nil {
		return // validate reports it
	}
	_, inline := u.User.Password()
	inline = inline || u.Query().Has("password")
	switch {
	case inline && s.PasswordFile != "":
		at.Key("external").Errorf("give the password in the URL or in password_file, not both")
	case inline && public:
		at.Key("external").Errorf("every user can read this file; move the password to a password_file, or chmod o-r this file")
	case s.PasswordFile != "":
		u.User = url.UserPassword(u.User.Username(), readPrivate(at.Key("password_file"), s.PasswordFile, isOneLine))
		s.External = u.String()
	}
}

func isOneLine(text string) bool { return text != "" && !strings.ContainsAny(text, "\r\n\x00\uFEFF") }

// readPrivate returns what a file holds, without the end of its last line.
func readPrivate(at yamlfile.Place, path string, isValid func(string) bool) string {
	text, err := os.ReadFile(path)
	line := strings.TrimRight(string(text), "\r\n")
	switch {
	case err != nil:
		at.Errorf("%v", err)
	case readableByAll(path):
		at.Errorf("every user can read %s; run chmod o-r %[1]s", path)
	case !isValid(line):
		at.Errorf("%s must hold exactly one line of plain text, with no byte order mark", path)
	}
	return line
}

func readableByAll(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode()&0o004 != 0
}
