package front

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/xdg-go/scram"

	"cleave/internal/base/contain"
	"cleave/internal/base/shortcut"
	"cleave/internal/base/socket"
	"cleave/internal/pg/auth"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/order"
)

const (
	startupLimit   = 10000 // bytes in a message before the client has logged in
	startupTimeout = time.Minute

	cancelRequest = 80877102
	sslRequest    = 80877103
	gssRequest    = 80877104

	newestMinor = 2 // of the protocol; 3.2 has only a longer cancel key
)

func (r *server) serveClient(conn *socket.Conn) {
	s, leave := newSession(r, conn), func() {}
	conn.WhenFull(s.awaitRoom)
	if !contain.Runs(func() { s.converse(&leave) }) {
		contain.Runs(s.Abandon)
	}
	s.close()
	contain.Runs(leave)
}

// converse serves a client from its login to its last message.
func (s *session) converse(leave *func()) {
	_ = s.client.SetDeadline(time.Now().Add(startupTimeout))
	err := s.logIn(leave)
	if err == nil {
		_ = s.client.SetDeadline(time.Time{})
		err = s.serve()
	}
	if err = cmp.Or(s.Death(), err); !errors.Is(err, io.EOF) {
		fatal := *s.Tx.Explain(err)
		if fatal.Code == sqlstate.SessionLost {
			s.CountError(err, &fatal)
		}
		fatal.Severity, fatal.SeverityUnlocalized = "FATAL", "FATAL"
		s.Out.Error(wire.Encoded(&fatal, s.Env.Encoding))
		_ = s.Out.Flush()
	}
}

// logIn runs the start-up phase, and sets what must follow the session. It returns io.EOF if the connection has served its purpose.
func (s *session) logIn(leave *func()) error {
	params, err := s.readStartup()
	if err != nil {
		return err
	}
	s.storeInName(params)
	user, database := string(wire.CutName([]byte(params["user"]))), string(wire.CutName([]byte(params["database"])))
	if database == "" {
		database = user
	}
	role, err := s.authenticate(user, params["application_name"] == forwarder)
	if err != nil {
		return err
	}
	if database != s.Cluster.Database {
		return sqlstate.Errorf(sqlstate.UndefinedDatabase, "database %q does not exist; this router serves %q", database, s.Cluster.Database)
	}
	given, err := s.admit(role)
	if err != nil {
		return err
	}
	if format, ok := params[order.Parameter]; ok {
		return s.serveOrder(user, format)
	}
	if name, passed := s.storeAsked(params); name != "" {
		return s.serveFeed(name, passed)
	}
	var seat int
	if seat, *leave, err = s.takeSeat(role); err != nil {
		return err
	}
	if s.Off, err = shortcut.Off(params); err != nil {
		return sqlstate.Errorf(sqlstate.InvalidParameterValue, "%v", err)
	}
	s.forgoInUpgrade()
	if s.Startup, err = startupSettings(params); err != nil {
		return err
	}
	s.Options = slices.Collect(maps.Keys(s.Startup))
	s.Out.Encode(&pgproto3.AuthenticationOk{})
	s.Keeper.NoteRole(user, role.id)
	ids, _ := s.Keeper.KnownRoles(user)
	s.Login.ID = ids[user]
	if err := s.Keeper.AdoptSettings(maps.Clone(s.Startup)); err != nil {
		return err
	}
	// The router acts on these, so they must not change under it when the user's defaults do.
	s.Startup["search_path"], s.Startup["default_transaction_isolation"] = s.Env.SearchPath, s.Env.Isolation
	if len(given) > 0 {
		values := maps.Clone(s.Startup)
		maps.Copy(values, given)
		if err := s.Keeper.AdoptSettings(values); err != nil {
			return err
		}
	}
	s.Settings = s.Settings.Adding("search_path", s.Env.SearchPath).Adding("default_transaction_isolation", s.Env.Isolation)
	s.Sequences.Forget()
	s.in.Limit, s.in.Long = wire.MaxMessage, longMessage
	s.mail.account = role
	s.register()
	s.Tx.Register(s.PID)
	sessionsOpen.Inc()
	if s.stage.Load() == ending {
		return errShutdown
	}
	if !role.isCounted() {
		s.Deferral.Seated(seat)
		s.warmFor(seat)
	}
	s.Out.Encode(&pgproto3.BackendKeyData{ProcessID: s.PID, SecretKey: s.cancelKey})
	return s.ready()
}

