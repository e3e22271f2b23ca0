package config

import (
	"net"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"cleave/internal/base/yamlfile"
)

var (
	validName = regexp.MustCompile(`^[a-z][a-z0-9_-]{0,39}$`)
	validHost = regexp.MustCompile(`^[a-z0-9_]([a-z0-9_.-]*[a-z0-9.])?$`)
)

// validator remembers what must not appear twice, and the line of each.
type validator struct {
	seen map[[2]string]int // by kind and value

	firstLocal, firstRemote *yamlfile.Place // among the addresses that other members call
}

func (c *Cluster) validate(root yamlfile.Place) {
	v := &validator{seen: map[[2]string]int{}}
	required(root.Key("database"), c.Database)
	if len(c.Stores) == 0 {
		root.Key("stores").Errorf("a cluster needs at least one store")
	}
	for i, s := range c.Stores {
		v.store(root.Key("stores").Item(i), s)
	}
	if c.Drain < 0 {
		root.Key("drain").Errorf("drain must not be negative")
	}
	for i, r := range c.Routers {
		at := root.Key("routers").Item(i)
		v.process(at, r.Name, r.HTTP)
		v.address(at.Key("addr"), r.Addr)
		if (r.TLSCert == "") != (r.TLSKey == "") {
			at.Errorf("give both tls_cert and tls_key, or neither")
		}
	}
	for i, p := range c.Coordinators {
		at := root.Key("coordinators").Item(i)
		v.process(at, p.Name, p.HTTP)
		v.called(at.Key("addr"), p.Addr)
	}
	for i, p := range c.Movers {
		at := root.Key("movers").Item(i)
		v.process(at, p.Name, p.HTTP)
		if p.Addr != "" {
			at.Key("addr").Errorf("nothing calls a mover, so it takes no addr; remove it")
		}
	}
	v.archive(root, c)
	odd(root.Key("control"), len(c.Control), "control members")
	for i, m := range c.Control {
		at := root.Key("control").Item(i)
		v.process(at, m.Name, m.HTTP)
		v.called(at.Key("peer"), m.Peer)
		v.dir(at.Key("dir"), v.called(at.Key("addr"), m.Addr), m.Dir)
	}
	if at := root.Key("pool").Key("size"); c.Pool.Size < 0 {
		at.Errorf("the pool's size cannot be negative")
	} else if c.Pool.Size > 0 && strings.HasPrefix(strings.TrimPrefix(at.Text(), "+"), "0") {
		at.Errorf("YAML reads %s as %d; write the size without a leading zero", at.Text(), c.Pool.Size)
	}
	if v.firstLocal != nil && v.firstRemote != nil {
		v.firstLocal.Errorf("the machine on line %d cannot call a loopback address; give this machine's name or address", v.firstRemote.Line)
	}
}

func (v *validator) store(at yamlfile.Place, s Store) {
	v.name(at.Key("name"), "store", s.Name)
	switch {
	case (s.External == "") == (len(s.Nodes) == 0):
		at.Errorf("a store needs either nodes, for cleave to run, or the external URL of an existing database")
	case s.External != "":
		v.external(at.Key("external"), s.External)
		if len(s.Settings) > 0 || s.Text != (Text{}) {
			at.Errorf("cleave cannot change an external store's settings, locale or encoding; remove them here")
		}
	case s.PasswordFile != "":
		at.Key("password_file").Errorf("only an external store takes a password_file")
	case s.ICULocale != "" && s.BuiltinLocale != "":
		at.Key("builtin_locale").Errorf("a store takes either icu_locale or builtin_locale")
	}
	for i, addr := range s.ReadReplicas {
		at := at.Key("read_replicas").Item(i)
		if v.address(at, addr); s.External == "" {
			at.Errorf("only an external store takes read_replicas; a managed store's own standbys serve reads")
		}
	}
	odd(at.Key("nodes"), len(s.Nodes), "nodes")
	for i, n := range s.Nodes {
		at := at.Key("nodes").Item(i)
		v.process(at, n.Name, n.HTTP)
		v.called(at.Key("postgres"), n.Postgres)
		v.dir(at.Key("dir"), v.called(at.Key("addr"), n.Addr), n.Dir)
	}
}

func (v *validator) external(at yamlfile.Place, text string) {
	u, err := ParseURL(text)
	if err == nil && (u.User.Username() == "" || u.Host == "" || len(u.Path) < 2) {
		err = errURL
	}
	if err != nil {
		at.Errorf("external %v", err)
		return
	}
	v.once(at, "database", u.Host+u.Path)
}

func (v *validator) process(at yamlfile.Place, name, http string) {
	v.name(at.Key("name"), "name", name)
	if http != "" {
		v.address(at.Key("http"), http)
	}
}

func (v *validator) name(at yamlfile.Place, kind, name string) {
	if !required(at, name) {
		return
	}
	if !validName.MatchString(name) {
		at.Errorf("%q is not a valid name; use up to 40 lower-case letters, digits, - and _, starting with a letter", name)
	}
	v.once(at, kind, name)
}

// address checks an address to listen on, and returns its host.
func (v *validator) address(at yamlfile.Place, addr string) (host string, ok bool) {
	if !required(at, addr) {
		return "", false
	}
	host, port, err := net.SplitHostPort(strings.ToLower(addr))
	number, portErr := strconv.ParseUint(port, 10, 16)
	if err != nil || portErr != nil || number == 0 || host != "" && net.ParseIP(host) == nil && !validHost.MatchString(host) {
		at.Errorf("%s must be HOST:PORT with a port from 1 to 65535, and is %q", at.Name, addr)
		return "", false
	}
	if host == "localhost" {
		host = "127.0.0.1"
	}
	// Processes on different machines may share an address that names no machine.
	if !anyHost(host) && (at.Name != "http" || !net.ParseIP(host).IsLoopback()) {
		v.once(at, "address", net.JoinHostPort(host, port))
	}
	return host, true
}

// called is address for one that other members call.
func (v *validator) called(at yamlfile.Place, addr string) (host string) {
	host, ok := v.address(at, addr)
	first := &v.firstRemote
	switch {
	case !ok:
		return ""
	case anyHost(host):
		at.Errorf("other members call this address, so it must name the machine, not all its interfaces")
		return ""
	case net.ParseIP(host).IsLoopback():
		first = &v.firstLocal
	}
	if *first == nil {
		*first = &at
	}
	return host
}

func (v *validator) dir(at yamlfile.Place, host, dir string) {
	if required(at, dir) && host != "" {
		v.once(at, "directory", host+":"+filepath.Clean(dir))
	}
}

func (v *validator) once(at yamlfile.Place, kind, value string) {
	if line, ok := v.seen[[2]string{kind, value}]; ok {
		at.Errorf("the %s %s is already used on line %d", kind, value, line)
		return
	}
	v.seen[[2]string{kind, value}] = at.Line
}

func anyHost(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }

func required(at yamlfile.Place, value string) bool {
	if value == "" {
		at.Errorf("%s is missing", at.Name)
	}
	return value != ""
}

func odd(at yamlfile.Place, n int, what string) {
	if n > 0 && n%2 == 0 {
		at.Errorf("%d %s survive no more failures than %d; use an odd number", n, what, n-1)
	}
}
