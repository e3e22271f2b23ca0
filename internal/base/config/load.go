package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v4"

	"cleave/internal/base/secret"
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
	f := &file{path: path, lines: strings.Split(string(text), "\n")}
	c, err := f.decode(text)
	if err != nil {
		return nil, err
	}
	if c.Version != Version {
		f.root.key("version").errorf("this cleave reads version %d of the cluster file; write `version: %[1]d`", Version)
		return nil, f.err()
	}
	if err := c.resolvePaths(filepath.Dir(path)); err != nil {
		return nil, err
	}
	c.readSecrets(f.root, readableByAll(path))
	c.validate(f.root)
	if err := f.err(); err != nil {
		return nil, err
	}
	return c, nil
}

func (f *file) decode(text []byte) (*Cluster, error) {
	var tree, extra yaml.Node
	documents := yaml.NewDecoder(bytes.NewReader(text))
	err := documents.Decode(&tree)
	if errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s is empty; `cleave init` writes a cluster file", f.path)
	}
	if err != nil {
		return nil, f.explain(err)
	}
	f.root = place{file: f, node: tree.Content[0], line: tree.Content[0].Line}
	if err := documents.Decode(&extra); err == nil && extra.Content[0].Tag != "!!null" {
		f.report(extra.Line, "a second YAML document begins here; a cluster file has only one")
	} else if err != nil && !errors.Is(err, io.EOF) {
		return nil, f.explain(err)
	}
	f.refuseEmptyItems(&tree)
	var c Cluster
	if err := tree.Load(&c, yaml.WithKnownFields()); err != nil {
		return nil, f.explain(err)
	}
	return &c, f.err()
}

// refuseEmptyItems finds the list items that decoding would silently drop.
func (f *file) refuseEmptyItems(n *yaml.Node) {
	for _, child := range n.Content {
		if n.Kind == yaml.SequenceNode && child.Tag == "!!null" {
			f.report(child.Line, "this list item is empty; fill it in or remove it")
		}
		f.refuseEmptyItems(child)
	}
}

var (
	unknownKey = regexp.MustCompile(`^field (.*) not found in type config\.(\w+)$`)
	wrongShape = regexp.MustCompile(`^cannot construct !!\w+ (?s:.*)into (\S+)$`)
)

// explain turns the YAML library's errors into the file's own terms. It leaves values out, since one may be a secret.
func (f *file) explain(err error) error {
	var many *yaml.LoadErrors
	var one *yaml.LoadError
	switch {
	case errors.As(err, &many):
	case errors.As(err, &one):
		many = &yaml.LoadErrors{Errors: []*yaml.LoadError{one}}
	default:
		return fmt.Errorf("%s: %w", f.path, err)
	}
	for _, e := range many.Errors {
		message := e.Message
		if m := unknownKey.FindStringSubmatch(message); m != nil {
			message = fmt.Sprintf("unknown key %q; here the keys are %s", m[1], keysOf(m[2]))
		} else if m := wrongShape.FindStringSubmatch(message); m != nil {
			message = "expected " + shapeOf(m[1])
		} else {
			message += f.strayCharacter(e.Mark.Line)
		}
		f.report(e.Mark.Line, message)
	}
	return f.err()
}

// strayCharacter names a character that is hard to see, on the line of a syntax error or the one before.
func (f *file) strayCharacter(line int) string {
	for n := min(line, len(f.lines)); n >= max(line-1, 1); n-- {
		switch text := f.lines[n-1]; {
		case strings.HasPrefix(strings.TrimLeft(text, " "), "\t"):
			return fmt.Sprintf("; line %d is indented with a tab, so use spaces", n)
		case strings.Contains(text, "\u00a0"):
			return fmt.Sprintf("; line %d has a no-break space, so type a plain one", n)
		case strings.HasPrefix(text, "```"):
			return fmt.Sprintf("; line %d is a Markdown fence, so remove it", n)
		}
	}
	return ""
}

func (c *Cluster) resolvePaths(dir string) error {
	dir, err := filepath.Abs(dir)
	paths := []*string{&c.SecretFile, &c.PGBin}
	for i, s := range c.Stores {
		paths = append(paths, &c.Stores[i].PasswordFile)
		for j := range s.Nodes {
			paths = append(paths, &s.Nodes[j].Dir)
		}
	}
	for i := range c.Routers {
		paths = append(paths, &c.Routers[i].TLSCert, &c.Routers[i].TLSKey)
	}
	for i := range c.Control {
		paths = append(paths, &c.Control[i].Dir)
	}
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(dir, *path)
		}
	}
	return err
}

// readSecrets fills in the secret and the passwords. Public says that every user can read the cluster file.
func (c *Cluster) readSecrets(root place, public bool) {
	at := root.key("secret")
	switch {
	case c.Secret != "" && c.SecretFile != "":
		at.errorf("give secret or secret_file, not both")
	case c.Secret != "" && public:
		at.errorf("every user can read this file; move the secret to a secret_file, or chmod o-r this file")
	case c.SecretFile != "":
		at = root.key("secret_file")
		c.Secret = secret.Secret(readPrivate(at, c.SecretFile))
	case c.Secret == "":
		at.errorf("secret_file is missing; `cleave init` writes one")
	}
	if c.Secret != "" && len(c.Secret) < minSecretLength {
		at.errorf("the secret must have at least %d characters; `openssl rand -hex 32` makes one", minSecretLength)
	}
	for i := range c.Stores {
		c.Stores[i].readPassword(root.key("stores").item(i), public)
	}
}

func (s *Store) readPassword(at place, public bool) {
	u, err := url.Parse(s.External)
	if err != nil || s.External == "" {
		return // validate reports it
	}
	_, inline := u.User.Password()
	inline = inline || u.Query().Has("password")
	switch {
	case inline && s.PasswordFile != "":
		at.key("external").errorf("give the password in the URL or in password_file, not both")
	case inline && public:
		at.key("external").errorf("every user can read this file; move the password to a password_file, or chmod o-r this file")
	case s.PasswordFile != "":
		u.User = url.UserPassword(u.User.Username(), readPrivate(at.key("password_file"), s.PasswordFile))
		s.External = u.String()
	}
}

// readPrivate returns the one line that a file holds.
func readPrivate(at place, path string) string {
	text, err := os.ReadFile(path)
	line := strings.TrimRight(string(text), "\r\n")
	switch {
	case err != nil:
		at.errorf("%v", err)
	case readableByAll(path):
		at.errorf("every user can read %s; run chmod o-r %[1]s", path)
	case line == "" || strings.ContainsAny(line, "\r\n\x00\uFEFF"):
		at.errorf("%s must hold exactly one line of plain text, with no byte order mark", path)
	}
	return line
}

func readableByAll(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode()&0o004 != 0
}

// WithoutPassword returns an external store's URL in a form that may be shown.
func WithoutPassword(external string) string {
	u, err := url.Parse(external)
	if err != nil || external == "" {
		return ""
	}
	query := u.Query()
	query.Del("password")
	query.Del("sslpassword")
	u.User, u.RawQuery = url.User(u.User.Username()), strings.ReplaceAll(query.Encode(), "+", "%20")
	return u.String()
}