func (s *session) readStartup() (map[string]string, error) {
	if err := s.acceptDirectTLS(); err != nil {
		return nil, err
	}
	for {
		body, err := s.in.NextUntyped()
		if err != nil {
			return nil, err
		}
		f := wire.Fields{Rest: body}
		switch code := f.Uint(4); {
		case code == cancelRequest:
			s.cancelSession(f.Uint(4), f.Rest)
			return nil, io.EOF
		case code == sslRequest || code == gssRequest:
			if err := s.answerEncryption(code == sslRequest); err != nil {
				return nil, err
			}
		case code>>16 == 3:
			return s.startupParameters(&f, code&0xffff)
		default:
			return nil, unsupported.AsPostgreSQL.Errorf("unsupported frontend protocol %d.%d", code>>16, code&0xffff)
		}
	}
}

func (s *session) answerEncryption(wantsTLS bool) error {
	if _, encrypted := s.client.(*tls.Conn); encrypted || s.in.Buffered() > 0 {
		return wire.ErrMalformed
	}
	if !wantsTLS {
		s.Out.Append('N')
		return s.Out.Flush()
	}
	s.Out.Append('S')
	err := s.Out.Flush()
	s.encrypt(s.client)
	return err
}

func (s *session) startupParameters(f *wire.Fields, minor uint32) (map[string]string, error) {
	params := map[string]string{}
	var unknown []string
	for name := string(f.CString()); name != ""; name = string(f.CString()) {
		if value := string(f.CString()); strings.HasPrefix(name, "_pq_.") {
			unknown = append(unknown, name)
		} else {
			params[strings.ToLower(name)] = value
		}
	}
	if s.cancelKey = make([]byte, shortKey); minor >= newestMinor {
		s.cancelKey = make([]byte, longKey)
	}
	if minor > newestMinor || len(unknown) > 0 {
		s.Out.Encode(&pgproto3.NegotiateProtocolVersion{NewestMinorProtocol: pgproto3.ProtocolVersion30 + min(minor, newestMinor), UnrecognizedOptions: unknown})
	}
	return params, f.Err()
}

func (s *session) authenticate(user string, signals bool) (account, error) {
	if err := s.turnAway(signals); err != nil {
		return account{}, err
	}
	role, err := s.lookUp(user)
	if err != nil {
		if why := s.Ready(s.Life); why != nil {
			err = sqlstate.Errorf(sqlstate.CannotConnectNow, "%v", why)
		}
		return role, cmp.Or(s.turnAway(signals), err)
	}
	return role, s.checkPassword(user, role)
}

func (s *session) checkPassword(user string, role account) error {
	mechanisms, binding := []string{auth.Mechanism}, scram.ChannelBinding{}
	if _, encrypted := s.client.(*tls.Conn); encrypted && s.binding.IsSupported() {
		mechanisms, binding = []string{auth.BoundMechanism, auth.Mechanism}, s.binding
	}
	challenge := auth.NewChallenge(user, role.verifier, s.Token(), binding)
	refused := sqlstate.Errorf(sqlstate.InvalidPassword, "password authentication failed for user %q", user)
	refused.Hint = "A router needs a role that can log in and has a " + auth.Mechanism + " password."

	body, err := s.ask(&pgproto3.AuthenticationSASL{AuthMechanisms: mechanisms})
	if err != nil {
		return err
	}
	var initial pgproto3.SASLInitialResponse
	if err := initial.Decode(body); err != nil {
		return wire.ErrMalformed
	}
	serverFirst, err := challenge.First(string(initial.Data))
	if err != nil {
		return refused
	}
	if body, err = s.ask(&pgproto3.AuthenticationSASLContinue{Data: []byte(serverFirst)}); err != nil {
		return err
	}
	serverFinal, login, err := challenge.Final(string(body))
	if err != nil {
		return refused
	}
	s.Login, s.Login.Superuser = login, role.superuser
	s.Pools.NoteDefaults(user, role.defaults)
	s.Out.Encode(&pgproto3.AuthenticationSASLFinal{Data: []byte(serverFinal)})
	return nil
}

