package front

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"net"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"cleave/internal/base/contain"
	"cleave/internal/base/socket"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
)

// The process id that a login tells its client is above those of all stores, and has the router's place in the cluster file.
// So any router can pass on a cancel request for it, or a call of pg_cancel_backend or pg_terminate_backend.

const (
	sessionBits = 19

	shortKey, longKey = 4, 32 // bytes, by the version of the protocol; both are even

	forwardLimit = 5 * time.Second
	forwarder    = "cleave signal" // the application_name of a session that passes a signal on
	prober       = "cleave probe"  // and of one that only asks whether its process exists
)

// register gives the session a process id and a key.
func (s *session) register() {
	_, _ = rand.Read(s.cancelKey)
	for taken := true; taken; {
		s.PID = state.SessionPID | uint32(s.index)<<sessionBits | s.lastPID.Add(1)%(1<<sessionBits)
		_, taken = s.sessions.LoadOrStore(s.PID, s)
	}
}

// routerOf returns the address of the router that has given out a process id, if that is another.
func (r *server) routerOf(pid uint32) (addr string, other bool) {
	i := int(pid^state.SessionPID) >> sessionBits
	if i == r.index || i >= len(r.router.Cluster.Routers) {
		return "", false
	}
	return r.router.Cluster.Routers[i].Addr, true
}

func (r *server) session(pid uint32) *session {
	found, _ := r.sessions.Load(pid)
	s, _ := found.(*session)
	return s
}

// feedKey finds a session that is passed through to a store. Its client is told the store's own process id, as its queries show that.
type feedKey struct {
	pid uint32
	key [sha256.Size]byte // a digest, so that the time of a look-up tells nothing of it
}

// registerFeed gives such a session a key, until the result is called.
func (s *session) registerFeed(conn *wire.Conn) (forget func()) {
	_, _ = rand.Read(s.cancelKey)
	key := feedKey{conn.PID, sha256.Sum256(s.cancelKey)}
	s.feeds.Store(key, conn.Cancel)
	return func() { s.feeds.Delete(key) }
}

// cancelSession serves a cancel request. One that has been passed on has a byte after its key, and goes no further.
func (r *server) cancelSession(pid uint32, key []byte) {
	size := len(key) &^ 1
	found, _ := r.feeds.Load(feedKey{pid, sha256.Sum256(key[:size])})
	if cancel, ok := found.(func()); ok {
		cancel()
	} else if s := r.session(pid); s != nil && subtle.ConstantTimeCompare(s.cancelKey, key[:size]) == 1 {
		s.Tx.Interrupt(state.ErrCanceled)
	} else if len(key) == size {
		r.forwardCancel(&pgproto3.CancelRequest{ProcessID: pid, SecretKey: append(key[:size:size], 0)})
	}
}

// forwardCancel passes a request to the router of its process id. A store's own id names none, so it goes to all.
func (r *server) forwardCancel(request *pgproto3.CancelRequest) {
	ctx, cancel := context.WithTimeout(r.router.Life, forwardLimit)
	defer cancel()
	owner, _ := r.routerOf(request.ProcessID)
	var sending contain.Tasks
	for i, router := range r.router.Cluster.Routers {
		if router.Addr == owner || request.ProcessID&state.SessionPID == 0 && i != r.index {
			sending.Go(func() {
				if conn, err := new(net.Dialer).DialContext(ctx, "tcp", router.Addr); err == nil {
					wire.RequestCancel(ctx, conn, request)
				}
			})
		}
	}
	sending.Wait()
}

// lacksSession says whether no session has a process id. A router that cannot be reached is left to the signal.
func (s *session) lacksSession(pid uint32) bool {
	if addr, other := s.routerOf(pid); other && !s.isForwarder() {
		found, err := s.forwardSignal(addr, prober, pid, false)
		return err == nil && !found
	}
	return s.session(pid) == nil
}

func (s *session) isForwarder() bool {
	name := s.Env.Reported["application_name"]
	return name == forwarder || name == prober
}

// SignalSession does for a session's process id what pg_cancel_backend or pg_terminate_backend does.
func (s *session) SignalSession(pid uint32, terminate bool) (found bool, _ error) {
	if addr, other := s.routerOf(pid); other && !s.isForwarder() {
		return s.forwardSignal(addr, forwarder, pid, terminate)
	}
	target := s.session(pid)
	if target == nil || s.Env.Reported["application_name"] == prober {
		return target != nil, nil
	}
	_, err := s.Tx.Exec(s.Tx.Participant(s.NearestStore()), wire.Text(`SELECT cleave.require_right_to_signal($1)`, s.userOf(target)))
	switch {
	case err != nil:
		return false, err
	case terminate:
		target.terminate()
	default:
		target.Tx.Interrupt(state.ErrCanceled)
	}
	return true, nil
}

// userOf returns the present name of the role that another session has logged in as.
func (s *session) userOf(other *session) string {
	_, names := s.Keeper.KnownRoles()
	if name, known := names[other.mail.account.id]; known {
		return name
	}
	return other.mail.account.name
}

// forwardSignal makes the same call through another router, as the same user and role.
func (s *session) forwardSignal(addr, as string, pid uint32, terminate bool) (found bool, _ error) {
	ctx, cancel := context.WithTimeout(s.Tx.Context(), forwardLimit)
	defer cancel()
	target, err := pgconn.ParseConfig("postgres://" + addr + "?sslmode=require")
	if err != nil {
		return false, err
	}
	target.User, target.Database = "", s.Cluster.Database
	conn, err := wire.DialWith(ctx, target, s.Login, map[string]string{"application_name": forwarder})
	if err != nil {
		return false, sqlstate.Errorf(sqlstate.Retry, "the router of process %d, at %s, cannot be reached: %v", pid, addr, err)
	}
	defer conn.Close()
	call := `SELECT pg_catalog.pg_cancel_backend($1::int)`
	if terminate {
		call = `SELECT pg_catalog.pg_terminate_backend($1::int)`
	}
	results, err := conn.Exec(ctx, wire.Text(`SELECT pg_catalog.set_config('application_name', $1, true), pg_catalog.set_config('role', $2, true)`, as, s.Env.Role),
		wire.Text(call, strconv.Itoa(int(pid))))
	return err == nil && state.IsTrue(results[1].Rows[0][0]), err
}

// terminate ends a session from another goroutine. Its next read finds the end of the stream.
func (s *session) terminate() {
	s.mail.end(state.ErrTerminated)
	s.Kill(state.ErrTerminated)
	if tcp, ok := s.lookout.socket.(*socket.Conn); ok {
		_ = tcp.CloseRead()
	}
}
