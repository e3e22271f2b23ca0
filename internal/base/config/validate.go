package config

import (
	"net"
	"net/url"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
)

var (
	validName = regexp.MustCompile(`^[a-z][a-z0-9_-]{0,39}$`)
	validHost = regexp.MustCompile(`^[a-z0-9_]([a-z0-9_.-]*[a-z0-9.])?$`)
)

// validator remembers what must not appear twice, and the line of each.
type validator struct {
	seen map[[2]string]int // by kind and value

	firstLocal, firstRemote *place // among the addresses that other members call
}

func (c *Cluster) validate(root place) {
	v := &validator{seen: map[[2]string]int{}}
	required(root.key("database"), c.Database)
	if len(c.Stores) == 0 {
		root.key("stores").errorf("a cluster needs at least one store")
	}
	for i, s := range c.Stores {
		v.store(root.key("stores").item(i), s)
	}
	for i, r := range c.Routers {
		at := root.key("routers").item(i)
		v.process(at, r.Name, r.HTTP)
		v.address(at.key("addr"), r.Addr)
		if (r.TLSCert == "") != (r.TLSKey == "") {
			at.errorf("give both tls_cert and tls_key, or neither")
		}
	}
	for i, p := range c.Coordinators {
		at := root.key("coordinators").item(i)
		v.process(at, p.Name, p.HTTP)
		v.called(at.key("addr"), p.Addr)
	}
	for i, p := range c.Movers {
		at := root.key("movers").item(i)
		v.process(at, p.Name, p.HTTP)
		if p.Addr != "" {
			at.key("addr").errorf("nothing calls a mover, so it takes no addr; remove it")
		}
	}
	odd(root.key("control"), len(c.Control), "control members")
	for i, m := range c.Control {
		at := root.key("control").item(i)
		v.process(at, m.Name, m.HTTP)
		v.called(at.key("peer"), m.Peer)
		v.dir(at.key("dir"), v.called(at.key("addr"), m.Addr), m.Dir)
	}
	if c.Pool.Size < 0 {
		root.key("pool").key("size").errorf("the pool's size cannot be negative")
	}
	if v.firstLocal != nil && v.firstRemote != nil {
		v.firstLocal.errorf("the machine on line %d cannot call a loopback address; give this machine's name or address", v.firstRemote.line)
	}
}

func (v *validator) store(at place, s Store) {
	v.name(at.key("name"), "store", s.Name)
	switch {
	case (s.External == "") == (len(s.Nodes) == 0):
		at.errorf("a store needs either nodes, for cleave to run, or the external URL of an existing database")
	case s.External != "":
		v.external(at.key("external"), s.External)
		if len(s.Settings) > 0 || s.Text != (Text{}) {
			at.errorf("cleave cannot change an external store's settings, locale or encoding; remove them here")
		}
	case s.PasswordFile != "":
		at.key("password_file").errorf("only an external store takes a password_file")
	case s.ICULocale != "" && s.BuiltinLocale != "":
		at.key("builtin_locale").errorf("a store takes either icu_locale or builtin_locale")
	}
	odd(at.key("nodes"), len(s.Nodes), "nodes")
	for i, n := range s.Nodes {
		at := at.key("nodes").item(i)
		v.process(at, n.Name, n.HTTP)
		v.called(at.key("postgres"), n.Postgres)
		v.dir(at.key("dir"), v.called(at.key("addr"), n.Addr), n.Dir)
	}
}

// external never quotes the URL, which may hold a password.
func (v *validator) external(at place, text string) {
	u, err := url.Parse(text)
	if err != nil || u.Scheme != "postgres" && u.Scheme != "postgresql" || u.User.Username() == "" || u.Host == "" || len(u.Path) < 2 {
		at.errorf("external must look like postgres://USER@HOST:PORT/DATABASE, with special characters percent-encoded")
		return
	}
	v.once(at, "database", u.Host+u.Path)
}

func (v *validator) process(at place, name, http string) {
	v.name(at.key("name"), "name", name)
	if http != "" {
		v.address(at.key("http"), http)
	}
}

func (v *validator) name(at place, kind, name string) {
	if !required(at, name) {
		return
	}
	if !validName.MatchString(name) {
		at.errorf("%q is not a valid name; use up to 40 lower-case letters, digits, - and _, starting with a letter", name)
	}
	v.once(at, kind, name)
}

// address checks an address to listen on, and returns its host.
func (v *validator) address(at place, addr string) (host string, ok bool) {
	if !required(at, addr) {
		return "", false
	}
	host, port, err := net.SplitHostPort(strings.ToLower(addr))
	number, portErr := strconv.ParseUint(port, 10, 16)
	if err != nil || portErr != nil || number == 0 || host != "" && net.ParseIP(host) == nil && !validHost.MatchString(host) {
		at.errorf("%s must be HOST:PORT with a port from 1 to 65535, and is %q", at.name, addr)
		return "", false
	}
	if host == "localhost" {
		host = "127.0.0.1"
	}
	// Processes on different machines may share an address that names no machine.
	if !anyHost(host) && (at.name != "http" || !net.ParseIP(host).IsLoopback()) {
		v.once(at, "address", net.JoinHostPort(host, port))
	}
	return host, true
}

// called is address for one that other members call.
func (v *validator) called(at place, addr string) (host string) {
	host, ok := v.address(at, addr)
	first := &v.firstRemote
	switch {
	case !ok:
		return ""
	case anyHost(host):
		at.errorf("other members call this address, so it must name the machine, not all its interfaces")
		return ""
	case net.ParseIP(host).IsLoopback():
		first = &v.firstLocal
	}
	if *first == nil {
		*first = &at
	}
	return host
}

func (v *validator) dir(at place, host, dir string) {
	if required(at, dir) && host != "" {
		v.once(at, "directory", host+":"+filepath.Clean(dir))
	}
}

func (v *validator) once(at place, kind, value string) {
	if line, ok := v.seen[[2]string{kind, value}]; ok {
		at.errorf("the %s %s is already used on line %d", kind, value, line)
		return
	}
	v.seen[[2]string{kind, value}] = at.line
}

func anyHost(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }

func required(at place, value string) bool {
	if value == "" {
		at.errorf("%s is missing", at.name)
	}
	return value != ""
}

func odd(at place, n int, what string) {
	if n > 0 && n%2 == 0 {
		at.errorf("%d %s survive no more failures than %d; use an odd number", n, what, n-1)
	}
}
