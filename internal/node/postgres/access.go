package postgres

import (
	"errors"
	"fmt"
	"strings"
	"syscall"

	"cleave/internal/base/config"
	"cleave/internal/base/secret"
	"cleave/internal/base/sleep"
	"cleave/internal/store"
)

// writeAccess admits the system user, and other users too if open is set. Outside loopback they must come through a
// router, which shows the cluster's certificate, or have been given store.DirectRole: nothing can keep a client of its
// own from lowering synchronous_commit or reading a deposed primary.
func (s *Server) writeAccess(open bool) error {
	kind, others := "hostssl", "hostssl all +"+store.DirectRole+" all scram-sha-256\nhostssl all all all scram-sha-256 clientcert=verify-ca\n"
	if store.IsLoopback(s.node.Postgres) {
		kind, others = "host", "host all all all scram-sha-256\n"
	}
	rules := fmt.Sprintf("%s all,replication %s all scram-sha-256\n", kind, config.SystemUser)
	if open {
		rules += others
	}
	return writeFile(s.path("pg_hba.conf"), rules)
}

func (s *Server) writePassFile(path string, upstream *Upstream) error {
	return writeFile(path, fmt.Sprintf("*:*:*:%s:%s\n", config.SystemUser, upstream.password))
}

// streamPassFile is where the WAL receiver finds its password in one term. Removing the file shuts every new receiver
// out at once, whereas a change of settings takes effect only when the startup process gets round to it.
func (s *Server) streamPassFile(term uint32) string {
	return s.path(fmt.Sprintf("stream-%d.pgpass", term))
}

func (s *Server) revokeStreaming() error {
	return removeMatching(s.dir, func(name string) bool { return strings.HasPrefix(name, "stream-") })
}

// writeCertificates writes the server's own, and the cluster's, by which it knows routers.
func (s *Server) writeCertificates() error {
	own, err := secret.SelfSigned(s.node.Name)
	if err != nil {
		return err
	}
	certificate, key, errOwn := secret.PEM(own)
	return errors.Join(errOwn, s.writeAuthorities(), writeFile(s.path("server.pem"), string(certificate)+string(key)))
}

func (s *Server) writeAuthorities() error {
	return writeFile(s.path("cluster.pem"), string(s.cluster.Secrets().Authorities()))
}

// followSecrets keeps PostgreSQL's idea of the routers' certificates up to date.
func (p *Process) followSecrets(edited <-chan struct{}) {
	for {
		select {
		case <-p.exited.Done():
			return
		case <-edited:
		}
		next := p.server.cluster.Edited()
		if p.State().Answers == 0 || p.server.writeAuthorities() != nil { // a postmaster that has not answered yet would die of a signal
			sleep.For(p.exited, pauseCheck)
			continue
		}
		edited = next
		p.signal(syscall.SIGHUP)
	}
}