func (s *session) ask(request pgproto3.Message) ([]byte, error) {
	s.Out.Encode(request)
	if err := s.Out.Flush(); err != nil {
		return nil, err
	}
	kind, body, err := s.in.Next()
	if err == nil && kind != 'p' {
		err = wire.ErrMalformed
	}
	return body, err
}

// account is what the stores hold of a user.
type account struct {
	id                   uint32
	name                 string
	verifier             string // empty if the user may not log in
	defaults             string // all that a connection goes by only when it starts. Its memberships decide on its default role.
	superuser            bool
	limit, databaseLimit int  // on connections, or -1
	triggers             bool // the first store may have login triggers; the others' are all disabled
}

// inquiry is one login's question about its user.
type inquiry struct {
	user string
	role account
	err  error
}

// lookUp shares its query with the logins that wait beside it, so a crowd of them takes neither long nor many connections.
func (s *session) lookUp(user string) (account, error) {
	var err error
	if s.Tx.View, err = s.Tracker.Current(s.Tx.Context()); err != nil {
		return account{}, err
	}
	mine := &inquiry{user: user}
	s.inquiries.Do(mine, func(all []*inquiry) {
		ctx, cancel := context.WithTimeout(s.Life, startupTimeout/4)
		defer cancel()
		answered := map[string]*inquiry{}
		for _, q := range all {
			if answered[q.user] == nil {
				answered[q.user] = q
				q.role, q.err = s.readAccount(ctx, q.user)
			}
			*q = *answered[q.user]
		}
	})
	return mine.role, mine.err
}

const accountSQL = `SELECT r.oid, coalesce(rolpassword, ''), rolsuper, rolconnlimit, datconnlimit,
		EXISTS (SELECT FROM pg_event_trigger WHERE evtevent = 'login' AND evtname NOT IN ('!cleave_login', '~cleave_login', 'cleave_readers')
			AND (evtenabled IN ('O', 'A') OR NOT (SELECT first FROM cleave.meta))),
		concat(r.oid, rolsuper, ARRAY(SELECT s::text FROM pg_db_role_setting s WHERE setrole IN (0, r.oid) ORDER BY setrole, setdatabase),
			ARRAY(SELECT m::text FROM pg_auth_members m WHERE NOT rolsuper AND pg_has_role(r.oid, m.member, 'MEMBER') ORDER BY 1))
	FROM pg_authid r, pg_database d WHERE rolname = $1 AND datname = current_database() AND rolcanlogin
		AND coalesce(rolvaliduntil > now(), true) AND has_database_privilege(r.oid, d.oid, 'CONNECT')`

// readAccount makes the checks that PostgreSQL would, because a pooled connection outlives the login that opened it.
func (s *session) readAccount(ctx context.Context, user string) (role account, err error) {
	err = s.Tx.WithRetries(func() error {
		db, err := s.Tracker.AnyStore().Pool(ctx)
		if err != nil {
			return err
		}
		role.name = user
		err = db.QueryRow(ctx, accountSQL, user).
			Scan(&role.id, &role.verifier, &role.superuser, &role.limit, &role.databaseLimit, &role.triggers, &role.defaults)
		if errors.Is(err, pgx.ErrNoRows) {
			return nil
		}
		if err != nil && ctx.Err() == nil && !s.Stores.IsCutOff() && !strings.HasPrefix(sqlstate.Of(err), "22") { // anything but a bad name
			return &wire.LostError{Cause: err.Error()}
		}
		return err
	})
	return role, err
}
