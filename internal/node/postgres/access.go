package postgres

import (
	"errors"
	"fmt"
	"strings"

	"cleave/internal/base/config"
	"cleave/internal/base/secret"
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

func (s *Server) writePassFile(path string) error {
	return writeFile(path, fmt.Sprintf("*:*:*:%s:%s\n", config.SystemUser, s.cluster.Secret.Password()))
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
	cluster, _, errCluster := secret.PEM(s.cluster.Secret.TLS().Certificates[0])
	return errors.Join(errOwn, errCluster,
		writeFile(s.path("cluster.pem"), string(cluster)), writeFile(s.path("server.pem"), string(certificate)+string(key)))
}
